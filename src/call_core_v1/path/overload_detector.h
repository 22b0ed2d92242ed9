#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time_util.h"
#include "path/peer_witnesses.h"

namespace roamlink {

/// Tells an overload from a failure. Both make answers overdue, but only in an overload do they
/// arrive late, and then every attempt to recover lengthens the queue.
class OverloadDetector {
 public:
  [[nodiscard]] bool is_overloaded(TimePoint now) const {
    return late_count_ >= kMinLateCount && now - late_time_ < kMemory;
  }

  /// Returns the least that is left of the outbound queue that an overload last showed, or else 0.
  [[nodiscard]] Duration get_queue_delay(TimePoint now) const {
    return is_overloaded(now) ? std::max(drain_time_ - now, Duration{}) : Duration{};
  }

  /// Records a round trip to `peer` that took `excess` longer than it does without queues.
  /// `outbound_excess` is the same for its request alone.
  void record_round_trip(DeviceId peer, Duration excess, TimePoint now,
                         Duration outbound_excess = {}) {
    if (excess > kMaxTimelyExcess) {
      if (witnesses_.is_delay_remote(peer, now)) return;
      drain_time_ = now + std::min({outbound_excess, excess, kMaxQueueDelay});
      record_late_packet(peer, now);
    } else {
      late_count_ = 0;
      witnesses_.record_timely_packet(peer, now);
    }
  }

  void record_late_packet(DeviceId peer, TimePoint now) {
    if (now - late_time_ < kMinSpacing || witnesses_.is_delay_remote(peer, now)) return;
    if (now - late_time_ >= kMemory) late_count_ = 0;
    late_count_ = std::min<std::uint8_t>(late_count_ + 1, kMinLateCount);
    late_time_ = now;
  }

 private:
  /// More than jitter and the queues of files add to a round trip.
  static constexpr Duration kMaxTimelyExcess = 30ms;
  // A radio stall or wake-up releases its packets together, so it counts once.
  static constexpr std::uint8_t kMinLateCount = 2;
  static constexpr Duration kMinSpacing = 50ms;
  /// Longer than the time between the checks of a silent phone that is being limited.
  static constexpr Duration kMemory = 3s;
  /// A longer delay is more likely an outage during which packets were held.
  static constexpr Duration kMaxQueueDelay = 1s;

  PeerWitnesses witnesses_;
  TimePoint late_time_ = kDistantPast;
  TimePoint drain_time_ = kDistantPast;
  std::uint8_t late_count_ = 0;
};

}  // namespace roamlink
