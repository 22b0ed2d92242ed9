#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/io/loop_thread.h"
#include "platform/io/udp_socket.h"
#include "platform/stream/stream_connection.h"
#include "server/stream_service/eviction_order.h"
#include "server/stream_service/frame_authenticator.h"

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
  SymmetricKey pool_secret{};
  /// Optional. Gets the description of a device of another wire version, at most once in 10 s.
  std::function<void(const std::string& description)> report_version_mismatch;
  /// Optional. Runs on the gateway's thread for each connection of another wire version.
  std::function<void(std::uint8_t version)> record_refused_version;
};

/// Gives devices without UDP access to a server's registry and relay. Each connection gets a local
/// UDP socket, so the services treat it like any other address. Runs on a thread of its own.
/// A connection is authenticated once the relay has proven a binding through it.
///
/// A connection is read at once only while requests with a valid tag earn it credit. The others
/// take turns in between, least debt first, so that a flood delays neither calls nor new devices.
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
    /// How many reads and unverified frames it may cause before it has to take turns.
    std::int64_t credit = 0;
    /// When the first media since the device's last segment was sent, or `kNever`.
    TimePoint media_time = kNever;
    /// When the first frame was sent since a sweep found all bytes acknowledged, or `kNever`.
    TimePoint unacknowledged_time = kNever;
    std::optional<DescriptorWatcher> watcher;
    std::optional<StreamConnection> connection;
  };

  explicit StreamGateway(StreamGatewayConfig config);

  Result<void> add_acceptor(const SocketAddress& address, TlsContext tls);
  void accept_client(Acceptor& acceptor);
  void forward_to_services(Client& client, std::span<const StreamFrame> frames);
  void forward_to_client(Client& client);
  /// Returns false if the client has credit, and else queues it for `read_deferred_clients`.
  bool defer_client(Client& client);
  void read_deferred_clients();
  void report_version_mismatch(const Client& client, std::uint8_t version);
  /// Starts the timeout of media that is about to be sent to the client.
  void watch_media(Client& client, TimePoint now);
  /// Aborts the connections whose media is unacknowledged, and bounds the age of unread frames.
  void run_tick();
  /// Keeps a connection open through an outage, since an idle device would not notice its end.
  static void extend_timeout(Client& client, TimePoint now);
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
  FrameAuthenticator authenticator_;
  /// By rank of debt, and in order of arrival within a rank. A client may no longer exist.
  std::multimap<std::int64_t, EvictionOrder::ConnectionId> deferred_clients_;
  /// When to check each client that has a `media_time`. A client may no longer exist.
  std::multimap<TimePoint, EvictionOrder::ConnectionId> media_checks_;
  /// The times of the last two ticks. A frame that arrived before the earlier one has been read.
  TimePoint tick_time_ = kDistantPast;
  TimePoint previous_tick_time_ = kDistantPast;
  TimePoint mismatch_report_time_ = kDistantPast;
  Timer sweep_timer_;
  Timer deferred_timer_;
  Timer tick_timer_;
  std::optional<LoopThread> thread_;
};

}  // namespace roamlink
