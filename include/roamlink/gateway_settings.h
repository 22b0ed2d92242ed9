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
  /// Keeps a standby gateway also on a phone with more than three peers, so that its calls survive
  /// the loss of its last uplink within 300 ms. Off because, when a tower fails, the voice of all
  /// such phones overloads the remaining uplinks. Turn it on where those have capacity to spare;
  /// see journal/overload.md.
  bool is_always_eager = false;

  friend bool operator==(const GatewaySettings&, const GatewaySettings&) = default;
};

}  // namespace roamlink
