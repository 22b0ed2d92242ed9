#pragma once

#include <functional>
#include <list>
#include <map>

#include "crypto/pool_map.h"
#include "platform/network/address_translator.h"
#include "platform/network/link_sockets.h"
#include "platform/stream/stream_connection.h"

namespace roamlink {

/// The TCP and TLS connections from one link to servers. Used only on its loop's thread.
///
/// A connection is opened on demand, over TCP and TLS at once; the first to be established stays.
class StreamTunnel {
 public:
  /// A dispatcher reaches every server of a pool of 30 over both address families.
  static constexpr std::size_t kMaxConnectedAddressCount = 128;

  /// Runs with no datagrams when a connection is established, and then with those that arrive.
  using Listener = std::function<void(std::span<const ReceivedDatagram> datagrams)>;

  /// References must outlive this object. Without `tls`, only plain TCP is used.
  StreamTunnel(EventLoop& loop, const OpenLink& link, const AddressTranslator& translator,
               TlsContext tls, Listener listener);

  /// Connects to `ip`, an address of `server`, unless that is in progress or has just failed.
  void connect_to_server(const ServerInfo& server, const SocketAddress& ip);
  /// Connects if necessary. `queue_time` is when the datagram was submitted.
  void send_datagram(const ServerInfo& server, const SocketAddress& ip, StreamChannel channel,
                     FramePriority priority, ByteView payload, TimePoint queue_time);

 private:
  struct Destination {
    ServerInfo server;
    SocketAddress ip;
    TimePoint connect_time = kDistantPast;
    /// Competing attempts, or the one established connection.
    std::list<std::optional<StreamConnection>> connections;
  };

  void start_attempt(Destination& destination, std::uint16_t port, bool uses_tls);
  void handle_frames(const Destination& destination, std::span<const StreamFrame> frames);

  EventLoop& loop_;
  const OpenLink& link_;
  const AddressTranslator& translator_;
  TlsContext tls_;
  Listener listener_;
  std::map<SocketAddress, Destination> destinations_;  // By the registry's signed address.
};

}  // namespace roamlink
