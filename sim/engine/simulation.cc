#include "sim/engine/simulation.h"

#include <malloc.h>

#include "sim/engine/network_partition.h"
#include "sim/engine/phone_partition.h"
#include "sim/engine/server_partition.h"
#include "sim/engine/window_scheduler.h"

namespace roamlink::sim {
namespace {

using PartitionList = std::vector<std::unique_ptr<Partition>>;

/// A partition of phones holds about this many call ends and phones together, so that a region of
/// 500 phones spreads over about 8 threads.
constexpr std::size_t kPhonePartitionWeight = 400;
/// With less work than this for each, threads spend more time waiting than they save.
constexpr std::size_t kMinWeightPerThread = 200;

/// A network runs one lookahead behind its phones, and what it delivers must lie one more ahead.
Duration compute_lookahead(const World& world) {
  Duration lookahead = 2 * std::ranges::min(world.servers, {}, &Server::core_delay).core_delay;
  for (const Lan& lan : world.lans) lookahead = std::min(lookahead, lan.delay / 2);
  for (const Phone& phone : world.phones) {
    for (const Link& link : phone.links) {
      for (const LinkEpoch& epoch : link.epochs) {
        if (world.get_profile(epoch).has_uplink)
          lookahead = std::min(lookahead, epoch.core_delay / 2);
      }
    }
  }
  return lookahead;
}

/// The networks come first, because they take the longest.
PartitionList create_partitions(PartitionContext& context, const Fleet& fleet) {
  const World& world = context.world;
  PartitionList partitions;
  for (Index region = 0; region < world.region_count; ++region) {
    context.by_region.push_back(
        partitions.emplace_back(std::make_unique<NetworkPartition>(context, region)).get());
  }
  for (Index first = 0, end = 0; first < world.phones.size(); first = end) {
    for (std::size_t weight = 0; weight < kPhonePartitionWeight && end < world.phones.size() &&
                                 world.phones[end].region == world.phones[first].region;
         ++end) {
      weight += 1 + world.phones[end].calls.size();
    }
    partitions.push_back(std::make_unique<PhonePartition>(context, fleet, first, end));
    context.by_phone.resize(end, partitions.back().get());
  }
  for (Index server = 0; server < world.servers.size(); ++server) {
    context.by_server.push_back(
        partitions
            .emplace_back(std::make_unique<ServerPartition>(context, server, fleet.servers[server]))
            .get());
  }
  return partitions;
}

std::uint64_t measure_endpoint_heap(const PartitionList& partitions) {
  const auto get_heap_size = [] {
    const struct mallinfo2 info = mallinfo2();
    return info.uordblks + info.hblkhd;
  };
  const std::size_t initial_size = get_heap_size();
  for (const auto& partition : partitions) partition->release_endpoints();
  return initial_size - std::min(initial_size, get_heap_size());
}

}  // namespace

SimulationResult run_simulation(const World& world, const SimulationOptions& options) {
  SimulationResult result{RunRecord(world)};
  const Fleet fleet = create_fleet(world);
  PartitionContext context{world, result.record, options.trace, compute_lookahead(world)};
  const PartitionList partitions = create_partitions(context, fleet);

  const std::size_t weight = world.phones.size() + world.get_stream_count();
  const std::size_t thread_count = std::min(options.thread_count, 1 + weight / kMinWeightPerThread);
  RunTime reported_time{};
  run_windows(partitions, context.lookahead, thread_count, [&](RunTime time) {
    if (!options.report_progress || time < reported_time + 1s || time == kEndOfTime) return;
    reported_time = std::chrono::floor<std::chrono::seconds>(time);
    options.report_progress(reported_time);
  });

  for (const auto& partition : partitions) {
    partition->finish();
    result.event_count += partition->get_event_count();
    std::ranges::copy(partition->get_trace().get_entries(), std::back_inserter(result.trace));
  }
  // At equal times, a phone's events come before the datagrams that they caused.
  std::ranges::stable_sort(result.trace, {}, [](const TraceEntry& entry) {
    return std::pair(entry.time, entry.text.starts_with(' '));
  });
  if (options.measures_memory)
    result.record.endpoint_heap_bytes = measure_endpoint_heap(partitions);
  return result;
}

}  // namespace roamlink::sim
