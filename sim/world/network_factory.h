#pragma once

#include <map>

#include "sim/world/sampler.h"
#include "sim/world/world.h"

namespace roamlink::sim {

/// A network that phones attach to: a cellular bearer, an access point or a mesh.
struct AccessNetwork {
  Index region = 0;
  Index profile = 0;
  Duration core_delay{};
  Index lan = kNoIndex;
  Index ipv4_gateway = kNoIndex;
  NatType nat_type{};
  bool has_ipv4 = true;
  bool has_ipv6 = false;
  std::uint8_t host_count = 0;
  /// Hosts get consecutive ports, so that a NAT can preserve all of them.
  std::uint16_t first_port = 0;
};

/// Adds networks, with their gateways, LANs and shared links, to a World.
class NetworkFactory {
 public:
  explicit NetworkFactory(World& world) : world_(world) {}

  [[nodiscard]] AccessNetwork create_network(Index region, Index profile, bool has_lan,
                                             Sampler& sampler);
  /// Gives a link its addresses on `network`. `subnet` selects the private subnet.
  [[nodiscard]] LinkEpoch attach_link(AccessNetwork& network, std::size_t subnet, Sampler& sampler);
  /// Adds a gateway with a new public address that behaves like `original`.
  [[nodiscard]] Index clone_gateway(Index original);

 private:
  Index add_gateway(const AccessNetwork& network, NatType nat_type, bool has_hairpinning);
  Index find_shared_link(Index region, Index profile);

  World& world_;
  std::map<std::pair<Index, Index>, Index> shared_links_;
};

}  // namespace roamlink::sim
