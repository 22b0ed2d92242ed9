#pragma once

#include "sim/load/endpoints/generator_record.h"
#include "sim/load/endpoints/work_assignment.h"

namespace roamlink::load {

/// What one shard, or all of them, observed.
struct ShardRecord {
  sim::RunRecord run;
  std::vector<GeneratorRecord> generators;
};

/// Encodes the parts of `record` that the phones and networks of `shard` write.
[[nodiscard]] std::string encode_shard_record(const sim::World& world, const ShardAssignment& shard,
                                              ShardRecord& record);
/// Adds the result of `encode_shard_record` in another shard to `record`.
void merge_shard_record(const sim::World& world, const ShardAssignment& shard, std::string encoded,
                        ShardRecord& record);

}  // namespace roamlink::load
