#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/time_util.h"
#include "crypto/shared_packet_protection.h"
#include "wire/call_list.h"

namespace roamlink {

/// This device's current key in one group call.
struct GroupCipher {
  GroupId group{};
  SenderKey key;
  std::uint32_t packet_count = 0;  ///< The next packet's nonce.
};

/// The additional state of a call that connects two members of a group call.
struct MemberCall {
  GroupFields peer_fields;  ///< From the peer's newest call list.
  /// Until when the peer may still be about to send its keepalive. Only the first invitations
  /// of a group that has not connected yet wait for that.
  std::optional<TimePoint> keepalive_timeout;
  /// An earlier call has failed to reach the peer, which is therefore searched for rarely.
  bool is_retry = false;

  /// The group has several listeners, so a packet through the pool may serve more than one.
  bool prefers_fan_out = false;
  std::size_t listener_count = 0;  ///< The other members of the group.
  /// Null while the peer probably lacks the current key.
  std::shared_ptr<GroupCipher> cipher;
  /// The group's sequence number of the frame that is number 0 in this call.
  std::uint64_t sequence_offset = 0;

  /// The peer's newest key, and the one before it for packets that are still in flight.
  std::array<std::optional<SenderKey>, 2> peer_keys;
  std::uint16_t peer_sequence_offset = 0;

  /// Returns whether their entries in a fan-out request outweigh the rest of it. Six have 168
  /// bytes, and the headers and one frame have 153.
  [[nodiscard]] bool has_many_listeners() const { return listener_count >= 6; }
};

}  // namespace roamlink
