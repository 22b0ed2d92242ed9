#include "audio_api/call_audio.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <cmath>
#include <numbers>
#include <thread>

#include "platform/io/clock.h"

namespace roamlink {
namespace {

using namespace std::chrono_literals;

const TimePoint kArrivalTime = read_clock();

/// Both directions of a call, which the test reads and writes.
struct FakePeer {
  std::vector<Frame> sent_frames;
  std::optional<std::uint32_t> bitrate = 0;
  bool is_rejected = false;

  Playout* playout = nullptr;
  CallId call{};

  /// `peer` is the sender of the frames that have no speaker.
  void deliver_frames(const std::vector<Frame>& frames, std::string_view peer = "alice") {
    for (const Frame& frame : frames) {
      is_rejected |= !playout->handle_frame(call, frame.speaker.empty() ? peer : "",
                                            {.sequence = frame.sequence,
                                             .age = frame.age,
                                             .payload = frame.payload,
                                             .speaker = frame.speaker,
                                             .deadline = frame.deadline},
                                            kArrivalTime);
    }
  }
};

class FakeCall final : public AudioCall {
 public:
  explicit FakeCall(FakePeer& peer) : peer_(peer) {}

  void send_frame(ByteView payload, const FrameOptions& options) override {
    peer_.sent_frames.push_back({.sequence = peer_.sent_frames.size(),
                                 .age = options.age,
                                 .payload = Bytes(payload.begin(), payload.end()),
                                 .deadline = 1h,
                                 .ends_talkspurt = options.ends_talkspurt});
  }

  std::optional<std::uint32_t> get_target_bitrate() override { return peer_.bitrate; }
  bool attach_playout(Playout& playout) override {
    peer_.playout = &playout;
    return true;
  }
  void detach_playout(Playout& /*playout*/) override { peer_.playout = nullptr; }

