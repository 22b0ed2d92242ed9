#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "roamlink/address.h"

namespace roamlink {

[[nodiscard]] inline bool is_link_local(const SocketAddress& address) {
  return address.get_scope() == AddressScope::kLinkLocal;
}

[[nodiscard]] inline bool has_family(std::span<const SocketAddress> addresses,
                                     AddressFamily family) {
  return std::ranges::count(addresses, family, &SocketAddress::get_family) > 0;
}

struct InterfaceAddress {
  SocketAddress address;  ///< The port is 0.
  std::uint8_t prefix_length = 0;
  bool is_deprecated = false;
  bool is_temporary = false;  ///< An IPv6 privacy address (RFC 8981).

  /// Returns whether `other` is in the subnet of this address.
  [[nodiscard]] bool has_in_subnet(const SocketAddress& other) const;

  friend bool operator==(const InterfaceAddress&, const InterfaceAddress&) = default;
};

/// What the kernel reports about one interface.
struct NetworkInterface {
  int index = 0;
  std::string name;
  /// The type of a virtual interface, as `ip link` names it: "bridge", "tun", "wireguard".
  std::string driver_kind;
  /// The DEVTYPE in sysfs: "wlan", "wwan" or other.
  std::string device_type;
  /// The index of the bridge that this interface is a port of, or 0.
  int master_index = 0;
  std::uint32_t mtu = 0;
  bool is_loopback = false;
  /// Administratively up, with a carrier.
  bool is_up = false;
  /// Administratively up, without a carrier.
  bool lacks_carrier = false;
  /// Addresses that can be a source, in the kernel's order of preference.
  std::vector<InterfaceAddress> addresses;
  /// The distinct next hops of the routes through this interface, in any table. A default route
  /// without a next hop appears as a wildcard address.
  std::vector<SocketAddress> gateways;
  /// The lowest metric of its default routes in the main table.
  std::map<AddressFamily, std::uint32_t> default_route_metrics;
  /// Some traffic takes this interface whatever the best default route is, as a VPN client arranges
  /// for its server: by a longer prefix in the main table, or by a policy rule.
  bool has_overriding_route = false;
};

}  // namespace roamlink
