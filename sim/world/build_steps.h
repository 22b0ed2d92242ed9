#pragma once

#include "roamlink/error.h"
#include "sim/world/network_factory.h"

// The steps of `build_world` that follow the creation of phones and servers.

namespace roamlink::sim {

/// Writes the scenario's faults into the epochs of links and the outages of phones and servers.
void apply_faults(World& world, NetworkFactory& factory);

/// Adds the calls, transfers and lookups.
[[nodiscard]] Result<void> add_sessions(World& world);

/// Returns the index of the first phone of a population. A population's phones are consecutive.
[[nodiscard]] inline Index get_first_phone(const Scenario& scenario, std::size_t population) {
  std::size_t first_phone = 0;
  for (std::size_t index = 0; index < population; ++index) {
    first_phone += scenario.populations[index].count;
  }
  return static_cast<Index>(first_phone);
}

}  // namespace roamlink::sim
