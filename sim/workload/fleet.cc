#include "sim/workload/fleet.h"

#include <fmt/format.h>

#include "sim/world/address_plan.h"
#include "sim/world/sampler.h"

namespace roamlink::sim {

std::vector<ServerSpec> list_server_specs(const World& world) {
  const PoolSettings& pool = world.scenario.pool;
  std::vector<ServerSpec> specs;
  for (Index index = 0; index < world.servers.size(); ++index) {
    ServerSpec spec{.name = world.servers[index].name,
                    .zone = fmt::format("zone{}", world.get_zone(index)),
                    .host = world.servers[index].name + ".invalid"};
    for (const AddressFamily family : kAddressFamilies) {
      if (family == AddressFamily::kIpv6 && !pool.has_ipv6) continue;
      spec.addresses.push_back(
          make_public_address({OwnerKind::kServer, index}, family, kServerBasePort));
    }
    specs.push_back(spec);
  }
  return specs;
}

Fleet create_fleet(const World& world) {
  SeededRandom random(derive_seed(world.seed, SeedPurpose::kFleet));
  FleetAuthority authority = FleetAuthority::create(list_server_specs(world), random).value();

  Fleet fleet;
  for (const ServerInfo& server : authority.get_pool_map()->get_servers()) {
    fleet.servers.push_back(
        std::make_shared<const ServerIdentity>(authority.get_server_identity(server.id)));
  }
  for (const Phone& phone : world.phones) {
    fleet.devices.push_back(std::make_shared<const DeviceIdentity>(
        authority.issue_device(phone.name, random, {.allows_emergency = phone.allows_emergency})));
  }
  return fleet;
}

}  // namespace roamlink::sim
