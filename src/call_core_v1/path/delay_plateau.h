#pragma once

#include <algorithm>

#include "base/time_util.h"

namespace roamlink {

/// Measures how long the lowest of a series of delays has been constant. A queue grows and drains,
/// so a plateau is evidence of a route's own delay. The delays may include any constant offset.
class DelayPlateau {
 public:
  /// Jitter moves the lowest delay by up to this much.
  static constexpr Duration kTolerance = 5ms;
  /// Exceeds a radio stall and the interval of feedback.
  static constexpr Duration kMaxSampleInterval = 150ms;

  /// A higher `delay` starts a new plateau only after `kMaxSampleInterval` without a sample on the
  /// current one, so stalls and copies over slower paths do not end it.
  void add_sample(Duration delay, TimePoint now) {
    const Duration interval = now - sample_time_;
    if (contains(delay)) {
      duration_ += std::min(interval, kMaxSampleInterval);
    } else if (delay < level_ || interval >= kMaxSampleInterval) {
      level_ = delay;
      duration_ = {};
      start_time_ = now;
    } else {
      return;
    }
    sample_time_ = now;
  }

  [[nodiscard]] bool contains(Duration delay) const {
    return sample_time_ != kDistantPast && std::chrono::abs(delay - level_) <= kTolerance;
  }
  /// Returns for how long the plateau was observed. Each sample adds at most `kMaxSampleInterval`.
  [[nodiscard]] Duration get_duration() const { return duration_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] bool is_stable() const { return duration_ >= 3 * kMaxSampleInterval; }

 private:
  Duration level_{};
  Duration duration_{};
  TimePoint start_time_ = kDistantPast;
  TimePoint sample_time_ = kDistantPast;
};

}  // namespace roamlink
