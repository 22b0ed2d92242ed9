#pragma once

#include "link/link_estimator.h"
#include "wire/hop_messages.h"

namespace roamlink::call_core {

/// Returns `later` - `earlier`, which must be within half of the range of hop times.
[[nodiscard]] inline Duration subtract_hop_times(HopTime later, HopTime earlier) {
  return static_cast<std::int16_t>(to_underlying(later) - to_underlying(earlier)) * kTimestampTick;
}

/// A TransitBaseline for hop times, whose difference wraps and includes any clock offset.
class HopBaseline {
 public:
  /// Returns the delay of the packet above the baseline. `limit` is that of the packet's direction.
  Duration add_sample(HopTime send_time, HopTime arrival_time, const LinkLimit& limit,
                      TimePoint now) {
    const auto difference =
        static_cast<HopTime>(to_underlying(arrival_time) - to_underlying(send_time));
    const Duration change = subtract_hop_times(difference, std::exchange(difference_, difference));
    transit_time_ += change;
    if (std::chrono::abs(change) > kMaxChange) baseline_.restart_baseline();
    // A baseline that is too high corrects itself when the queue drains. One that is too low would
    // show a queue for minutes, so only a queue that other relays show is subtracted.
    delay_ = baseline_.add_sample(transit_time_, limit.get_excess(), now);
    return delay_;
  }

  /// Raises the baseline so that the last packet's delay is at most `max_delay`, and returns that
  /// delay. A step of either clock looks like a queue, but does not lengthen a round trip.
  Duration limit_delay(Duration max_delay, TimePoint now) {
    if (delay_ <= max_delay + kLimitTolerance) return delay_;
    baseline_.restart_baseline();
    delay_ = baseline_.add_sample(transit_time_, max_delay, now);
    return delay_;
  }

  void restart_baseline() { baseline_.restart_baseline(); }

 private:
  /// No queue grows this much between two packets. A clock has changed, as in a server's reboot.
  static constexpr Duration kMaxChange = 1s;

  /// The least RTT exceeds the sum of the two baselines by some jitter.
  static constexpr Duration kLimitTolerance = 8ms;

  TransitBaseline baseline_;
  Duration delay_{};  ///< Of the last packet.
  HopTime difference_{};
  Duration transit_time_{};
};

}  // namespace roamlink::call_core
