#pragma once

#include "common/output.h"
#include "roamlink/error.h"
#include "sim/load/common/run_options.h"
#include "sim/world/world.h"

namespace roamlink::load {

/// Runs the registry clients of a World against real servers, and returns the summary line.
[[nodiscard]] Result<Json> run_pool_load(const sim::World& world, const RunOptions& options);

}  // namespace roamlink::load
