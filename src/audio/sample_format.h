#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "roamlink/types.h"

// All audio in this module is mono, 48 kHz, with samples from -1 to 1.

namespace roamlink {

inline constexpr int kSampleRate = 48000;
using SampleCount = std::chrono::duration<std::int64_t, std::ratio<1, kSampleRate>>;

inline constexpr std::chrono::milliseconds kFrameDuration{20};
/// Decoded audio lags the encoder's input by this lookahead of Opus.
inline constexpr std::chrono::microseconds kCodecDelay{6500};
inline constexpr std::size_t kFrameSampleCount = SampleCount(kFrameDuration).count();

[[nodiscard]] constexpr Duration to_duration(std::size_t sample_count) {
  return std::chrono::duration_cast<Duration>(SampleCount(sample_count));
}

[[nodiscard]] constexpr Duration to_duration(std::size_t sample_count, std::uint32_t sample_rate) {
  return Duration(std::chrono::seconds(sample_count)) / sample_rate;
}

}  // namespace roamlink
