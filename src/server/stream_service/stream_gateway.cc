#include "server/stream_service/stream_gateway.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/ids.h"
#include "base/request_wait.h"
#include "platform/io/clock.h"
#include "platform/stream/tcp_socket.h"
#include "roamlink/call_types.h"
#include "wire/datagram_type.h"
#include "wire/registry_messages.h"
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

// A request with a valid tag pays for the reads of its segments.
constexpr std::int64_t kCreditPerRequest = 4;
constexpr std::int64_t kMaxCredit = 256;
// A sealed reply cancels the debt of the read and of the frame that asked for it.
constexpr std::int64_t kRefundPerReply = 2;
// The debt of a device's handshakes stays within the first rank.
constexpr std::int64_t kDebtPerRank = 16;
// One deferred read holds at most this many real requests. Further unverified frames are dropped.
constexpr std::size_t kDeferredReadSize = 4096;
constexpr std::int64_t kMaxUnverifiedFrameCount = 64;
// Clients with credit wait for about this long behind the others.
constexpr Duration kDeferredSliceDuration = 1ms;

constexpr Duration kTickInterval = 10ms;
// Media must stop within 300 ms of the first that is unanswered, and above an RTT of 220 ms within
// two more RTTs. The kernel would retransmit it for seconds to whoever now has the address.
constexpr Duration kMediaTimeout = 300ms - 2 * kTickInterval;
constexpr Duration kMaxShortRtt = 220ms;
// The relay's limit for the age of media, and the uncertainty of the bound.
constexpr Duration kMaxMediaAge = 80ms + 2 * kTickInterval;
constexpr Duration kMismatchReportInterval = 10s;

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
      authenticator_(config_.pool_secret),
      sweep_timer_(loop_, [this] { remove_idle_clients(); }),
      deferred_timer_(loop_, [this] { read_deferred_clients(); }),
      tick_timer_(loop_, [this] { run_tick(); }) {}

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
          .on_close = [this, &client] { remove_client(client); },
          .defer_input = [this, &client] { return defer_client(client); },
          .on_version_mismatch =
              [this, &client](std::uint8_t version) { report_version_mismatch(client, version); }});
  connection_count_ = clients_.size();
  if (clients_.size() == 1) {
    tick_time_ = read_clock();
    run_tick();
  }
}

bool StreamGateway::defer_client(Client& client) {
  if (client.credit-- > 0) return false;
  if (deferred_clients_.empty()) deferred_timer_.set_deadline(kDistantPast);
  deferred_clients_.emplace(-client.credit / kDebtPerRank, client.id);
  return true;
}

void StreamGateway::read_deferred_clients() {
  const TimePoint end_time = read_clock() + kDeferredSliceDuration;
  do {
    const auto client =
        clients_.find(deferred_clients_.extract(deferred_clients_.begin()).mapped());
    if (client != clients_.end()) client->second->connection->process_input(kDeferredReadSize);
  } while (!deferred_clients_.empty() && read_clock() < end_time);
  if (!deferred_clients_.empty()) deferred_timer_.set_deadline(kDistantPast);
}

void StreamGateway::report_version_mismatch(const Client& client, std::uint8_t version) {
  const TimePoint now = read_clock();
  if (config_.record_refused_version) config_.record_refused_version(version);
  if (!config_.report_version_mismatch || now - mismatch_report_time_ < kMismatchReportInterval)
    return;
  mismatch_report_time_ = now;
  config_.report_version_mismatch(fmt::format(
      "a device at {} connects over TCP with wire version {}, and this server has version {}; "
      "upgrade {}",
      client.source.to_string(), version, kWireVersion,
      version < kWireVersion ? "that device" : "this server"));
}

