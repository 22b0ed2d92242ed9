#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "roamlink/address.h"

namespace roamlink {

/// A socket address in the kernel's representation.
union NativeAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  [[nodiscard]] socklen_t get_size() const {
    return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6);
  }
};

/// Converts `address` for a socket of `socket_family`. On an IPv6 socket, an IPv4 address is
/// mapped.
[[nodiscard]] NativeAddress to_native_address(const SocketAddress& address,
                                              AddressFamily socket_family);
/// An IPv4-mapped address becomes an IPv4 address. Precondition: the family is AF_INET or AF_INET6.
[[nodiscard]] SocketAddress to_socket_address(const sockaddr& address);
[[nodiscard]] SocketAddress to_socket_address(const in_addr& ip, std::uint16_t port);
[[nodiscard]] SocketAddress to_socket_address(const in6_addr& ip, std::uint16_t port);

[[nodiscard]] inline int to_native_family(AddressFamily family) {
  return family == AddressFamily::kIpv4 ? AF_INET : AF_INET6;
}

/// Returns the IP address as text, without brackets or the port.
[[nodiscard]] std::string format_ip_address(const SocketAddress& address);

/// Returns the address to which the IP socket `descriptor` is bound.
[[nodiscard]] Result<SocketAddress> read_local_address(int descriptor);

/// Calls setsockopt. Returns false and sets errno on failure.
template <typename Value>
bool set_socket_option(int descriptor, int level, int name, const Value& value) {
  return setsockopt(descriptor, level, name, &value, sizeof(value)) == 0;
}

}  // namespace roamlink
