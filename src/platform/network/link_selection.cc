#include "platform/network/link_selection.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/automatic_address.h"
#include "roamlink/beacon_group.h"

namespace roamlink {
namespace {

struct KindRule {
  std::string_view text;
  LinkKind kind;
};

constexpr std::array kSystemTypeRules{
    KindRule{"wlan", LinkKind::kWifi}, KindRule{"wwan", LinkKind::kCellular},
    KindRule{"rmnet", LinkKind::kCellular}, KindRule{"batadv", LinkKind::kMesh}};

constexpr std::array kNamePrefixRules{
    KindRule{"wl", LinkKind::kWifi},        KindRule{"wifi", LinkKind::kWifi},
    KindRule{"lte", LinkKind::kCellular},   KindRule{"ww", LinkKind::kCellular},
    KindRule{"rmnet", LinkKind::kCellular}, KindRule{"ccmni", LinkKind::kCellular},
    KindRule{"cell", LinkKind::kCellular},  KindRule{"mesh", LinkKind::kMesh},
    KindRule{"bat", LinkKind::kMesh},       KindRule{"eth", LinkKind::kWired},
    KindRule{"en", LinkKind::kWired}};

constexpr std::array<std::string_view, 16> kTunnelDriverKinds{
    "tun",    "wireguard", "ipip", "sit",  "gre",  "gretap", "ip6gre",   "ip6gretap",
    "ip6tnl", "vxlan",     "vti",  "vti6", "xfrm", "geneve", "ovpn-dco", "ovpn"};

enum class Usefulness : std::uint8_t { kPhysical, kTunnel, kUnroutedVirtual, kContainerBridge };

bool matches_any_pattern(const std::string& name, const std::vector<std::string>& patterns) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  });
}

bool is_loopback_address(const SocketAddress& address) {
  return address.get_scope() == AddressScope::kLoopback;
}

bool has_any_in_subnet(const InterfaceAddress& address, std::span<const SocketAddress> others) {
  return std::ranges::any_of(
      others, [&](const SocketAddress& other) { return address.has_in_subnet(other); });
}

std::optional<LinkKind> find_link_kind(const NetworkInterface& interface,
                                       const NetworkOptions& options) {
  if (options.link_kinds.contains(interface.name)) return options.link_kinds.at(interface.name);
  const auto* const name_rule = std::ranges::find_if(kNamePrefixRules, [&](const KindRule& rule) {
    return interface.name.starts_with(rule.text);
  });
  const std::optional<LinkKind> kind_by_name =
      name_rule == kNamePrefixRules.end() ? std::nullopt : std::optional(name_rule->kind);
  // The system reports an 802.11s mesh interface as "wlan".
  if (kind_by_name == LinkKind::kMesh) return kind_by_name;
  for (const KindRule& rule : kSystemTypeRules) {
    if (rule.text == interface.device_type || rule.text == interface.driver_kind) return rule.kind;
  }
  return kind_by_name;
}

/// Follows rules 2, 3, 7 and 8 of RFC 6724, section 5, with routability before privacy.
unsigned rank_address(const InterfaceAddress& entry, const NetworkInterface& interface,
                      std::span<const SocketAddress> server_addresses) {
  unsigned rank = 0;
  for (const bool is_worse :
       {is_link_local(entry.address), entry.is_deprecated,
        !has_any_in_subnet(entry, server_addresses), !has_any_in_subnet(entry, interface.gateways),
        entry.address.get_scope() != AddressScope::kGlobal, !entry.is_temporary}) {
    rank = 2 * rank + (is_worse ? 1 : 0);
  }
  return rank;
}

std::vector<RankedAddress> rank_addresses(const NetworkInterface& interface, bool has_neighbors,
                                          std::span<const SocketAddress> server_addresses) {
  std::vector<RankedAddress> ranked;
  for (const InterfaceAddress& entry : interface.addresses) {
    if (interface.is_loopback && !has_any_in_subnet(entry, server_addresses)) continue;
    ranked.push_back({entry, rank_address(entry, interface, server_addresses)});
  }
  // Every interface has a link-local IPv6 address. Beside another address, it serves only for
  // neighbors that have no IPv4.
  const auto is_automatic = [](const RankedAddress& entry) {
    return is_automatic_address(entry.address);
  };
  const auto replaces_automatic = [&](const RankedAddress& entry) {
    return !is_automatic(entry) &&
           (!has_neighbors || entry.address.get_family() == AddressFamily::kIpv6);
  };
  if (std::ranges::any_of(ranked, replaces_automatic)) std::erase_if(ranked, is_automatic);
  std::ranges::stable_sort(ranked, {}, &RankedAddress::rank);
  return ranked;
}

std::vector<SocketAddress> select_addresses(std::span<const RankedAddress> ranked,
                                            const NetworkInterface& interface,
                                            std::span<const SocketAddress> server_addresses) {
  const auto find_best = [&](AddressFamily family) -> const RankedAddress* {
    const auto best = std::ranges::find(
        ranked, family, [](const RankedAddress& entry) { return entry.address.get_family(); });
    return best == ranked.end() ? nullptr : &*best;
  };
  const auto has_route = [&](const RankedAddress* entry) {
    return entry != nullptr && !is_link_local(entry->address) &&
           (has_any_in_subnet(*entry, server_addresses) ||
            has_family(interface.gateways, entry->address.get_family()));
  };
  const RankedAddress* const ipv4 = find_best(AddressFamily::kIpv4);
  const RankedAddress* const ipv6 = find_best(AddressFamily::kIpv6);
  std::vector<SocketAddress> addresses;
  // An IPv4 address without a route would only take the place of NAT64.
  if (ipv4 != nullptr && (has_route(ipv4) || !has_route(ipv6))) addresses.push_back(ipv4->address);
  if (ipv6 != nullptr) addresses.push_back(ipv6->address);
  return addresses;
}

