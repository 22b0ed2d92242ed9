#include "audio/sample_clock.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

constexpr Duration kMinWindowDuration = std::chrono::milliseconds(120);

}  // namespace

Duration SampleClock::get_burst_lag() const {
  return std::min(std::ranges::max(burst_lags_), max_lag_);
}

void SampleClock::end_burst() {
  if (const Duration excess = last_lag_ - get_burst_lag(); excess > max_jitter_) {
    end_time_ = end_time_.value_or(TimePoint()) + excess;
    min_lag_ = Duration::max();
    window_duration_ = {};
  }
  std::shift_right(burst_lags_.begin(), burst_lags_.end(), 1);
  burst_lags_.front() = std::exchange(burst_duration_, {});
}

TimePoint SampleClock::date_block(Duration duration, TimePoint latest_start_time) {
  if (end_time_) {
    const Duration interval = latest_start_time - (*end_time_ - last_duration_ + last_lag_);
    if (interval < last_duration_ / 2) {
      burst_duration_ += last_duration_;
    } else {
      end_burst();
    }
  }
  Duration lag = std::max(latest_start_time - end_time_.value_or(latest_start_time), {});
  if (lag > max_lag_) {
    lag = {};
  }
  min_lag_ = std::min(min_lag_, lag);
  window_duration_ += duration;
  // The window holds the end of a burst, so a lag that all of its blocks have is no jitter.
  if (window_duration_ >= kMinWindowDuration + 2 * std::max(get_burst_lag(), burst_duration_)) {
    lag -= min_lag_;
    min_lag_ = Duration::max();
    window_duration_ = {};
  }
  last_duration_ = duration;
  last_lag_ = lag;
  end_time_ = latest_start_time - lag + duration;
  return latest_start_time - lag;
}

}  // namespace roamlink