 private:
  FakePeer& peer_;
};

std::unique_ptr<CallAudio> create_audio(const std::vector<FakePeer*>& peers,
                                        std::uint32_t sample_rate = kSampleRate) {
  std::unique_ptr<CallAudio> audio = CallAudio::create({sample_rate}).value();
  for (std::size_t index = 0; index < peers.size(); ++index) {
    peers[index]->call = CallId{index};
    EXPECT_TRUE(audio->add_call(CallId{index}, std::make_unique<FakeCall>(*peers[index]), {}));
  }
  return audio;
}

TEST(CallAudioTest, RefusesAnUnsupportedSampleRate) {
  for (const std::uint32_t sample_rate : {0U, 7'999U, 192'001U}) {
    EXPECT_THAT(CallAudio::create({sample_rate}).error().message,
                testing::HasSubstr("got " + std::to_string(sample_rate)));
  }
}

TEST(CallAudioTest, SendsEverySampleAtAnyRateAndBlockSize) {
  for (const auto& [sample_rate, block_size] : std::vector<std::pair<std::uint32_t, std::size_t>>{
           {8'000, 1}, {11'025, 1024}, {44'100, 441}, {48'000, 960}, {192'000, 38'400}}) {
    FakePeer peer;
    const auto audio = create_audio({&peer}, sample_rate);
    std::vector<std::int16_t> tone(sample_rate / 5);  // 200 half periods.
    for (std::size_t index = 0; index < tone.size(); ++index) {
      tone[index] = static_cast<std::int16_t>(
          16'000 * std::sin(1000 * std::numbers::pi * static_cast<double>(index) / sample_rate));
    }
    for (std::size_t offset = 0; offset < tone.size(); offset += block_size) {
      audio->write_samples(
          std::span(tone).subspan(offset, std::min(block_size, tone.size() - offset)));
    }
    audio->end_talkspurt();
    audio->end_talkspurt();

    SpeechDecoder decoder;
    int half_period_count = 0;
    float sign = 1;
    for (const Frame& frame : peer.sent_frames) {
      EXPECT_EQ(frame.ends_talkspurt, &frame == &peer.sent_frames.back());
      for (const float sample : decoder.decode_frame(frame.payload)) {
        half_period_count += sign * sample > 0.2F ? 1 : 0;
        sign = sign * sample > 0.2F ? -sign : sign;
      }
    }
    EXPECT_EQ(peer.sent_frames.size(), 11) << sample_rate;
    EXPECT_NEAR(half_period_count, 200, 2) << sample_rate;
  }
}

TEST(CallAudioTest, SendsARecordingInRealTime) {
  FakePeer peer;
  const auto audio = create_audio({&peer});
  const TimePoint start_time = std::chrono::steady_clock::now();
  audio->write_samples(std::vector<std::int16_t>(10 * kFrameSampleCount));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 9 * kFrameDuration);
}

TEST(CallAudioTest, SendsAMicrophonesBacklogWithItsAge) {
  // The test's own thread may be descheduled between its reading of the clock and the session's.
  Duration max_age{};
  for (int attempt = 0; attempt < 10 && max_age < 150ms; ++attempt) {
    FakePeer peer;
    const auto audio = create_audio({&peer});
    const TimePoint start_time = read_clock();
    audio->write_samples(std::vector<std::int16_t>(kFrameSampleCount));
    std::this_thread::sleep_for(200ms);
    audio->write_samples(std::vector<std::int16_t>(
        std::chrono::floor<SampleCount>(read_clock() - start_time).count()));
    max_age = peer.sent_frames.at(1).age;
  }
  EXPECT_GE(max_age, 150ms);
}

TEST(CallAudioTest, EncodesAtTheLowestTargetOfTheCallsThatItSendsTo) {
  FakePeer fixed;
  FakePeer elastic{.bitrate = 12'000};
  FakePeer monitored{.bitrate = 8'000};
  const auto audio = create_audio({&fixed, &elastic, &monitored});
  ASSERT_TRUE(audio->add_call(CallId{2}, nullptr, {.is_listen_only = true}));
  const std::vector<std::int16_t> samples(kFrameSampleCount);
  audio->write_samples(samples);
  audio->remove_call(CallId{1});
  audio->write_samples(samples);
  EXPECT_EQ(fixed.sent_frames.at(0).payload.size(), 30);
  EXPECT_EQ(fixed.sent_frames.at(1).payload.size(), 80);
  EXPECT_EQ(elastic.sent_frames.size(), 1);
  EXPECT_TRUE(monitored.sent_frames.empty());
}

TEST(CallAudioTest, ListsTheSpeakersOfItsCurrentCalls) {
  FakePeer group;
  FakePeer first;
  FakePeer second;
  const auto audio = create_audio({&group, &first, &second});
  audio->write_samples(std::vector<std::int16_t>(kFrameSampleCount));
  Frame frame = group.sent_frames.at(0);
  first.deliver_frames({frame});
  second.deliver_frames({frame}, "carol");  // Equal frames of two devices are no copies.
  frame.speaker = "bob";
  group.deliver_frames({frame});
  audio->remove_call(CallId{1});
  EXPECT_THAT(audio->list_speakers(), testing::UnorderedElementsAre(AudioSpeaker{CallId{0}, "bob"},
                                                                    AudioSpeaker{CallId{2}, ""}));
}

TEST(CallAudioTest, PlaysOneCopyOfAFrameOnAGroupCallAndACallOfTwo) {
  FakePeer group;
  FakePeer peer;
  const auto audio = create_audio({&group, &peer});
  audio->write_samples(std::vector<std::int16_t>(kFrameSampleCount));
  Frame frame = group.sent_frames.at(0);
  frame.speaker = "alice";
  group.deliver_frames({frame});
  peer.deliver_frames(peer.sent_frames, "alice");
  EXPECT_THAT(audio->list_speakers(), testing::ElementsAre(AudioSpeaker{CallId{0}, "alice"}));
}

TEST(CallAudioTest, PlaysAMemberAtOnceThatReturnsWithOpus) {
  FakePeer group;
  const auto audio = create_audio({&group});
  audio->write_samples(std::vector<std::int16_t>(kFrameSampleCount));
  Frame frame = group.sent_frames.at(0);
  frame.speaker = "bob";
  group.deliver_frames(std::vector(5, Frame{.payload = {0xff}, .speaker = "bob"}));
  group.playout->handle_disconnection(group.call, "bob");
  group.deliver_frames({frame});
  EXPECT_THAT(audio->list_speakers(), testing::ElementsAre(AudioSpeaker{CallId{0}, "bob"}));
}

TEST(CallAudioTest, ARecordingBlocksNeitherLiveSamplesNorTheEndOfATalkspurt) {
  FakePeer peer;
  const auto audio = create_audio({&peer});
  std::atomic<bool> has_ended = false;
  const std::jthread writer([&] {
    audio->write_samples(std::vector<std::int16_t>(100 * kFrameSampleCount));
    has_ended = true;
  });
  std::this_thread::sleep_for(100ms);
  audio->write_samples(std::vector<std::int16_t>(kFrameSampleCount));
  audio->end_talkspurt();
  std::this_thread::sleep_for(20ms);
  EXPECT_FALSE(has_ended);
}

TEST(CallAudioTest, RejectsAnotherFormatExceptInAGroup) {
  FakePeer group;
  FakePeer peer;
  const auto audio = create_audio({&group, &peer});
  group.deliver_frames(std::vector(5, Frame{.payload = {0xff}, .speaker = "bob"}));
  peer.deliver_frames(std::vector(5, Frame{.payload = {0xff}}));
  EXPECT_FALSE(group.is_rejected);
  EXPECT_TRUE(peer.is_rejected);
  EXPECT_TRUE(audio->list_speakers().empty());
}

TEST(CallAudioTest, EveryMethodMayRunOnItsOwnThread) {
  FakePeer peer;
  const auto audio = create_audio({&peer}, 16'000);
  std::jthread writer([&] { audio->write_samples(std::vector<std::int16_t>(3200)); });
  std::jthread manager([&] {
    FakePeer other;
    for (int index = 0; index < 10; ++index) {
      EXPECT_TRUE(audio->add_call(CallId{9}, std::make_unique<FakeCall>(other), {true}));
      audio->remove_call(CallId{9});
    }
  });
  for (std::size_t sample_count = 0; sample_count < 2000; sample_count += 7) {
    std::vector<std::int16_t> samples(sample_count, 1);
    audio->read_samples(samples);
    EXPECT_THAT(samples, testing::Each(0));
  }
}

}  // namespace
}  // namespace roamlink
