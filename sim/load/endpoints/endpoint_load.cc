#include "sim/load/endpoints/endpoint_load.h"

#include <fmt/format.h>

#include "common/termination_signal.h"
#include "fleet/fleet_directory.h"
#include "platform/io/file_descriptor.h"
#include "sim/load/common/local_pool.h"
#include "sim/load/endpoints/datagram_label.h"
#include "sim/load/endpoints/load_summary.h"
#include "sim/load/endpoints/shard_run.h"
#include "sim/report/text_report.h"

namespace roamlink::load {
namespace {

constexpr auto kFaultPollInterval = 5ms;

/// Shard 0 merges and analyzes the records. Every shard gets the result of `analyze_record`.
Result<Json> analyze_all_records(const sim::World& world,
                                 const std::vector<ShardAssignment>& shards, ShardRecord& record,
                                 ShardGroup& group, const RunOptions& options) {
  const bool is_first = options.shard_index == 0;
  return group
      .collect_messages(is_first ? ""
                                 : encode_shard_record(world, shards[options.shard_index], record))
      .and_then([&](std::vector<std::string> messages) -> Result<Json> {
        if (!is_first) return Json();
        for (std::size_t index = 1; index < messages.size(); ++index) {
          merge_shard_record(world, shards[index], std::move(messages[index]), record);
        }
        return analyze_record(world, shards, record, options);
      })
      .and_then([&](const Json& lines) { return group.share_message(format_json(lines)); })
      .map([](const std::vector<std::string>& messages) { return Json::parse(messages.front()); });
}

Result<Json> run_with_pool(sim::World& world, const std::filesystem::path& fleet_directory,
                           const RunOptions& options, Supervisor supervise) {
  const Result<FleetAuthority> authority = load_fleet_authority(fleet_directory);
  if (!authority) return tl::unexpected(authority.error());
  const Result<std::unique_ptr<ShardGroup>> group = ShardGroup::join(*authority, options);
  if (!group) return tl::unexpected(group.error());
  if (!options.fleet_directory.empty()) {
    // The pool may hold records and bindings of real devices and of earlier runs.
    for (sim::Phone& phone : world.phones) {
      phone.name = fmt::format("load.{:08x}.{}", (*group)->get_run_id(), phone.name);
    }
  }
  const std::vector<ShardAssignment> shards = assign_shards(world, options.shard_count);
  return run_shard(world, shards[options.shard_index], *authority, **group, options, supervise)
      .and_then([&](ShardRecord record) {
        return analyze_all_records(world, shards, record, **group, options);
      })
      .map([&](const Json& lines) {
        for (std::size_t index = 0; index + 1 < lines.size(); ++index) {
          print_record(options.is_json, lines[index], sim::format_violation_text(lines[index]));
        }
        return lines.back();
      });
}

/// Adds the CPU time of the servers in the fault window to the summary.
Result<Json> run_with_local_pool(sim::World& world, const RunOptions& options) {
  const TerminationSignal termination;
  const Result<std::unique_ptr<LocalPool>> pool = LocalPool::start(world);
  if (!pool) return tl::unexpected(pool.error());
  const sim::MeasurementSettings& measurement = world.scenario.measurement;
  const sim::Interval window{measurement.fault_time, measurement.fault_time + measurement.window};
  std::map<sim::RunTime, Duration> cpu_times;
  const auto supervise = [&](sim::RunTime time) -> Result<void> {
    if (window.contains(time)) cpu_times[time] = (*pool)->measure_cpu_time();
    (*pool)->apply_faults(time);
    if (!termination.wait_for(kFaultPollInterval)) return {};
    return make_error(ErrorCode::kClosed, "the run was interrupted");
  };
  return run_with_pool(world, (*pool)->get_fleet_directory(), options, supervise)
      .map([&](Json summary) {
        if (cpu_times.size() < 2) return summary;
        const auto& [first_time, first_cpu_time] = *cpu_times.begin();
        const auto& [last_time, last_cpu_time] = *cpu_times.rbegin();
        summary["server_cores"] =
            to_seconds(last_cpu_time - first_cpu_time) / to_seconds(last_time - first_time);
        return summary;
      });
}

}  // namespace

Result<Json> run_endpoint_load(sim::World world, const RunOptions& options) {
  raise_descriptor_limit();
  world.link_mtu = kLinkMtu;
  if (options.fleet_directory.empty()) return run_with_local_pool(world, options);
  return run_with_pool(world, options.fleet_directory, options, [](sim::RunTime /*time*/) {
    std::this_thread::sleep_for(kFaultPollInterval);
    return Result<void>();
  });
}

}  // namespace roamlink::load
