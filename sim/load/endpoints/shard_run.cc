#include "sim/load/endpoints/shard_run.h"

#include "platform/io/clock.h"
#include "sim/load/endpoints/endpoint_worker.h"
#include "sim/load/shards/archive.h"

namespace roamlink::load {
namespace {

using Workers = std::vector<std::unique_ptr<EndpointWorker>>;

/// Lets the agreed start time reach every shard before it passes.
constexpr Duration kStartMargin = 500ms;

Result<Workers> create_workers(sim::PartitionContext& context, SocketContext& socket_context,
                               const std::vector<ThreadAssignment>& threads) {
  context.by_region.resize(context.world.region_count);
  context.by_phone.resize(context.world.phones.size());
  socket_context.gateway_sockets.resize(context.world.gateways.size());
  Workers workers;
  for (const ThreadAssignment& thread : threads) {
    workers.push_back(std::make_unique<EndpointWorker>(context, socket_context));
    for (const sim::Index region : thread.networks) workers.back()->add_network(region);
    for (const auto& phones : thread.socket_groups) {
      const Result<void> opened = workers.back()->open_sockets(phones);
      if (!opened) return tl::unexpected(opened.error());
    }
  }
  for (std::size_t index = 0; index < threads.size(); ++index) {
    for (const auto& phones : threads[index].endpoint_groups) workers[index]->add_endpoints(phones);
  }
  return workers;
}

/// Adds the sockets of the other shards to `gateway_sockets`.
Result<void> exchange_sockets(ShardGroup& group, std::vector<SocketAddress>& gateway_sockets) {
  using Ports = std::vector<std::pair<sim::Index, std::uint16_t>>;
  Ports own_ports;
  for (sim::Index gateway = 0; gateway < gateway_sockets.size(); ++gateway) {
    const std::uint16_t port = gateway_sockets[gateway].get_port();
    if (port != 0) own_ports.emplace_back(gateway, port);
  }
  const ByteView own_ip = group.get_host().get_ip();
  return group.share_message(encode_message(Bytes(own_ip.begin(), own_ip.end()), own_ports))
      .map([&](const std::vector<std::string>& messages) {
        for (const std::string& message : messages) {
          Bytes ip;
          Ports ports;
          decode_message(message, ip, ports);
          for (const auto& [gateway, port] : ports) gateway_sockets.at(gateway) = {ip, port};
        }
      });
}

/// Returns the latest start time that any shard asks for, on this shard's clock.
Result<TimePoint> agree_on_start_time(ShardGroup& group, const RunOptions& options,
                                      Duration clock_offset) {
  const TimePoint own_time = std::max(select_start_time(options), read_clock() + kStartMargin);
  return group.share_message(encode_message(own_time + clock_offset))
      .map([&](const std::vector<std::string>& messages) {
        TimePoint start_time = own_time;
        for (const std::string& message : messages) {
          TimePoint time;
          decode_message(message, time);
          start_time = std::max(start_time, time - clock_offset);
        }
        return start_time;
      });
}

Result<std::vector<GeneratorRecord>> run_workers(const Workers& workers, TimePoint start_time,
                                                 Duration duration, const RunOptions& options,
                                                 Supervisor supervise) {
  for (std::size_t index = 0; index < workers.size(); ++index) {
    workers[index]->start(
        static_cast<std::uint32_t>(index * options.shard_count + options.shard_index));
  }
  Result<void> result;
  while (result && read_clock() - start_time < duration) {
    result = supervise(read_clock() - start_time);
  }
  std::vector<GeneratorRecord> records;
  for (const auto& worker : workers) records.push_back(worker->stop());
  return result.map([&] { return std::move(records); });
}

}  // namespace

Result<ShardRecord> run_shard(const sim::World& world, const ShardAssignment& shard,
                              const FleetAuthority& authority, ShardGroup& group,
                              const RunOptions& options, Supervisor supervise) {
  const Result<PoolMirror> mirror = PoolMirror::create(world, authority, shard.phones);
  if (!mirror) return tl::unexpected(mirror.error());
  ShardRecord record{sim::RunRecord(world)};
  const sim::TraceOptions no_trace;
  sim::PartitionContext context{world, record.run, no_trace};
  SocketContext socket_context{
      .mirror = *mirror, .host = group.get_host(), .next_port = options.first_port};
  const Result<Workers> workers =
      create_workers(context, socket_context, assign_threads(world, shard, options.thread_count));
  if (!workers) return tl::unexpected(workers.error());

  ClockOffset initial;
  return exchange_sockets(group, socket_context.gateway_sockets)
      .and_then([&] { return group.measure_clock_offset(); })
      .and_then([&](const ClockOffset& offset) {
        initial = offset;
        return agree_on_start_time(group, options, offset.offset);
      })
      .and_then([&](TimePoint start_time) {
        socket_context.start_time = start_time;
        announce_start(options);
        return run_workers(*workers, start_time, world.scenario.duration, options, supervise);
      })
      .and_then([&](std::vector<GeneratorRecord> generators) {
        record.generators = std::move(generators);
        for (GeneratorRecord& each : record.generators) each.shard_index = options.shard_index;
        return group.measure_clock_offset();
      })
      .and_then([&](const ClockOffset& last) {
        record.generators.front().clock_errors.push_back(
            std::max(initial.error, last.error + std::chrono::abs(last.offset - initial.offset)));
        // No shard may fill the network with its record while another measures its clock.
        return group.share_message({});
      })
      .map([&](const auto& /*messages*/) { return std::move(record); });
}

}  // namespace roamlink::load
