#pragma once

#include <algorithm>
#include <cmath>

#include "base/time_util.h"

namespace roamlink {

/// The greatest of a series of durations, each of which halves every `half_life` after its time.
class DecayingPeak {
 public:
  explicit DecayingPeak(Duration half_life) : half_life_(half_life) {}

  void add_sample(Duration value, TimePoint now) {
    if (value <= get_value(now)) return;
    value_ = value;
    time_ = now;
  }

  [[nodiscard]] Duration get_value(TimePoint now) const {
    if (now <= time_) return value_;
    return std::chrono::duration_cast<Duration>(
        value_ * std::exp2(-to_seconds(now - time_) / to_seconds(half_life_)));
  }

 private:
  Duration half_life_;
  Duration value_{};
  TimePoint time_ = kNever;
};

}  // namespace roamlink
