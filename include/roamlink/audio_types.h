#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "roamlink/call_types.h"

namespace roamlink {

/// The label and the bitrate range, in bit/s, with which `roamlink call` opens a call for audio.
inline constexpr std::string_view kAudioLabel = "opus";
inline constexpr std::uint32_t kDefaultMinSpeechBitrate = 8'000;
inline constexpr std::uint32_t kDefaultMaxSpeechBitrate = 32'000;

[[nodiscard]] inline CallOptions make_audio_call_options() {
  return {.label = std::string(kAudioLabel),
          .min_bitrate = kDefaultMinSpeechBitrate,
          .max_bitrate = kDefaultMaxSpeechBitrate};
}

struct AudioOptions {
  std::uint32_t sample_rate = 48'000;  ///< From 8,000 to 192,000 Hz.
};

struct AudioCallOptions {
  bool is_listen_only = false;  ///< The call is played, but gets none of the written samples.
};

struct AudioSpeaker {
  CallId call{};
  std::string name;  ///< The member of a group call, else empty.

  bool operator==(const AudioSpeaker& other) const = default;
};

}  // namespace roamlink
