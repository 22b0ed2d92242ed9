#pragma once

#include <optional>

#include "roamlink/types.h"

namespace roamlink {

/// Dates the blocks of a sound device, which an application handles with jitter and in bursts.
/// Times advance by the blocks' durations, and follow the earliest observations, so they also
/// follow a device whose clock is fast or slow. Reads no clock.
class SampleClock {
 public:
  /// A block that is over `max_lag` late follows a pause or a stall, and is no part of a burst.
  explicit SampleClock(Duration max_lag) : max_lag_(max_lag) {}

  /// Returns the start of the next block, which was at `latest_start_time` or before.
  TimePoint date_block(Duration duration, TimePoint latest_start_time);
  /// Returns the end of the last block.
  [[nodiscard]] std::optional<TimePoint> get_end_time() const { return end_time_; }

 private:
  Duration max_lag_;
  std::optional<TimePoint> end_time_;
  Duration window_duration_{};
  Duration min_lag_ = Duration::max();  ///< Of the blocks in the window, behind their observations.
};

}  // namespace roamlink
