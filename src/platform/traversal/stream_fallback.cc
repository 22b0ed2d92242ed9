#include "platform/traversal/stream_fallback.h"

#include "platform/io/clock.h"

namespace roamlink {
namespace {

// The time for which TCP sends may go unanswered before the link's addresses are suspected.
constexpr Duration kStreamResponseTimeout = 2s;

FramePriority get_priority(TrafficClass traffic_class) {
  switch (traffic_class) {
    case TrafficClass::kVoice:
    case TrafficClass::kFeedback:
      return FramePriority::kVoice;
    case TrafficClass::kFile:
      return FramePriority::kFile;
    default:
      return FramePriority::kControl;
  }
}

OpenLink make_stream_link(const OpenLink& udp_link) {
  LinkConfig config = udp_link.get_core_config();
  config.name += kStreamLinkSuffix;
  config.is_relay_only = true;
  config.mapped_address.reset();
  for (SocketAddress& address : config.addresses) {
    address = make_wildcard_address(address.get_family(), address.get_port());
  }
  return {.config = std::move(config), .interface_index = udp_link.interface_index};
}

}  // namespace

StreamFallback::StreamFallback(EventLoop& loop, TraversalHost& host, OpenLink link, bool is_enabled)
    : loop_(loop),
      host_(host),
      link_(std::move(link)),
      is_enabled_(is_enabled),
      timer_(loop, [this] { update_state(); }) {}

StreamFallback::~StreamFallback() { close_tunnel(); }

void StreamFallback::set_link(OpenLink link) {
  link_ = std::move(link);
  if (stream_link_) handle_datagrams({});
  replace_outdated_connections();
}

void StreamFallback::replace_outdated_connections() {
  if (tunnel_) tunnel_->replace_outdated_connections();
}

void StreamFallback::handle_udp_request(const SocketAddress& remote, TimePoint send_time) {
  const ServerIndex::Service* const service = host_.get_servers().find_service(remote);
  const bool is_isolated = link_.config.kind == LinkKind::kMesh && link_.gateways.empty();
  if (service == nullptr || is_isolated || !link_.has_carrier) return;
  const std::vector<ServerInfo>& servers = host_.get_servers().get_servers();
  if (service->channel == StreamChannel::kRelay) {
    detector_.record_bind_request(servers[service->server_index].id, servers.size() == 1,
                                  send_time);
  } else {
    detector_.record_registry_request(send_time);
  }
  update_state();
  // If the home servers of an old pool map are gone, the requests go to the other servers.
  if (tunnel_ && !stream_link_) tunnel_->connect_to_server(servers[service->server_index]);
}

void StreamFallback::handle_udp_response(TimePoint now) {
  detector_.record_response(now);
  if (tunnel_) close_time_ = std::min(close_time_, stream_link_ ? now + kOverlap : now);
  update_state();
}

void StreamFallback::handle_udp_loss(bool is_lossy) {
  if (std::exchange(is_lossy_, is_lossy) || is_lossy) update_state();
}

void StreamFallback::update_state() {
  const TimePoint now = read_clock();
  const TimePoint blocked_time = detector_.get_blocked_time();
  if (blocked_time <= now || is_lossy_) {
    // Attempts repeat only with the link's UDP requests, so they never wake an idle radio.
    close_time_ = kNever;
    timer_.set_deadline(kNever);
    if (stream_link_) return;
    if (blocked_time <= now) host_.handle_unanswered_link(link_);
    connect_to_home_servers();
    return;
  }
  if (close_time_ <= now) close_tunnel();
  timer_.set_deadline(std::min(blocked_time, close_time_));
}

void StreamFallback::connect_to_home_servers() {
  if (!is_enabled_) return;
  if (!tunnel_) {
    tunnel_.emplace(loop_, link_, host_.get_translator(), host_.get_tls_context(),
                    std::bind_front(&StreamFallback::handle_datagrams, this),
                    std::bind_front(&TraversalHost::report_version_mismatch, &host_));
  }
  for (const ServerInfo& server : host_.get_servers().get_servers()) {
    if (host_.get_servers().is_home_server(server.id)) tunnel_->connect_to_server(server);
  }
}

void StreamFallback::handle_datagrams(std::span<const ReceivedDatagram> datagrams) {
  // After a new connection, repeating the link makes the core prove its bindings again.
  if (!stream_link_ || datagrams.empty()) {
    const Result<LinkId> id = host_.add_stream_link(make_stream_link(link_));
    if (!id) return;
    stream_link_ = *id;
  }
  if (!datagrams.empty()) unanswered_send_time_ = kNever;
  host_.deliver_datagrams(*stream_link_, datagrams);
}

void StreamFallback::send_datagram(const SocketAddress& remote, TrafficClass traffic_class,
                                   ByteView payload, TimePoint queue_time) {
  const ServerIndex::Service* const service = host_.get_servers().find_service(remote);
  if (service == nullptr || !tunnel_ || !link_.has_carrier) return;
  unanswered_send_time_ = std::min(unanswered_send_time_, queue_time);
  if (queue_time - unanswered_send_time_ > kStreamResponseTimeout) {
    unanswered_send_time_ = queue_time;
    host_.handle_unanswered_link(link_);
  }
  tunnel_->send_datagram(host_.get_servers().get_servers()[service->server_index], remote,
                         service->channel, get_priority(traffic_class), payload, queue_time);
}

void StreamFallback::close_tunnel() {
  if (stream_link_) host_.remove_stream_link(*stream_link_);
  stream_link_.reset();
  tunnel_.reset();
  close_time_ = unanswered_send_time_ = kNever;
}

}  // namespace roamlink
