#pragma once

#include <memory>
#include <optional>
#include <span>

#include "common/output.h"
#include "sim/load/pool/pool_worker.h"

namespace roamlink::load {

/// What the server processes used, if the run started them.
struct ServerUsage {
  Duration window_cpu_time{};
  std::size_t resident_bytes = 0;  ///< At the end of the scenario.
};

/// Checks the histories and returns the summary line. `has_earlier_records` says that the pool may
/// hold records of an earlier run, which are not checked.
[[nodiscard]] Json summarize_pool_load(const sim::World& world,
                                       std::span<const std::unique_ptr<PoolWorker>> workers,
                                       const std::optional<ServerUsage>& usage,
                                       bool has_earlier_records);

}  // namespace roamlink::load
