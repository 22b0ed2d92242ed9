#pragma once

#include "sim/analysis/summary.h"
#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Computes every metric and runs every checker that needs the whole record. The result includes
/// the violations that were found during the run.
[[nodiscard]] Summary analyze_run(const World& world, const RunRecord& record);

}  // namespace roamlink::sim
