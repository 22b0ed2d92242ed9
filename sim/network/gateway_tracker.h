#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/network/datagram.h"

namespace roamlink::sim {

/// Follows packets through the crew gateways of one region, so that checkers see them end to end.
class GatewayTracker {
 public:
  /// Precondition: `datagram` has arrived at a gateway, so that `origin.is_for_gateway` is set.
  void record_arrival(const Datagram& datagram, RunTime now);
  /// If a gateway sends `datagram` for another phone, gives it the origin of the packet inside.
  void inherit_origin(Datagram& datagram) const;

 private:
  absl::flat_hash_map<std::uint64_t, DatagramOrigin> origins_;
  RunTime sweep_time_{};
};

/// Makes the origin of a datagram that has left its last gateway name the first sender.
void restore_first_hop(DatagramOrigin& origin);

}  // namespace roamlink::sim
