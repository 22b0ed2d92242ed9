// Checks what a listener hears, in virtual time. Each frame has its own tone.

#include "audio/playback_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <complex>
#include <map>
#include <numbers>
#include <random>

namespace roamlink {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1000s};
constexpr int kFrameCount = 120;
constexpr int kToneCount = 13;
constexpr double kAmplitude = 0.4;

double get_frequency(int frame_index) { return 600 + 200 * (frame_index * 5 % kToneCount); }

/// The decoder returns exactly the tone of frame i for packet i.
const std::vector<Bytes>& get_packets() {
  static const std::vector<Bytes> kPackets = [] {
    SpeechEncoder encoder;
    std::vector<Bytes> packets;
    std::vector<float> samples(kFrameSampleCount);
    std::size_t position = std::chrono::ceil<SampleCount>(kCodecDelay).count();
    while (packets.size() < kFrameCount) {
      for (float& sample : samples) {
        const double frequency = get_frequency(static_cast<int>(position / kFrameSampleCount));
        sample = static_cast<float>(kAmplitude *
                                    std::sin(2 * std::numbers::pi * frequency *
                                             static_cast<double>(position++) / kSampleRate));
      }
      packets.push_back(encoder.encode_frame(samples, kMaxSpeechBitrate));
    }
    return packets;
  }();
  return kPackets;
}

struct Scenario {
  std::uint32_t sample_rate = kSampleRate;
  std::size_t block_size = kFrameSampleCount;
  int burst_block_count = 1;
  Duration phase{};  ///< Of the reads.
  Duration path_delay = 50ms;
  int frames_per_packet = 1;
  Duration spike{};         ///< The extra delay of frame 20, which also holds back its successors.
  Duration stall{};         ///< Of the reader, after 1 s.
  bool catches_up = false;  ///< The reader takes the blocks that it has missed in the stall.

  [[nodiscard]] Duration get_block_duration() const { return to_duration(block_size, sample_rate); }
  [[nodiscard]] Duration get_lookahead() const {
    return std::min<Duration>(get_block_duration(), kFrameDuration);
  }
  [[nodiscard]] TimePoint get_arrival_time(int index) const {
    const int last_index = index - index % frames_per_packet + frames_per_packet - 1;
    const Duration offset = last_index * kFrameDuration;
    return kStartTime + path_delay + (index < 20 ? offset : std::max(offset, 400ms + spike));
  }
};

/// Returns the index of the tone that fills `samples`, modulo `kToneCount`.
std::optional<int> detect_tone(std::span<const std::int16_t> samples, std::uint32_t sample_rate) {
  for (int tone = 0; tone < kToneCount; ++tone) {
    const auto step = std::polar(1.0, 2 * std::numbers::pi * get_frequency(tone) / sample_rate);
    std::complex<double> sum;
    for (const std::int16_t sample : samples) sum = sum * step + static_cast<double>(sample);
    if (std::abs(sum) * 2 / static_cast<double>(samples.size()) > 0.7 * kAmplitude * INT16_MAX) {
      return tone;
    }
  }
  return std::nullopt;
}

/// Returns the age at which each frame was first heard, without the excess of the reads over 20 ms.
/// The tone is detected up to 5 ms after its start.
std::map<int, Duration> play_scenario(const Scenario& scenario) {
  PlaybackStream stream(scenario.sample_rate);
  std::vector<std::int16_t> output;
  std::vector<TimePoint> block_times;
  const Duration block_duration = scenario.get_block_duration();
  const Duration burst_duration = scenario.burst_block_count * block_duration;
  int added_count = 0;
  for (TimePoint time = kStartTime - 1s + scenario.phase; time < kStartTime + 3s;
       time += burst_duration) {
    const TimePoint now = time < kStartTime + 1s ? time
                          : scenario.catches_up  ? std::max(time, kStartTime + 1s + scenario.stall)
                                                 : time + scenario.stall;
    for (; added_count < kFrameCount && scenario.get_arrival_time(added_count) <= now;
         ++added_count) {
      const TimePoint submit_time = kStartTime + added_count * kFrameDuration;
      stream.get_mixer().add_frame(
          {}, kDefaultFrameDeadline,
          {static_cast<std::uint64_t>(added_count), submit_time, get_packets()[added_count],
           added_count + 1 == kFrameCount, scenario.get_arrival_time(added_count) - submit_time});
    }
    for (int index = 0; index < scenario.burst_block_count; ++index) {
      block_times.push_back(now - burst_duration + scenario.get_lookahead() +
                            index * block_duration);
      output.resize(output.size() + scenario.block_size);
      stream.read_samples(std::span(output).last(scenario.block_size), now);
    }
  }
  const auto get_time = [&](std::size_t offset) {
    return block_times[offset / scenario.block_size] - kStartTime +
           to_duration(offset % scenario.block_size, scenario.sample_rate);
  };
  std::map<int, Duration> ages;
  const std::size_t window_size = scenario.sample_rate / 200;
  std::optional<int> last_tone;
  for (std::size_t offset = 0; offset + window_size < output.size(); offset += window_size / 2) {
    const auto tone =
        detect_tone(std::span(output).subspan(offset, window_size), scenario.sample_rate);
    if (!tone || std::exchange(last_tone, tone) == tone) continue;
    const std::size_t middle = offset + window_size / 2;
    const Duration time = get_time(middle);
    // A tone that is detected just after a stall may have started before it.
    if (!ages.empty() && std::chrono::abs(time - get_time(middle - 2 * window_size)) > 20ms &&
        (ages.rbegin()->first + 1) % kToneCount == *tone) {
      ages.emplace(ages.rbegin()->first + 1, ages.rbegin()->second);
      continue;
    }
    // The tones repeat after 260 ms, so a frame that is up to 130 ms late has its true age.
    int index = static_cast<int>((time + 20ms) / kFrameDuration);
    while ((index + kToneCount) % kToneCount != *tone) --index;
    EXPECT_TRUE(ages.empty() || index > ages.rbegin()->first)
        << "frame " << index << " is repeated";
    ages[index] = time - index * kFrameDuration - (index == 0 ? kCodecDelay : 0us);
  }
  return ages;
}

