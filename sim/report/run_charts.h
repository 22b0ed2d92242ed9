#pragma once

#include "sim/analysis/summary.h"
#include "sim/report/svg_chart.h"

namespace roamlink::sim {

/// Returns the distributions of gaps and recoveries, and the run over time.
[[nodiscard]] std::vector<Chart> make_run_charts(const World& world, const RunRecord& record,
                                                 const Summary& summary);

}  // namespace roamlink::sim
