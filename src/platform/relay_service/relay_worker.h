#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "platform/io/event_loop.h"
#include "platform/io/udp_socket.h"
#include "relay/relay_server.h"

namespace roamlink {

/// Drives one RelayServer from its sockets, on an event loop of its own.
class RelayWorker {
 public:
  /// `sockets` has at most one socket per address family.
  RelayWorker(const ServerIdentity& identity, std::vector<UdpSocket> sockets);

  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  /// Thread-safe.
  void set_pool_map(std::shared_ptr<const PoolMap> pool_map);
  /// Thread-safe.
  [[nodiscard]] RelayStats get_stats() const;

 private:
  struct Port {
    UdpSocket socket;
    SendBatch output;
    std::unique_ptr<DescriptorWatcher> watcher;
  };

  /// Receives and sends until there is nothing to do, or for a bounded time.
  void process_datagrams();
  /// Returns whether more input may be queued.
  bool receive_datagrams(Port& port);
  /// Returns whether more output can be sent at once.
  bool send_datagrams();
  [[nodiscard]] bool is_blocked() const;

  EventLoop loop_;
  RelayServer server_;
  ReceiveBatch input_;
  std::vector<Port> ports_;
  Timer timer_;
  mutable std::mutex stats_mutex_;
  RelayStats stats_;
};

}  // namespace roamlink
