#pragma once

#include <optional>
#include <thread>

#include "audio/sample_format.h"

namespace roamlink {

/// Divides real time into frames, by default from the first call of `wait_for_frame_end`.
class FrameClock {
 public:
  void set_start_time(TimePoint time) { end_time_ = time; }

  /// If the frame has ended over `max_lag` ago, continues with the latest frame that has ended.
  TimePoint wait_for_frame_end(Duration max_lag = Duration::max()) {
    end_time_ = end_time_.value_or(std::chrono::steady_clock::now()) + kFrameDuration;
    std::this_thread::sleep_until(*end_time_);
    if (const Duration lag = std::chrono::steady_clock::now() - *end_time_; lag > max_lag) {
      *end_time_ += lag - lag % kFrameDuration;
    }
    return *end_time_;
  }

 private:
  std::optional<TimePoint> end_time_;
};

}  // namespace roamlink
