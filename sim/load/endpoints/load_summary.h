#pragma once

#include "common/output.h"
#include "sim/load/common/run_options.h"
#include "sim/load/endpoints/shard_record.h"

namespace roamlink::load {

/// Runs the checkers on the merged `record` of `shards` and writes the report. Returns an array of
/// the examples of violations, followed by the summary.
[[nodiscard]] Result<Json> analyze_record(const sim::World& world,
                                          const std::vector<ShardAssignment>& shards,
                                          const ShardRecord& record, const RunOptions& options);

}  // namespace roamlink::load
