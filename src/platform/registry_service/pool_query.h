#pragma once

#include <optional>
#include <vector>

#include "crypto/identity.h"
#include "registry/registry_status.h"

namespace roamlink {

/// Asks every server of `identity.pool_map` for its status, and gives that map to each server that
/// has an older one. `identity` may be that of any server. Blocks until all servers have answered
/// with that epoch or a later one, or for `timeout`. The result is in the order of
/// `PoolMap::get_servers()`, with no value for a server that did not answer.
[[nodiscard]] Result<std::vector<std::optional<RegistryStatus>>> query_pool_status(
    const ServerIdentity& identity, Duration timeout);

}  // namespace roamlink
