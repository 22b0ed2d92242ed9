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
  /// Also forwards neighbors' files over a cellular link that is not marked as metered. Off because
  /// they use this device's data plan; turn it on where that is unlimited. See
  /// journal/crew-gateway.md.
  bool forwards_files_over_cellular = false;

  friend bool operator==(const GatewaySettings&, const GatewaySettings&) = default;
};

}  // namespace roamlink
