#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "platform/io/event_loop.h"
#include "platform/io/udp_socket.h"
#include "relay/relay_server.h"
#include "server/relay_service/arrival_bound.h"
#include "server/relay_service/backlog_limiter.h"
#include "server/relay_service/xdp_socket.h"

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

  /// Also receives from `socket`. The first one sends what has a next hop. Precondition: the loop
  /// is not running.
  void add_xdp_socket(std::unique_ptr<XdpSocket> socket);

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

  struct XdpPort {
    std::unique_ptr<XdpSocket> socket;
    std::unique_ptr<DescriptorWatcher> watcher;
  };

  /// Copies of datagrams, on their way to the worker that serves them.
  struct DatagramList {
    /// With the payload's size, and its earliest and latest possible arrival time.
    std::vector<std::tuple<UdpFlow, std::size_t, TimePoint, TimePoint>> flows;
    Bytes payloads;
  };

  /// Takes datagrams that another worker received, and clears `datagrams`. Thread-safe.
  void take_datagrams(DatagramList& datagrams);
  /// Receives and sends until there is nothing to do, or for a bounded time.
  void process_datagrams();
  /// Under load, sleeps so that the next call of `process_datagrams` finds a batch.
  void wait_for_batch(TimePoint start_time);
  /// These return whether more input may be queued.
  bool receive_datagrams();
  bool receive_datagrams(Port& port);
  bool receive_datagrams(XdpSocket& socket);
  void receive_passed_datagrams();
  void dispatch_datagram(const UdpFlow& flow, ByteView payload, TimePoint earliest_time,
                         TimePoint latest_time, TimePoint now);
  /// Returns whether more output can be sent at once.
  bool send_datagrams();
  void queue_datagram(const RelayOutput& output);
  [[nodiscard]] bool is_blocked() const;

  const List& workers_;
  EventLoop loop_;
  RelayServer server_;
  TimePoint wall_clock_time_ = kDistantPast;  ///< When `server_` was last given the wall clock.
  ReceiveBatch input_;
  std::vector<Port> ports_;
  std::vector<XdpPort> xdp_ports_;
  bool has_xdp_backlog_ = false;
  BacklogLimiter backlog_limiter_;
  bool has_full_backlog_ = false;
  std::vector<DatagramList> outboxes_;  ///< By worker.
  DatagramList taken_datagrams_;        ///< Swapped with `inbox_`, so that both keep their memory.
  TimePoint batch_time_;                ///< When the last `process_datagrams` started.
  std::size_t batch_size_ = 0;          ///< The datagrams that the current one has received.
  ArrivalBound arrival_bound_;
  Timer timer_;
  mutable std::mutex mutex_;  ///< Guards the members below.
  RelayStats stats_;
  DatagramList inbox_;
  std::uint64_t refused_count_ = 0;
};

}  // namespace roamlink
