#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "audio/sample_format.h"
#include "roamlink/audio_types.h"
#include "roamlink/types.h"

struct OpusEncoder;
struct OpusDecoder;

namespace roamlink {

/// The bitrates, in bit/s, that SpeechEncoder supports.
inline constexpr std::uint32_t kMinSpeechBitrate = 6'000;
inline constexpr std::uint32_t kMaxSpeechBitrate = 128'000;

/// The bitrate of an encoder that several calls share: the lowest of their targets.
class SharedBitrate {
 public:
  /// A `target` of 0 stands for a call without a range.
  void add_target(std::uint32_t target) {
    if (target != 0) {
      lowest_ = std::min(lowest_.value_or(target), target);
    }
  }
  [[nodiscard]] std::uint32_t get_value() const {
    return lowest_.value_or(kDefaultMaxSpeechBitrate);
  }

 private:
  std::optional<std::uint32_t> lowest_;
};

/// Encodes 20 ms of speech as one Opus packet. Its size depends only on the bitrate, so it reveals
/// nothing about the speech.
class SpeechEncoder {
 public:
  SpeechEncoder();
  /// Limits `bitrate` to the supported range. Precondition: `samples` has `kFrameSampleCount`
  /// elements.
  [[nodiscard]] Bytes encode_frame(std::span<const float> samples, std::uint32_t bitrate);

 private:
  std::unique_ptr<OpusEncoder, void (*)(OpusEncoder*)> encoder_;
};

/// Returns the duration of `packet`, or nothing if it is malformed (RFC 6716, section 3.4).
[[nodiscard]] std::optional<Duration> parse_opus_duration(ByteView packet);

/// Concealment has faded to near silence after this time.
inline constexpr std::chrono::milliseconds kMaxConcealedDuration{100};

/// Decodes Opus packets of any duration and channel count. A copy continues from the same state.
class SpeechDecoder {
 public:
  SpeechDecoder();
  /// Returns the samples of `packet`. A malformed packet yields one concealed frame.
  [[nodiscard]] std::vector<float> decode_frame(ByteView packet);
  /// Extrapolates from the preceding frames. Precondition: `sample_count` is a multiple of 2.5 ms.
  [[nodiscard]] std::vector<float> conceal_frame(std::size_t sample_count = kFrameSampleCount);

 private:
  [[nodiscard]] OpusDecoder* get_decoder();

  std::vector<std::max_align_t> state_;  ///< libopus allows a shallow copy of it.
};

}  // namespace roamlink
