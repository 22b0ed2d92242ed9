#pragma once

#include <optional>

#include "sim/world/world.h"

// Which paths crew gateways can add, from the topology alone.

namespace roamlink::sim {

/// The range of the base one-way delays between two phones over every choice of crew gateways.
struct GatewayDelays {
  Duration lowest = Duration::max();
  Duration highest{};
};

/// Returns the delays of the relayed paths at `time` on which a neighbor forwards for each phone
/// that has no uplink, or nothing if there is no such path or both phones have an uplink.
[[nodiscard]] std::optional<GatewayDelays> find_gateway_delays(const World& world, Index sender,
                                                               Index receiver, RunTime time);

}  // namespace roamlink::sim
