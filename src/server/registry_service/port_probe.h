#pragma once

#include <span>
#include <vector>

#include "crypto/pool_map.h"

namespace roamlink {

/// The UDP ports that devices use. Both answer STUN.
inline constexpr std::array kDevicePorts{ServerPort::kRegistry, ServerPort::kRelay};

/// Sends STUN requests to the `kDevicePorts` at each address of `servers` until all have answered
/// or for `timeout`. Returns the addresses, with those ports, that have not.
[[nodiscard]] Result<std::vector<SocketAddress>> find_silent_ports(
    std::span<const ServerInfo> servers, Duration timeout);

}  // namespace roamlink
