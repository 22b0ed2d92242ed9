#pragma once

#include <deque>
#include <map>

#include "registry/memory_registry_storage.h"
#include "registry/registry_server.h"
#include "relay/relay_server.h"
#include "sim/engine/partition.h"
#include "sim/engine/relay_defects.h"
#include "sim/network/relay_tracker.h"

namespace roamlink::sim {

/// One server: the real relay and registry, a virtual disk, and a CPU that is charged the
/// scenario's cost for each datagram, handshake and commit. One core runs the registry and the
/// others run the relay.
class ServerPartition final : public Partition {
 public:
  ServerPartition(const PartitionContext& context, Index server,
                  std::shared_ptr<const ServerIdentity> identity);

 private:
  class RegistrySink final : public DatagramSink {
   public:
    RegistrySink(ServerPartition& server, ServerPort port) : server_(server), port_(port) {}
    void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;

   private:
    ServerPartition& server_;
    ServerPort port_;
  };

  struct QueuedDatagram {
    RunTime arrival_time{};
    DatagramPointer datagram;
  };

  void handle_event(SimulationEvent event) override;
  void apply_world();
  void start_process();
  void accept_datagram(DatagramPointer datagram);
  void run_relay();
  void relay_datagram(const Datagram& datagram, Duration queue_delay);
  void run_registry();
  void charge_registry(Duration cost);
  void schedule_timer();

  /// Returns the number of datagrams that it sent.
  int drain_relay(RunTime send_time);
  void send_datagram(ServerPort port, const SocketAddress& remote, const DatagramOrigin& origin,
                     ByteView payload, RunTime send_time);
  [[nodiscard]] bool is_cut_off(const SocketAddress& remote, Direction direction) const;
  [[nodiscard]] TimePoint read_clock() const { return server_.clock.read(now_); }

  Index index_;
  const Server& server_;
  const PoolSettings& pool_;
  ServerRecord& record_;
  std::shared_ptr<const ServerIdentity> identity_;
  SeededRandom random_;
  RunTime now_{};
  RunTime timer_time_ = kEndOfTime;
  RunTime release_time_{};        ///< Of the last datagram under `pool.delay_trace`.
  RunTime rebinding_end_time_{};  ///< Until then, a restarted relay may lack bindings.
  bool is_paused_ = false;

  MemoryRegistryStorage disk_;
  std::map<RunTime, MemoryRegistryStorage> disk_backups_;
  RegistrySink client_sink_{*this, ServerPort::kRegistry};
  RegistrySink replication_sink_{*this, ServerPort::kReplication};
  std::optional<RegistryServer> registry_;
  std::deque<QueuedDatagram> registry_queue_;
  RunTime registry_idle_time_{};

  std::optional<RelayServer> relay_;
  RelayDefects relay_defects_{pool_, *identity_};
  std::deque<QueuedDatagram> relay_queue_;  ///< Only fills while the process is paused.
  std::vector<RunTime> relay_idle_times_;
  RelayTracker relay_tracker_;
};

}  // namespace roamlink::sim
