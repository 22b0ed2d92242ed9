#include "sim/engine/simulation.h"

#include <malloc.h>

#include <atomic>
#include <barrier>
#include <thread>

#include "sim/engine/region_partition.h"
#include "sim/engine/server_partition.h"

namespace roamlink::sim {
namespace {

/// Runs all partitions through consecutive windows of `kLookahead`. What one partition sends in a
/// window arrives after that window, so the partitions of one window are independent.
std::uint64_t run_windows(const World& world, const PartitionList& partitions,
                          const SimulationOptions& options) {
  const Duration duration = world.scenario.duration;
  RunTime window_start{};
  std::atomic<std::size_t> next_partition = 0;
  std::atomic<std::uint64_t> total_event_count = 0;
  const auto start_next_window = [&]() noexcept {
    window_start += kLookahead;
    next_partition = 0;
    if (options.report_progress && window_start % 1s == Duration::zero()) {
      options.report_progress(window_start);
    }
  };
  const std::size_t thread_count = std::min(options.thread_count, partitions.size());
  std::barrier barrier(static_cast<std::ptrdiff_t>(thread_count), start_next_window);
  const auto run_worker = [&] {
    std::uint64_t event_count = 0;
    while (window_start < duration) {
      const RunTime window_end = std::min(window_start + kLookahead, duration);
      for (std::size_t index = next_partition++; index < partitions.size();
           index = next_partition++) {
        event_count += partitions[index]->run_until(window_end);
      }
      if (thread_count > 1) {
        barrier.arrive_and_wait();
      } else {
        start_next_window();
      }
    }
    total_event_count += event_count;
  };
  {
    std::vector<std::jthread> threads;
    for (std::size_t index = 1; index < thread_count; ++index) threads.emplace_back(run_worker);
    run_worker();
  }
  return total_event_count;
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
  PartitionList partitions;
  for (Index region = 0; region < world.region_count; ++region) {
    partitions.push_back(std::make_unique<RegionPartition>(world, region, fleet, partitions,
                                                           result.record, options.trace));
  }
  for (Index server = 0; server < world.servers.size(); ++server) {
    partitions.push_back(std::make_unique<ServerPartition>(
        world, server, fleet.servers[server], partitions, result.record, options.trace));
  }
  result.event_count = run_windows(world, partitions, options);

  for (const auto& partition : partitions) {
    partition->finish();
    std::ranges::copy(partition->get_trace().get_entries(), std::back_inserter(result.trace));
  }
  std::ranges::stable_sort(result.trace, {}, [](const TraceEntry& entry) {
    return std::pair(entry.time, entry.text.starts_with(' '));
  });
  if (options.measures_memory)
    result.record.endpoint_heap_bytes = measure_endpoint_heap(partitions);
  return result;
}

}  // namespace roamlink::sim
