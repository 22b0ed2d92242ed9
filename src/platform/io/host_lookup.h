#pragma once

#include <string>
#include <vector>

#include "roamlink/address.h"

namespace roamlink {

/// Returns the distinct addresses of `host`, with `port`: IPv4 first, each family in ascending
/// order. Blocks. Fails with kUnavailable if DNS did not answer, and otherwise with kNotFound.
[[nodiscard]] Result<std::vector<SocketAddress>> resolve_host_name(const std::string& host,
                                                                   std::uint16_t port);

}  // namespace roamlink
