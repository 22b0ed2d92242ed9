#include "platform/traversal/stream_tunnel.h"

#include "platform/io/clock.h"
#include "platform/stream/tcp_socket.h"
#include "platform/traversal/server_index.h"

namespace roamlink {
namespace {

constexpr Duration kReconnectInterval = 500ms;
// Ends an attempt that a middlebox accepted and does not answer.
constexpr Duration kConnectTimeout = 4s;

}  // namespace

StreamTunnel::StreamTunnel(EventLoop& loop, const OpenLink& link,
                           const AddressTranslator& translator, TlsContext tls, Listener listener)
    : loop_(loop),
      link_(link),
      translator_(translator),
      tls_(std::move(tls)),
      listener_(std::move(listener)) {}

void StreamTunnel::connect_to_server(const ServerInfo& server, const SocketAddress& ip) {
  const TimePoint now = read_clock();
  const auto has_ended = [&](const auto& entry) {
    const auto& connections = entry.second.connections;
    const Duration age = now - entry.second.connect_time;
    return connections.empty() ? age > kReconnectInterval
                               : !connections.front()->is_established() && age > kConnectTimeout;
  };
  const SocketAddress key = ip.with_port(server.base_port);
  const auto existing = destinations_.find(key);
  if (existing != destinations_.end() && !has_ended(*existing)) return;
  std::erase_if(destinations_, has_ended);
  if (destinations_.size() >= kMaxConnectedAddressCount) return;

  Destination& destination = destinations_[key];
  destination.server = server;
  destination.ip = key;
  destination.connect_time = now;
  start_attempt(destination, server.base_port, /*uses_tls=*/false);
  if (server.tls_port != 0 && tls_) start_attempt(destination, server.tls_port, /*uses_tls=*/true);
}

void StreamTunnel::start_attempt(Destination& destination, std::uint16_t port, bool uses_tls) {
  const auto remote = translator_.to_wire_address(destination.ip, link_.uses_nat64());
  const auto source = remote ? link_.find_address(remote->get_family()) : std::nullopt;
  if (!remote || !source) return;
  Result<FileDescriptor> socket =
      connect_tcp_socket(remote->with_port(port), *source, link_.interface_index);
  if (!socket) return;

  const ServerInfo& server = destination.server;
  std::optional<TlsSession> tls;
  if (uses_tls) tls = TlsSession::create_client(tls_, has_host_name(server) ? server.host : "");
  auto& connections = destination.connections;
  const auto position = connections.emplace(connections.end());
  position->emplace(loop_, std::move(*socket), std::move(tls),
                    encode_stream_preface(server.public_key),
                    StreamConnection::Listener{
                        .on_frames =
                            [this, &destination, &connections, position](auto frames) {
                              connections.erase(connections.begin(), position);
                              connections.erase(std::next(position), connections.end());
                              handle_frames(destination, frames);
                            },
                        .on_close = [&connections, position] { connections.erase(position); }});
}

void StreamTunnel::handle_frames(const Destination& destination,
                                 std::span<const StreamFrame> frames) {
  std::vector<ReceivedDatagram> datagrams;
  for (const StreamFrame& frame : frames) {
    datagrams.push_back(
        {.remote = destination.ip.with_port(get_channel_port(destination.server, frame.channel)),
         .payload = frame.payload});
  }
  listener_(datagrams);
}

void StreamTunnel::send_datagram(const ServerInfo& server, const SocketAddress& ip,
                                 StreamChannel channel, FramePriority priority, ByteView payload,
                                 TimePoint queue_time) {
  connect_to_server(server, ip);
  const auto destination = destinations_.find(ip.with_port(server.base_port));
  if (destination == destinations_.end()) return;
  for (std::optional<StreamConnection>& connection : destination->second.connections) {
    connection->queue_frame(channel, priority, payload, queue_time);
    connection->flush();
  }
}

}  // namespace roamlink
