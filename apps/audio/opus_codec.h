#pragma once

#include <memory>
#include <span>
#include <vector>

#include "roamlink/types.h"

struct OpusEncoder;
struct OpusDecoder;

namespace roamlink {

/// Encodes 20 ms of speech as one Opus packet of 80 bytes.
class SpeechEncoder {
 public:
  SpeechEncoder();
  /// Precondition: `samples` has `kFrameSampleCount` elements.
  [[nodiscard]] Bytes encode_frame(std::span<const float> samples);

 private:
  std::unique_ptr<OpusEncoder, void (*)(OpusEncoder*)> encoder_;
};

/// Decodes Opus packets of any duration and channel count.
class SpeechDecoder {
 public:
  SpeechDecoder();
  /// Returns the samples of `packet`. A malformed packet yields one concealed frame.
  [[nodiscard]] std::vector<float> decode_frame(ByteView packet);
  /// Returns 20 ms extrapolated from the preceding frames.
  [[nodiscard]] std::vector<float> conceal_frame();

 private:
  std::unique_ptr<OpusDecoder, void (*)(OpusDecoder*)> decoder_;
};

}  // namespace roamlink
