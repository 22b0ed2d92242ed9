#include "fleet/server_spec.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <regex>

#include "platform/io/host_lookup.h"

namespace roamlink {
namespace {

// Above the sum of the limits of the fields. It also bounds the recursion of std::regex.
constexpr std::size_t kMaxSpecSize = 512;
constexpr std::string_view kAddressPattern = R"((\[[^\]]+\]|[\w.-]+):(\d+))";

tl::unexpected<Error> make_spec_error(std::string_view text, std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument,
                    fmt::format("invalid server '{}': {}", text.substr(0, kMaxSpecSize), cause));
}

Result<std::vector<SocketAddress>> resolve_host(const std::string& host, std::uint16_t port) {
  // getaddrinfo would accept abbreviations such as "10.1", which are more likely to be mistakes.
  if (!host.starts_with('[') && host.find_first_not_of("0123456789.") != std::string::npos) {
    return resolve_host_name(host, port).map([](std::vector<SocketAddress> addresses) {
      addresses.resize(std::min(addresses.size(), kMaxServerAddressCount));
      return addresses;
    });
  }
  return SocketAddress::parse(fmt::format("{}:{}", host, port)).map([](SocketAddress address) {
    return std::vector{address};
  });
}

bool parse_port(const std::string& text, std::uint16_t& port) {
  return std::from_chars(text.data(), text.data() + text.size(), port).ec == std::errc() &&
         port != 0;
}

bool is_unicast(const SocketAddress& address) {
  return address.get_scope() != AddressScope::kMulticast &&
         std::ranges::any_of(address.get_ip(), [](std::uint8_t byte) { return byte != 0; });
}

}  // namespace

Result<ServerSpec> resolve_server_spec(std::string_view text) {
  const std::regex pattern(
      fmt::format(R"(([^=]*)={}(?:,zone=([^,]+)|,tls_port=(\d+)){{0,2}})", kAddressPattern));
  std::match_results<std::string_view::const_iterator> fields;
  if (text.size() > kMaxSpecSize || !std::regex_match(text.begin(), text.end(), fields, pattern)) {
    return make_spec_error(
        text,
        "expected NAME=HOST:PORT[,zone=ZONE][,tls_port=PORT], such as a=192.0.2.1:7400 or "
        "b=[2001:db8::1]:7400,zone=east");
  }
  ServerSpec spec{.name = fields[1], .zone = fields[4], .host = fields[2]};
  if (auto result = validate_name(spec.name, "server"); !result) {
    return tl::unexpected(result.error());
  }
  std::uint16_t port = 0;
  if (!parse_port(fields[3], port) ||
      (fields[5].matched && !parse_port(fields[5], spec.tls_port))) {
    return make_spec_error(text, "a port must be from 1 to 65535");
  }
  Result<std::vector<SocketAddress>> addresses = resolve_host(spec.host, port);
  if (!addresses) return tl::unexpected(addresses.error());
  if (!std::ranges::all_of(*addresses, is_unicast)) {
    return make_spec_error(text,
                           "HOST must be a unicast address at which devices reach the server");
  }
  spec.addresses = *std::move(addresses);
  if (spec.host.starts_with('[')) spec.host = spec.host.substr(1, spec.host.size() - 2);
  return spec;
}

Result<std::vector<SocketAddress>> resolve_server_address(std::string_view text) {
  const std::regex pattern(fmt::format("(?:[^=]*=)?{}(?:,.*)?", kAddressPattern));
  std::match_results<std::string_view::const_iterator> fields;
  std::uint16_t port = 0;
  if (text.size() > kMaxSpecSize || !std::regex_match(text.begin(), text.end(), fields, pattern) ||
      !parse_port(fields[2], port)) {
    return make_spec_error(text, "expected HOST:PORT, such as 192.0.2.1:7400");
  }
  return resolve_host(fields[1], port);
}

}  // namespace roamlink
