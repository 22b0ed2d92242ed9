#pragma once

#include <cstdint>
#include <optional>

#include "roamlink/types.h"

namespace roamlink {

/// What a gateway must know of a datagram that a neighbor sends to a relay.
enum class RelayRequestKind : std::uint8_t { kBind, kVoice, kFile, kOther };

/// Returns nothing if `datagram` is no message for a relay.
[[nodiscard]] std::optional<RelayRequestKind> classify_relay_request(ByteView datagram);
/// Returns whether `datagram` is a flow packet that a relay answers with a report.
[[nodiscard]] bool requests_flow_report(ByteView datagram);
/// Returns whether a relay has sent `datagram` in answer to a flow packet or a bind request.
[[nodiscard]] bool is_relay_answer(ByteView datagram);

}  // namespace roamlink
