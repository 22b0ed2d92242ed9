#include "gateway/member_forwarder.h"

#include <algorithm>

#include "wire/packet_header.h"

namespace roamlink {
namespace {

// Covers a query and two tunnel handshakes with their retries.
constexpr Duration kSolicitationLifetime = 600ms;
constexpr std::size_t kMaxSolicitationCount = 32;

}  // namespace

void MemberForwarder::handle_beacon(const directory_event::CertificateFound& beacon,
                                    TimePoint now) {
  if (!context_.settings.forwards_for_neighbors || !beacon.local_route) return;
  std::erase_if(solicitations_, [&](const Solicitation& solicitation) {
    return now - solicitation.arrival_time > kSolicitationLifetime;
  });
  if (beacon.sought_member && solicitations_.size() < kMaxSolicitationCount) {
    solicitations_.push_back({beacon.certificate, *beacon.local_route, *beacon.sought_member, now});
    context_.directory.query_local_links(*beacon.sought_member, now);
  }
  if (solicitations_.empty()) return;
  const DeviceId sender = compute_device_id(beacon.certificate.name);
  for (Solicitation& solicitation : solicitations_) {
    if (solicitation.member != sender || solicitation.member_tunnel) continue;
    solicitation.member_tunnel =
        tunnels_.ensure_tunnel(beacon.certificate, *beacon.local_route, now);
    solicitation.sender_tunnel =
        tunnels_.ensure_tunnel(solicitation.sender, solicitation.sender_route, now);
  }
  answer_solicitations(now);
}

void MemberForwarder::answer_solicitations(TimePoint now) {
  const auto find_established = [&](const std::optional<TunnelId>& id) {
    const Tunnel* tunnel = id ? tunnels_.find_tunnel(*id) : nullptr;
    return tunnel != nullptr && tunnel->is_established ? tunnel : nullptr;
  };
  std::erase_if(solicitations_, [&](const Solicitation& solicitation) {
    const Tunnel* sender = find_established(solicitation.sender_tunnel);
    const Tunnel* member = find_established(solicitation.member_tunnel);
    if (sender == nullptr || member == nullptr) return false;
    const Bytes certificate = encode_certificate(member->peer_certificate);
    tunnels_.send_message(sender->id, tunnel::MemberFound{certificate}, now);
    return true;
  });
}

void MemberForwarder::forward_datagram(const Tunnel& source, const tunnel::MemberDatagram& carried,
                                       TimePoint now) {
  const Tunnel* destination = tunnels_.find_tunnel(carried.member);
  if (!context_.settings.forwards_for_neighbors || destination == nullptr) {
    ++context_.drops.unauthenticated_count;
    return;
  }
  const auto carries_files = [this](const Tunnel& tunnel) {
    const LocalLink* link = context_.links.find_link(tunnel.route.link);
    return link != nullptr && !link->config.is_metered;
  };
  const auto send = [this, id = destination->id, sender = source.peer,
                     traffic_class = carried.traffic_class](ByteView datagram,
                                                            TimePoint send_time) {
    tunnels_.send_message(
        id, tunnel::MemberDatagram{/*is_outbound=*/false, traffic_class, sender, datagram},
        send_time);
  };
  if (is_file_packet(carried.datagram)) {
    if (carries_files(source) && carries_files(*destination) &&
        limiter_.queue_file_datagram(carried.datagram, send, now))
      return;
  } else if (limiter_.admit_datagram(carried.traffic_class, carried.datagram.size(), now)) {
    send(carried.datagram, now);
    return;
  }
  ++context_.drops.rate_limited_count;
}

}  // namespace roamlink
