#pragma once

#include <absl/functional/function_ref.h>

#include "sim/load/endpoints/shard_record.h"
#include "sim/load/shards/shard_group.h"

namespace roamlink::load {

/// Called repeatedly during a run, with its time. It must block for a few milliseconds. An error
/// ends the run.
using Supervisor = absl::FunctionRef<Result<void>(sim::RunTime time)>;

/// Runs the phones and networks of `shard` for the duration of `world`, together with the other
/// shards of `group`.
[[nodiscard]] Result<ShardRecord> run_shard(const sim::World& world, const ShardAssignment& shard,
                                            const FleetAuthority& authority, ShardGroup& group,
                                            const RunOptions& options, Supervisor supervise);

}  // namespace roamlink::load
