#pragma once

#include <span>
#include <vector>

#include "sim/world/world.h"

namespace roamlink::load {

/// The part of a World that one shard runs: whole regions, because their phones share links.
struct ShardAssignment {
  std::vector<sim::Index> regions;  ///< In ascending order.
  std::vector<sim::Index> phones;   ///< In ascending order.
};

/// The part of a shard that one thread runs. Each phone group is a run of consecutive phones of one
/// region.
struct ThreadAssignment {
  std::vector<sim::Index> networks;  ///< Their regions.
  std::vector<std::span<const sim::Index>> endpoint_groups;
  std::vector<std::span<const sim::Index>> socket_groups;
};

/// Divides `world` into parts of about equal cost. The result is the same in every shard.
[[nodiscard]] std::vector<ShardAssignment> assign_shards(const sim::World& world,
                                                         std::size_t shard_count);
/// The result refers to `shard`.
[[nodiscard]] std::vector<ThreadAssignment> assign_threads(const sim::World& world,
                                                           const ShardAssignment& shard,
                                                           std::size_t thread_count);

}  // namespace roamlink::load
