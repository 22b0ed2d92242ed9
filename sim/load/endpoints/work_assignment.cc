#include "sim/load/endpoints/work_assignment.h"

#include <numeric>

namespace roamlink::load {
namespace {

// Costs are in units of one end of a call that talks a tenth of the time.
constexpr double kPhoneCost = 1;
constexpr double kTransferEndCost = 20;
/// What the sockets of phones, and the model of their network, cost relative to their Endpoints.
constexpr double kSocketCostRatio = 0.8;
constexpr double kNetworkCostRatio = 0.5;
/// Small enough that the groups of a region divide evenly among threads.
constexpr double kPhoneGroupCost = 150;

double estimate_cost(const sim::Phone& phone) {
  return kPhoneCost + static_cast<double>(phone.calls.size()) +
         kTransferEndCost * static_cast<double>(phone.transfers.size());
}

std::vector<double> estimate_region_costs(const sim::World& world) {
  std::vector<double> costs(world.region_count);
  for (const sim::Phone& phone : world.phones) costs[phone.region] += estimate_cost(phone);
  return costs;
}

/// Gives each task, the costliest first, to the bin with the least cost so far. Returns the bin of
/// each task.
std::vector<std::size_t> balance_tasks(const std::vector<double>& costs, std::size_t bin_count) {
  std::vector<std::size_t> tasks(costs.size());
  std::iota(tasks.begin(), tasks.end(), 0);
  std::ranges::stable_sort(tasks, std::greater(), [&](std::size_t task) { return costs[task]; });
  std::vector<double> bin_costs(bin_count);
  std::vector<std::size_t> bins(costs.size());
  for (const std::size_t task : tasks) {
    bins[task] = std::ranges::min_element(bin_costs) - bin_costs.begin();
    bin_costs[bins[task]] += costs[task];
  }
  return bins;
}

}  // namespace

std::vector<ShardAssignment> assign_shards(const sim::World& world, std::size_t shard_count) {
  const std::vector<std::size_t> owners = balance_tasks(estimate_region_costs(world), shard_count);
  std::vector<ShardAssignment> shards(shard_count);
  for (sim::Index region = 0; region < world.region_count; ++region) {
    shards[owners[region]].regions.push_back(region);
  }
  for (sim::Index phone = 0; phone < world.phones.size(); ++phone) {
    shards[owners[world.phones[phone].region]].phones.push_back(phone);
  }
  return shards;
}

std::vector<ThreadAssignment> assign_threads(const sim::World& world, const ShardAssignment& shard,
                                             std::size_t thread_count) {
  std::vector<std::span<const sim::Index>> groups;
  std::vector<double> costs;  // Of the groups' Endpoints, then of their sockets, then of networks.
  for (const sim::Index& phone : shard.phones) {
    if (groups.empty() || costs.back() >= kPhoneGroupCost || groups.back().back() + 1 != phone ||
        world.phones[phone - 1].region != world.phones[phone].region) {
      groups.emplace_back(&phone, 0);
      costs.push_back(0);
    }
    groups.back() = {groups.back().data(), &phone + 1};
    costs.back() += estimate_cost(world.phones[phone]);
  }
  for (std::size_t group = 0; group < groups.size(); ++group) {
    costs.push_back(kSocketCostRatio * costs[group]);
  }
  const std::vector<double> region_costs = estimate_region_costs(world);
  for (const sim::Index region : shard.regions) {
    costs.push_back(kNetworkCostRatio * region_costs[region]);
  }

  const std::vector<std::size_t> owners = balance_tasks(costs, thread_count);
  std::vector<ThreadAssignment> threads(thread_count);
  auto owner = owners.begin();
  for (const auto& group : groups) threads[*owner++].endpoint_groups.push_back(group);
  for (const auto& group : groups) threads[*owner++].socket_groups.push_back(group);
  for (const sim::Index region : shard.regions) threads[*owner++].networks.push_back(region);
  return threads;
}

}  // namespace roamlink::load
