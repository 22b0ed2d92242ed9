#include "platform/traversal/server_stream.h"

#include <algorithm>

#include "platform/io/clock.h"
#include "platform/traversal/server_index.h"
#include "wire/datagram_type.h"
#include "wire/version_range.h"

namespace roamlink {
namespace {

constexpr Duration kReconnectInterval = 500ms;
constexpr Duration kMaxReconnectInterval = 2s;
// Ends an attempt that a middlebox accepted and does not answer.
constexpr Duration kConnectTimeout = 4s;
// A proxy acknowledges segments that it cannot forward, so only an answer of the server shows that
// a connection works. The sum of these two is the time after which a stalled one is replaced.
constexpr Duration kPingDelay = 1s;
constexpr Duration kPingTimeout = 2s;
// A server resets a connection whose media is unacknowledged, and the same outage drops the reset.
// A device that only listens finds that out by a ping after this long without a frame.
constexpr Duration kSessionPingDelay = 500ms;
// Exceeds two intervals between the packets of a silent session.
constexpr Duration kSessionTimeout = 10s;
// Exceeds the interval between the proofs of an idle device. A connection that has sent within this
// time is reopened without demand, for this long after its failure.
constexpr Duration kActivityTimeout = 30s;
// A firewall that identifies protocols by their content has decided within this many frames.
constexpr std::size_t kConfirmingFrameCount = 50;

}  // namespace

ServerStream::ServerStream(Context& context, ServerInfo server)
    : context_(context),
      server_(std::move(server)),
      service_ips_{server_.addresses.front(), server_.addresses.front()} {}

bool ServerStream::serves_server(const ServerInfo& server) const {
  return server.addresses == server_.addresses && server.tls_port == server_.tls_port &&
         server.public_key == server_.public_key;
}

bool ServerStream::has_ended(TimePoint now) const {
  return active_ == nullptr && reconnect_time_ == kNever &&
         now - std::max(connect_time_, successor_time_) > kConnectTimeout;
}

std::optional<ServerStream::WireAddresses> ServerStream::find_wire_addresses(
    const SocketAddress& ip) const {
  const auto remote = context_.translator.to_wire_address(ip, context_.link.uses_nat64());
  const auto source = remote ? context_.link.find_address(remote->get_family()) : std::nullopt;
  if (!remote || !source) return std::nullopt;
  return WireAddresses{*source, *remote};
}

void ServerStream::start_attempts(TimePoint now) {
  if (active_ != nullptr || now - connect_time_ < kReconnectInterval) return;
  connect_time_ = now;
  attempts_.remove_if([&](const Attempt& each) { return now - each.start_time > kConnectTimeout; });
  for (const SocketAddress& ip : server_.addresses) {
    start_attempt(ip, /*uses_tls=*/false, now);
    if (server_.tls_port != 0 && context_.tls) start_attempt(ip, /*uses_tls=*/true, now);
  }
}

void ServerStream::start_attempt(const SocketAddress& ip, bool uses_tls, TimePoint now) {
  const std::optional<WireAddresses> addresses = find_wire_addresses(ip);
  if (!addresses) return;
  const Transport transport(addresses->remote.get_family(), uses_tls);
  const auto is_same = [&](const Attempt& each) {
    return each.ip == ip && each.transport == transport;
  };
  if (std::ranges::any_of(attempts_, is_same)) return;
  Attempt& attempt = attempts_.emplace_back(ip, *addresses, transport, now);
  open_connection(attempt, encode_stream_preface(server_.public_key),
                  {.on_frames = [this, &attempt](auto frames) { handle_frames(attempt, frames); },
                   .on_close = [this, &attempt] { handle_failure(attempt, read_clock()); },
                   .on_version_mismatch =
                       [this](std::uint8_t version) {
                         context_.report_version_mismatch(
                             describe_version_mismatch("server", server_.name, {version, version}));
                       },
                   .on_key_mismatch =
                       [this, &attempt](ByteView preface) {
                         connect_to_successor(attempt, preface, read_clock());
                       }},
                  attempt.connection);
  if (!attempt.connection) attempts_.pop_back();
}

void ServerStream::open_connection(const Attempt& attempt, Bytes preface,
                                   StreamConnection::Listener listener,
                                   std::optional<StreamConnection>& connection) {
  const bool uses_tls = attempt.transport.second;
  Result<FileDescriptor> socket = connect_tcp_socket(
      attempt.addresses.remote.with_port(uses_tls ? server_.tls_port : server_.base_port),
      attempt.addresses.source, context_.link.interface_index, context_.max_segment_size,
      context_.link.get_socket_hook());
  if (!socket) return;

  std::optional<TlsSession> tls;
  if (uses_tls) {
    tls = TlsSession::create_client(context_.tls, has_host_name(server_) ? server_.host : "");
  }
  connection.emplace(context_.loop, std::move(*socket), std::move(tls), std::move(preface),
                     std::move(listener));
}

void ServerStream::connect_to_successor(const Attempt& attempt, ByteView preface, TimePoint now) {
  if (active_ != nullptr || (successor_ && now - successor_time_ <= kConnectTimeout)) return;
  successor_time_ = now;
  open_connection(attempt, Bytes(preface.begin(), preface.end()),
                  {.on_frames = [this](auto frames) { handle_successor_frames(frames); },
                   .on_close = [this] { successor_.reset(); }},
                  successor_);
}

void ServerStream::handle_successor_frames(std::span<const StreamFrame> frames) {
  successor_time_ = read_clock();
  std::vector<ReceivedDatagram> datagrams;
  for (const StreamFrame& frame : frames) {
    if (frame.channel == StreamChannel::kRegistry) datagrams.push_back(make_datagram(frame));
  }
  if (frames.empty() || !datagrams.empty()) context_.deliver_datagrams(datagrams);
}

ReceivedDatagram ServerStream::make_datagram(const StreamFrame& frame) const {
  const SocketAddress& ip = service_ips_.at(to_underlying(frame.channel));
  return {.remote = ip.with_port(get_channel_port(server_, frame.channel)),
          .payload = frame.payload};
}

void ServerStream::select_attempt(Attempt& selected) {
  std::map<Transport, unsigned>& failure_counts = context_.failure_counts;
  attempts_.remove_if([&](const Attempt& each) {
    return &each != &selected && (&each == active_ || failure_counts[each.transport] >=
                                                          failure_counts[selected.transport]);
  });
  active_ = &selected;
  successor_.reset();
  reconnect_time_ = kNever;
}

void ServerStream::handle_frames(Attempt& attempt, std::span<const StreamFrame> frames) {
  const TimePoint now = read_clock();
  ping_time_ = stall_time_ = kNever;
  if (&attempt != active_) {
    select_attempt(attempt);
    context_.deliver_datagrams({});
  }
  attempt.received_count += frames.size();
  if (attempt.received_count >= kConfirmingFrameCount) {
    context_.failure_counts.erase(attempt.transport);
  }
  std::vector<ReceivedDatagram> datagrams;
  for (const auto& [channel, payload] : frames) {
    if (std::ranges::equal(payload, kStreamPing)) continue;
    if (!payload.empty() && classify_datagram(payload.front()) == DatagramProtocol::kConnection) {
      session_time_ = now;
    }
    datagrams.push_back(make_datagram({channel, payload}));
  }
  if (now - session_time_ < kSessionTimeout) {
    ping_time_ = now + kSessionPingDelay;
    schedule_timer();
  }
  if (!datagrams.empty()) context_.deliver_datagrams(datagrams);
}

void ServerStream::handle_failure(const Attempt& attempt, TimePoint now) {
  if (&attempt == active_) {
    active_ = nullptr;
    ping_time_ = stall_time_ = kNever;
    if (now - send_time_ < kActivityTimeout) {
      if (attempt.received_count < kConfirmingFrameCount) {
        ++context_.failure_counts[attempt.transport];
      }
      // The cause may be a path that drops large segments without an ICMP error.
      context_.max_segment_size = kMinSegmentSize;
      failure_time_ = now;
      reconnect_time_ = std::max(now, connect_time_ + kReconnectInterval);
      schedule_timer();
    }
  }
  attempts_.remove_if([&](const Attempt& each) { return &each == &attempt; });
}

void ServerStream::replace_outdated_connections(TimePoint now) {
  const auto is_outdated = [this](const Attempt& attempt) {
    return find_wire_addresses(attempt.ip) != attempt.addresses;
  };
  if (active_ != nullptr && is_outdated(*active_)) {
    active_ = nullptr;
    ping_time_ = stall_time_ = kNever;
  }
  if (attempts_.remove_if(is_outdated) == 0 && reconnect_time_ == kNever) return;
  connect_time_ = kDistantPast;
  start_attempts(now);
}

void ServerStream::send_datagram(const SocketAddress& ip, StreamChannel channel,
                                 FramePriority priority, ByteView payload, TimePoint queue_time) {
  send_time_ = read_clock();
  service_ips_.at(to_underlying(channel)) = ip;
  start_attempts(send_time_);
  for (Attempt& attempt : attempts_) {
    if (active_ != nullptr && &attempt != active_) continue;
    attempt.connection->queue_frame(channel, priority, payload, queue_time);
    attempt.connection->flush();
  }
  if (successor_ && channel == StreamChannel::kRegistry) {
    successor_->queue_frame(channel, priority, payload, queue_time);
    successor_->flush();
  }
  if (active_ != nullptr && ping_time_ == kNever && stall_time_ == kNever) {
    ping_time_ = send_time_ + kPingDelay;
    schedule_timer();
  }
}

void ServerStream::advance(TimePoint now) {
  if (now >= stall_time_) handle_failure(*active_, now);
  if (now >= ping_time_) {
    ping_time_ = kNever;
    stall_time_ = now + kPingTimeout;
    active_->connection->queue_frame(StreamChannel::kRelay, FramePriority::kControl, kStreamPing,
                                     now);
    active_->connection->flush();
  }
  if (now >= reconnect_time_) {
    start_attempts(now);
    const Duration outage = now - failure_time_;
    reconnect_time_ = outage > kActivityTimeout
                          ? kNever
                          : now + std::clamp(outage / 2, kReconnectInterval, kMaxReconnectInterval);
  }
  schedule_timer();
}

void ServerStream::schedule_timer() const {
  context_.schedule_timer(std::min({ping_time_, stall_time_, reconnect_time_}));
}

}  // namespace roamlink
