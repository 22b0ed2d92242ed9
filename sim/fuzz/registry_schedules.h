#pragma once

#include "sim/fuzz/scenario_writer.h"

// Sequences of faults that test P4, and that independent faults seldom form. They act on the
// population `phone`. Each starts at `start_s`, and returns when it ends.

namespace roamlink::sim {

/// Every phone gets new addresses within 0.5 s.
void write_address_changes(ScenarioWriter& writer, std::string_view name, double start_s);
void write_lookups(ScenarioWriter& writer, std::string_view name, double start_s, double end_s);

/// All disks are slow during updates, and all servers crash before a write completes. It detects a
/// vote that precedes its fsync.
[[nodiscard]] double write_crash_during_slow_writes(ScenarioWriter& writer,
                                                    std::size_t server_count, double start_s);
/// One server misses the updates. As it returns, a second restarts with an empty disk and a third
/// pauses. It detects a server that answers before it has recovered.
/// Precondition: `server_count` >= 3, and no other fault loses a disk.
[[nodiscard]] double write_quorum_without_updates(ScenarioWriter& writer, std::size_t server_count,
                                                  double start_s);

}  // namespace roamlink::sim
