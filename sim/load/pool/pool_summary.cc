#include "sim/load/pool/pool_summary.h"

#include <cmath>

#include "sim/report/json_report.h"

namespace roamlink::load {
namespace {

using Workers = std::span<const std::unique_ptr<PoolWorker>>;

Json format_latencies(Workers workers, std::vector<sim::Sample> PoolObservations::*samples) {
  sim::Distribution distribution;
  for (const auto& worker : workers) {
    for (const sim::Sample& sample : worker->get_observations().*samples) distribution.add(sample);
  }
  distribution.sort();
  return sim::format_distribution(distribution);
}

void erase_reads_of_earlier_run(RecordHistory& history) {
  const auto first = std::ranges::find_if(history.writes, &WriteEvent::version);
  std::erase_if(history.reads, [&](const ReadEvent& read) {
    return first == history.writes.end() || read.start_time <= first->acknowledgement_time ||
           (read.outcome == ReadOutcome::kStale && read.version < first->version);
  });
}

/// Only the records of this shard have a known history.
Violations check_histories(const sim::World& world, Workers workers, bool has_earlier_records) {
  std::vector<std::vector<ReadEvent>> reads(world.phones.size());
  for (const auto& worker : workers) {
    for (const auto& [target, read] : worker->get_observations().reads)
      reads[target].push_back(read);
  }
  Violations violations;
  for (const auto& worker : workers) {
    for (const LoadDevice& device : worker->get_devices()) {
      RecordHistory history{device.get_writes(), std::move(reads[device.get_phone()])};
      if (has_earlier_records) erase_reads_of_earlier_run(history);
      check_history(history, violations);
    }
  }
  return violations;
}

Json count_outcomes(Workers workers) {
  constexpr std::array kReadCountNames = {"current_lookups", "stale_lookups", "not_found_lookups",
                                          "refused_lookups"};
  std::map<std::string, std::uint64_t> counts;
  for (const char* name : kReadCountNames) counts[name] = 0;
  for (const auto& worker : workers) {
    counts["devices"] += worker->get_devices().size();
    counts["request_datagrams"] += worker->get_request_count();
    for (const auto& [target, read] : worker->get_observations().reads) {
      ++counts[kReadCountNames[to_underlying(read.outcome)]];
    }
    counts["unacknowledged_changes"] += std::ranges::count(
        worker->get_observations().registration_latencies, true, &sim::Sample::is_lower_bound);
    counts["unaudited_devices"] +=
        std::ranges::count(worker->get_devices(), false, &LoadDevice::is_audited);
  }
  return counts;
}

/// Returns the times of all acknowledgements, in ascending order.
std::vector<sim::RunTime> list_acknowledgement_times(Workers workers) {
  std::vector<sim::RunTime> times;
  for (const auto& worker : workers) {
    for (const LoadDevice& device : worker->get_devices()) {
      for (const WriteEvent& write : device.get_writes()) {
        if (write.version != 0) times.push_back(write.acknowledgement_time.time_since_epoch());
      }
    }
  }
  std::ranges::sort(times);
  return times;
}

void add_throughput(const sim::World& world, Workers workers,
                    const std::optional<ServerUsage>& usage, Json& summary) {
  const std::vector<sim::RunTime> times = list_acknowledgement_times(workers);
  const auto count_between = [&](sim::RunTime start, sim::RunTime end) {
    return std::ranges::lower_bound(times, end) - std::ranges::lower_bound(times, start);
  };
  const sim::MeasurementSettings& measurement = world.scenario.measurement;
  const auto window_count = static_cast<double>(
      count_between(measurement.fault_time, measurement.fault_time + measurement.window));
  summary["counts"]["acknowledged_updates"] = times.size();
  summary["goodput_per_s"] = std::round(window_count / to_seconds(measurement.window));
  summary["acknowledgements_by_second"] = Json::array();
  for (sim::RunTime start{}; !times.empty() && start <= times.back(); start += 1s) {
    summary["acknowledgements_by_second"].push_back(count_between(start, start + 1s));
  }
  if (!usage || window_count == 0) return;
  summary["server_cpu_us_per_update"] =
      std::round(to_milliseconds(usage->window_cpu_time) * 1e4 / window_count) / 10;
  summary["server_resident_bytes"] = usage->resident_bytes;
}

}  // namespace

Json summarize_pool_load(const sim::World& world, Workers workers,
                         const std::optional<ServerUsage>& usage, bool has_earlier_records) {
  Json summary = {
      {"event", "summary"},
      {"scenario", world.scenario.name},
      {"seed", world.seed},
      {"registration_ms", format_latencies(workers, &PoolObservations::registration_latencies)},
      {"start_registration_ms", format_latencies(workers, &PoolObservations::start_latencies)},
      {"lookup_ms", format_latencies(workers, &PoolObservations::lookup_latencies)},
      {"visibility_ms", format_latencies(workers, &PoolObservations::visibility_latencies)},
      {"counts", count_outcomes(workers)}};
  add_throughput(world, workers, usage, summary);
  Duration max_lag{};
  for (const auto& worker : workers) max_lag = std::max(max_lag, worker->get_max_lag());
  summary["generator_lag_ms"] = std::round(to_milliseconds(max_lag));

  const Violations violations = check_histories(world, workers, has_earlier_records);
  std::uint64_t violation_count = 0;
  for (const auto& [name, count] : violations) violation_count += count;
  summary["violations"] = {{"P4", violation_count}};
  summary["violations_by_check"] = violations;
  return summary;
}

}  // namespace roamlink::load
