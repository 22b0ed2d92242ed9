#pragma once

#include <algorithm>

#include "base/time_util.h"

namespace roamlink {

/// Decides from a request's queueing delay whether to serve it. As in CoDel, the server is
/// overloaded when the minimum delay of a whole interval exceeds a target, so a burst is served in
/// full and a standing queue is not.
class LoadShedder {
 public:
  [[nodiscard]] bool should_shed(Duration queueing_delay, bool is_urgent, TimePoint now) {
    if (now >= interval_end_) {
      admitted_share_ = get_admitted_share(now);
      is_overloaded_ = min_delay_ > kTargetDelay && now < interval_end_ + kInterval;
      update_admitted_share();
      min_delay_ = queueing_delay;
      interval_end_ = now + kInterval;
    }
    min_delay_ = std::min(min_delay_, queueing_delay);
    if (!is_overloaded_) return queueing_delay > kMaxBurstDelay;
    const bool is_late = queueing_delay > (is_urgent ? kMaxUrgentDelay : kMaxNormalDelay);
    ++(is_late ? shed_count_ : served_count_);
    return is_late;
  }

  /// Returns the share of the requests that are not urgent that is worth reading at all. Even
  /// reading and dropping five times the capacity would take half of the thread.
  [[nodiscard]] double get_admitted_share(TimePoint now) const {
    return now < interval_end_ + kInterval ? admitted_share_ : 1;
  }

 private:
  void update_admitted_share() {
    const double served_share = (served_count_ + 1) / (served_count_ + shed_count_ + 1);
    const double factor = is_overloaded_
                              ? std::max(kAdmissionSurplus * served_share, 1 / kMaxShareFactor)
                              : kMaxShareFactor;
    admitted_share_ = std::clamp(admitted_share_ * factor, kMinAdmittedShare, 1.0);
    served_count_ = shed_count_ = 0;
  }

  /// Admitting somewhat more than is served keeps the thread busy.
  static constexpr double kAdmissionSurplus = 1.25;
  /// Limits the change per interval, so that one stall of the thread closes little.
  static constexpr double kMaxShareFactor = 1.5;
  static constexpr double kMinAdmittedShare = 0.02;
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
  double served_count_ = 0;
  double shed_count_ = 0;
  double admitted_share_ = 1;
};

}  // namespace roamlink
