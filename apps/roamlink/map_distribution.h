#pragma once

#include <span>
#include <string>
#include <vector>

#include "fleet/fleet_directory.h"
#include "server/registry_service/pool_query.h"

namespace roamlink {

/// Returns an identity with which a command can query the servers of the current map.
[[nodiscard]] ServerIdentity get_operator_identity(const FleetAuthority& authority);

/// Completes or discards the change of a command that was killed. A read-only copy stays as it is.
[[nodiscard]] Result<void> recover_fleet_directory(const std::string& fleet_directory);

/// The map of a fleet directory, and the statuses of its servers after they were given that map.
struct PoolSnapshot {
  std::shared_ptr<const PoolMap> map;
  ServerStatuses statuses;

  /// Fails if a server has a map that `map` does not equal or succeed.
  [[nodiscard]] Result<void> check_directory_is_current() const;
  [[nodiscard]] bool has_any_status() const;
  /// Returns whether a server has `map`, or an older one and has not refused `map`.
  [[nodiscard]] bool has_accepting_server() const;
  /// Returns whether the server with `index` has `map` on its disk.
  [[nodiscard]] bool is_map_stored(std::size_t index) const;
};

[[nodiscard]] Result<PoolSnapshot> distribute_map(const FleetAuthority& authority,
                                                  Duration timeout);
/// As above without the directory's lock. Repeats if another command signs a map meanwhile.
[[nodiscard]] Result<PoolSnapshot> distribute_map(const std::string& fleet_directory,
                                                  Duration timeout);

/// Opens the directory for a change. Fails if a server that answers within `timeout` shows that it
/// is outdated. Also records the certificates that the pool has registered for `names`,
/// which another copy of the directory may have issued. The check delivers any unpublished
/// revocation, so this stores its tombstones before the change can fail.
[[nodiscard]] Result<FleetDirectory> open_current_fleet(const std::string& fleet_directory,
                                                        Duration timeout,
                                                        std::span<const std::string> names = {});

/// The servers, other than lost ones, by whether they have stored the current map.
struct MapDelivery {
  std::uint64_t epoch = 0;
  std::vector<std::string> confirmed_names;
  std::vector<std::string> unconfirmed_names;
  bool has_any_status = false;
};

/// Distributes the map of `fleet_directory` until every server has it, or for a few seconds. Fails
/// if the directory is outdated. If a server confirms the map, call `verify_revocations`.
[[nodiscard]] Result<MapDelivery> deliver_map(const std::string& fleet_directory);

/// Delivers a map that revokes a device, and prints the result. Fails if no server confirms it.
[[nodiscard]] Result<void> deliver_revocation(const std::string& fleet_directory, bool is_json);

}  // namespace roamlink