void StreamGateway::forward_to_services(Client& client, std::span<const StreamFrame> frames) {
  const TimePoint now = read_clock();
  client.expiry_time = now + kIdleTimeout;
  // After a pause of this process, the services cannot tell how long a frame has waited here.
  const Duration max_wait_time = now - previous_tick_time_;
  std::int64_t allowance = std::max<std::int64_t>(client.credit, 0) + kMaxUnverifiedFrameCount;
  for (const StreamFrame& frame : frames) {
    const bool is_for_relay = frame.channel == StreamChannel::kRelay;
    if (is_for_relay && authenticator_.authenticate_request(frame.payload)) {
      client.credit = std::clamp(client.credit + kCreditPerRequest, kCreditPerRequest, kMaxCredit);
      if (max_wait_time > kMaxMediaAge && carries_media(frame.payload)) continue;
    } else {
      --client.credit;
      if (--allowance < 0 && is_for_relay) break;  // Each further check would derive a key.
      if (allowance < 0) continue;
    }
    if (std::ranges::equal(frame.payload, kStreamPing)) {
      client.connection->queue_frame(frame.channel, FramePriority::kControl, kStreamPing, now);
      continue;
    }
    if (max_wait_time > kMaxRequestWait) continue;
    send_batch_.add_datagram({client.acceptor.services.at(to_underlying(frame.channel))},
                             frame.payload);
  }
  client.socket.send_batch(send_batch_);
}

void StreamGateway::forward_to_client(Client& client) {
  const auto& services = client.acceptor.services;
  const TimePoint now = read_clock();
  bool has_media = false;
  for (const ReceivedDatagram& datagram : client.socket.receive_batch(receive_batch_)) {
    const auto* const service = std::ranges::find(services, datagram.remote);
    if (service == services.end() || datagram.payload.empty()) continue;
    if (is_binding_proof(datagram.payload)) {
      unauthenticated_clients_.remove_connection(client.source, client.id);
    }
    if (datagram.payload.front() == to_underlying(RegistryDatagramType::kReply) &&
        client.credit < 0) {
      client.credit += kRefundPerReply;
    }
    has_media |= carries_media(datagram.payload);
    client.connection->queue_frame(static_cast<StreamChannel>(service - services.begin()),
                                   guess_priority(datagram.payload), datagram.payload, now);
  }
  if (has_media) watch_media(client, now);
  client.unacknowledged_time = std::min(client.unacknowledged_time, now);
  client.connection->flush();
}

void StreamGateway::watch_media(Client& client, TimePoint now) {
  const int descriptor = client.connection->get_descriptor();
  if (client.media_time == kNever) {
    enable_abort_on_close(descriptor);
    media_checks_.emplace(now + kMediaTimeout, client.id);
    client.media_time = now;
    return;
  }
  const TcpStatus status = read_tcp_status(descriptor);
  if (!status.has_unacknowledged_bytes || now - status.silence > client.media_time) {
    client.media_time = now;
  }
}

void StreamGateway::run_tick() {
  const TimePoint now = read_clock();
  previous_tick_time_ = std::exchange(tick_time_, now);
  while (!media_checks_.empty() && media_checks_.begin()->first <= now) {
    const auto entry = clients_.find(media_checks_.extract(media_checks_.begin()).mapped());
    if (entry == clients_.end()) continue;
    Client& client = *entry->second;
    const TcpStatus status = read_tcp_status(client.connection->get_descriptor());
    const TimePoint abort_time =
        std::max(client.media_time, now - status.silence) + kMediaTimeout +
        (status.smoothed_rtt > kMaxShortRtt ? 2 * status.smoothed_rtt : Duration{});
    if (!status.has_unacknowledged_bytes) {
      client.media_time = kNever;
    } else if (abort_time > now) {
      media_checks_.emplace(abort_time, client.id);
    } else {
      remove_client(client);
    }
  }
  if (!clients_.empty()) tick_timer_.set_deadline(now + kTickInterval);
}

void StreamGateway::extend_timeout(Client& client, TimePoint now) {
  if (client.unacknowledged_time == kNever) return;
  const int descriptor = client.connection->get_descriptor();
  const TcpStatus status = read_tcp_status(descriptor);
  const TimePoint stall_time = std::max(client.unacknowledged_time, now - status.silence);
  extend_stall_timeout(descriptor, status.has_unacknowledged_bytes ? now - stall_time : Duration{});
  if (!status.has_unacknowledged_bytes) client.unacknowledged_time = kNever;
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
    Client& client = *(entry++)->second;
    extend_timeout(client, now);
    if (client.expiry_time < now) remove_client(client);
  }
  for (const auto& acceptor : acceptors_) {
    acceptor->watcher->set_interest(/*is_reading=*/true, /*is_writing=*/false);
  }
  sweep_timer_.set_deadline(now + kSweepInterval);
}

}  // namespace roamlink
