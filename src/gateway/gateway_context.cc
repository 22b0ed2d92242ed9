#include "gateway/gateway_context.h"

namespace roamlink {
namespace {

constexpr int kRelayPortOffset =
    to_underlying(ServerPort::kRelay) - to_underlying(ServerPort::kRegistry);

}  // namespace

Uplinks list_uplinks(const GatewayContext& context) {
  const auto is_cellular = [](const LocalLink* link) {
    return !is_virtual_link(link->get_id()) && link->config.kind == LinkKind::kCellular;
  };
  const bool has_cellular_link = std::ranges::any_of(context.links.get_links(), is_cellular);
  Uplinks uplinks;
  for (const LocalLink* link : context.links.get_links()) {
    const LinkReachability& reachability = context.directory.get_reachability(link->get_id());
    if (is_virtual_link(link->get_id()) || reachability.bindings.empty() ||
        !reachability.is_responsive || link->is_silent()) {
      continue;
    }
    const bool may_use_cellular = link->config.is_tunnel ? has_cellular_link : is_cellular(link);
    const bool refuses_files = may_use_cellular && !context.settings.forwards_files_over_cellular;
    UplinkOffer offer{link->config.kind, link->config.is_metered || refuses_files};
    if (!reachability.reflexive_addresses.empty()) {
      offer.network_hash = static_cast<std::uint16_t>(compute_short_mac(
          context.identity.beacon_key, reachability.reflexive_addresses.front().get_ip()));
    }
    uplinks.push_back({link->get_id(), offer, reachability.server_rtt.has_value(),
                       link->config.is_tunnel || link->config.is_relay_only,
                       std::max(reachability.min_server_rtt, reachability.sustained_server_rtt)});
  }
  return uplinks;
}

std::optional<ServerPortId> find_server_port(const DirectoryClient& directory,
                                             const SocketAddress& address) {
  if (const auto server = directory.find_relay(address)) return ServerPortId{*server, false};
  const auto server =
      directory.find_relay(address.with_port(address.get_port() + kRelayPortOffset));
  return server ? std::optional(ServerPortId{*server, true}) : std::nullopt;
}

std::optional<Route> find_server_route(const DirectoryClient& directory, LinkId link,
                                       ServerPortId port) {
  const std::optional<SocketAddress> relay = directory.find_relay_address(link, port.server);
  if (!relay) return std::nullopt;
  return Route{link,
               port.is_registry ? relay->with_port(relay->get_port() - kRelayPortOffset) : *relay};
}

}  // namespace roamlink
