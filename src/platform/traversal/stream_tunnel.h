#pragma once

#include <functional>
#include <map>

#include "platform/traversal/server_stream.h"

namespace roamlink {

/// The TCP and TLS connections from one link to servers. Used only on its loop's thread.
class StreamTunnel {
 public:
  /// Several times a pool of 30, each server of which a dispatcher reaches.
  static constexpr std::size_t kMaxConnectedAddressCount = 128;

  /// Runs with no datagrams when a connection is established, and then with those that arrive.
  using Listener = std::function<void(std::span<const ReceivedDatagram> datagrams)>;

  /// References must outlive this object. Without `tls`, only plain TCP is used.
  StreamTunnel(EventLoop& loop, const OpenLink& link, const AddressTranslator& translator,
               TlsContext tls, Listener listener,
               std::function<void(const std::string& description)> report_version_mismatch);

  /// Connects to `server`, unless that is in progress or has just failed.
  void connect_to_server(const ServerInfo& server);
  /// Connects if necessary. `ip` is an address of `server`, and the source of the answers.
  /// `queue_time` is when the datagram was submitted.
  void send_datagram(const ServerInfo& server, const SocketAddress& ip, StreamChannel channel,
                     FramePriority priority, ByteView payload, TimePoint queue_time);
  /// Applies a change of the link's addresses or of the translator.
  void replace_outdated_connections();

 private:
  /// Returns null if there are too many streams.
  ServerStream* ensure_stream(const ServerInfo& server);
  void schedule_timer(TimePoint time);
  void advance_streams();

  ServerStream::Context context_;
  std::map<ServerId, ServerStream> streams_;
  TimePoint timer_deadline_ = kNever;
  Timer timer_;
};

}  // namespace roamlink
