#pragma once

#include <cstddef>
#include <optional>

#include "wire/realtime_payload.h"

// The plaintext of a frame packet (docs/formats/peer.md).

namespace roamlink {

inline constexpr std::size_t kMaxFramesPerFramePacket = 3;

/// Returns whether the frames of `payload` are one to three consecutive ones of one call, in the
/// order of submission, and need nothing that a frame packet lacks. Other fields are not examined.
[[nodiscard]] bool fits_frame_packet(const RealtimePayload& payload);
/// Writes the frames of `payload`. Precondition: `fits_frame_packet(payload)`.
void encode_frame_payload(const RealtimePayload& payload, ByteWriter& writer);
/// Returns a payload with only frames, of `call`. Its timestamp is the submit time of the last one.
/// A decoded submit time is never later than the true one, and at most 2 ms earlier.
[[nodiscard]] std::optional<RealtimePayload> decode_frame_payload(ByteView encoded,
                                                                  CallNumber call);

}  // namespace roamlink
