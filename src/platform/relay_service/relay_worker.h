#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "platform/io/event_loop.h"
#include "platform/io/udp_socket.h"
#include "relay/relay_server.h"

namespace roamlink {

/// Drives one RelayServer from its sockets, on an event loop of its own. Of several workers, each
/// serves the devices whose shard byte, modulo their number, is its index.
class RelayWorker {
 public:
  using List = std::vector<std::unique_ptr<RelayWorker>>;

  /// `sockets` has at most one socket per address family. `workers` includes this one, and does
  /// not change while any loop runs.
  RelayWorker(const ServerIdentity& identity, std::vector<UdpSocket> sockets, const List& workers,
              RelayServer::AddressObserver observe_address);

  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  /// Thread-safe.
  void set_pool_map(std::shared_ptr<const PoolMap> pool_map);
  /// Thread-safe. See RelayServer::request_proofs.
  void request_proofs(std::vector<BoundAddress> addresses);
  /// Thread-safe.
  [[nodiscard]] RelayStats get_stats() const;

 private:
  struct Port {
    UdpSocket socket;
    SendBatch output;
    std::unique_ptr<DescriptorWatcher> watcher;
  };

  struct PassedDatagram {
    RelayRoute route;
    Bytes payload;
  };

  /// Takes a datagram that another worker received. Thread-safe.
  void pass_datagram(const ReceivedDatagram& datagram);
  void handle_passed_datagrams();
  /// Receives and sends until there is nothing to do, or for a bounded time.
  void process_datagrams();
  /// Returns whether more input may be queued.
  bool receive_datagrams(Port& port);
  /// Returns whether more output can be sent at once.
  bool send_datagrams();
  [[nodiscard]] bool is_blocked() const;

  const List& workers_;
  EventLoop loop_;
  RelayServer server_;
  ReceiveBatch input_;
  std::vector<Port> ports_;
  Timer timer_;
  mutable std::mutex mutex_;  ///< Guards the members below.
  RelayStats stats_;
  std::vector<PassedDatagram> passed_datagrams_;
  std::uint64_t refused_count_ = 0;
};

}  // namespace roamlink
