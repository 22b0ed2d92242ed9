#include "audio/sample_clock.h"

#include <algorithm>

namespace roamlink {

TimePoint SampleClock::date_block(Duration duration, TimePoint latest_start_time) {
  Duration lag = std::max(latest_start_time - end_time_.value_or(latest_start_time), {});
  if (lag > max_lag_) {
    lag = {};
  }
  min_lag_ = std::min(min_lag_, lag);
  window_duration_ += duration;
  // The window holds the end of a burst, so a lag that all of its blocks have is no jitter.
  if (window_duration_ >= 2 * max_lag_) {
    lag -= min_lag_;
    min_lag_ = Duration::max();
    window_duration_ = {};
  }
  end_time_ = latest_start_time - lag + duration;
  return latest_start_time - lag;
}

}  // namespace roamlink
