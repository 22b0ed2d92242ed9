#pragma once

#include <array>
#include <optional>

#include "roamlink/types.h"

namespace roamlink {

/// Dates the blocks of a sound device, which an application handles with jitter and in bursts.
/// Times advance by the blocks' durations, and follow the earliest observations, so they also
/// follow a device whose clock is fast or slow. Reads no clock.
class SampleClock {
 public:
  static constexpr Duration kDefaultMaxJitter = std::chrono::milliseconds(10);

  /// A block that is over `max_lag` late follows a pause or a stall, and is no part of a burst. So
  /// does one that ends a burst over `max_jitter` late, which only the next block reveals.
  explicit SampleClock(Duration max_lag, Duration max_jitter = kDefaultMaxJitter)
      : max_lag_(max_lag), max_jitter_(max_jitter) {}

  /// Returns the start of the next block, which was at `latest_start_time` or before.
  TimePoint date_block(Duration duration, TimePoint latest_start_time);
  /// Returns the end of the last block.
  [[nodiscard]] std::optional<TimePoint> get_end_time() const { return end_time_; }
  /// Returns the lag that the device's bursts explain: the longest recent burst, less its last
  /// block. A burst counts once it has ended, so the one that follows a stall explains no lag.
  [[nodiscard]] Duration get_burst_lag() const;

 private:
  /// Records the burst that the last block has ended, and removes the lag of a pause or a stall.
  void end_burst();

  Duration max_lag_;
  Duration max_jitter_;
  std::optional<TimePoint> end_time_;
  Duration last_duration_{};
  Duration last_lag_{};
  Duration burst_duration_{};             ///< Of the current burst, without its last block.
  std::array<Duration, 4> burst_lags_{};  ///< Newest first.
  Duration window_duration_{};
  Duration min_lag_ = Duration::max();  ///< Of the blocks in the window, behind their observations.
};

}  // namespace roamlink
