#pragma once

#include "common/output.h"
#include "sim/analysis/summary.h"
#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Returns a self-contained page with the metrics, their distributions and the run over time.
/// `summary_json` comes from `format_summary_json`. `method` says how the run was made, such as
/// "Simulated".
[[nodiscard]] std::string format_html_report(const World& world, const RunRecord& record,
                                             const Summary& summary, const Json& summary_json,
                                             std::string_view method);

}  // namespace roamlink::sim
