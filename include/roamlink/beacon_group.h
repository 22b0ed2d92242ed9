#pragma once

#include <cstdint>

#include "roamlink/link.h"

// Where a driver listens for the beacons of local discovery.

namespace roamlink {

inline constexpr std::uint16_t kBeaconPort = 47'474;

/// Returns whether the driver must join the beacon groups on a link of this kind.
[[nodiscard]] constexpr bool has_beacons(LinkKind kind) { return kind != LinkKind::kCellular; }

/// Returns 239.255.82.76 (RFC 2365 local scope) or ff12::524c (RFC 4291 transient, link-local),
/// with `kBeaconPort`. Datagrams to them must have a hop limit of 1.
[[nodiscard]] SocketAddress get_beacon_group(AddressFamily family);

}  // namespace roamlink
