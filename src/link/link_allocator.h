#pragma once

#include <algorithm>
#include <cstdint>

// Converts a *share* to a bitrate. A share is the part of its full rate that a typical stream may
// send, where 1 is its maximum bitrate with one frame per packet.

namespace roamlink {

/// The minimum bitrate, with two frames per packet.
inline constexpr float kMinimumBitrateShare = 0.37F;
/// The maximum bitrate, with two frames per packet.
inline constexpr float kMaximumBitrateShare = 0.76F;

[[nodiscard]] constexpr std::uint32_t allocate_bitrate(float share, std::uint32_t min_bitrate,
                                                       std::uint32_t max_bitrate) {
  const float position = std::clamp(
      (share - kMinimumBitrateShare) / (kMaximumBitrateShare - kMinimumBitrateShare), 0.F, 1.F);
  return min_bitrate +
         static_cast<std::uint32_t>(position * static_cast<float>(max_bitrate - min_bitrate));
}

}  // namespace roamlink
