#include "gateway/uplink_client.h"

#include <algorithm>

#include "base/random.h"
#include "wire/packet_header.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

// A standby waits for the setup of the first session.
constexpr Duration kMinStandbyDelay = 300ms;
constexpr Duration kStandbyJitter = 600ms;
// When a tower fails, the uplinks that remain are full for seconds with the recovery of every phone
// nearby. Only a phone that has voice adds a gateway to that load. See journal/crew-gateway.md.
constexpr Duration kStandbyDelayAfterFailure = 15s;
constexpr Duration kSilentDelayAfterFailure = 4s;
constexpr Duration kFailureJitter = 1s;
// A phone with more peers belongs to a crew, whose voice would overload the remaining uplinks.
constexpr std::size_t kMaxEagerPeerCount = 3;
// Covers the time from the last frame that arrived to the detection of the failure.
constexpr Duration kVoiceMemory = 1500ms;
// A second uplink must last this long, so that a flapping one does not cause handshakes.
constexpr Duration kReleaseDelay = 10s;
// Solicitation intervals double. A neighbor that gains an uplink later announces it.
constexpr Duration kFirstUrgentInterval = 100ms;
constexpr Duration kFirstStandbyInterval = 4s;
constexpr Duration kMaxSolicitationInterval = 60s;
constexpr std::uint8_t kMaxSolicitationCount = 10;
// The offers of one local link arrive within this time of each other.
constexpr Duration kSelectionDelay = 25ms;
constexpr Duration kRequestInterval = 60ms;
constexpr unsigned kMaxRequestCount = 5;
constexpr std::size_t kMaxFailedDeviceCount = 4;

// Costs of an offer. The random part spreads clients over equal gateways.
constexpr unsigned kFailedCost = 1U << 11;
constexpr unsigned kSameNetworkCost = 1U << 10;
constexpr unsigned kSameKindCost = 1U << 9;
constexpr unsigned kMeteredCost = 1U << 8;

}  // namespace

bool UplinkClient::is_eager() const {
  return context_.settings.is_always_eager ||
         context_.links.get_connection_count() <= kMaxEagerPeerCount;
}

void UplinkClient::review_need(const Uplinks& uplinks, bool has_sessions, TimePoint now) {
  Need need = Need::kNone;
  const bool has_local_link = std::ranges::any_of(context_.links.get_links(), [](const auto* link) {
    return has_beacons(link->config.kind) && !link->config.is_relay_only &&
           !is_virtual_link(link->get_id());
  });
  if (context_.settings.uses_neighbors && has_local_link) {
    if (uplinks.empty()) {
      need = Need::kUrgent;
    } else if (has_sessions && is_eager() &&
               std::ranges::count(uplinks, false, &Uplink::is_dependent) < 2) {
      need = Need::kStandby;
    }
  }
  own_uplink_ = uplinks.empty() ? std::nullopt : std::optional(uplinks.front().offer);
  const auto confirmed_count = std::ranges::count(uplinks, true, &Uplink::is_confirmed);
  if (confirmed_count < std::exchange(confirmed_uplink_count_, confirmed_count))
    failure_time_ = now;
  if (std::exchange(need_, need) != need) plan_solicitations(now);
  release_time_ =
      need == Need::kNone && gateway_ ? std::min(release_time_, now + kReleaseDelay) : kNever;
  if (gateway_ && has_gateway_failed(*gateway_)) replace_gateway(now);
}

void UplinkClient::plan_solicitations(TimePoint now) {
  solicitation_count_ = 0;
  solicitation_time_ = now;
  if (need_ == Need::kUrgent && is_eager() && now - voice_time_ < kVoiceMemory) return;
  if (need_ == Need::kStandby) {
    solicitation_time_ += kMinStandbyDelay + generate_jitter(context_.random, kStandbyJitter);
  }
  const Duration delay =
      need_ == Need::kStandby ? kStandbyDelayAfterFailure : kSilentDelayAfterFailure;
  solicitation_time_ = std::max(
      solicitation_time_, failure_time_ + delay + generate_jitter(context_.random, kFailureJitter));
}

void UplinkClient::record_voice(TimePoint now) {
  const bool was_silent = now - std::exchange(voice_time_, now) >= kVoiceMemory;
  if (was_silent && need_ == Need::kUrgent && !gateway_) plan_solicitations(now);
}

bool UplinkClient::has_gateway_failed(const Gateway& gateway) const {
  if (tunnels_.find_tunnel(gateway.tunnel) == nullptr) return true;
  const LinkReachability& reachability = context_.directory.get_reachability(kGatewayLinkId);
  return gateway.status && (reachability.bindings.empty() || !reachability.is_responsive);
}

void UplinkClient::send_solicitation(TimePoint now) {
  context_.directory.solicit_uplinks(solicitation_count_, now);
  const Duration first_interval =
      need_ == Need::kUrgent ? kFirstUrgentInterval : kFirstStandbyInterval;
  solicitation_time_ =
      now + std::min(first_interval * (1 << solicitation_count_), kMaxSolicitationInterval);
  if (solicitation_count_ < kMaxSolicitationCount) ++solicitation_count_;
}

unsigned UplinkClient::rate_offer(DeviceId device, const UplinkOffer& offer) const {
  unsigned cost = generate_random<std::uint8_t>(context_.random);
  if (std::ranges::count(failed_devices_, device) > 0) cost += kFailedCost;
  if (own_uplink_ && own_uplink_->network_hash == offer.network_hash) cost += kSameNetworkCost;
  if (own_uplink_ && own_uplink_->kind == offer.kind) cost += kSameKindCost;
  return offer.is_metered ? cost + kMeteredCost : cost;
}

