#pragma once

#include <algorithm>
#include <optional>

#include "base/time_util.h"

// Both classes compare another system clock with `read_clock()`.

namespace roamlink {

/// A reading of another clock between two readings of `read_clock()`.
struct ClockComparison {
  TimePoint start_time;
  Duration reading{};
  TimePoint end_time;
};

/// Detects that the system was suspended. The kernel then advances `read_clock()` by the reading of
/// another clock, often an RTC that counts whole seconds, so the error has either sign.
class SuspendDetector {
 public:
  /// Returns whether the system has resumed since the last call that returned true, or since the
  /// first call. `comparison` is with CLOCK_MONOTONIC, which excludes suspended time.
  [[nodiscard]] bool detect_resume(const ClockComparison& comparison) {
    const Duration min_suspended_time =
        comparison.start_time.time_since_epoch() - comparison.reading;
    const Duration max_suspended_time = comparison.end_time.time_since_epoch() - comparison.reading;
    const bool has_resumed = min_suspended_time - kTolerance > max_suspended_time_;
    max_suspended_time_ =
        has_resumed ? max_suspended_time : std::min(max_suspended_time_, max_suspended_time);
    return has_resumed;
  }

 private:
  /// Exceeds the rounding of a reading.
  static constexpr Duration kTolerance = 100us;

  Duration max_suspended_time_ = Duration::max();
};

/// Converts the kernel's receive timestamps, which use CLOCK_REALTIME, to `read_clock()`.
class WallClockConverter {
 public:
  /// Call this after reading datagrams and before converting their timestamps. `comparison` is with
  /// CLOCK_REALTIME.
  void update_offset(const ClockComparison& comparison) {
    const Duration min_offset = comparison.reading - comparison.end_time.time_since_epoch();
    const Duration max_offset = comparison.reading - comparison.start_time.time_since_epoch();
    const bool has_stepped = step_time_ == kNever || min_offset > max_offset_ + kMinStep ||
                             max_offset < min_offset_ - kMinStep;
    if (has_stepped) step_time_ = comparison.end_time;
    // A thread that was preempted during `comparison` may have missed a step as long as that.
    max_offset_ =
        has_stepped ? max_offset : std::max(min_offset, std::min(max_offset_, max_offset));
    min_offset_ = min_offset;
  }

  /// Returns a time that is not before the true one, or `std::nullopt` if `timestamp` may precede a
  /// step of the wall clock.
  [[nodiscard]] std::optional<TimePoint> convert_timestamp(Duration timestamp) const {
    const TimePoint time(timestamp - min_offset_);
    return time >= step_time_ ? std::optional(time) : std::nullopt;
  }

 private:
  static constexpr Duration kMinStep = 1ms;

  /// The bounds of CLOCK_REALTIME less `read_clock()`.
  Duration min_offset_{};
  Duration max_offset_{};
  TimePoint step_time_ = kNever;  ///< When the offset was first read or last seen to step.
};

}  // namespace roamlink
