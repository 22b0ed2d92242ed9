#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "platform/io/event_loop.h"
#include "platform/io/udp_socket.h"
#include "sim/engine/partition.h"
#include "sim/load/endpoints/generator_record.h"
#include "sim/load/endpoints/pool_mirror.h"

namespace roamlink::load {

struct SocketHandle {
  sim::Partition* partition = nullptr;
  sim::Index index = 0;  ///< Within the partition.
  SocketAddress address;
};

/// What the partitions of one shard share. It is complete before the run starts.
struct SocketContext {
  using Sockets = absl::flat_hash_map<std::pair<sim::Index, std::uint8_t>, SocketHandle>;

  const PoolMirror& mirror;
  SocketAddress host;  ///< The IP address of every socket.
  /// By gateway and slot, so that a server sees a new address exactly when the model changes one.
  Sockets public_sockets;
  Sockets lan_sockets;  ///< By phone and link.
  /// The socket that receives what phones send to each gateway of the World, in any shard.
  std::vector<SocketAddress> gateway_sockets;
  /// The port that the next socket tries first, or 0 for any.
  std::uint32_t next_port = 0;
  TimePoint start_time;  ///< The reading of `read_clock()` at time 0 of the run.
};

/// The UDP sockets of one thread. It sends what a SocketNetwork posts, and passes what arrives back
/// into the model. The index of an event is that of a socket.
///
/// | Event        | Datagram                                                           |
/// | kSend        | Has its label, and its destination is a real socket of a phone     |
/// | kCoreArrival | Is for `origin.server`, and has the addresses of the address plan  |
class SocketPartition final : public sim::Partition {
 public:
  SocketPartition(const sim::PartitionContext& context, SocketContext& socket_context,
                  GeneratorRecord& record);

  /// Opens those sockets of `phone` that `socket_context` lacks, and enters them there.
  [[nodiscard]] Result<void> open_sockets(sim::Index phone);
  /// Reads the sockets without waiting. `run_until` must follow.
  void receive_datagrams() { loop_.run_ready_callbacks(); }
  /// Starts the control streams of the thread `thread_index`, which is unique in the whole run.
  /// Precondition: `socket_context` is complete.
  void start_control_streams(std::uint32_t thread_index);
  void send_control_frames(sim::RunTime now);

 private:
  struct Socket {
    UdpSocket socket;
    /// The last phone that sent to a server, and its modelled public address by real service. A
    /// symmetric NAT has one for each.
    sim::Index phone = sim::kNoIndex;
    absl::flat_hash_map<SocketAddress, SocketAddress> public_addresses;
    std::unique_ptr<DescriptorWatcher> watcher;
  };

  /// Does nothing if `handle` has a socket.
  Result<void> open_socket(SocketHandle& handle);

  void handle_event(sim::SimulationEvent event) override;
  void send_to_server(Socket& socket, sim::Datagram& datagram, sim::RunTime now);
  void send_datagram(Socket& socket, const SocketAddress& remote, ByteView payload);

  void receive_datagram(const Socket& socket, const ReceivedDatagram& received);
  void receive_from_phone(sim::DatagramPointer datagram, sim::RunTime now);
  void receive_from_server(sim::DatagramPointer datagram, sim::RunTime now);
  void record_relayed_packet(const sim::Datagram& datagram, Duration transit_time,
                             sim::RunTime now);
  void pass_to_gateway(sim::DatagramPointer datagram, sim::RunTime time);
  /// Returns whether to keep the delay of a datagram, the `count`th of its kind, as a sample.
  [[nodiscard]] bool is_sampled(std::uint64_t count, sim::RunTime now) const;

  SocketContext& socket_context_;
  GeneratorRecord& record_;
  /// The modelled time from the core to a server and back.
  Duration server_round_trip_;
  std::uint64_t relayed_voice_count_ = 0;
  EventLoop loop_;
  ReceiveBatch batch_;
  std::deque<Socket> sockets_;
  ControlStreams control_streams_;
};

}  // namespace roamlink::load