void UplinkClient::handle_offers(const directory_event::CertificateFound& beacon, TimePoint now) {
  const bool is_waiting = solicitation_count_ == 0 && now < solicitation_time_;
  if (need_ == Need::kNone || is_waiting || gateway_ || !beacon.local_route) return;
  for (const UplinkOffer& offer : beacon.uplinks) {
    const unsigned cost = rate_offer(compute_device_id(beacon.certificate.name), offer);
    if (best_candidate_ && best_candidate_->cost <= cost) continue;
    best_candidate_ = Candidate{beacon.certificate, *beacon.local_route, offer, cost};
    selection_time_ = std::min(selection_time_, now + kSelectionDelay);
  }
}

void UplinkClient::open_gateway(const Candidate& candidate, TimePoint now) {
  if (context_.links.find_link(candidate.route.link) == nullptr) return;
  if (const auto tunnel = tunnels_.open_tunnel(candidate.certificate, candidate.route, now)) {
    gateway_ = Gateway{*tunnel, compute_device_id(candidate.certificate.name), candidate.offer};
  }
}

void UplinkClient::handle_established(const Tunnel& tunnel, TimePoint now) {
  if (gateway_ && gateway_->tunnel == tunnel.id) send_request(*gateway_, now);
}

void UplinkClient::send_request(Gateway& gateway, TimePoint now) {
  ++gateway.request_count;
  gateway.request_time = now + kRequestInterval;
  tunnels_.send_message(gateway.tunnel, tunnel::UplinkRequest{gateway.requested}, now);
}

void UplinkClient::handle_status(const Tunnel& tunnel, const tunnel::UplinkStatus& status,
                                 TimePoint now) {
  if (!gateway_ || gateway_->tunnel != tunnel.id) return;
  const LocalLink* carrier = context_.links.find_link(tunnel.route.link);
  if (!status.uplink || carrier == nullptr) {
    replace_gateway(now);
    return;
  }
  // A new address makes the link bind again.
  if (!gateway_->status || gateway_->status->generation != status.generation) {
    link_port_ = link_port_ % UINT16_MAX + 1;
  }
  gateway_->status = status;
  gateway_->request_time = kNever;
  static constexpr std::array<std::uint8_t, 16> kWildcardIp{};
  const LinkConfig config{
      .name = "via-" + tunnel.peer_certificate.name,
      .kind = status.uplink->kind == LinkKind::kMesh ? LinkKind::kWifi : status.uplink->kind,
      .addresses = {{ByteView(kWildcardIp).first(4), link_port_}, {kWildcardIp, link_port_}},
      .is_metered = status.uplink->is_metered || carrier->config.is_metered,
      .mtu = static_cast<std::uint16_t>(carrier->config.mtu - kMaxTunnelOverhead),
      .is_relay_only = true};
  context_.host.add_link(kGatewayLinkId, config, now);
}

void UplinkClient::close_gateway(TimePoint now) {
  gateway_.reset();
  release_time_ = kNever;
  context_.host.remove_link(kGatewayLinkId, now);
}

void UplinkClient::replace_gateway(TimePoint now) {
  if (!gateway_) return;
  const bool has_worked =
      context_.directory.get_reachability(kGatewayLinkId).server_rtt.has_value();
  // One that never worked leaves the backoff as it is, so that a broken neighbor causes no loop.
  if (has_worked) {
    failure_time_ = now;
    plan_solicitations(now);
  }
  if (failed_devices_.size() == kMaxFailedDeviceCount)
    failed_devices_.erase(failed_devices_.begin());
  failed_devices_.push_back(gateway_->device);
  close_gateway(now);
}

void UplinkClient::send_datagram(const SocketAddress& remote, TrafficClass traffic_class,
                                 ByteView datagram, TimePoint now) {
  if (!gateway_ || !gateway_->status) return;
  const std::optional<UplinkOffer>& uplink = gateway_->status->uplink;
  if (uplink && uplink->is_metered && traffic_class == TrafficClass::kFile) {
    const std::optional<RelayMessage> message = decode_relay_message(datagram);
    const auto* forward = message ? std::get_if<ForwardRequest>(&*message) : nullptr;
    if (forward != nullptr && is_file_packet(forward->packet)) return;
  }
  if (const std::optional<ServerPortId> port = find_server_port(context_.directory, remote)) {
    tunnels_.send_message(gateway_->tunnel,
                          tunnel::ServerDatagram{/*is_outbound=*/true, traffic_class, port->server,
                                                 port->is_registry, datagram},
                          now);
  }
}

std::optional<Route> UplinkClient::find_route(const Tunnel& tunnel,
                                              const tunnel::ServerDatagram& carried) const {
  if (!gateway_ || gateway_->tunnel != tunnel.id) return std::nullopt;
  return find_server_route(context_.directory, kGatewayLinkId,
                           {carried.server, carried.is_registry});
}

void UplinkClient::advance(TimePoint now) {
  if (now >= release_time_) close_gateway(now);
  if (gateway_ && now >= gateway_->request_time) {
    if (gateway_->request_count == kMaxRequestCount) {
      replace_gateway(now);
    } else {
      send_request(*gateway_, now);
    }
  }
  if (now >= selection_time_) {
    if (best_candidate_ && need_ != Need::kNone) open_gateway(*best_candidate_, now);
    best_candidate_.reset();
    selection_time_ = kNever;
  }
  if (need_ != Need::kNone && !gateway_ && now >= solicitation_time_) send_solicitation(now);
}

TimePoint UplinkClient::get_next_timeout() const {
  if (gateway_) return std::min(release_time_, gateway_->request_time);
  return std::min(selection_time_, need_ == Need::kNone ? kNever : solicitation_time_);
}

}  // namespace roamlink
