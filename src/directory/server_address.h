#pragma once

#include <optional>
#include <span>

#include "crypto/pool_map.h"

namespace roamlink {

/// Returns the address at which a link with `local_addresses` reaches `port` of `server`, in
/// `preferred_family` if both have it.
[[nodiscard]] inline std::optional<SocketAddress> select_server_address(
    std::span<const SocketAddress> local_addresses, const ServerInfo& server, ServerPort port,
    AddressFamily preferred_family) {
  std::optional<SocketAddress> selected;
  for (const SocketAddress& local : local_addresses) {
    const std::optional<SocketAddress> remote = server.find_address(local.get_family(), port);
    if (!remote || (local.get_scope() == AddressScope::kLinkLocal &&
                    remote->get_scope() != AddressScope::kLinkLocal)) {
      continue;
    }
    if (!selected || local.get_family() == preferred_family) selected = remote;
  }
  return selected;
}

}  // namespace roamlink
