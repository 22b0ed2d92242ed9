#pragma once

#include "call/call_table.h"
#include "crypto/packet_protector.h"

namespace roamlink {

/// Authenticates the shared `packet`, whose decoded header is `header`, with the keys of one
/// connection and of its member calls. Writes the payload that the peer would have sent to this
/// device alone into `buffer`.
[[nodiscard]] tl::expected<OpenedPacket, OpenError> open_shared_packet(
    const PacketHeader& header, MutableByteView packet, const CallTable& calls,
    PacketProtector& protector, MutableByteView buffer, TimePoint now);

}  // namespace roamlink
