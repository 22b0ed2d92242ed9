#include "sim/world/address_plan.h"

#include <cassert>

namespace roamlink::sim {
namespace {

constexpr std::uint8_t kFirstPublicByte = 240;
constexpr std::array<std::uint8_t, 4> kPublicIpv6Prefix = {0x20, 0x01, 0x0d, 0xb8};
constexpr std::array<std::uint8_t, 4> kPrivateIpv6Prefix = {0xfd, 0x77, 0, 0};

using Ipv4Bytes = std::array<std::uint8_t, 4>;

Ipv4Bytes make_ipv4_bytes(std::uint8_t first_byte, std::uint32_t host) {
  return {first_byte, static_cast<std::uint8_t>(host >> 16), static_cast<std::uint8_t>(host >> 8),
          static_cast<std::uint8_t>(host)};
}

/// An IPv6 address ends with the four bytes of the corresponding IPv4 address.
SocketAddress make_address(AddressFamily family, const Ipv4Bytes& ipv6_prefix,
                           const Ipv4Bytes& ipv4, std::uint16_t port) {
  if (family == AddressFamily::kIpv4) return {ipv4, port};
  std::array<std::uint8_t, 16> ipv6{};
  std::ranges::copy(ipv6_prefix, ipv6.begin());
  std::ranges::copy(ipv4, ipv6.end() - 4);
  return {ipv6, port};
}

}  // namespace

SocketAddress make_public_address(AddressOwner owner, AddressFamily family, std::uint16_t port) {
  assert(owner.index < (1U << 24));
  const auto first_byte =
      static_cast<std::uint8_t>(kFirstPublicByte + static_cast<int>(owner.kind));
  return make_address(family, kPublicIpv6Prefix, make_ipv4_bytes(first_byte, owner.index), port);
}

std::optional<AddressOwner> find_address_owner(const World& world, const SocketAddress& address) {
  const ByteView suffix = address.get_ip().last(4);
  const Index index = (Index{suffix[1]} << 16) | (Index{suffix[2]} << 8) | suffix[3];
  if (suffix[0] == kFirstPublicByte && index < world.gateways.size()) {
    return AddressOwner{OwnerKind::kGateway, index};
  }
  if (suffix[0] == kFirstPublicByte + 1 && index < world.servers.size()) {
    return AddressOwner{OwnerKind::kServer, index};
  }
  return std::nullopt;
}

SocketAddress make_private_address(LinkKind kind, AddressFamily family, std::uint8_t subnet,
                                   std::uint32_t host, std::uint16_t port) {
  const Ipv4Bytes ipv4 = kind == LinkKind::kCellular
                             ? make_ipv4_bytes(10, host)
                             : Ipv4Bytes{192, 168, subnet, static_cast<std::uint8_t>(host)};
  return make_address(family, kPrivateIpv6Prefix, ipv4, port);
}

}  // namespace roamlink::sim
