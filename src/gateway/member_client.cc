#include "gateway/member_client.h"

#include <algorithm>

namespace roamlink {
namespace {

// A neighbor answers a direct query sooner, and a peer behind the pool connects sooner.
constexpr Duration kDelayWithoutPool = 100ms;
constexpr Duration kDelayWithPool = 1500ms;
// Longer than a burst of loss, after which the path that has failed answers again.
constexpr Duration kDelayAfterFailure = 45ms;
// Covers the six hops from a solicitation to its answer.
constexpr Duration kFirstInterval = 100ms;
constexpr Duration kMaxInterval = 4s;
// Several times the size of a crew.
constexpr std::size_t kMaxMemberCount = 64;
// A route that carried a datagram this recently is kept when the peer uses another gateway.
constexpr Duration kRouteHoldTime = 100ms;
// Until then the queries of a handshake and the announcement of a peer that has moved are due.
constexpr Duration kMinQueryInterval = 800ms;

bool has_neighbors(const LocalLink* link) {
  return has_beacons(link->config.kind) && !link->config.is_relay_only &&
         !is_virtual_link(link->get_id());
}

}  // namespace

void MemberClient::seek_member(DeviceId peer, bool was_neighbor, TimePoint now) {
  const std::span<const LocalLink* const> links = context_.links.get_links();
  if (std::ranges::none_of(links, has_neighbors) || searches_.size() >= kMaxMemberCount) return;
  const bool has_pool = std::ranges::any_of(
      links, [](const LocalLink* link) { return link->reaches_pool() && !link->is_silent(); });
  const Duration delay = has_pool ? kDelayWithPool : kDelayWithoutPool;
  const Search search{now + (was_neighbor ? kDelayAfterFailure : delay), kFirstInterval};
  if (searches_.try_emplace(peer, search).second) {
    next_timeout_ = std::min(next_timeout_, search.solicitation_time);
  }
}

void MemberClient::handle_found(const Tunnel& tunnel, const tunnel::MemberFound& found,
                                TimePoint now) {
  const auto certificate = context_.directory.verify_device_certificate(found.certificate);
  if (!certificate) return;
  const DeviceId member = compute_device_id(certificate->name);
  const auto search = searches_.find(member);
  if (search == searches_.end() || !std::exchange(search->second.awaits_answer, false) ||
      !set_route(member, tunnel, now)) {
    return;
  }
  context_.host.handle_certificate(*certificate, Route{kCrewLinkId, make_member_address(member)},
                                   now);
}

bool MemberClient::set_route(DeviceId member, const Tunnel& tunnel, TimePoint now) {
  const LocalLink* carrier = context_.links.find_link(tunnel.route.link);
  if (routes_.size() >= kMaxMemberCount) {
    std::erase_if(routes_, [&](const auto& route) {
      return now - route.second.receive_time > TunnelTable::kLifetime;
    });
  }
  if (carrier == nullptr || (routes_.size() >= kMaxMemberCount && !routes_.contains(member))) {
    return false;
  }
  routes_[member] = {tunnel.id, now};
  if (context_.links.find_link(kCrewLinkId) == nullptr) {
    context_.host.add_link(
        kCrewLinkId,
        {.name = "via-crew",
         .kind = LinkKind::kMesh,
         .addresses = {make_member_address(context_.identity.device_id)},
         .mtu = static_cast<std::uint16_t>(carrier->config.mtu - kMaxTunnelOverhead),
         .is_tunnel = true},
        now);
  }
  return true;
}

void MemberClient::remove_dead_routes(TimePoint now) {
  const auto has_ended = [&](const auto& route) {
    return tunnels_.find_tunnel(route.second.tunnel) == nullptr;
  };
  if (std::erase_if(routes_, has_ended) > 0 && routes_.empty()) {
    context_.host.remove_link(kCrewLinkId, now);
  }
}

void MemberClient::send_datagram(const SocketAddress& remote, TrafficClass traffic_class,
                                 ByteView datagram, TimePoint now) {
  const std::optional<DeviceId> member = find_addressed_member(remote);
  const auto route = member ? routes_.find(*member) : routes_.end();
  if (route == routes_.end()) return;
  tunnels_.send_message(
      route->second.tunnel,
      tunnel::MemberDatagram{/*is_outbound=*/true, traffic_class, route->first, datagram}, now);
}

std::optional<Route> MemberClient::accept_datagram(const Tunnel& tunnel,
                                                   const tunnel::MemberDatagram& carried,
                                                   TimePoint now) {
  const auto route = routes_.find(carried.member);
  const bool keeps_route = route != routes_.end() && route->second.tunnel != tunnel.id &&
                           now - route->second.receive_time < kRouteHoldTime;
  if (!context_.settings.uses_neighbors ||
      (!keeps_route && !set_route(carried.member, tunnel, now))) {
    return std::nullopt;
  }
  return Route{kCrewLinkId, make_member_address(carried.member)};
}

void MemberClient::advance(TimePoint now) {
  if (now < next_timeout_) return;
  std::erase_if(searches_,
                [&](const auto& search) { return !context_.host.needs_path(search.first, now); });
  next_timeout_ = kNever;
  for (auto& [peer, search] : searches_) {
    if (now >= search.solicitation_time) {
      const bool uses_neighbors = context_.settings.uses_neighbors;
      if (uses_neighbors) context_.directory.solicit_member(peer, now);
      // Solicitations go only to a mesh, and the peer's announcement elsewhere may have been lost.
      const auto needs_query = [&](const LocalLink* link) {
        return has_neighbors(link) && (!uses_neighbors || link->config.kind != LinkKind::kMesh);
      };
      if (search.interval >= kMinQueryInterval &&
          std::ranges::any_of(context_.links.get_links(), needs_query)) {
        context_.directory.query_local_links(peer, now);
      }
      search = {now + search.interval, std::min(2 * search.interval, kMaxInterval), uses_neighbors};
    }
    next_timeout_ = std::min(next_timeout_, search.solicitation_time);
  }
}

}  // namespace roamlink
