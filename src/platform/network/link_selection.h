#pragma once

#include <span>
#include <vector>

#include "platform/network/network_interface.h"
#include "roamlink/endpoint_options.h"
#include "roamlink/link.h"

namespace roamlink {

/// Half of the link ids. The rest are for TCP fallback and for the application's links.
inline constexpr std::size_t kMaxDiscoveredLinkCount = kMaxLinkCount / 2;

struct RankedAddress : InterfaceAddress {
  unsigned rank = 0;  ///< Lower is preferred. Comparable only within one address family.

  friend bool operator==(const RankedAddress&, const RankedAddress&) = default;
};

struct SelectedLink {
  int interface_index = 0;
  /// Has the addresses to use while nothing is known about their routes, with port 0.
  LinkConfig config;
  std::vector<SocketAddress> gateways;
  /// Every address that the link may use, by rank.
  std::vector<RankedAddress> usable_addresses;

  friend bool operator==(const SelectedLink&, const SelectedLink&) = default;
};

/// Decides which interfaces become links, most useful first. Performs no I/O.
///
/// Loopback is a link if a server is on it, and the only link if every server has a loopback
/// address. A container bridge (no gateway, no physical port and no server in its subnet) is a link
/// only if there is no other.
[[nodiscard]] std::vector<SelectedLink> select_links(
    std::span<const NetworkInterface> interfaces, const NetworkOptions& options,
    std::span<const SocketAddress> server_addresses);

}  // namespace roamlink
