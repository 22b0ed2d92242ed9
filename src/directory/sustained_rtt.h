#pragma once

#include <algorithm>

#include "base/time_util.h"

namespace roamlink {

/// The lowest RTT of the last two sampling windows. It includes a lasting queue or a slower route,
/// and ignores a delay that only one burst of requests met.
class SustainedRtt {
 public:
  /// A window starts with the first sample after the previous one has ended.
  static constexpr Duration kWindow = 1s;

  void add_sample(Duration rtt, TimePoint now) {
    if (now - window_time_ < kWindow) {
      current_rtt_ = std::min(current_rtt_, rtt);
      return;
    }
    previous_rtt_ = current_rtt_;
    current_rtt_ = rtt;
    window_time_ = now;
  }

  /// Precondition: a sample was added.
  [[nodiscard]] Duration get_rtt() const { return std::min(previous_rtt_, current_rtt_); }

 private:
  TimePoint window_time_ = kDistantPast;
  Duration previous_rtt_ = Duration::max();
  Duration current_rtt_ = Duration::max();
};

}  // namespace roamlink
