#include "platform/io/native_address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <bit>
#include <cassert>
#include <cstring>

#include "platform/io/file_descriptor.h"

namespace roamlink {
namespace {

constexpr std::array<std::uint8_t, 12> kIpv4MappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

NativeAddress to_native_address(const SocketAddress& address, AddressFamily socket_family) {
  NativeAddress native{};
  const ByteView ip = address.get_ip();
  if (address.get_family() == AddressFamily::kIpv4 && socket_family == AddressFamily::kIpv4) {
    native.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.get_port())};
    std::memcpy(&native.ipv4.sin_addr, ip.data(), sizeof(in_addr));
  } else {
    native.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.get_port())};
    const MutableByteView output(native.ipv6.sin6_addr.s6_addr);
    std::ranges::copy(kIpv4MappedPrefix, output.begin());
    std::ranges::copy(ip, output.last(ip.size()).begin());
  }
  return native;
}

SocketAddress to_socket_address(const in_addr& ip, std::uint16_t port) {
  return {std::bit_cast<std::array<std::uint8_t, sizeof(in_addr)>>(ip), port};
}

SocketAddress to_socket_address(const in6_addr& ip, std::uint16_t port) {
  const ByteView bytes(ip.s6_addr);
  return {IN6_IS_ADDR_V4MAPPED(&ip) ? bytes.last(sizeof(in_addr)) : bytes, port};
}

SocketAddress to_socket_address(const sockaddr& address) {
  assert(address.sa_family == AF_INET || address.sa_family == AF_INET6);
  if (address.sa_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    return to_socket_address(ipv4.sin_addr, ntohs(ipv4.sin_port));
  }
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
  return to_socket_address(ipv6.sin6_addr, ntohs(ipv6.sin6_port));
}

std::string format_ip_address(const SocketAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(to_native_family(address.get_family()), address.get_ip().data(), text.data(),
                   text.size());
}

Result<SocketAddress> read_local_address(int descriptor) {
  NativeAddress native{};
  socklen_t size = sizeof(native);
  if (getsockname(descriptor, &native.generic, &size) != 0) return make_system_error("getsockname");
  if (native.generic.sa_family != AF_INET && native.generic.sa_family != AF_INET6) {
    return make_error(ErrorCode::kInvalidArgument, "the socket's family is neither IPv4 nor IPv6");
  }
  return to_socket_address(native.generic);
}

}  // namespace roamlink
