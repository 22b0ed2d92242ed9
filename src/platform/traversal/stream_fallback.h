#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "platform/traversal/server_index.h"
#include "platform/traversal/stream_tunnel.h"
#include "platform/traversal/udp_block_detector.h"
#include "roamlink/environment.h"

namespace roamlink {

/// Follows the name of a link in the name of its TCP fallback.
inline constexpr std::string_view kStreamLinkSuffix = "/tcp";

/// What the traversal of one link needs from the device. Called on the media thread.
class TraversalHost {
 public:
  virtual ~TraversalHost() = default;

  [[nodiscard]] virtual const ServerIndex& get_servers() const = 0;
  [[nodiscard]] virtual const AddressTranslator& get_translator() const = 0;
  /// Null if no server has a TLS port.
  [[nodiscard]] virtual TlsContext get_tls_context() const = 0;

  /// Reports that no server answers on `link`, perhaps because the addresses are outdated.
  virtual void handle_unanswered_link(const OpenLink& link) = 0;
  /// Runs for each connection to a server of another wire version.
  virtual void report_version_mismatch(const std::string& description) = 0;
  virtual Result<LinkId> add_stream_link(OpenLink link) = 0;
  virtual void remove_stream_link(LinkId id) = 0;
  virtual void deliver_datagrams(LinkId link, std::span<const ReceivedDatagram> datagrams) = 0;
};

/// Adds a relay-only link over TCP while one UDP link gets no answers from the servers or loses
/// much of its voice, and removes it when that ends. Used only on its loop's thread.
class StreamFallback {
 public:
  /// How long both links exist, so that UDP paths have leases before the TCP paths end.
  static constexpr Duration kOverlap = 2s;

  /// Without `is_enabled`, only reports unanswered links. `link` has no sockets. References must
  /// outlive this object.
  StreamFallback(EventLoop& loop, TraversalHost& host, OpenLink link, bool is_enabled);
  StreamFallback(const StreamFallback&) = delete;
  StreamFallback& operator=(const StreamFallback&) = delete;
  ~StreamFallback();

  /// Applies a change of the UDP link. Connections from its remaining addresses stay.
  void set_link(OpenLink link);
  /// Applies a change of the host's translator.
  void replace_outdated_connections();
  /// Records a registry request or a bind request that left on the UDP link at `send_time`.
  void handle_udp_request(const SocketAddress& remote, TimePoint send_time);
  /// Records a response of the registry or relay protocol on the UDP link.
  void handle_udp_response(TimePoint now);
  /// Applies `EndpointCore::is_link_lossy` of the UDP link. While that holds, each call also
  /// retries the connections.
  void handle_udp_loss(bool is_lossy);

  /// Sends a datagram of the link `get_stream_link()`. Drops it unless `remote` is a server.
  void send_datagram(const SocketAddress& remote, TrafficClass traffic_class, ByteView payload,
                     TimePoint queue_time);
  [[nodiscard]] std::optional<LinkId> get_stream_link() const { return stream_link_; }

 private:
  void update_state();
  void connect_to_home_servers();
  void handle_datagrams(std::span<const ReceivedDatagram> datagrams);
  void close_tunnel();

  EventLoop& loop_;
  TraversalHost& host_;
  OpenLink link_;
  bool is_enabled_;
  bool is_lossy_ = false;
  UdpBlockDetector detector_;
  TimePoint close_time_ = kNever;
  TimePoint unanswered_send_time_ = kNever;  ///< The first send since the tunnel last received.
  std::optional<StreamTunnel> tunnel_;
  std::optional<LinkId> stream_link_;
  Timer timer_;
};

}  // namespace roamlink
