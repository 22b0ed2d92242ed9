#pragma once

#include <optional>
#include <span>

#include "crypto/identity.h"
#include "platform/network/address_translator.h"
#include "platform/network/link_sockets.h"

namespace roamlink {

/// A device's view of its networks, for work on another thread.
struct NetworkSnapshot {
  std::shared_ptr<const DeviceIdentity> identity;
  std::vector<OpenLink> links;  ///< Without their sockets.
  Nat64Prefix nat64_prefix;
};

enum class Transports : std::uint8_t { kTcp, kTcpAndUdp };

/// Returns the one of `addresses` at which `server` first completes the pool's Noise handshake, on
/// any link. Blocks for up to 2 s.
[[nodiscard]] std::optional<SocketAddress> find_authentic_address(
    const ServerInfo& server, std::span<const SocketAddress> addresses, Transports transports,
    const NetworkSnapshot& network);

}  // namespace roamlink
