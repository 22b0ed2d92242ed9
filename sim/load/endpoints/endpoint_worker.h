#pragma once

#include <optional>
#include <vector>

#include "platform/io/loop_thread.h"
#include "sim/analysis/summary.h"
#include "sim/load/endpoints/socket_partition.h"

namespace roamlink::load {

/// Runs some phones and networks on one thread, in real time. A phone's Endpoint
/// always sees the true time, so a thread that falls behind delays frames as a slow phone would.
class EndpointWorker {
 public:
  /// `shared_context` collects the partitions of all workers, and must outlive this object.
  EndpointWorker(sim::PartitionContext& shared_context, PoolMirror& mirror);

  void add_network(sim::Index region);
  /// Adds the phones from `first` up to `end`. Precondition: a worker has their region's network.
  void add_phones(sim::Index first, sim::Index end, const sim::Fleet& fleet);

  /// Precondition: all partitions exist. `start_time` is time 0 of the run, on `read_clock()`.
  void start(TimePoint start_time);
  /// Ends the thread and completes the record. The methods below are for after this.
  void stop();

  /// For each 20 ms, the longest time by which an event was late.
  [[nodiscard]] const std::vector<Duration>& get_lags() const { return lags_; }
  [[nodiscard]] const SocketPartition& get_sockets() const { return sockets_; }

 private:
  void run_partitions();

  sim::PartitionContext& shared_context_;
  sim::PartitionContext context_;  // Leads to this worker's sockets.
  TimePoint start_time_;
  EventLoop loop_;
  SocketPartition sockets_;
  std::vector<std::unique_ptr<sim::Partition>> phones_;
  std::vector<std::unique_ptr<sim::Partition>> networks_;
  std::vector<Duration> lags_;
  Timer timer_;
  std::optional<LoopThread> thread_;
};

}  // namespace roamlink::load
