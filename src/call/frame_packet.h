#pragma once

#include "call/call_table.h"
#include "crypto/packet_protector.h"
#include "crypto/relay_authentication.h"
#include "wire/frame_payload.h"

// A frame packet carries only frames of one call, with less overhead than a full packet. It proves
// neither a handshake nor a path, and advances no key.

namespace roamlink {

/// Seals the frames of `payload`, and none of its other fields but the timestamp. Preconditions:
/// `fits_frame_packet(payload)`, the frames fit a datagram, and the peer has their call.
[[nodiscard]] ByteView seal_frame_packet(const RealtimePayload& payload, PacketProtector& protector,
                                         DatagramBuffer& buffer);
/// Authenticates the frame `packet`, whose decoded header is `header`, for one of `calls`. Writes
/// the equivalent realtime payload to `buffer`. Its timestamp is the submit time of the last frame,
/// which is never later than the send time, and its `sender_link` is meaningless.
[[nodiscard]] tl::expected<OpenedPacket, OpenError> open_frame_packet(
    const PacketHeader& header, ByteView packet, const CallTable& calls, PacketProtector& protector,
    DatagramBuffer& buffer, TimePoint now);

}  // namespace roamlink
