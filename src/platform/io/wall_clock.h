#pragma once

#include <optional>

#include "roamlink/types.h"

namespace roamlink {

struct WallClockReading {
  TimePoint time;          ///< Of `read_clock`, at the reading.
  Duration since_epoch{};  ///< Of CLOCK_REALTIME.
  /// The kernel's bound of the difference from UTC, which a daemon such as chrony maintains. Absent
  /// if the clock is not synchronized.
  std::optional<Duration> max_error;
};

[[nodiscard]] WallClockReading read_wall_clock();

}  // namespace roamlink
