#pragma once

#include <cstdint>
#include <optional>

namespace roamlink {

/// Returns how many bytes the peer of the Unix socket with `inode` has not read. Returns nothing
/// for a datagram socket, one of another network namespace or family, or a kernel without
/// unix_diag.
[[nodiscard]] std::optional<std::uint32_t> query_peer_queue_size(std::uint32_t inode);

}  // namespace roamlink
