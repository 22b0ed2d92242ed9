#pragma once

#include "roamlink/error.h"
#include "sim/world/world.h"

namespace roamlink::sim {

/// Draws every random choice of `scenario` from `seed`. Fails if a group of calls needs more
/// distinct pairs of phones than exist.
[[nodiscard]] Result<World> build_world(const Scenario& scenario, std::uint64_t seed);

}  // namespace roamlink::sim
