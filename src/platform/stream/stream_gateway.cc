#include "platform/stream/stream_gateway.h"

#include <unistd.h>

#include <algorithm>

#include "base/ids.h"
#include "platform/io/clock.h"
#include "platform/stream/tcp_socket.h"
#include "roamlink/call_types.h"
#include "wire/datagram_type.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

constexpr Duration kPrefaceTimeout = 5s;
// More than twice the interval at which an idle device proves its bindings.
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kSweepInterval = 1s;
// A batch of this many coalesced messages fits a StreamQueue.
constexpr std::size_t kReceiveMessageCount = 4;
constexpr int kUdpBufferSize = 1 << 20;
// A relay forwards packets without their traffic class. Only file data is larger than this.
constexpr std::size_t kMaxVoiceDatagramSize = kMaxFrameSize + 40;

FramePriority guess_priority(ByteView datagram) {
  if (classify_datagram(datagram.front()) != DatagramProtocol::kConnection) {
    return FramePriority::kControl;
  }
  return datagram.size() > kMaxVoiceDatagramSize ? FramePriority::kFile : FramePriority::kVoice;
}

bool is_binding_proof(ByteView datagram) {
  const std::optional<RelayMessage> message = decode_relay_message(datagram);
  const auto* response = message ? std::get_if<BindResponse>(&*message) : nullptr;
  return response != nullptr && response->status != BindStatus::kChallenge;
}

SocketAddress get_service_ip(const SocketAddress& bind_address) {
  if (!is_wildcard_address(bind_address)) return bind_address;
  return bind_address.get_family() == AddressFamily::kIpv4
             ? to_socket_address(in_addr{htonl(INADDR_LOOPBACK)}, 0)
             : to_socket_address(in6addr_loopback, 0);
}

/// A connection takes two descriptors. The reserve is for the server's files, probes and metrics.
std::size_t compute_connection_limit() {
  constexpr std::size_t kMaxReservedCount = 1024;
  const auto limit = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX));
  return (limit - std::min(limit / 4, kMaxReservedCount)) / 2;
}

}  // namespace

Result<std::unique_ptr<StreamGateway>> StreamGateway::start(StreamGatewayConfig config) {
  const Result<TlsContext> tls =
      config.tls_port == 0 ? TlsContext() : create_tls_server_context(config.host);
  if (!tls) return tl::unexpected(tls.error());
  std::unique_ptr<StreamGateway> gateway(new StreamGateway(std::move(config)));
  const StreamGatewayConfig& settings = gateway->config_;
  for (const SocketAddress& address : settings.bind_addresses) {
    Result<void> result = gateway->add_acceptor(address.with_port(settings.registry_port), nullptr);
    if (result && *tls) result = gateway->add_acceptor(address.with_port(settings.tls_port), *tls);
    if (!result) return tl::unexpected(result.error());
  }
  raise_descriptor_limit();
  gateway->config_.max_connection_count =
      std::min(gateway->config_.max_connection_count, compute_connection_limit());
  gateway->remove_idle_clients();
  gateway->thread_.emplace(gateway->loop_, "roamlink-stream");
  return gateway;
}

StreamGateway::StreamGateway(StreamGatewayConfig config)
    : config_(std::move(config)),
      receive_batch_(kReceiveMessageCount),
      sweep_timer_(loop_, [this] { remove_idle_clients(); }) {}

Result<void> StreamGateway::add_acceptor(const SocketAddress& address, TlsContext tls) {
  return listen_on_tcp_address(address).map([&](FileDescriptor socket) {
    Acceptor& acceptor = *acceptors_.emplace_back(std::make_unique<Acceptor>());
    const SocketAddress ip = get_service_ip(address);
    acceptor.socket = std::move(socket);
    acceptor.tls = std::move(tls);
    acceptor.services = {ip.with_port(config_.registry_port), ip.with_port(config_.relay_port)};
    acceptor.watcher.emplace(loop_, acceptor.socket.get(),
                             [this, &acceptor] { accept_client(acceptor); });
  });
}

void StreamGateway::accept_client(Acceptor& acceptor) {
  NativeAddress source{};
  socklen_t source_size = sizeof(source);
  FileDescriptor stream(
      accept4(acceptor.socket.get(), &source.generic, &source_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!stream.is_valid() && (errno == EMFILE || errno == ENFILE) && !evict_client()) {
    acceptor.watcher->set_interest(/*is_reading=*/false, /*is_writing=*/false);  // Until the sweep.
  }
  if (!stream.is_valid() || (clients_.size() >= config_.max_connection_count && !evict_client())) {
    return;
  }
  const UdpSocketOptions options{.address = acceptor.services[0].with_port(0),
                                 .buffer_size = kUdpBufferSize};
  Result<UdpSocket> socket = UdpSocket::open(options);
  if (!socket && evict_client())
    socket = UdpSocket::open(options);  // Descriptors or ports ran out.
  if (!socket) return;

  const EvictionOrder::ConnectionId id = ++last_client_id_;
  clients_[id].reset(new Client{acceptor, id, to_socket_address(source.generic), std::move(*socket),
                                read_clock() + kPrefaceTimeout});
  Client& client = *clients_[id];
  unauthenticated_clients_.add_connection(client.source, id);
  client.watcher.emplace(loop_, client.socket.get_descriptor(),
                         [this, &client] { forward_to_client(client); });
  client.connection.emplace(
      loop_, std::move(stream),
      acceptor.tls ? std::optional(TlsSession::create_server(acceptor.tls)) : std::nullopt,
      config_.preface,
      StreamConnection::Listener{
          .on_frames = [this, &client](auto frames) { forward_to_services(client, frames); },
          .on_close = [this, &client] { remove_client(client); }});
  connection_count_ = clients_.size();
}

void StreamGateway::forward_to_services(Client& client, std::span<const StreamFrame> frames) {
  client.expiry_time = read_clock() + kIdleTimeout;
  for (const StreamFrame& frame : frames) {
    send_batch_.add_datagram({client.acceptor.services.at(to_underlying(frame.channel))},
                             frame.payload);
  }
  client.socket.send_batch(send_batch_);
}

void StreamGateway::forward_to_client(Client& client) {
  const auto& services = client.acceptor.services;
  const TimePoint now = read_clock();
  for (const ReceivedDatagram& datagram : client.socket.receive_batch(receive_batch_)) {
    const auto* const service = std::ranges::find(services, datagram.remote);
    if (service == services.end() || datagram.payload.empty()) continue;
    if (is_binding_proof(datagram.payload)) {
      unauthenticated_clients_.remove_connection(client.source, client.id);
    }
    client.connection->queue_frame(static_cast<StreamChannel>(service - services.begin()),
                                   guess_priority(datagram.payload), datagram.payload, now);
  }
  client.connection->flush();
}

void StreamGateway::remove_client(const Client& client) {
  unauthenticated_clients_.remove_connection(client.source, client.id);
  clients_.erase(clients_.find(client.id));
  connection_count_ = clients_.size();
}

bool StreamGateway::evict_client() {
  const auto id = unauthenticated_clients_.select_connection();
  if (id) remove_client(*clients_.at(*id));
  return id.has_value();
}

void StreamGateway::remove_idle_clients() {
  const TimePoint now = read_clock();
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    const Client& client = *(entry++)->second;
    if (client.expiry_time < now) remove_client(client);
  }
  for (const auto& acceptor : acceptors_) {
    acceptor->watcher->set_interest(/*is_reading=*/true, /*is_writing=*/false);
  }
  sweep_timer_.set_deadline(now + kSweepInterval);
}

}  // namespace roamlink
