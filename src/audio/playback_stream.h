#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "audio/audio_mixer.h"
#include "audio/resampler.h"
#include "audio/sample_clock.h"

namespace roamlink {

/// Returns the mix of its sources in an application's blocks, of any size and sample rate. Reads no
/// clock. Not thread-safe.
class PlaybackStream {
 public:
  explicit PlaybackStream(std::uint32_t sample_rate);

  /// The excess of a block, or of the device's usual burst of blocks, over 20 ms adds to the delay
  /// and is outside the deadline.
  void read_samples(std::span<std::int16_t> samples, TimePoint now);
  [[nodiscard]] AudioMixer& get_mixer() { return mixer_; }

 private:
  std::uint32_t sample_rate_;
  AudioMixer mixer_;
  SampleClock clock_;
  Resampler resampler_;
  std::vector<float> samples_;  ///< Mixed at `sample_rate_`, and not yet read.
};

}  // namespace roamlink
