#include "platform/network/address_translator.h"

#include <algorithm>
#include <cassert>

namespace roamlink {
namespace {

// RFC 6052, section 2.2: the prefix lengths, and the byte that the IPv4 address skips.
constexpr std::array<std::size_t, 6> kPrefixByteCounts{12, 8, 7, 6, 5, 4};
constexpr std::size_t kReservedByteIndex = 8;
// RFC 7050, section 2.2.
constexpr std::array<std::array<std::uint8_t, 4>, 2> kDiscoveryIps{
    {{192, 0, 0, 170}, {192, 0, 0, 171}}};

template <typename Map>
SocketAddress map_address(const Map& map, const SocketAddress& address) {
  if (map.empty()) return address;
  const auto entry = map.find(address);
  return entry == map.end() ? address : entry->second;
}

}  // namespace

std::optional<Nat64Prefix> Nat64Prefix::find_in_discovery_answer(const SocketAddress& address) {
  for (const std::size_t byte_count : kPrefixByteCounts) {
    if (address.get_family() != AddressFamily::kIpv6) break;
    Nat64Prefix prefix;
    prefix.byte_count_ = byte_count;
    prefix.bytes_ = {};
    std::ranges::copy(address.get_ip().first(byte_count), prefix.bytes_.begin());
    for (const auto& ip : kDiscoveryIps) {
      if (prefix.embed_address({ip, 0}).has_same_ip(address)) return prefix;
    }
  }
  return std::nullopt;
}

std::size_t Nat64Prefix::get_ipv6_index(std::size_t ipv4_index) const {
  const std::size_t index = byte_count_ + ipv4_index;
  return byte_count_ <= kReservedByteIndex && index >= kReservedByteIndex ? index + 1 : index;
}

SocketAddress Nat64Prefix::embed_address(const SocketAddress& ipv4) const {
  assert(ipv4.get_family() == AddressFamily::kIpv4);
  std::array<std::uint8_t, 16> ip = bytes_;
  for (std::size_t index = 0; index < ipv4.get_ip().size(); ++index) {
    ip.at(get_ipv6_index(index)) = ipv4.get_ip()[index];
  }
  return {ip, ipv4.get_port()};
}

std::optional<SocketAddress> Nat64Prefix::extract_address(const SocketAddress& address) const {
  if (address.get_family() != AddressFamily::kIpv6) return std::nullopt;
  std::array<std::uint8_t, 4> ip{};
  for (std::size_t index = 0; index < ip.size(); ++index) {
    ip.at(index) = address.get_ip()[get_ipv6_index(index)];
  }
  const SocketAddress ipv4(ip, address.get_port());
  return embed_address(ipv4) == address ? std::optional(ipv4) : std::nullopt;
}

void AddressTranslator::add_moved_address(const SocketAddress& signed_address,
                                          const SocketAddress& wire_address) {
  wire_addresses_[signed_address] = wire_address;
  signed_addresses_[wire_address] = signed_address;
}

std::optional<SocketAddress> AddressTranslator::to_wire_address(const SocketAddress& address,
                                                                bool uses_nat64) const {
  const SocketAddress current = map_address(wire_addresses_, address);
  if (!uses_nat64 || current.get_family() != AddressFamily::kIpv4) return current;
  // RFC 6052, section 3.1: only a network's own prefix may carry private addresses.
  const bool is_reachable =
      current.get_scope() == AddressScope::kGlobal ||
      (current.get_scope() == AddressScope::kPrivate && nat64_prefix_ != Nat64Prefix());
  return is_reachable ? std::optional(nat64_prefix_.embed_address(current)) : std::nullopt;
}

SocketAddress AddressTranslator::from_wire_address(const SocketAddress& address,
                                                   bool uses_nat64) const {
  return map_address(
      signed_addresses_,
      uses_nat64 ? nat64_prefix_.extract_address(address).value_or(address) : address);
}

}  // namespace roamlink
