#pragma once

#include <absl/container/node_hash_map.h>

#include "platform/io/event_loop.h"
#include "platform/io/udp_socket.h"
#include "sim/engine/partition.h"
#include "sim/load/endpoints/pool_mirror.h"

namespace roamlink::load {

/// Stands for all servers on one thread: passes what reaches them to the real pool, and the pool's
/// datagrams back into the modelled network. Each link of a phone has a UDP socket of its own for
/// each public IP address, so a server sees a new address exactly when the model changes one.
class SocketPartition final : public sim::Partition {
 public:
  /// `start_time` is the reading of `read_clock()` at time 0 of the run.
  SocketPartition(const sim::PartitionContext& context, PoolMirror& mirror, EventLoop& loop,
                  const TimePoint& start_time);

  [[nodiscard]] std::size_t get_socket_count() const { return channels_.size(); }
  /// Returns the first failure to open a socket.
  [[nodiscard]] const Result<void>& get_result() const { return result_; }

 private:
  /// A phone, its link, and the public IP address with port 0.
  using ChannelKey = std::tuple<sim::Index, LinkId, SocketAddress>;
  struct Channel {
    UdpSocket socket;
    sim::Index phone = 0;
    /// The modelled public address by real service. A symmetric NAT has one for each.
    absl::flat_hash_map<SocketAddress, SocketAddress> public_addresses;
    std::unique_ptr<DescriptorWatcher> watcher;
  };

  void handle_event(sim::SimulationEvent event) override;
  Channel* find_or_open_channel(const sim::Datagram& datagram, AddressFamily family);
  void read_channel(const Channel& channel);

  PoolMirror& mirror_;
  EventLoop& loop_;
  const TimePoint& start_time_;
  ReceiveBatch batch_;
  absl::node_hash_map<ChannelKey, Channel> channels_;
  Result<void> result_;
};

}  // namespace roamlink::load
