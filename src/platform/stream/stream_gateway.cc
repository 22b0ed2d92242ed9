#include "platform/stream/stream_gateway.h"

#include <algorithm>

#include "base/ids.h"
#include "platform/io/clock.h"
#include "platform/stream/tcp_socket.h"
#include "roamlink/call_types.h"
#include "wire/datagram_type.h"

namespace roamlink {
namespace {

constexpr Duration kPrefaceTimeout = 5s;
// More than twice the interval at which an idle device proves its bindings.
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kSweepInterval = 1s;
// A batch of this many coalesced messages fits a FrameQueue.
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

SocketAddress get_service_ip(const SocketAddress& bind_address) {
  if (!is_wildcard_address(bind_address)) return bind_address;
  return bind_address.get_family() == AddressFamily::kIpv4
             ? to_socket_address(in_addr{htonl(INADDR_LOOPBACK)}, 0)
             : to_socket_address(in6addr_loopback, 0);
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
  FileDescriptor stream(
      accept4(acceptor.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!stream.is_valid() && (errno == EMFILE || errno == ENFILE)) {
    acceptor.watcher->set_interest(/*is_reading=*/false, /*is_writing=*/false);  // Until the sweep.
  }
  if (!stream.is_valid() || clients_.size() >= config_.max_connection_count) return;
  Result<UdpSocket> socket = UdpSocket::open(
      {.address = acceptor.services[0].with_port(0), .buffer_size = kUdpBufferSize});
  if (!socket) return;

  const int key = stream.get();
  clients_[key].reset(new Client{acceptor, std::move(*socket), read_clock() + kPrefaceTimeout});
  Client& client = *clients_[key];
  client.watcher.emplace(loop_, client.socket.get_descriptor(),
                         [this, &client] { forward_to_client(client); });
  client.connection.emplace(
      loop_, std::move(stream),
      acceptor.tls ? std::optional(TlsSession::create_server(acceptor.tls)) : std::nullopt,
      config_.preface,
      StreamConnection::Listener{
          .on_frames = [this, &client](auto frames) { forward_to_services(client, frames); },
          .on_close =
              [this, key] {
                clients_.erase(key);
                connection_count_ = clients_.size();
              }});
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
    client.connection->queue_frame(static_cast<StreamChannel>(service - services.begin()),
                                   guess_priority(datagram.payload), datagram.payload, now);
  }
  client.connection->flush();
}

void StreamGateway::remove_idle_clients() {
  const TimePoint now = read_clock();
  std::erase_if(clients_, [&](const auto& entry) { return entry.second->expiry_time < now; });
  connection_count_ = clients_.size();
  for (const auto& acceptor : acceptors_) {
    acceptor->watcher->set_interest(/*is_reading=*/true, /*is_writing=*/false);
  }
  sweep_timer_.set_deadline(now + kSweepInterval);
}

}  // namespace roamlink
