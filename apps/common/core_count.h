#pragma once

#include <sched.h>

namespace roamlink {

/// Returns the number of cores that this process may run on. `std::thread::hardware_concurrency`
/// also counts those outside a container's CPU set.
[[nodiscard]] inline unsigned count_usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return CPU_SETSIZE;  // There are more.
  return CPU_COUNT(&cores);
}

}  // namespace roamlink
