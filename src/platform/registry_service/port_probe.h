#pragma once

#include <span>
#include <vector>

#include "crypto/pool_map.h"

namespace roamlink {

/// The UDP ports that devices use. Both answer STUN.
inline constexpr std::array kDevicePorts{ServerPort::kRegistry, ServerPort::kRelay};

/// Sends STUN requests to the `kDevicePorts` of `servers`, which belong to `pool_map`, until all
/// have answered or for `timeout`. Returns the first address of each port that answered at none.
[[nodiscard]] Result<std::vector<SocketAddress>> find_silent_ports(
    const PoolMap& pool_map, std::span<const ServerInfo* const> servers, Duration timeout);

}  // namespace roamlink
