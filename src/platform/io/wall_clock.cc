#include "platform/io/wall_clock.h"

#include <sys/timex.h>

#include <algorithm>
#include <array>

#include "platform/io/clock.h"

namespace roamlink {

WallClockReading read_wall_clock() {
  // The thread may be preempted during one comparison.
  const std::array comparisons{compare_clock(CLOCK_REALTIME), compare_clock(CLOCK_REALTIME)};
  const auto [start_time, since_epoch, end_time] = std::ranges::min(
      comparisons, {}, [](const ClockComparison& each) { return each.end_time - each.start_time; });
  WallClockReading reading{start_time, since_epoch};
  timex state{};
  if (const int result = adjtimex(&state); result != -1 && result != TIME_ERROR)
    reading.max_error = std::chrono::microseconds(state.maxerror) + (end_time - start_time);
  return reading;
}

}  // namespace roamlink
