#include "audio/playout_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>

#include "audio/sample_format.h"

namespace roamlink {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1000s};
constexpr std::size_t kSamplesPerMillisecond = kSampleRate / 1000;
constexpr float kAudibleLevel = 0.05F;

struct FrameTiming {
  Duration submit_jitter{};
  std::optional<Duration> delay = 10ms;  ///< Empty for a lost frame.
  bool ends_talkspurt = false;
};

/// Plays `frame_count` frames of a 1 kHz tone in 5 ms blocks. Returns each millisecond's peak.
std::vector<float> play_tone(int frame_count, const std::function<FrameTiming(int)>& get_timing,
                             Duration deadline_margin = {}) {
  std::vector<float> tone(kFrameSampleCount);
  for (std::size_t index = 0; index < tone.size(); ++index) {
    tone[index] = 0.5F * std::sin(2 * std::numbers::pi_v<float> * static_cast<float>(index) /
                                  kSamplesPerMillisecond);
  }
  SpeechEncoder encoder;
  PlayoutBuffer buffer(110ms);
  std::vector<float> peaks;
  int next_index = 0;
  const TimePoint end_time = kStartTime + frame_count * kFrameDuration + 400ms;
  for (TimePoint now = kStartTime; now < end_time; now += 5ms) {
    for (; next_index < frame_count; ++next_index) {
      const FrameTiming timing = get_timing(next_index);
      const TimePoint submit_time = kStartTime + next_index * kFrameDuration + timing.submit_jitter;
      if (submit_time + timing.delay.value_or(0ms) > now) {
        break;
      }
      Bytes packet = encoder.encode_frame(tone, kDefaultMaxSpeechBitrate);
      if (timing.delay) {
        buffer.add_frame({static_cast<std::uint64_t>(next_index), submit_time, std::move(packet),
                          timing.ends_talkspurt});
      }
    }
    std::vector<float> block(5 * kSamplesPerMillisecond);
    buffer.mix_samples({.start_time = now, .deadline_margin = deadline_margin}, block);
    for (auto start = block.begin(); start != block.end(); start += kSamplesPerMillisecond) {
      peaks.push_back(*std::max_element(start, start + kSamplesPerMillisecond));
    }
  }
  EXPECT_TRUE(buffer.is_idle());
  return peaks;
}

std::ptrdiff_t find_onset_ms(const std::vector<float>& peaks) {
  return std::ranges::find_if(peaks, [](float peak) { return peak > kAudibleLevel; }) -
         peaks.begin();
}

TEST(PlayoutBufferTest, StartsThirtyMillisecondsBeforeTheDeadline) {
  const auto peaks = play_tone(20, [](int) { return FrameTiming{}; });
  EXPECT_GE(find_onset_ms(peaks), 80);
  EXPECT_LE(find_onset_ms(peaks), 88);  // Opus adds 6.5 ms.
  EXPECT_EQ(peaks.back(), 0);
}

TEST(PlayoutBufferTest, HidesJitterInDelayAndSubmitTime) {
  const auto jittered_peaks = play_tone(50, [](int index) {
    return FrameTiming{index % 7 == 3 ? 15ms : 0ms, index % 5 == 4 ? 60ms : 10ms};
  });
  EXPECT_EQ(jittered_peaks, play_tone(50, [](int) { return FrameTiming{}; }));
}

TEST(PlayoutBufferTest, ConcealsALostFrame) {
  const auto peaks = play_tone(40, [](int index) {
    return index == 20 ? FrameTiming{.delay = std::nullopt} : FrameTiming{};
  });
  EXPECT_GT(*std::min_element(peaks.begin() + 400, peaks.begin() + 600), kAudibleLevel);
}

TEST(PlayoutBufferTest, PlaysAPathThatNeedsMostOfTheDeadline) {
  const auto peaks = play_tone(40, [](int) { return FrameTiming{.delay = 105ms}; });
  EXPECT_GT(*std::min_element(peaks.begin() + 150, peaks.begin() + 880), kAudibleLevel);
}

