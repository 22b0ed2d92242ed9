#pragma once

#include <cstdint>

namespace roamlink {

/// How a device takes part in crew gateways. See docs/gateway.md.
struct GatewaySettings {
  /// Forwards ciphertext for neighbors of the same fleet, to the pool and to each other.
  bool forwards_for_neighbors = true;
  /// The limit in each direction, of which one neighbor's calls get at most half.
  std::uint32_t rate_limit_bits_per_s = 4'000'000;
  /// Uses neighbors' forwarding when this device has at most one uplink or cannot hear a peer.
  bool uses_neighbors = true;

  friend bool operator==(const GatewaySettings&, const GatewaySettings&) = default;
};

}  // namespace roamlink
