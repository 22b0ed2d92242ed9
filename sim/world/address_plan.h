#pragma once

#include "sim/world/world.h"

// Public addresses encode the index of their owner. They come from 240.0.0.0/4 (RFC 1112, reserved)
// and 2001:db8::/32 (RFC 3849, documentation), so they name no real host.

namespace roamlink::sim {

inline constexpr std::uint16_t kServerBasePort = 7400;

enum class OwnerKind : std::uint8_t { kGateway, kServer };

struct AddressOwner {
  OwnerKind kind{};
  Index index = 0;
};

/// Precondition: `owner.index` < 2^24.
[[nodiscard]] SocketAddress make_public_address(AddressOwner owner, AddressFamily family,
                                                std::uint16_t port);
/// Returns nothing if `address` is not public or `world` has no such owner.
[[nodiscard]] std::optional<AddressOwner> find_address_owner(const World& world,
                                                             const SocketAddress& address);

/// Returns host `host` (24 bits for cellular links, else 8) of the private subnet that all networks
/// of one kind use, as real ones do. `subnet` distinguishes the links of one phone.
[[nodiscard]] SocketAddress make_private_address(LinkKind kind, AddressFamily family,
                                                 std::uint8_t subnet, std::uint32_t host,
                                                 std::uint16_t port);

}  // namespace roamlink::sim
