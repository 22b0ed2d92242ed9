#pragma once

#include <algorithm>
#include <cstdint>

// Divides a bottleneck's budget among the kinds of traffic, in their order of priority.
//
// The budget is a *share*: the part of its full rate that each talking stream may send through the
// bottleneck, where 1 is its maximum bitrate with one frame per packet. Phones that cannot see each
// other thus divide a link by streams. The steps below are the bytes of a typical stream, so that
// equal changes of the share are about equal changes of the load.

namespace roamlink {

/// The minimum bitrate, with two frames per packet. Below it, talkspurts are refused.
inline constexpr float kMinimumBitrateShare = 0.37F;
/// The maximum bitrate, with two frames per packet.
inline constexpr float kMaximumBitrateShare = 0.76F;
/// One frame per packet.
inline constexpr float kFullShare = 1;

/// Returns how far `share` lies from `low` to `high`, from 0 to 1.
[[nodiscard]] constexpr float get_share_position(float share, float low, float high) {
  return std::clamp((share - low) / (high - low), 0.F, 1.F);
}

/// Returns whether a lower share would save next to no bytes.
[[nodiscard]] constexpr bool is_near_minimum(float share) {
  return get_share_position(share, kMinimumBitrateShare, kMaximumBitrateShare) < 0.15F;
}

/// Returns the part of all talkspurts that fit.
[[nodiscard]] constexpr float get_admission_ratio(float share) {
  return get_share_position(share, 0, kMinimumBitrateShare);
}

[[nodiscard]] constexpr std::uint32_t allocate_bitrate(float share, std::uint32_t min_bitrate,
                                                       std::uint32_t max_bitrate) {
  const float position = get_share_position(share, kMinimumBitrateShare, kMaximumBitrateShare);
  return min_bitrate +
         static_cast<std::uint32_t>(position * static_cast<float>(max_bitrate - min_bitrate));
}

/// Returns the part of all talkspurts that may send each frame in its own packet.
[[nodiscard]] constexpr float get_single_frame_ratio(float share) {
  return get_share_position(share, kMaximumBitrateShare, kFullShare);
}

}  // namespace roamlink
