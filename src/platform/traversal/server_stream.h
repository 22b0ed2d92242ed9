#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>

#include "crypto/pool_map.h"
#include "platform/network/address_translator.h"
#include "platform/network/link_sockets.h"
#include "platform/stream/stream_connection.h"
#include "platform/stream/tcp_socket.h"

namespace roamlink {

/// The connection from one link to one server. Used only on its loop's thread.
///
/// It is opened on demand, to all addresses of the server over TCP and TLS at once. The first to be
/// established is used, until one follows whose transport has failed less often.
///
/// While there is none, registry datagrams go to a server with another key at one of the addresses.
/// It may be a successor, which has the pool map that removes this server.
class ServerStream {
 public:
  /// An address family, and whether TLS is used.
  using Transport = std::pair<AddressFamily, bool>;

  /// What the streams of one link share.
  struct Context {
    EventLoop& loop;
    const OpenLink& link;
    const AddressTranslator& translator;
    TlsContext tls;  ///< Null if only plain TCP is used.
    /// Runs with no datagrams when a connection is established, and then with those that arrive.
    std::function<void(std::span<const ReceivedDatagram> datagrams)> deliver_datagrams;
    /// Makes `advance` run on every stream at that time or earlier.
    std::function<void(TimePoint time)> schedule_timer;
    /// The consecutive connections of each transport that failed soon after they were established.
    std::map<Transport, unsigned> failure_counts;
    int max_segment_size = kDefaultSegmentSize;
    /// Gets the description of a server whose preface has another wire version.
    std::function<void(const std::string& description)> report_version_mismatch;
  };

  /// `context` must outlive this object.
  ServerStream(Context& context, ServerInfo server);
  ServerStream(const ServerStream&) = delete;
  ServerStream& operator=(const ServerStream&) = delete;

  /// Returns whether `server` has the addresses, ports and key that this stream uses.
  [[nodiscard]] bool serves_server(const ServerInfo& server) const;
  /// Returns whether it has no connection, and opens none without a further call.
  [[nodiscard]] bool has_ended(TimePoint now) const;

  /// Connects, unless that is done, is in progress or has just failed.
  void start_attempts(TimePoint now);
  /// See StreamTunnel for these two.
  void send_datagram(const SocketAddress& ip, StreamChannel channel, FramePriority priority,
                     ByteView payload, TimePoint queue_time);
  void replace_outdated_connections(TimePoint now);
  /// Detects a stall, and replaces a connection that has failed.
  void advance(TimePoint now);

 private:
  /// The addresses of a connection on the wire.
  struct WireAddresses {
    SocketAddress source;
    SocketAddress remote;

    friend bool operator==(const WireAddresses&, const WireAddresses&) = default;
  };
  struct Attempt {
    SocketAddress ip;  ///< As in the pool map.
    WireAddresses addresses;
    Transport transport;
    TimePoint start_time;
    std::size_t received_count = 0;
    std::optional<StreamConnection> connection;
  };

  [[nodiscard]] std::optional<WireAddresses> find_wire_addresses(const SocketAddress& ip) const;
  /// Leaves `connection` unchanged if no socket can be opened.
  void open_connection(const Attempt& attempt, Bytes preface, StreamConnection::Listener listener,
                       std::optional<StreamConnection>& connection);
  void connect_to_successor(const Attempt& attempt, ByteView preface, TimePoint now);
  void handle_successor_frames(std::span<const StreamFrame> frames);
  [[nodiscard]] ReceivedDatagram make_datagram(const StreamFrame& frame) const;
  void start_attempt(const SocketAddress& ip, bool uses_tls, TimePoint now);
  void select_attempt(Attempt& selected);
  void handle_frames(Attempt& attempt, std::span<const StreamFrame> frames);
  /// Destroys `attempt`.
  void handle_failure(const Attempt& attempt, TimePoint now);
  void schedule_timer() const;

  Context& context_;
  ServerInfo server_;
  /// By StreamChannel, the server's address to which the last datagram was sent.
  std::array<SocketAddress, 2> service_ips_;
  std::list<Attempt> attempts_;
  Attempt* active_ = nullptr;                  ///< The one established connection.
  std::optional<StreamConnection> successor_;  ///< Only while `active_` is null.
  TimePoint successor_time_ = kDistantPast;    ///< When it was opened, or a frame last arrived.
  TimePoint connect_time_ = kDistantPast;
  TimePoint send_time_ = kDistantPast;
  TimePoint session_time_ = kDistantPast;  ///< When a peer's packet last arrived.
  /// Outside a session, both are `kNever` unless a frame was sent since the last one arrived.
  TimePoint ping_time_ = kNever;
  TimePoint stall_time_ = kNever;
  TimePoint failure_time_ = kDistantPast;
  TimePoint reconnect_time_ = kNever;
};

}  // namespace roamlink
