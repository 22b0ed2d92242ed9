#include "gateway/gateway_link.h"

#include <utility>

#include "gateway/relay_request.h"
#include "wire/packet_header.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

// Longer than a round trip on a local link, and than a burst of loss.
constexpr Duration kRequestInterval = 60ms;
constexpr unsigned kMaxRequestCount = 5;
// A neighbor that was heard this recently has not restarted.
constexpr Duration kMaxUnverifiedSilence = 500ms;
// A status is sent once. A link for files repairs the loss of one with a request this often.
constexpr Duration kFileRefreshInterval = 3s;

LinkConfig make_link_config(const Tunnel& tunnel, const LinkConfig& carrier,
                            const UplinkOffer& uplink, std::uint8_t generation) {
  // A new port makes the link bind again.
  const auto port = static_cast<std::uint16_t>(generation + 1);
  return {.name = "via-" + tunnel.peer_certificate.name,
          .kind = uplink.kind == LinkKind::kMesh ? LinkKind::kWifi : uplink.kind,
          .addresses = {make_wildcard_address(AddressFamily::kIpv4, port),
                        make_wildcard_address(AddressFamily::kIpv6, port)},
          .is_metered = uplink.is_metered || carrier.is_metered,
          .mtu = static_cast<std::uint16_t>(carrier.mtu - kMaxTunnelOverhead),
          .is_relay_only = true};
}

}  // namespace

GatewayLink::GatewayLink(const GatewayContext& context, TunnelTable& tunnels, LinkId id,
                         const Tunnel& tunnel, const UplinkOffer& offer)
    : context_(context),
      tunnels_(tunnels),
      id_(id),
      tunnel_(tunnel.id),
      neighbor_(tunnel.peer),
      uplink_(offer),
      was_offered_as_slow_(std::exchange(uplink_.is_slow, false)) {}

Duration GatewayLink::get_rtt() const {
  return context_.directory.get_reachability(id_).sustained_server_rtt;
}

bool GatewayLink::has_failed() const {
  if (is_refused_ || tunnels_.find_tunnel(tunnel_) == nullptr) return true;
  const LinkReachability& reachability = context_.directory.get_reachability(id_);
  return has_link_ && (reachability.bindings.empty() || !reachability.is_responsive);
}

void GatewayLink::update_confirmation() {
  is_confirmed_ |= context_.directory.get_reachability(id_).server_rtt.has_value();
}

void GatewayLink::restart_requests(TimePoint now) {
  request_count_ = 0;
  request_time_ = now;
}

void GatewayLink::set_purpose(tunnel::UplinkPurpose purpose, TimePoint now) {
  if (std::exchange(purpose_, purpose) != purpose && request_count_ > 0) restart_requests(now);
}

void GatewayLink::send_request(TimePoint now) {
  is_refused_ |= request_count_++ == kMaxRequestCount;
  request_time_ = is_refused_ ? kNever : now + kRequestInterval;
  if (!is_refused_) tunnels_.send_message(tunnel_, tunnel::UplinkRequest{uplink_, purpose_}, now);
}

void GatewayLink::verify_gateway(TimePoint now) {
  const Tunnel* tunnel = tunnels_.find_tunnel(tunnel_);
  if (has_link_ && request_time_ == kNever && tunnel != nullptr &&
      now - tunnel->receive_time > kMaxUnverifiedSilence) {
    restart_requests(now);
  }
}

void GatewayLink::close(TimePoint now) {
  context_.host.remove_link(id_, now);
  tunnels_.send_message(tunnel_, tunnel::UplinkStatus{}, now);
  tunnels_.release_uplink(tunnel_);
}

void GatewayLink::handle_status(const Tunnel& tunnel, const tunnel::UplinkStatus& status,
                                TimePoint now) {
  request_time_ = kNever;
  const LocalLink* carrier = context_.links.find_link(tunnel.route.link);
  if (!status.uplink || carrier == nullptr) {
    is_refused_ = true;
    return;
  }
  if (has_link_ && status.generation == generation_) return;
  generation_ = status.generation;
  uplink_ = *status.uplink;
  has_link_ = true;
  context_.host.add_link(id_, make_link_config(tunnel, carrier->config, uplink_, status.generation),
                         now);
}

void GatewayLink::send_datagram(const SocketAddress& remote, TrafficClass traffic_class,
                                ByteView datagram, TimePoint now) {
  if (traffic_class == TrafficClass::kVoice || traffic_class == TrafficClass::kFeedback) {
    voice_time_ = now;
  }
  if (purpose_ == tunnel::UplinkPurpose::kFiles && now - refresh_time_ >= kFileRefreshInterval) {
    refresh_time_ = now;
    tunnels_.send_message(tunnel_, tunnel::UplinkRequest{uplink_, purpose_}, now);
  }
  if (uplink_.is_metered && traffic_class == TrafficClass::kFile &&
      classify_relay_request(datagram) == RelayRequestKind::kFile)
    return;
  if (const std::optional<ServerPortId> port = find_server_port(context_.directory, remote)) {
    tunnels_.send_message(tunnel_,
                          tunnel::ServerDatagram{/*is_outbound=*/true, traffic_class, port->server,
                                                 port->is_registry, datagram},
                          now);
  }
}

std::optional<Route> GatewayLink::find_route(const tunnel::ServerDatagram& carried) const {
  return find_server_route(context_.directory, id_, {carried.server, carried.is_registry});
}

}  // namespace roamlink
