#pragma once

#include <thread>
#include <vector>

#include "sim/load/endpoints/socket_partition.h"

namespace roamlink::load {

/// Runs some Endpoints, networks and sockets on one thread, in real time. A phone's Endpoint
/// always sees the true time, so a thread that falls behind delays frames as a slow phone would.
class EndpointWorker {
 public:
  /// The contexts collect the partitions and sockets of all workers, and must outlive this object.
  EndpointWorker(sim::PartitionContext& context, SocketContext& socket_context);

  void add_network(sim::Index region);
  /// Precondition: `phones` are consecutive, and a worker has the network of their region.
  void add_endpoints(std::span<const sim::Index> phones);
  [[nodiscard]] Result<void> open_sockets(std::span<const sim::Index> phones);

  /// Precondition: both contexts are complete. `thread_index` is unique in the whole run.
  void start(std::uint32_t thread_index);
  /// Ends the thread, completes the RunRecord, and returns what this worker measured about itself.
  [[nodiscard]] GeneratorRecord stop();

 private:
  void run_ticks(const std::stop_token& stop_token);
  void run_tick();
  void run_network();
  [[nodiscard]] sim::RunTime read_run_time() const;
  void record_lag(Duration lag, sim::RunTime now);

  sim::PartitionContext& context_;
  SocketContext& socket_context_;
  GeneratorRecord record_;
  SocketPartition sockets_;
  std::vector<std::unique_ptr<sim::Partition>> phones_;
  std::vector<std::unique_ptr<sim::Partition>> networks_;
  std::jthread thread_;
};

}  // namespace roamlink::load
