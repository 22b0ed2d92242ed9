#pragma once

#include "common/output.h"
#include "sim/load/common/run_options.h"
#include "sim/world/world.h"

namespace roamlink::load {

/// Runs the calls and transfers of `world` in real time against real servers, and returns the
/// summary of the simulator's analysis. Prints examples of violations. A shard has a whole World.
[[nodiscard]] Result<Json> run_endpoint_load(sim::World world, const RunOptions& options);

}  // namespace roamlink::load
