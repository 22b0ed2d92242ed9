#include "roamlink/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <charconv>

namespace roamlink {
namespace {

AddressScope get_ipv4_scope(ByteView ip) {
  if (ip[0] == 127) return AddressScope::kLoopback;
  if (ip[0] == 169 && ip[1] == 254) return AddressScope::kLinkLocal;
  if ((ip[0] & 0xf0) == 224) return AddressScope::kMulticast;
  const bool is_private = ip[0] == 10 || (ip[0] == 172 && (ip[1] & 0xf0) == 16) ||
                          (ip[0] == 192 && ip[1] == 168) || (ip[0] == 100 && (ip[1] & 0xc0) == 64);
  return is_private ? AddressScope::kPrivate : AddressScope::kGlobal;
}

AddressScope get_ipv6_scope(ByteView ip) {
  if (std::ranges::equal(ip, in6addr_loopback.s6_addr)) return AddressScope::kLoopback;
  if (ip[0] == 0xfe && (ip[1] & 0xc0) == 0x80) return AddressScope::kLinkLocal;
  if (ip[0] == 0xff) return AddressScope::kMulticast;
  return (ip[0] & 0xfe) == 0xfc ? AddressScope::kPrivate : AddressScope::kGlobal;
}

}  // namespace

SocketAddress::SocketAddress(ByteView ip, std::uint16_t port)
    : port_(port), family_(ip.size() == 4 ? AddressFamily::kIpv4 : AddressFamily::kIpv6) {
  assert(ip.size() == 4 || ip.size() == 16);
  std::ranges::copy(ip, ip_.begin());
}

Result<SocketAddress> SocketAddress::parse(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index != std::string_view::npos) {
    const std::string_view host = text.substr(0, colon_index);
    const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
    const std::string ip_text(is_ipv6 ? host.substr(1, host.size() - 2) : host);
    std::array<std::uint8_t, 16> ip{};
    std::uint16_t port = 0;
    const char* const text_end = text.data() + text.size();
    const auto [port_end, error] = std::from_chars(text.data() + colon_index + 1, text_end, port);
    if (error == std::errc{} && port_end == text_end &&
        inet_pton(is_ipv6 ? AF_INET6 : AF_INET, ip_text.c_str(), ip.data()) == 1) {
      return SocketAddress(ByteView(ip).first(is_ipv6 ? 16 : 4), port);
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    fmt::format("invalid address {:?}: expected IPV4:PORT or [IPV6]:PORT", text));
}

AddressScope SocketAddress::get_scope() const {
  return family_ == AddressFamily::kIpv4 ? get_ipv4_scope(get_ip()) : get_ipv6_scope(get_ip());
}

SocketAddress make_wildcard_address(AddressFamily family, std::uint16_t port) {
  static constexpr std::array<std::uint8_t, 16> kZeros{};
  return {ByteView(kZeros).first(family == AddressFamily::kIpv4 ? 4 : kZeros.size()), port};
}

bool is_wildcard_address(const SocketAddress& address) {
  return std::ranges::all_of(address.get_ip(), [](std::uint8_t byte) { return byte == 0; });
}

std::string SocketAddress::to_string() const {
  const bool is_ipv6 = family_ == AddressFamily::kIpv6;
  std::array<char, INET6_ADDRSTRLEN> ip_text{};
  inet_ntop(is_ipv6 ? AF_INET6 : AF_INET, ip_.data(), ip_text.data(), ip_text.size());
  return is_ipv6 ? fmt::format("[{}]:{}", ip_text.data(), port_)
                 : fmt::format("{}:{}", ip_text.data(), port_);
}

}  // namespace roamlink
