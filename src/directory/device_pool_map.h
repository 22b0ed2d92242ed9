#pragma once

#include <memory>
#include <string_view>

#include "crypto/identity.h"
#include "roamlink/environment.h"

// A device follows the servers of one pool map, and honors the revocations of every authentic map
// that it has seen. The two differ after an outdated copy of the fleet directory has signed maps.

namespace roamlink {

/// The cache key of a second copy of the revocations, for when the value of `kPoolMapCacheKey` is
/// damaged. That value alone has the device's map, its other maps and all of its revocations.
inline constexpr std::string_view kRevocationsCacheKey = "revocations";
/// The cache key of a map that release 0.1.0 stored beside that of `kPoolMapCacheKey`.
inline constexpr std::string_view kLegacyPoolMapCacheKey = "legacy-pool-map";

/// Returns the map with the newest servers in `identity` and `cache`, with all known revocations.
/// It `has_lost_revocations` if one of the two stored values is damaged and neither is intact.
[[nodiscard]] std::shared_ptr<const PoolMap> load_device_pool_map(const DeviceIdentity& identity,
                                                                  StateCache& cache);

/// Stores `current`, which has the revocations of a server's map, and returns it without
/// `has_lost_revocations`. A neighbor's map is not sufficient: the neighbor may be revoked.
[[nodiscard]] std::shared_ptr<const PoolMap> restore_device_pool_map(const PoolMap& current,
                                                                     const DeviceIdentity& identity,
                                                                     StateCache& cache);

/// Returns the device's map after it has received `offered`, and stores it. The result is `current`
/// if nothing changed. A server's map replaces any that does not succeed it, and a neighbor's one
/// that it succeeds or that is of a lower generation.
[[nodiscard]] std::shared_ptr<const PoolMap> merge_device_pool_map(
    const std::shared_ptr<const PoolMap>& current, const std::shared_ptr<const PoolMap>& offered,
    bool is_from_server, const DeviceIdentity& identity, StateCache& cache);

}  // namespace roamlink
