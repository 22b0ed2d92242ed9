#include "audio/playback_stream.h"

#include <samplerate.h>

#include <algorithm>
#include <array>

namespace roamlink {
namespace {

/// The longest burst of blocks.
constexpr Duration kMaxPlaybackLag = std::chrono::seconds(2);

}  // namespace

PlaybackStream::PlaybackStream(std::uint32_t sample_rate)
    : sample_rate_(sample_rate), clock_(kMaxPlaybackLag), resampler_(kSampleRate, sample_rate) {}

void PlaybackStream::read_samples(std::span<std::int16_t> samples, TimePoint now) {
  if (samples.empty()) {
    return;
  }
  const Duration duration = to_duration(samples.size(), sample_rate_);
  // A frame that is mixed further ahead could not use a path of 90 ms with the default deadline.
  const Duration lookahead = std::min<Duration>(duration, kFrameDuration);
  const TimePoint latest_start_time = now - (duration - lookahead);
  const TimePoint device_time = clock_.date_block(duration, latest_start_time);
  // Any other lag may be a stall, so deadlines follow the real clock.
  BlockTiming timing{
      .start_time = std::max(device_time, latest_start_time - clock_.get_burst_lag()),
      .lookahead = lookahead};
  std::array<float, kFrameSampleCount> buffer{};
  while (!samples.empty()) {
    if (samples_.empty()) {
      const std::size_t needed_count = (samples.size() * kSampleRate - 1) / sample_rate_ + 1;
      const auto mixed = std::span(buffer).first(std::min(needed_count, buffer.size()));
      mixer_.mix_samples(timing, mixed);
      timing.start_time += to_duration(mixed.size());
      resampler_.convert_samples(mixed, samples_);
    }
    const auto count = static_cast<int>(std::min(samples.size(), samples_.size()));
    src_float_to_short_array(samples_.data(), samples.data(), count);
    samples_.erase(samples_.begin(), samples_.begin() + count);
    samples = samples.subspan(static_cast<std::size_t>(count));
  }
}

}  // namespace roamlink
