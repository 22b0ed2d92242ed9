#pragma once

#include <string>
#include <vector>

#include "sim/analysis/summary.h"

namespace roamlink::sim {

/// Returns the percentiles of each phase of the recovery, what the streams up to the p90 of
/// `audio_gap_talking_ms` spent their time on, and the cause of each gap in its slowest 1%.
/// Precondition: `summary` is the analysis of `record`.
[[nodiscard]] std::vector<std::string> format_time_breakdown(const World& world,
                                                             const RunRecord& record,
                                                             const Summary& summary);

}  // namespace roamlink::sim
