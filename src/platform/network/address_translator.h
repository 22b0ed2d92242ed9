#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "roamlink/address.h"

namespace roamlink {

/// An IPv6 prefix under which a NAT64 gateway offers the IPv4 Internet (RFC 6052).
class Nat64Prefix {
 public:
  /// Constructs the well-known prefix 64:ff9b::/96.
  Nat64Prefix() = default;
  /// Returns the prefix if `address` is what DNS64 synthesizes for ipv4only.arpa (RFC 7050).
  [[nodiscard]] static std::optional<Nat64Prefix> find_in_discovery_answer(
      const SocketAddress& address);

  /// Precondition: `ipv4` is an IPv4 address.
  [[nodiscard]] SocketAddress embed_address(const SocketAddress& ipv4) const;
  /// Returns the IPv4 address, or `std::nullopt` if `address` is not under the prefix.
  [[nodiscard]] std::optional<SocketAddress> extract_address(const SocketAddress& address) const;

  friend bool operator==(const Nat64Prefix&, const Nat64Prefix&) = default;

 private:
  [[nodiscard]] std::size_t get_ipv6_index(std::size_t ipv4_index) const;

  std::array<std::uint8_t, 16> bytes_{0x00, 0x64, 0xff, 0x9b};
  std::size_t byte_count_ = 12;
};

/// Converts between the addresses that the protocol uses and those on the wire. They differ for a
/// server that has moved since the pool map was signed, and for IPv4 through NAT64.
class AddressTranslator {
 public:
  void set_nat64_prefix(const Nat64Prefix& prefix) { nat64_prefix_ = prefix; }
  void add_moved_address(const SocketAddress& signed_address, const SocketAddress& wire_address);

  /// Returns `std::nullopt` for an IPv4 address that NAT64 cannot reach.
  [[nodiscard]] std::optional<SocketAddress> to_wire_address(const SocketAddress& address,
                                                             bool uses_nat64) const;
  [[nodiscard]] SocketAddress from_wire_address(const SocketAddress& address,
                                                bool uses_nat64) const;

  friend bool operator==(const AddressTranslator&, const AddressTranslator&) = default;

 private:
  using AddressMap = absl::flat_hash_map<SocketAddress, SocketAddress>;

  Nat64Prefix nat64_prefix_;
  AddressMap wire_addresses_;
  AddressMap signed_addresses_;
};

}  // namespace roamlink
