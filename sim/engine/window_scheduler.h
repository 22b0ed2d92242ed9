#pragma once

#include <functional>
#include <span>

#include "sim/engine/partition.h"

namespace roamlink::sim {

/// Runs `partitions` until none has an event left, in windows of `lookahead` that skip idle time.
/// `handle_window_end` is called after each window with the start of the next, while no partition
/// runs.
///
/// Each thread first runs its own partitions, which keeps their state in its cache, and then takes
/// over those that others have not started. A window ends when its partitions are done, so an idle
/// thread that the system has descheduled delays nothing.
void run_windows(std::span<const std::unique_ptr<Partition>> partitions, Duration lookahead,
                 std::size_t thread_count, const std::function<void(RunTime)>& handle_window_end);

}  // namespace roamlink::sim
