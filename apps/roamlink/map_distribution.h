#pragma once

#include <optional>
#include <string>
#include <vector>

#include "crypto/fleet_authority.h"
#include "registry/registry_status.h"

namespace roamlink {

/// Gives the current map to every server that answers, and returns the statuses in the map's order.
[[nodiscard]] Result<std::vector<std::optional<RegistryStatus>>> distribute_map(
    const FleetAuthority& authority, Duration timeout);

/// The servers, other than lost ones, by whether they have the current map.
struct MapDelivery {
  std::uint64_t epoch = 0;
  std::vector<std::string> confirmed_names;
  std::vector<std::string> unconfirmed_names;
};

/// Distributes the map of `fleet_directory` until every server has it, or for a few seconds.
[[nodiscard]] Result<MapDelivery> deliver_map(const std::string& fleet_directory);

/// Delivers a map that revokes a device, and prints the result. Fails if no server confirms it.
[[nodiscard]] Result<void> deliver_revocation(const std::string& fleet_directory, bool is_json);

}  // namespace roamlink
