#pragma once

#include <memory>
#include <string_view>

#include "daemon/media.h"

namespace roamlink {

/// Binds LISTEN of `bridge`, which is "LISTEN=FORWARD". Each datagram that arrives there becomes
/// one frame, and each delivered frame is sent from there to FORWARD.
[[nodiscard]] Result<std::shared_ptr<Media>> open_udp_bridge(std::string_view bridge);

}  // namespace roamlink
