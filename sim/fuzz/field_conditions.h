#pragma once

#include "sim/fuzz/scenario_writer.h"

// What real links and pools do beyond constant rates and equal distances. A function that writes a
// fault on the population `phone` starts it at `start_s`, and returns when it ends.

namespace roamlink::sim {

/// Adds keys to the table of a link with an uplink: a slower uplink, a policer, a shared link at
/// any load and, if `is_harsh`, heavy-tailed jitter or delivery traces.
void write_link_service(ScenarioWriter& writer, bool is_harsh);
/// Adds a key to the table of the pool.
void write_server_distances(ScenarioWriter& writer);

[[nodiscard]] double write_shared_rate_changes(ScenarioWriter& writer, double start_s);
/// Phones on both sides change their addresses and look each other up.
/// Precondition: `server_count` >= 2.
[[nodiscard]] double write_core_partition(ScenarioWriter& writer, std::size_t server_count,
                                          double start_s);

}  // namespace roamlink::sim