bool has_tunnel_driver(const NetworkInterface& interface) {
  return std::ranges::count(kTunnelDriverKinds, interface.driver_kind) > 0;
}

bool is_tunnel(const NetworkInterface& interface, const NetworkOptions& options) {
  return has_tunnel_driver(interface) && !find_link_kind(interface, options);
}

/// Returns whether the routes may send the outer packets of a tunnel through a metered interface.
/// The kernel does not know the server of a VPN that runs in user space, so the candidates are the
/// best default route of each family and every route that overrides it. Without a default route in
/// the main table, every interface with a gateway is one.
bool has_metered_carrier(std::span<const NetworkInterface> interfaces,
                         const NetworkOptions& options) {
  const auto is_carrier = [&](const NetworkInterface& interface) {
    return interface.is_up && !interface.gateways.empty() && !is_tunnel(interface, options);
  };
  std::map<AddressFamily, std::uint32_t> best_metrics;
  for (const NetworkInterface& interface : interfaces) {
    if (!is_carrier(interface)) continue;
    for (const auto& [family, metric] : interface.default_route_metrics) {
      std::uint32_t& best = best_metrics.try_emplace(family, metric).first->second;
      best = std::min(best, metric);
    }
  }
  const auto is_best = [&](const auto& route) { return route.second == best_metrics[route.first]; };
  return std::ranges::any_of(interfaces, [&](const NetworkInterface& interface) {
    return is_carrier(interface) && matches_any_pattern(interface.name, options.metered_links) &&
           (best_metrics.empty() || interface.has_overriding_route ||
            std::ranges::any_of(interface.default_route_metrics, is_best));
  });
}

/// Classifies an interface whose kind neither the system, its name nor the options tell.
Usefulness classify_interface(const NetworkInterface& interface,
                              std::span<const NetworkInterface> interfaces,
                              std::span<const SocketAddress> server_addresses) {
  if (has_tunnel_driver(interface)) return Usefulness::kTunnel;
  const bool has_physical_port = std::ranges::any_of(interfaces, [&](const NetworkInterface& port) {
    return port.master_index == interface.index && port.driver_kind.empty();
  });
  const bool has_server = std::ranges::any_of(interface.addresses, [&](const auto& entry) {
    return has_any_in_subnet(entry, server_addresses);
  });
  if (interface.driver_kind.empty() || !interface.gateways.empty() || has_physical_port ||
      has_server) {
    return Usefulness::kPhysical;
  }
  const bool has_only_link_local = std::ranges::all_of(interface.addresses, [](const auto& entry) {
    return entry.address.get_scope() == AddressScope::kLinkLocal;
  });
  return interface.driver_kind == "bridge" || has_only_link_local ? Usefulness::kContainerBridge
                                                                  : Usefulness::kUnroutedVirtual;
}

}  // namespace

std::vector<SelectedLink> select_links(std::span<const NetworkInterface> interfaces,
                                       const NetworkOptions& options,
                                       std::span<const SocketAddress> server_addresses) {
  const bool is_pool_on_loopback = std::ranges::all_of(server_addresses, is_loopback_address);
  const bool are_tunnels_metered = has_metered_carrier(interfaces, options);
  std::multimap<Usefulness, SelectedLink> ranked_links;
  for (const NetworkInterface& interface : interfaces) {
    if (!interface.is_up || (is_pool_on_loopback && !interface.is_loopback) ||
        matches_any_pattern(interface.name, options.excluded_links)) {
      continue;
    }
    const std::optional<LinkKind> kind = find_link_kind(interface, options);
    const Usefulness usefulness =
        kind ? Usefulness::kPhysical : classify_interface(interface, interfaces, server_addresses);
    std::vector<RankedAddress> ranked = rank_addresses(
        interface,
        usefulness == Usefulness::kPhysical && has_beacons(kind.value_or(LinkKind::kWired)),
        server_addresses);
    LinkConfig config{
        .name = interface.name,
        .kind = kind.value_or(LinkKind::kWired),
        .addresses = select_addresses(ranked, interface, server_addresses),
        .is_metered = matches_any_pattern(interface.name, options.metered_links) ||
                      (usefulness == Usefulness::kTunnel && are_tunnels_metered),
        .mtu = static_cast<std::uint16_t>(std::min<std::uint32_t>(interface.mtu, UINT16_MAX)),
        .is_tunnel = usefulness == Usefulness::kTunnel};
    if (config.addresses.empty()) continue;
    ranked_links.emplace(usefulness, SelectedLink{interface.index, std::move(config),
                                                  interface.gateways, std::move(ranked)});
  }
  std::vector<SelectedLink> links;
  for (auto& [usefulness, link] : ranked_links) {
    const bool is_redundant = usefulness == Usefulness::kContainerBridge &&
                              ranked_links.begin()->first != Usefulness::kContainerBridge;
    if (is_redundant || links.size() == kMaxDiscoveredLinkCount) break;
    links.push_back(std::move(link));
  }
  return links;
}

}  // namespace roamlink
