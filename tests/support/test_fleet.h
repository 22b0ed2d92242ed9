#pragma once

#include <fmt/format.h>

#include <cstddef>
#include <string_view>
#include <vector>

#include "crypto/fleet_authority.h"

namespace roamlink::test {

/// Precondition: `text` is a valid socket address.
inline SocketAddress parse_address(std::string_view text) {
  return SocketAddress::parse(text).value();
}

/// Returns servers named "server0", ..., at 192.0.2.1:7400, 192.0.2.2:7400, ..., which are assigned
/// to `zone_count` zones in turn. For in-memory networks only. Precondition: `server_count` < 255.
inline std::vector<ServerSpec> make_server_specs(std::size_t server_count,
                                                 std::size_t zone_count = 3) {
  std::vector<ServerSpec> specs;
  for (std::size_t index = 0; index < server_count; ++index) {
    const std::string host = fmt::format("192.0.2.{}", index + 1);
    specs.push_back({.name = fmt::format("server{}", index),
                     .zone = fmt::format("zone{}", index % zone_count),
                     .host = host,
                     .addresses = {parse_address(host + ":7400")}});
  }
  return specs;
}

/// As `make_server_specs`, and also at [2001:db8::1]:7400, ... Precondition: `server_count` < 10.
inline std::vector<ServerSpec> make_dual_stack_specs(std::size_t server_count) {
  std::vector<ServerSpec> specs = make_server_specs(server_count);
  for (std::size_t index = 0; index < specs.size(); ++index) {
    specs[index].addresses.push_back(parse_address(fmt::format("[2001:db8::{}]:7400", index + 1)));
  }
  return specs;
}

inline FleetAuthority create_test_fleet(RandomSource& random, std::size_t server_count = 3) {
  return FleetAuthority::create(make_server_specs(server_count), random).value();
}

}  // namespace roamlink::test
