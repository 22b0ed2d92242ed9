#pragma once

#include "crypto/fleet_authority.h"
#include "sim/world/world.h"

namespace roamlink::sim {

/// The identities of a World's phones and servers, indexed like them.
struct Fleet {
  std::vector<std::shared_ptr<const DeviceIdentity>> devices;
  std::vector<std::shared_ptr<const ServerIdentity>> servers;
};

/// Returns the servers with the addresses of the address plan.
[[nodiscard]] std::vector<ServerSpec> list_server_specs(const World& world);

/// Derives all keys from the World's seed. The servers have the addresses of the address plan.
[[nodiscard]] Fleet create_fleet(const World& world);

}  // namespace roamlink::sim
