#include "bind_addresses.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "platform/io/udp_socket.h"

namespace roamlink {
namespace {

bool can_bind(const SocketAddress& address) { return UdpSocket::open({address}).has_value(); }

Result<std::vector<SocketAddress>> parse_ips(const std::vector<std::string>& ips) {
  std::vector<SocketAddress> addresses;
  for (const std::string& ip : ips) {
    const bool is_ipv6 = ip.find(':') != std::string::npos;
    const auto address = SocketAddress::parse(is_ipv6 ? "[" + ip + "]:1" : ip + ":1");
    if (!address ||
        std::ranges::count(addresses, address->get_family(), &SocketAddress::get_family) > 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        fmt::format("--bind '{}': expected at most one IPv4 address and one IPv6 "
                                    "address, each without a port",
                                    ip));
    }
    addresses.push_back(address->with_port(0));
  }
  return addresses;
}

}  // namespace

Result<std::vector<SocketAddress>> select_bind_addresses(
    const ServerInfo& server, const std::vector<std::string>& requested_ips) {
  if (!requested_ips.empty()) return parse_ips(requested_ips);
  std::vector<SocketAddress> addresses;
  for (const AddressFamily family : {AddressFamily::kIpv4, AddressFamily::kIpv6}) {
    const std::optional<SocketAddress> advertised = server.find_address(family, ServerPort::kRelay);
    if (!advertised) continue;
    static constexpr std::array<std::uint8_t, 16> kZeros{};
    const SocketAddress wildcard(ByteView(kZeros).first(advertised->get_ip().size()), 0);
    if (std::ranges::count(server.addresses, family, &SocketAddress::get_family) == 1 &&
        can_bind(advertised->with_port(0))) {
      addresses.push_back(advertised->with_port(0));
    } else if (can_bind(wildcard)) {
      addresses.push_back(wildcard);
    } else {
      spdlog::warn("event=address_family_unavailable address={}", advertised->to_string());
    }
  }
  if (addresses.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("this machine has no socket for the address family of {}",
                                  server.addresses.front().to_string()));
  }
  return addresses;
}

Result<SocketAddress> select_metrics_address(const ServerInfo& server,
                                             const std::string& requested) {
  if (!requested.empty()) return SocketAddress::parse(requested);
  const SocketAddress advertised = server.get_address(ServerPort::kMetrics);
  if (advertised.get_scope() == AddressScope::kLoopback) return advertised;
  return SocketAddress::parse(fmt::format("127.0.0.1:{}", advertised.get_port()));
}

}  // namespace roamlink
