#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/io/loop_thread.h"
#include "platform/io/udp_socket.h"
#include "platform/stream/eviction_order.h"
#include "platform/stream/stream_connection.h"

namespace roamlink {

struct StreamGatewayConfig {
  /// The IP addresses on which the server's UDP services listen. Their ports are ignored.
  std::vector<SocketAddress> bind_addresses;
  std::uint16_t registry_port = 0;  ///< Also the port for plain TCP.
  std::uint16_t relay_port = 0;
  std::uint16_t tls_port = 0;  ///< 0 for none.
  std::string host;            ///< The name in the TLS certificate.
  Bytes preface;
  /// Beyond it, a new connection replaces an unauthenticated one, or else is closed at once. Each
  /// takes two descriptors.
  std::size_t max_connection_count = 8000;
};

/// Gives devices without UDP access to a server's registry and relay. Each connection gets a local
/// UDP socket, so the services treat it like any other address. Runs on a thread of its own.
/// A connection is authenticated once the relay has proven a binding through it.
class StreamGateway {
 public:
  /// Raises the process's descriptor limit to its hard limit. Fails with kAlreadyExists if a port
  /// is in use.
  [[nodiscard]] static Result<std::unique_ptr<StreamGateway>> start(StreamGatewayConfig config);

  /// Thread-safe.
  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_; }

 private:
  struct Acceptor {
    FileDescriptor socket;
    TlsContext tls;  ///< Null for plain TCP.
    /// The UDP addresses of the services, by StreamChannel.
    std::array<SocketAddress, 2> services;
    std::optional<DescriptorWatcher> watcher;
  };
  struct Client {
    const Acceptor& acceptor;
    EvictionOrder::ConnectionId id = 0;
    SocketAddress source;
    UdpSocket socket;
    TimePoint expiry_time;
    std::optional<DescriptorWatcher> watcher;
    std::optional<StreamConnection> connection;
  };

  explicit StreamGateway(StreamGatewayConfig config);

  Result<void> add_acceptor(const SocketAddress& address, TlsContext tls);
  void accept_client(Acceptor& acceptor);
  void forward_to_services(Client& client, std::span<const StreamFrame> frames);
  void forward_to_client(Client& client);
  void remove_client(const Client& client);
  /// Returns false if every client is authenticated.
  bool evict_client();
  void remove_idle_clients();

  StreamGatewayConfig config_;
  EventLoop loop_;
  ReceiveBatch receive_batch_;
  SendBatch send_batch_;
  std::vector<std::unique_ptr<Acceptor>> acceptors_;
  std::map<EvictionOrder::ConnectionId, std::unique_ptr<Client>> clients_;
  EvictionOrder::ConnectionId last_client_id_ = 0;
  EvictionOrder unauthenticated_clients_;
  std::atomic<std::size_t> connection_count_ = 0;
  Timer sweep_timer_;
  std::optional<LoopThread> thread_;
};

}  // namespace roamlink
