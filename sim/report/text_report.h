#pragma once

#include "common/output.h"
#include "sim/analysis/summary.h"
#include "sim/record/run_record.h"
#include "sim/record/trace_log.h"

// Output for people. Each function returns whole lines.

namespace roamlink::sim {

/// `summary` comes from `format_summary_json`.
[[nodiscard]] std::vector<std::string> format_summary_text(const Json& summary);

/// `violation` comes from `format_violation_json`.
[[nodiscard]] std::string format_violation_text(const Json& violation);

/// Lists the worst `count` samples of each metric, with the links and faults of their phones.
/// `worlds` has an element for each run of `summary`.
[[nodiscard]] std::vector<std::string> format_worst_samples(std::span<const World> worlds,
                                                            const Summary& summary,
                                                            std::size_t count);

/// Merges `entries` with the faults of the traced phones. With two phones, leaves out what either
/// exchanged with a third.
[[nodiscard]] std::vector<std::string> format_trace(const World& world, const RunRecord& record,
                                                    const TraceOptions& options,
                                                    std::vector<TraceEntry> entries);

}  // namespace roamlink::sim
