#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "roamlink/error.h"
#include "roamlink/types.h"

namespace roamlink {

enum class AddressFamily : std::uint8_t { kIpv4, kIpv6 };

enum class AddressScope : std::uint8_t {
  kLoopback,
  kLinkLocal,
  kPrivate,  ///< RFC 1918, RFC 6598 and RFC 4193.
  kGlobal,
  kMulticast,
};

/// An IP address and a UDP port. The link that a datagram uses supplies the IPv6 zone.
class SocketAddress {
 public:
  /// Constructs 0.0.0.0:0.
  SocketAddress() = default;
  /// Precondition: `ip` has 4 or 16 bytes, in network order.
  SocketAddress(ByteView ip, std::uint16_t port);

  /// Parses "192.0.2.1:7400" or "[2001:db8::1]:7400".
  [[nodiscard]] static Result<SocketAddress> parse(std::string_view text);

  [[nodiscard]] AddressFamily get_family() const { return family_; }
  [[nodiscard]] ByteView get_ip() const {
    return {ip_.data(), family_ == AddressFamily::kIpv4 ? 4U : 16U};
  }
  [[nodiscard]] std::uint16_t get_port() const { return port_; }
  [[nodiscard]] AddressScope get_scope() const;
  [[nodiscard]] bool has_same_ip(const SocketAddress& other) const {
    return family_ == other.family_ && ip_ == other.ip_;
  }
  [[nodiscard]] SocketAddress with_port(std::uint16_t port) const { return {get_ip(), port}; }
  [[nodiscard]] std::string to_string() const;

  friend auto operator<=>(const SocketAddress&, const SocketAddress&) = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SocketAddress& address) {  // NOLINT: Abseil's name.
    return Hash::combine(std::move(hash), address.port_, address.ip_, address.family_);
  }

 private:
  std::uint16_t port_ = 0;
  std::array<std::uint8_t, 16> ip_{};
  AddressFamily family_ = AddressFamily::kIpv4;
};

/// Returns 0.0.0.0 or [::] with `port`.
[[nodiscard]] SocketAddress make_wildcard_address(AddressFamily family, std::uint16_t port);
/// Returns whether the IP address is 0.0.0.0 or [::].
[[nodiscard]] bool is_wildcard_address(const SocketAddress& address);

}  // namespace roamlink
