#pragma once

#include <cassert>
#include <ctime>

#include "roamlink/types.h"

namespace roamlink {

/// Reads CLOCK_BOOTTIME, which is monotonic and includes suspended time.
[[nodiscard]] inline TimePoint read_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

/// Precondition: `duration` >= 0.
[[nodiscard]] inline timespec to_timespec(Duration duration) {
  assert(duration >= Duration{});
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {.tv_sec = seconds.count(), .tv_nsec = (duration - seconds).count()};
}

}  // namespace roamlink
