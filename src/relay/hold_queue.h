#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <variant>
#include <vector>

#include "base/time_util.h"
#include "relay/hop_link.h"
#include "wire/relay_messages.h"

namespace roamlink {

struct HeldPacket {
  std::variant<BindingId, DeviceId> destination;
  std::uint32_t sender_serial = 0;
  TrafficClass traffic_class{};
  TimePoint arrival_time;  ///< At this machine.
  TimePoint hold_time;
  Bytes packet;
  Delivery delivery;
};

/// Keeps packets for a short time, for destinations whose proof or route update may be in flight.
class HoldQueue {
 public:
  /// One round trip of a slow link (80 ms each way) and one repeated request.
  static constexpr Duration kHoldTime = 250ms;
  static constexpr std::size_t kMaxPacketCount = 16'384;
  /// A device with thousands of peers spreads its packets over the pool.
  static constexpr std::size_t kMaxPacketCountPerSender = 256;
  /// Enough for the first check from each link of every member of a large crew.
  static constexpr std::size_t kMaxPacketCountPerDestination = 64;

  /// Returns false if a limit is reached.
  bool hold_packet(const ForwardRequest& request, const Delivery& delivery, TimePoint arrival_time,
                   TimePoint now);
  /// Passes the packets for `binding` to `try_forward`, oldest first, and removes those for which
  /// it returns true. It must not call this queue.
  void release_packets(BindingId binding, absl::FunctionRef<bool(const HeldPacket&)> try_forward,
                       TimePoint now);
  /// Returns the packets for `device`, oldest first. They remain for its other links.
  [[nodiscard]] std::vector<HeldPacket> copy_packets(DeviceId device, TimePoint now);
  void remove_expired(TimePoint now);

  /// Returns how many packets for a binding have expired.
  [[nodiscard]] std::uint64_t get_expired_count() const { return expired_count_; }

 private:
  /// In order of arrival. A taken packet stays, without its bytes, until it expires.
  std::deque<HeldPacket> packets_;
  absl::flat_hash_map<std::variant<BindingId, DeviceId>, std::vector<HeldPacket*>> by_destination_;
  absl::flat_hash_map<std::uint32_t, std::size_t> sender_packet_counts_;
  std::uint64_t expired_count_ = 0;
};

}  // namespace roamlink
