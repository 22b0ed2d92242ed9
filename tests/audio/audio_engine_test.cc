#include "audio_io/audio_engine.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <vector>

namespace roamlink {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kSubmitTime{1000s};

/// Plays in virtual time from `kSubmitTime`, and notes when sound begins.
class OnsetSink final : public AudioSink {
 public:
  explicit OnsetSink(std::optional<Duration>& onset) : onset_(onset) {}

  Result<PlaybackBlock> wait_for_block() override {
    return PlaybackBlock{{kSubmitTime + elapsed_}, kFrameSampleCount};
  }

  Result<void> write_block(std::span<const float> samples) override {
    if (!onset_ && std::ranges::max(samples) > 0.05F) onset_ = elapsed_;
    elapsed_ += kFrameDuration;
    if (elapsed_ >= 2s) return make_error(ErrorCode::kClosed, "the test's playback has ended");
    return {};
  }

 private:
  std::optional<Duration>& onset_;
  Duration elapsed_{};
};

TEST(AudioEngineTest, PlaysTheCopyWithTheShortestDeadline) {
  std::vector<float> tone(kFrameSampleCount);
  for (std::size_t index = 0; index < tone.size(); ++index) {
    tone[index] = 0.5F * std::sin(0.1F * static_cast<float>(index));
  }
  const EncodedFrame frame{0, kSubmitTime,
                           SpeechEncoder().encode_frame(tone, kDefaultMaxSpeechBitrate)};
  std::optional<Duration> onset;
  std::promise<void> has_ended;
  const std::future<void> end = has_ended.get_future();
  AudioEngine engine({}, {std::make_unique<OnsetSink>(onset)},
                     {.handle_error = [&](const Error& /*error*/) { has_ended.set_value(); },
                      .handle_report = [](const AudioMixer::Report& /*report*/) {}});
  engine.add_frame({"carol", CallId{1}}, 1000ms, frame);
  engine.add_frame({"carol", CallId{2}}, 110ms, frame);
  engine.start_playback(kSubmitTime);
  end.wait();
  EXPECT_LE(onset.value_or(2s), 110ms);
}

}  // namespace
}  // namespace roamlink
