#include "gateway/crew_gateway.h"

#include "base/overloaded.h"
#include "wire/datagram_type.h"

namespace roamlink {

void CrewGateway::send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) {
  if (is_gateway_link(route.link)) {
    GatewayLink* link = uplink_client_.find_link(route.link);
    if (link != nullptr) link->send_datagram(route.remote, traffic_class, payload, now_);
  } else if (route.link == kCrewLinkId) {
    member_client_.send_datagram(route.remote, traffic_class, payload, now_);
  } else {
    uplink_forwarder_.record_own_datagram(route, traffic_class, now_);
    context_.sink.send_datagram(route, traffic_class, payload);
  }
}

std::optional<CrewGateway::Delivery> CrewGateway::handle_datagram(const Route& route,
                                                                  MutableByteView datagram,
                                                                  TimePoint now) {
  now_ = now;
  const Delivery unchanged{route, datagram};
  if (datagram.empty() || classify_datagram(datagram.front()) == DatagramProtocol::kConnection ||
      context_.links.find_link(route.link) == nullptr) {
    return unchanged;
  }
  if (is_tunnel_datagram(datagram)) {
    const auto reception = tunnels_.handle_datagram(route, datagram, now);
    if (!reception) return std::nullopt;
    if (reception->message) return handle_message(reception->tunnel, *reception->message, datagram);
    if (GatewayLink* link = uplink_client_.find_link(reception->tunnel.id)) link->send_request(now);
    member_forwarder_.answer_solicitations(now);
    return std::nullopt;
  }
  if (const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(datagram)) {
    uplink_forwarder_.forward_from_relay(route, *envelope, now);
    return std::nullopt;
  }
  if (classify_datagram(datagram.front()) == DatagramProtocol::kRegistry &&
      uplink_forwarder_.forward_from_registry(route, datagram, now)) {
    return std::nullopt;
  }
  return unchanged;
}

std::optional<CrewGateway::Delivery> CrewGateway::handle_message(const Tunnel& tunnel,
                                                                 const TunnelMessage& message,
                                                                 MutableByteView datagram) {
  GatewayLink* const link = uplink_client_.find_link(tunnel.id);
  std::optional<Delivery> delivery;
  const auto deliver = [&](const std::optional<Route>& route, ByteView carried) {
    if (route)
      delivery = {*route, datagram.last(carried.size() + kRelayTagSize).first(carried.size())};
  };
  std::visit(Overloaded{[&](const tunnel::UplinkRequest& request) {
                          uplink_forwarder_.handle_request(tunnel, request, now_);
                        },
                        [&](const tunnel::UplinkStatus& status) {
                          if (link != nullptr) link->handle_status(tunnel, status, now_);
                          uplink_forwarder_.remove_client(tunnel.id);
                          request_review();
                        },
                        [&](const tunnel::MemberFound& found) {
                          member_client_.handle_found(tunnel, found, now_);
                        },
                        [&](const tunnel::ServerDatagram& carried) {
                          if (carried.is_outbound) {
                            uplink_forwarder_.forward_to_server(tunnel, carried, now_);
                          } else if (link != nullptr) {
                            deliver(link->find_route(carried), carried.datagram);
                          }
                        },
                        [&](const tunnel::MemberDatagram& carried) {
                          if (carried.is_outbound) {
                            member_forwarder_.forward_datagram(tunnel, carried, now_);
                          } else {
                            deliver(member_client_.accept_datagram(tunnel, carried, now_),
                                    carried.datagram);
                          }
                        }},
             message);
  return delivery;
}

void CrewGateway::handle_beacon(const directory_event::CertificateFound& beacon, TimePoint now) {
  uplink_client_.handle_offers(beacon, now);
  member_forwarder_.handle_beacon(beacon, now);
}

void CrewGateway::set_demand(const RouteDemand& demand) {
  if (std::exchange(demand_, demand) != demand) request_review();
}

void CrewGateway::stop_forwarding(TimePoint now) {
  context_.settings.forwards_for_neighbors = false;
  uplink_forwarder_.set_uplinks({}, now);
}

void CrewGateway::advance(TimePoint now) {
  now_ = now;
  if (tunnels_.advance(now)) request_review();
  if (std::exchange(needs_review_, false)) {
    tunnels_.remove_invalid_tunnels();
    const Uplinks uplinks = list_uplinks(context_);
    uplink_forwarder_.set_uplinks(uplinks, now);
    uplink_client_.review_need(uplinks, demand_, now);
    member_client_.remove_dead_routes(now);
  }
  if (uplink_client_.advance(now)) request_review();
  member_client_.advance(now);
  uplink_forwarder_.advance(now);
  member_forwarder_.advance(now);
}

TimePoint CrewGateway::get_next_timeout() const {
  if (needs_review_) return now_;
  return std::min({tunnels_.get_next_timeout(), uplink_client_.get_next_timeout(),
                   member_client_.get_next_timeout(), uplink_forwarder_.get_next_timeout(now_),
                   member_forwarder_.get_next_timeout(now_)});
}

}  // namespace roamlink
