#pragma once

#include <algorithm>
#include <utility>

#include "base/time_util.h"
#include "wire/realtime_payload.h"

namespace roamlink::call_core {

/// Decides when frames that reach their listener late or not at all try another relay. Neither
/// end can tell the listener's link from the route of one relay in any other way. If the link is at
/// fault no relay is better, so the trials become rarer until the frames arrive again.
class RelayTrials {
 public:
  /// For this long, the relay that the frames have left is used only if no other works.
  static constexpr Duration kAvoidanceDuration = 30s;

  /// Records a sign that the frames are late: a reported delay, or feedback without slack. Returns
  /// whether another sign has just preceded it, because one may be of one delayed packet.
  [[nodiscard]] bool record_late_frames(TimePoint now) {
    return now - std::exchange(late_time_, now) <= kMaxLateInterval;
  }

  /// Returns whether `report` shows that too many frames were lost or late.
  [[nodiscard]] bool record_reception(const ReceptionReport& report, TimePoint now) {
    if (report.call != reception_.call) {
      if (std::exchange(has_reception_, false)) return false;
      reception_ = report;
    }
    if (report.frame_count < reception_.frame_count + kMinFrameCount) return false;
    const std::uint32_t frame_count = report.frame_count - reception_.frame_count;
    const std::uint32_t on_time_count = report.on_time_count - reception_.on_time_count;
    reception_ = report;
    has_reception_ = true;
    const bool is_impaired = on_time_count < kMinOnTimeRatio * frame_count;
    // The first report after a trial includes frames from before it.
    if (std::exchange(has_new_trial_, false) && is_impaired) return false;
    if (!is_impaired && now - trial_time_ >= kResetAge) interval_ = kMinInterval;
    return is_impaired;
  }

  /// Returns false if the last trial is too recent.
  [[nodiscard]] bool try_start_trial(TimePoint now) {
    if (now - trial_time_ < interval_) return false;
    trial_time_ = now;
    interval_ = std::min(2 * interval_, kAvoidanceDuration);
    has_new_trial_ = true;
    return true;
  }

 private:
  static constexpr Duration kMaxLateInterval = 200ms;
  static constexpr Duration kResetAge = 10s;
  static constexpr Duration kMinInterval = 1s;
  static constexpr std::uint32_t kMinFrameCount = 25;
  static constexpr double kMinOnTimeRatio = 0.88;

  ReceptionReport reception_;  ///< The last one that was judged, of one call.
  /// One has been judged since the last report of another call, so its call is still in use.
  bool has_reception_ = false;
  bool has_new_trial_ = false;
  TimePoint late_time_ = kDistantPast;
  TimePoint trial_time_ = kDistantPast;
  Duration interval_ = kMinInterval;
};

}  // namespace roamlink::call_core
