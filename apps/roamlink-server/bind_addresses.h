#pragma once

#include <string>
#include <vector>

#include "crypto/pool_map.h"

namespace roamlink {

/// Returns the local addresses that `server` binds, at most one per address family, with port 0.
///
/// These are `requested_ips` if there are any. Otherwise each family of the pool map gets the
/// advertised address if there is one and it is local, so that servers can share a port on one
/// machine, and else the wildcard address, which also works behind a 1:1 NAT.
[[nodiscard]] Result<std::vector<SocketAddress>> select_bind_addresses(
    const ServerInfo& server, const std::vector<std::string>& requested_ips);

/// Returns `requested` if it is not empty, else the server's metrics port on loopback.
[[nodiscard]] Result<SocketAddress> select_metrics_address(const ServerInfo& server,
                                                           const std::string& requested);

}  // namespace roamlink
