#pragma once

#include <string_view>

#include "crypto/fleet_authority.h"

namespace roamlink {

/// Parses "NAME=HOST:PORT[,zone=ZONE][,tls_port=PORT]". HOST is an IPv4 literal, an IPv6 literal in
/// brackets or a host name. Blocks while it resolves a host name. IPv4 addresses come first in the
/// result.
[[nodiscard]] Result<ServerSpec> resolve_server_spec(std::string_view text);
/// Resolves "HOST:PORT", or that part of the form above.
[[nodiscard]] Result<std::vector<SocketAddress>> resolve_server_address(std::string_view text);

}  // namespace roamlink
