#pragma once

#include "common/output.h"
#include "sim/analysis/summary.h"
#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Precondition: `distribution` is sorted.
[[nodiscard]] Json format_distribution(const Distribution& distribution);

/// Returns the summary line: each metric by its name, the counts and the violations.
[[nodiscard]] Json format_summary_json(const World& world, const Summary& summary);

/// Returns an object with the members "violations" and "violations_by_check".
[[nodiscard]] Json format_violation_counts(const ViolationLog& violations);

[[nodiscard]] Json format_violation_json(const World& world, const Violation& violation);

}  // namespace roamlink::sim
