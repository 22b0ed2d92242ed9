#pragma once

#include <cassert>
#include <ctime>

#include "platform/io/clock_monitors.h"
#include "roamlink/types.h"

namespace roamlink {

[[nodiscard]] inline Duration read_system_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// Reads CLOCK_BOOTTIME, which is monotonic and includes suspended time.
[[nodiscard]] inline TimePoint read_clock() { return TimePoint(read_system_clock(CLOCK_BOOTTIME)); }

[[nodiscard]] inline ClockComparison compare_clock(clockid_t clock) {
  return {read_clock(), read_system_clock(clock), read_clock()};
}

/// Precondition: `duration` >= 0.
[[nodiscard]] inline timespec to_timespec(Duration duration) {
  assert(duration >= Duration{});
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {.tv_sec = seconds.count(), .tv_nsec = (duration - seconds).count()};
}

}  // namespace roamlink
