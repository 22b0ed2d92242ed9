#pragma once

#include <cstdint>
#include <optional>

#include "roamlink/types.h"

namespace roamlink {

/// What a gateway must know of a datagram that a neighbor sends to a relay.
enum class RelayRequestKind : std::uint8_t { kBind, kVoice, kFile, kOther };

/// Returns nothing if `datagram` is no message for a relay.
[[nodiscard]] std::optional<RelayRequestKind> classify_relay_request(ByteView datagram);

}  // namespace roamlink
