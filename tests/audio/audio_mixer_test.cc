#include "audio/audio_mixer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "audio/sample_format.h"

namespace roamlink {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1000s};
constexpr int kFrameCount = 50;

struct Delivery {
  Duration delay = 10ms;
  Duration submit_time_error{};
};

struct CallModel {
  Duration deadline{};
  int first_index = 0;  ///< Earlier frames are not sent on the call.
  /// Returns nothing for a lost frame.
  std::function<std::optional<Delivery>(int)> get_delivery = [](int) { return Delivery{}; };
};

/// Returns the mix of 1 s of a sweep that one device sends on all `calls`.
std::vector<float> mix_calls(const std::vector<CallModel>& calls) {
  SpeechEncoder encoder;
  std::vector<Bytes> packets;
  std::vector<float> block(kFrameSampleCount);
  for (double offset = 0; packets.size() < kFrameCount;) {
    std::ranges::generate(block, [&] {
      ++offset;
      return static_cast<float>(0.3 * std::sin(0.05 * offset + 1e-6 * offset * offset));
    });
    packets.push_back(encoder.encode_frame(block, kDefaultMaxSpeechBitrate));
  }
  AudioMixer mixer;
  std::vector<float> output;
  std::vector<int> next_indexes(calls.size());
  for (TimePoint now = kStartTime; now < kStartTime + 4s; now += kFrameDuration) {
    for (std::size_t id = 0; id < calls.size(); ++id) {
      const CallModel& call = calls[id];
      for (int& index = next_indexes[id]; index < kFrameCount; ++index) {
        const std::optional<Delivery> delivery = call.get_delivery(index);
        const TimePoint submit_time = kStartTime + index * kFrameDuration;
        if (index < call.first_index || !delivery) continue;
        if (submit_time + delivery->delay > now) break;
        mixer.add_frame({"alice", CallId{id}}, call.deadline,
                        {static_cast<std::uint64_t>(index - call.first_index),
                         submit_time + delivery->submit_time_error, packets[index]});
      }
    }
    mixer.mix_samples({.start_time = now}, block);
    output.insert(output.end(), block.begin(), block.end());
  }
  return output;
}

TEST(AudioMixerTest, PlaysNoCopyThatACallWithALongerDeadlineHasHeld) {
  for (const Duration deadline : {500ms, 2000ms}) {
    for (const Duration error : {0ms, 25ms}) {
      const auto get_delivery = [&](int index) {
        return index < 10 ? Delivery{} : Delivery{deadline - 60ms, error};
      };
      EXPECT_TRUE(mix_calls({{deadline, 0, get_delivery}, {110ms}}) == mix_calls({{110ms}}));
    }
  }
}

TEST(AudioMixerTest, PlaysNoLostFrameAfterItsSuccessors) {
  for (const int first_lost_index : {0, 10}) {
    const CallModel lossy{110ms, 0, [&](int index) {
                            const bool is_lost = index >= first_lost_index && index < 25;
                            return is_lost ? std::nullopt : std::optional(Delivery{});
                          }};
    EXPECT_TRUE(mix_calls({lossy, {2s}}) == mix_calls({lossy})) << first_lost_index;
  }
}

TEST(AudioMixerTest, PlaysTheFramesThatWereSentOnlyOnTheCallWithTheLongerDeadline) {
  const std::vector<float> output = mix_calls({{110ms, 25}, {2s}});
  const auto second = output.begin() + 2 * std::ptrdiff_t{kSampleRate};
  for (int index = 0; index < 22; ++index) {
    const auto frame = second + index * std::ptrdiff_t{kFrameSampleCount};
    EXPECT_GT(*std::max_element(frame, frame + kFrameSampleCount), 0.2F) << index;
  }
}

}  // namespace
}  // namespace roamlink
