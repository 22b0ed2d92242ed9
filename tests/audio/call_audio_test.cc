#include "audio_api/call_audio.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <condition_variable>
#include <deque>
#include <numbers>

namespace roamlink {
namespace {

using namespace std::chrono_literals;

/// Both directions of a call, which the test reads and writes.
struct FakePeer {
  std::mutex mutex;
  std::condition_variable has_changed;
  std::deque<Frame> incoming_frames;
  std::vector<Frame> sent_frames;
  std::optional<std::uint32_t> bitrate = 0;
  bool is_rejected = false;

  /// Returns once the session has taken `frames`.
  void deliver_frames(const std::vector<Frame>& frames) {
    std::unique_lock lock(mutex);
    incoming_frames.assign(frames.begin(), frames.end());
    incoming_frames.push_back({.payload = {0xff}, .speaker = "end"});  // Not Opus, so not played.
    has_changed.notify_all();
    has_changed.wait(lock, [this] { return incoming_frames.empty(); });
  }
};

class FakeCall final : public AudioCall {
 public:
  explicit FakeCall(FakePeer& peer) : peer_(peer) {}

  void send_frame(ByteView payload, const FrameOptions& options) override {
    peer_.sent_frames.push_back({.sequence = peer_.sent_frames.size(),
                                 .payload = Bytes(payload.begin(), payload.end()),
                                 .deadline = 1h,
                                 .ends_talkspurt = options.ends_talkspurt});
  }

  std::optional<Frame> receive_frame(Duration timeout) override {
    std::unique_lock lock(peer_.mutex);
    if (!peer_.has_changed.wait_for(lock, timeout / 10,
                                    [this] { return !peer_.incoming_frames.empty(); })) {
      return std::nullopt;
    }
    Frame frame = std::move(peer_.incoming_frames.front());
    peer_.incoming_frames.pop_front();
    peer_.has_changed.notify_all();
    return frame;
  }

  std::optional<std::uint32_t> get_target_bitrate() override { return peer_.bitrate; }
  void reject_format() override { peer_.is_rejected = true; }

 private:
  FakePeer& peer_;
};

std::unique_ptr<CallAudio> create_audio(const std::vector<FakePeer*>& peers,
                                        std::uint32_t sample_rate = kSampleRate) {
  std::unique_ptr<CallAudio> audio = CallAudio::create({sample_rate}).value();
  for (std::size_t index = 0; index < peers.size(); ++index) {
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
  second.deliver_frames({frame});  // Equal frames of two unnamed devices are no copies.
  frame.speaker = "bob";
  group.deliver_frames({frame});
  audio->remove_call(CallId{1});
  EXPECT_THAT(audio->list_speakers(), testing::UnorderedElementsAre(AudioSpeaker{CallId{0}, "bob"},
                                                                    AudioSpeaker{CallId{2}, ""}));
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
