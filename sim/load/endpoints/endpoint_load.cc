#include "sim/load/endpoints/endpoint_load.h"

#include <fmt/format.h>

#include <ranges>

#include "common/termination_signal.h"
#include "platform/fleet/fleet_directory.h"
#include "platform/io/clock.h"
#include "platform/io/file_descriptor.h"
#include "sim/analysis/analysis.h"
#include "sim/load/common/local_pool.h"
#include "sim/load/endpoints/endpoint_worker.h"
#include "sim/report/json_report.h"
#include "sim/report/text_report.h"

namespace roamlink::load {
namespace {

using Workers = std::vector<std::unique_ptr<EndpointWorker>>;

constexpr auto kFaultPollInterval = 5ms;
/// The certificates of each shard take a range of this size, above those of enrolled devices.
constexpr std::uint32_t kSerialsPerShard = 2'000'000;

/// A group of phones holds about this many call ends and phones together.
constexpr std::size_t kPhoneGroupWeight = 150;
/// A region's network and sockets cost about this fraction of what its phones do.
constexpr double kNetworkWeightRatio = 0.4;

/// Gives each network, and then each group of phones, to the worker with the least work so far.
Workers create_workers(sim::PartitionContext& context, PoolMirror& mirror, std::size_t count) {
  const sim::World& world = context.world;
  context.by_region.resize(world.region_count);
  context.by_phone.resize(world.phones.size());
  Workers workers;
  while (workers.size() < count)
    workers.push_back(std::make_unique<EndpointWorker>(context, mirror));
  std::vector<double> loads(count);
  const auto select_worker = [&](double weight) -> EndpointWorker& {
    const auto load = std::ranges::min_element(loads);
    *load += weight;
    return *workers[load - loads.begin()];
  };
  const auto get_weight = [](const sim::Phone& phone) {
    return 1.0 + static_cast<double>(phone.calls.size());
  };
  std::vector<double> region_weights(world.region_count);
  for (const sim::Phone& phone : world.phones) region_weights[phone.region] += get_weight(phone);
  for (sim::Index region = 0; region < world.region_count; ++region) {
    select_worker(kNetworkWeightRatio * region_weights[region]).add_network(region);
  }
  // Backwards, since the last population usually has the heaviest phones: the dispatchers.
  for (auto end = static_cast<sim::Index>(world.phones.size()), first = end; end > 0; end = first) {
    double weight = 0;
    while (first > 0 && weight < kPhoneGroupWeight &&
           world.phones[first - 1].region == world.phones[end - 1].region) {
      weight += get_weight(world.phones[--first]);
    }
    select_worker(weight).add_phones(first, end, mirror.get_fleet());
  }
  return workers;
}

Result<Json> summarize_run(const sim::World& world, const sim::RunRecord& record,
                           const Workers& workers, bool is_json) {
  sim::Summary summary = sim::analyze_run(world, record);
  summary.distributions.erase("relay_cores");  // Only modelled servers report these.
  summary.distributions.erase("registry_cores");
  sim::Distribution& lags = summary.distributions["generator_lag_ms"];
  for (const auto& worker : workers) {
    const SocketPartition& sockets = worker->get_sockets();
    if (!sockets.get_result()) return tl::unexpected(sockets.get_result().error());
    summary.counts["sockets"] += sockets.get_socket_count();
    const std::size_t first_period = world.scenario.measurement.steady_start / sim::kFrameInterval;
    for (const Duration lag : worker->get_lags() | std::views::drop(first_period)) {
      lags.add({to_milliseconds(lag)});
    }
  }
  lags.sort();
  summary.counts["acknowledged_updates"] = 0;
  for (const sim::PhoneRecord& phone : record.phones) {
    summary.counts["acknowledged_updates"] += phone.registrations.size();
  }
  for (const sim::Violation& violation : summary.violations.get_examples()) {
    const Json json = sim::format_violation_json(world, violation);
    print_record(is_json, json, sim::format_violation_text(json));
  }
  return sim::format_summary_json(world, summary);
}

}  // namespace

Result<Json> run_endpoint_load(sim::World world, const RunOptions& options) {
  const TerminationSignal termination;
  raise_descriptor_limit();
  Result<std::unique_ptr<LocalPool>> pool = nullptr;
  if (options.fleet_directory.empty()) {
    pool = LocalPool::start(world);
  } else {
    for (sim::Phone& phone : world.phones) {
      phone.name = fmt::format("load.{}.{}", options.shard_index, phone.name);
    }
  }
  if (!pool) return tl::unexpected(pool.error());
  const auto mirror = load_fleet_authority(*pool ? (*pool)->get_fleet_directory().string()
                                                 : options.fleet_directory)
                          .and_then([&](const FleetAuthority& authority) {
                            return PoolMirror::create(world, authority,
                                                      (options.shard_index + 1) * kSerialsPerShard);
                          });
  if (!mirror) return tl::unexpected(mirror.error());

  sim::RunRecord record(world);
  const sim::TraceOptions no_trace;
  sim::PartitionContext context{world, record, no_trace};
  const Workers workers = create_workers(context, **mirror, options.thread_count);
  const TimePoint start_time = select_start_time(options);
  announce_start(options);
  for (const auto& worker : workers) worker->start(start_time);
  bool is_interrupted = false;
  while (!is_interrupted && read_clock() - start_time < world.scenario.duration) {
    if (*pool) (*pool)->apply_faults(read_clock() - start_time);
    is_interrupted = termination.wait_for(kFaultPollInterval);
  }
  for (const auto& worker : workers) worker->stop();
  if (is_interrupted) return make_error(ErrorCode::kClosed, "the run was interrupted");
  return summarize_run(world, record, workers, options.is_json);
}

}  // namespace roamlink::load