TEST(PlayoutBufferTest, NeverPlaysAFramePastItsDeadline) {
  const auto peaks = play_tone(20, [](int) { return FrameTiming{.delay = 115ms}; });
  EXPECT_EQ(std::ranges::max(peaks), 0);
}

TEST(PlayoutBufferTest, WithTheCodecDelayAsMarginNoAudioIsOlderThanTheDeadline) {
  for (Duration delay = 80ms; delay <= 110ms; delay += 5ms) {
    const auto peaks = play_tone(
        20, [&](int) { return FrameTiming{.delay = delay}; }, kCodecDelay);
    if (delay <= 100ms) {
      EXPECT_LE(find_onset_ms(peaks), 110);
      EXPECT_GT(*std::min_element(peaks.begin() + 150, peaks.begin() + 480), kAudibleLevel);
    } else {
      EXPECT_EQ(std::ranges::max(peaks), 0);
    }
  }
}

TEST(PlayoutBufferTest, ConcealsNothingAfterTheEndOfATalkspurt) {
  const auto get_final_peak = [](bool marks_end) {
    const auto peaks = play_tone(
        20, [&](int index) { return FrameTiming{.ends_talkspurt = marks_end && index == 19}; });
    return *std::max_element(peaks.begin() + 481, peaks.end());
  };
  EXPECT_GT(get_final_peak(false), kAudibleLevel);
  EXPECT_EQ(get_final_peak(true), 0);
}

/// The sender's sample clock is off by the parameter, in ppm, which adds up to 90 ms.
class ClockDriftTest : public testing::TestWithParam<int> {};

TEST_P(ClockDriftTest, NeitherSkipsNorConcealsAFrame) {
  constexpr int kFrameCount = 5000;
  // An odd count of half periods per frame, so that a skipped frame inverts the phase.
  constexpr double kRadiansPerSample = 17 * std::numbers::pi / kFrameSampleCount;
  const Duration interval = kFrameDuration + GetParam() * 20ns;
  SpeechEncoder encoder;
  PlayoutBuffer buffer(110ms);
  std::vector<float> samples(kFrameSampleCount);
  std::vector<float> output;
  std::size_t index = 0;
  for (TimePoint now = kStartTime; index < kFrameCount || !buffer.is_idle(); now += 10ms) {
    const TimePoint submit_time = kStartTime + static_cast<int>(index) * interval;
    if (index < kFrameCount && submit_time + 50ms <= now) {
      for (std::size_t offset = 0; offset < samples.size(); ++offset) {
        samples[offset] = static_cast<float>(
            0.5 *
            std::sin(kRadiansPerSample * static_cast<double>(index * samples.size() + offset)));
      }
      buffer.add_frame({index, submit_time, encoder.encode_frame(samples, kMaxSpeechBitrate),
                        index + 1 == kFrameCount});
      ++index;
    }
    output.resize(output.size() + kFrameSampleCount / 2);
    buffer.mix_samples({now}, std::span(output).last(kFrameSampleCount / 2));
  }
  // The count of half periods shows that every frame was played once, and none was added.
  int half_period_count = 0;
  float sign = 1;
  float max_step = 0;
  for (std::size_t offset = 1; offset < output.size(); ++offset) {
    if (sign * output[offset] > 0.25F) {
      ++half_period_count;
      sign = -sign;
    }
    if (offset + 2 * kFrameSampleCount < output.size() && half_period_count > 17) {
      max_step = std::max(max_step, std::abs(output[offset] - output[offset - 1]));
    }
  }
  EXPECT_NEAR(half_period_count, 17 * kFrameCount, 7);  // The codec's delay cuts off 5.5.
  EXPECT_LT(max_step, 0.5 * kRadiansPerSample * 1.2);
}

INSTANTIATE_TEST_SUITE_P(FastAndSlow, ClockDriftTest, testing::Values(-900, 900));

TEST(SpeechDecoderTest, TreatsAMalformedPacketAsLost) {
  SpeechDecoder decoder;
  EXPECT_EQ(decoder.decode_frame(Bytes{0xff}).size(), kFrameSampleCount);
  EXPECT_EQ(decoder.decode_frame({}).size(), kFrameSampleCount);
}

}  // namespace
}  // namespace roamlink
