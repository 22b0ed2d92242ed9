#pragma once

#include "common/output.h"
#include "sim/load/common/run_options.h"
#include "sim/world/world.h"

namespace roamlink::load {

/// Runs this shard's part of the calls and transfers of `world` in real time against real servers.
/// Prints examples of violations, and returns the summary of the simulator's analysis over all
/// shards.
[[nodiscard]] Result<Json> run_endpoint_load(sim::World world, const RunOptions& options);

}  // namespace roamlink::load
