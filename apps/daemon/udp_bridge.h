#pragma once

#include <memory>
#include <string_view>

#include "daemon/media.h"
#include "roamlink/address.h"

namespace roamlink {

struct BridgeAddresses {
  SocketAddress listen;
  SocketAddress forward;
};

/// Parses "LISTEN=FORWARD". Fails with `kInvalidArgument`.
[[nodiscard]] Result<BridgeAddresses> parse_bridge_addresses(std::string_view text);

/// Binds `listen`. Each datagram that arrives there becomes one frame, and each delivered frame is
/// sent from there to `forward`.
[[nodiscard]] Result<std::shared_ptr<Media>> open_udp_bridge(const BridgeAddresses& addresses);

}  // namespace roamlink
