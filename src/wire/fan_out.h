#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "wire/byte_io.h"

// One packet of a speaker for several listeners (docs/formats/group.md). Views point into the
// datagram.

namespace roamlink {

inline constexpr std::size_t kMaxFanOutEntryCount = 64;
inline constexpr std::size_t kSharedTagSize = 8;
inline constexpr std::size_t kMaxTrailerSize = 64;
inline constexpr unsigned kFanOutSequenceBits = 24;
/// What a request adds to its body and its entries, including the message type and the tag.
inline constexpr std::size_t kMaxFanOutHeaderSize = 21;

/// Asks one relay to send a shared packet to each entry's binding, through that binding's relay.
struct FanOutRequest {
  std::uint8_t shard_byte = 0;  ///< The same in all requests of a sender.
  ServerId relay{};             ///< Every other relay refuses the request.
  std::uint32_t sender_serial = 0;
  std::uint16_t stream = 0;  ///< Chosen at random whenever `sequence` starts from 0.
  std::uint32_t sequence = 0;
  ByteView body;
  ByteView entries;
  bool has_flows = false;  ///< The entries are those of fan_out_flows.h.
};

/// A packet of one connection whose frames are in a body that other listeners get as well.
struct SharedPacket {
  ByteView header;  ///< An encoded PacketHeader with `is_shared`.
  ByteView body;
  ByteView trailer;  ///< The listener's own fields, encrypted, and the tag.
};

struct FanOutEntry {
  ServerId server{};
  BindingId binding{};
  bool needs_recent_proof = false;  ///< See ForwardRequest.
  SharedPacket packet;
  /// The header and the trailer of `packet` form an ordinary packet without frames, which tests the
  /// hop between the two relays.
  bool is_probe = false;
};
using FanOutEntries = absl::InlinedVector<FanOutEntry, 8>;

/// These omit the message type and the relay's tag.
void encode_fan_out_request(const FanOutRequest& request, ByteWriter& writer);
[[nodiscard]] FanOutRequest decode_fan_out_request(ByteReader& reader);

/// Omits the body. Precondition: the trailer has at most `kMaxTrailerSize` bytes.
void encode_fan_out_entry(const FanOutEntry& entry, ByteWriter& writer);
/// Fails unless there are 1 to `kMaxFanOutEntryCount` valid entries for distinct bindings.
[[nodiscard]] std::optional<FanOutEntries> decode_fan_out_entries(const FanOutRequest& request);

[[nodiscard]] bool is_valid_shared_packet(const SharedPacket& packet);
void encode_shared_packet(const SharedPacket& packet, ByteWriter& writer);
[[nodiscard]] std::optional<SharedPacket> decode_shared_packet(ByteView encoded);

}  // namespace roamlink
