#pragma once

#include <cstdint>

// Optional parts of the wire protocol. Handshakes and bind messages list them as bits. A feature is
// used only if both ends list it, and unknown bits are ignored.

namespace roamlink {

/// Flows, trailers and reports (wire/hop_messages.h). Relays and peers require this bit.
inline constexpr std::uint64_t kHopFeature = 1;
/// Frame packets (call/frame_packet.h).
inline constexpr std::uint64_t kFramePacketFeature = 2;

/// The bits that devices and relays of this release list.
inline constexpr std::uint64_t kSupportedFeatures = kHopFeature | kFramePacketFeature;

}  // namespace roamlink
