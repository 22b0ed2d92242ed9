#pragma once

#include "base/time_util.h"

namespace roamlink {

/// Decides from a request's queueing delay whether to serve it. As in CoDel, the server is
/// overloaded when the minimum delay of a whole interval exceeds a target, so a burst is served in
/// full and a standing queue is not.
class LoadShedder {
 public:
  [[nodiscard]] bool should_shed(Duration queueing_delay, bool is_urgent, TimePoint now) {
    if (now >= interval_end_) {
      is_overloaded_ = min_delay_ > kTargetDelay && now < interval_end_ + kInterval;
      min_delay_ = queueing_delay;
      interval_end_ = now + kInterval;
    }
    min_delay_ = std::min(min_delay_, queueing_delay);
    if (!is_overloaded_) return queueing_delay > kMaxBurstDelay;
    return queueing_delay > (is_urgent ? kMaxUrgentDelay : kMaxNormalDelay);
  }

 private:
  /// Above the delay that the driver adds to batch its reads.
  static constexpr Duration kTargetDelay = 10ms;
  static constexpr Duration kInterval = 100ms;
  /// Shedding the other requests keeps the delay near the lower limit, so urgent ones pass.
  static constexpr Duration kMaxNormalDelay = 2 * kTargetDelay;
  static constexpr Duration kMaxUrgentDelay = 5 * kTargetDelay;
  /// By then the device has sent the request again.
  static constexpr Duration kMaxBurstDelay = 200ms;

  TimePoint interval_end_ = kDistantPast;
  Duration min_delay_{};
  bool is_overloaded_ = false;
};

}  // namespace roamlink