/// Returns by how much each late frame is late.
std::vector<Duration> list_excess_ages(const std::map<int, Duration>& ages) {
  constexpr Duration kMaxAge = kDefaultFrameDeadline + 5ms + Resampler::kMaxDelay;
  std::vector<Duration> excesses;
  for (const auto& [index, age] : ages) {
    if (age > kMaxAge) excesses.push_back(age - kMaxAge);
  }
  return excesses;
}

Scenario generate_scenario(std::mt19937& random) {
  Scenario scenario;
  scenario.sample_rate = std::array{8'000U, 16'000U, 44'100U, 48'000U}[random() % 4];
  scenario.block_size = std::array<std::size_t, 6>{scenario.sample_rate / 200,
                                                   scenario.sample_rate / 100,
                                                   scenario.sample_rate / 50,
                                                   scenario.sample_rate / 50,
                                                   1024,
                                                   64 + random() % 2000}[random() % 6];
  scenario.phase = random() % 20'000 * 1us;
  scenario.frames_per_packet = 1 + static_cast<int>(random() % 3);
  // The oldest frame arrives up to 40 ms before the last read that can start it in time.
  const Duration slack = 1ms + random() % 3 * (random() % 20) * 1ms;
  scenario.path_delay = kDefaultFrameDeadline - scenario.get_lookahead() - slack -
                        (scenario.frames_per_packet - 1) * kFrameDuration;
  if (random() % 2 == 0) {
    scenario.spike = random() % 10 * (scenario.path_delay / 10);
    scenario.path_delay -= scenario.spike;
  }
  return scenario;
}

TEST(PlaybackStreamTest, PlaysEveryTimelyFrameAtAnyBlockSizeRatePhaseAndPacking) {
  for (unsigned seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::map<int, Duration> ages = play_scenario(generate_scenario(random));
    EXPECT_EQ(ages.size(), kFrameCount);
    EXPECT_THAT(list_excess_ages(ages), testing::IsEmpty());
  }
}

TEST(PlaybackStreamTest, AStallLosesOnlyTheFramesThatExpireInIt) {
  for (unsigned seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Scenario scenario = generate_scenario(random);
    scenario.stall = (1 + random() % 300) * 1ms;
    scenario.catches_up = random() % 2 == 0;
    const std::map<int, Duration> ages = play_scenario(scenario);
    // The stall may cut one frame short, and a second one may lose its end.
    EXPECT_GE(ages.size(), kFrameCount - (scenario.stall + 19ms) / kFrameDuration - 2);
    EXPECT_THAT(list_excess_ages(ages), testing::IsEmpty());
  }
}

TEST(PlaybackStreamTest, PlaysBurstsOfBlocksAsOneLongBlock) {
  for (const int burst_block_count : {2, 6, 15, 25, 40}) {
    const std::map<int, Duration> ages =
        play_scenario({.block_size = 480, .burst_block_count = burst_block_count});
    EXPECT_EQ(ages.size(), kFrameCount) << burst_block_count;
    EXPECT_THAT(list_excess_ages(ages), testing::IsEmpty());
  }
}

TEST(PlaybackStreamTest, ReducesTheDelayAfterASpikeWithoutSkippingAFrame) {
  const std::map<int, Duration> ages = play_scenario({.block_size = 240, .spike = 55ms});
  ASSERT_EQ(ages.size(), kFrameCount);
  EXPECT_GE(ages.at(21), 105ms);
  EXPECT_LE(ages.at(kFrameCount - 1), ages.at(21) - 5ms);
}

}  // namespace
}  // namespace roamlink
