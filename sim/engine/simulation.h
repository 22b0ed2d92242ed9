#pragma once

#include <functional>

#include "sim/record/run_record.h"
#include "sim/record/trace_log.h"

namespace roamlink::sim {

struct SimulationOptions {
  /// Does not affect the result.
  std::size_t thread_count = 1;
  TraceOptions trace;
  /// Only meaningful if nothing else in the process allocates during the run.
  bool measures_memory = false;
  /// Called once per simulated second, while no partition runs.
  std::function<void(RunTime time)> report_progress;
};

struct SimulationResult {
  RunRecord record;
  std::vector<TraceEntry> trace;  ///< In time order.
  std::uint64_t event_count = 0;
};

/// Runs the real Endpoints and servers in `world`, in virtual time.
[[nodiscard]] SimulationResult run_simulation(const World& world, const SimulationOptions& options);

}  // namespace roamlink::sim
