#include "rtp/rtp_receiver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <opus.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>
#include <random>

namespace roamlink {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr TimePoint kStartTime{1000s};
constexpr std::uint8_t kPayloadType = 111;
constexpr int kHalfPeriodsPerFrame = 17;

/// Datagrams by their arrival time, counted from `kStartTime`.
using Arrivals = std::vector<std::pair<Duration, Bytes>>;

struct StreamOptions {
  RtpHeader header{.payload_type = kPayloadType, .sequence = 65'530, .timestamp = 0xffff'f000};
  Duration start{};
  Duration duration = 1200ms;
  int packet_sample_count = kFrameSampleCount;
  int channel_count = 1;
  float amplitude = 0.5F;
};

Arrivals send_tone(const StreamOptions& options = {}) {
  const std::unique_ptr<OpusEncoder, void (*)(OpusEncoder*)> encoder(
      opus_encoder_create(kSampleRate, options.channel_count, OPUS_APPLICATION_AUDIO, nullptr),
      opus_encoder_destroy);
  opus_encoder_ctl(encoder.get(), OPUS_SET_BITRATE(128'000));
  Arrivals arrivals;
  RtpHeader header = options.header;
  for (std::size_t offset = 0; to_duration(offset) < options.duration;) {
    const Duration time = options.start + to_duration(offset);
    std::vector<float> samples;
    for (int index = 0; index < options.packet_sample_count; ++index, ++offset) {
      const double phase =
          kHalfPeriodsPerFrame * std::numbers::pi * static_cast<double>(offset) / kFrameSampleCount;
      samples.insert(samples.end(), options.channel_count,
                     options.amplitude * static_cast<float>(std::sin(phase)));
    }
    Bytes payload(8000);
    payload.resize(opus_encode_float(encoder.get(), samples.data(), options.packet_sample_count,
                                     payload.data(), static_cast<int>(payload.size())));
    arrivals.emplace_back(time, encode_rtp_packet({header, payload}));
    ++header.sequence;
    header.timestamp += options.packet_sample_count;
  }
  return arrivals;
}

/// `get_step` returns the timestamp's increase after each packet.
Arrivals renumber_packets(Arrivals arrivals, const std::function<int()>& get_step,
                          int sequence_step = 1) {
  RtpHeader header = parse_rtp_header(arrivals.front().second).value_or(RtpHeader{});
  for (auto& [time, datagram] : arrivals) {
    datagram =
        encode_rtp_packet({header, parse_rtp_packet(datagram).value_or(RtpPacket{}).payload});
    header.sequence += sequence_step;
    header.timestamp += get_step();
  }
  return arrivals;
}

Arrivals send_noise(RtpHeader header, std::size_t size, Duration interval, int timestamp_step,
                    unsigned seed, Duration start = {}) {
  std::mt19937 random(seed);
  Arrivals arrivals;
  for (int index = 0; index < 200; ++index, ++header.sequence, header.timestamp += timestamp_step) {
    Bytes payload(size);
    std::ranges::generate(payload, std::ref(random));
    arrivals.emplace_back(start + index * interval, encode_rtp_packet({header, payload}));
  }
  return arrivals;
}

Arrivals delay_arrivals(Arrivals arrivals, Duration delay) {
  for (auto& [time, datagram] : arrivals) time += delay;
  return arrivals;
}

Arrivals join_arrivals(Arrivals first, const Arrivals& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

struct Playback {
  std::vector<float> samples;
  std::vector<Duration> send_times;
  std::vector<Duration> end_times;
  Duration max_age{};
  int talkspurt_count = 0;
  std::string warning;  ///< The last one.

  /// Returns the frames that the tones had, which excludes the concealment at each end.
  [[nodiscard]] int count_frames() const {
    return static_cast<int>(send_times.size()) - 5 * talkspurt_count;
  }
};

/// The receiver does not run from 1 s until `stall_end_time`.
Playback play_datagrams(Arrivals arrivals, Duration stall_end_time = {}) {
  std::ranges::stable_sort(arrivals, {}, &Arrivals::value_type::first);
  RtpReceiver receiver(kPayloadType);
  Playback playback;
  std::vector<float> samples(kFrameSampleCount);
  auto next = arrivals.begin();
  for (TimePoint now = kStartTime; now != kNever;) {
    if (now >= kStartTime + 1s) now = std::max(now, kStartTime + stall_end_time);
    for (; next != arrivals.end() && kStartTime + next->first <= now; ++next) {
      playback.warning = std::string(
          receiver.add_datagram(next->second, kStartTime + next->first).value_or(playback.warning));
    }
    while (const auto frame = receiver.take_frame(samples, now)) {
      playback.samples.insert(playback.samples.end(), samples.begin(), samples.end());
      playback.send_times.push_back(now - kStartTime);
      playback.end_times.push_back(frame->end_time - kStartTime);
      playback.max_age = std::max(playback.max_age, now - frame->end_time);
      playback.talkspurt_count += frame->ends_talkspurt ? 1 : 0;
    }
    now = std::min(receiver.get_next_timeout(now),
                   next != arrivals.end() ? kStartTime + next->first : kNever);
  }
  return playback;
}

TEST(RtpReceiverTest, PlaysEveryDurationAndChannelCountInRealTime) {
  for (const int sample_count : {120, 240, 480, 960, 1920, 2880, 5760}) {
    for (const int channel_count : {1, 2}) {
      SCOPED_TRACE(testing::Message() << sample_count << " samples, channels: " << channel_count);
      const Playback playback = play_datagrams(
          send_tone({.packet_sample_count = sample_count, .channel_count = channel_count}));
      ASSERT_EQ(playback.count_frames(), 60);
      EXPECT_EQ(playback.talkspurt_count, 1);
      EXPECT_EQ(playback.send_times[59] - playback.send_times[0], 59 * kFrameDuration);
      EXPECT_EQ(playback.send_times[0], std::max<Duration>(20ms - to_duration(sample_count), {}));
      const auto last_frame = std::span(playback.samples).subspan(59 * kFrameSampleCount, 960);
      EXPECT_NEAR(std::ranges::max(last_frame), 0.5, 0.1);
    }
  }
}

TEST(RtpReceiverTest, ReorderingCopiesAndJitterChangeNoSample) {
  const Arrivals orderly = send_tone();
  const Playback expected = play_datagrams(orderly);
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    Arrivals arrivals = join_arrivals(orderly, orderly);
    for (std::size_t index = 1; index < arrivals.size(); ++index) {
      arrivals[index].first += random() % (index < orderly.size() ? 30 : 100) * 1ms;
    }
    const Playback playback = play_datagrams(arrivals);
    EXPECT_TRUE(playback.samples == expected.samples) << seed;
    EXPECT_LE(playback.max_age, 30ms);
  }
}

TEST(RtpReceiverTest, ConcealsLossWithoutShiftingTheRest) {
  for (const int sample_count : {480, 960, 2880}) {
    Arrivals arrivals = send_tone({.packet_sample_count = sample_count});
    arrivals.erase(arrivals.begin() + 10);
    const Playback playback = play_datagrams(arrivals);
    EXPECT_EQ(playback.count_frames(), 60) << sample_count;
    EXPECT_EQ(playback.talkspurt_count, 1);
    EXPECT_EQ(playback.warning, "");
  }
}

TEST(RtpReceiverTest, PacesBurstsAndLosesNothing) {
  const Arrivals orderly = send_tone({.duration = 6s});
  Arrivals bursts = orderly;
  for (auto& [time, datagram] : bursts) time = time / 512ms * 512ms;
  const Playback playback = play_datagrams(bursts);
  EXPECT_TRUE(playback.samples == play_datagrams(orderly).samples);
  EXPECT_EQ(playback.send_times.at(299), 299 * kFrameDuration);
}

TEST(RtpReceiverTest, RemovesAStandingQueueInPausesOrElseSlowly) {
  for (const auto& [amplitude, frame_count] : {std::pair(0.001F, 376), std::pair(0.5F, 398)}) {
    Arrivals arrivals = send_tone({.duration = 8s, .amplitude = amplitude});
    for (auto& [time, datagram] : arrivals) time = std::max<Duration>(time, 500ms);
    EXPECT_EQ(play_datagrams(arrivals).count_frames(), frame_count);
  }
}

TEST(RtpReceiverTest, FollowsASlowSenderWithoutAGap) {
  Arrivals arrivals = send_tone({.duration = 6s});
  for (auto& [time, datagram] : arrivals) time += time / 50;
  EXPECT_EQ(play_datagrams(arrivals).count_frames(), 300);
}

TEST(RtpReceiverTest, DiscontinuousTransmissionEndsTheTalkspurt) {
  Arrivals arrivals = send_tone({.header = {.payload_type = 96}});
  arrivals.emplace_back(1600ms, encode_rtp_packet({{false, 96, 60, 76'800}, Bytes{0xf8}}));
  const Playback playback = play_datagrams(
      join_arrivals(arrivals, send_tone({.header = {true, 96, 61, 96'000}, .start = 2s})));
  EXPECT_EQ(playback.talkspurt_count, 2);
  EXPECT_EQ(playback.count_frames(), 120);
  EXPECT_EQ(playback.send_times.at(65), 2s);
}

TEST(RtpReceiverTest, FollowsANewSsrcPayloadTypeSequenceOrTimestampWithoutLoss) {
  for (const RtpHeader& header : {RtpHeader{false, 111, 7, 5, 99}, RtpHeader{false, 97, 54, 53'504},
                                  RtpHeader{false, 111, 30'000, 5}, RtpHeader{false, 111, 54, 5}}) {
    const Playback playback =
        play_datagrams(join_arrivals(send_tone(), send_tone({.header = header, .start = 1200ms})));
    EXPECT_EQ(playback.count_frames(), 120) << header.sequence;
    EXPECT_EQ(playback.talkspurt_count, 1);
    EXPECT_EQ(playback.warning, "");
  }
}

TEST(RtpReceiverTest, PlaysASenderThatRestartsWithTheSameNumbers) {
  const Playback playback = play_datagrams(join_arrivals(send_tone(), send_tone({.start = 3s})));
  EXPECT_EQ(playback.count_frames(), 120);
}

TEST(RtpReceiverTest, PlaysEachRepetitionAfterTheRecordsOfTheFirstHaveExpired) {
  for (const auto& [duration, first_interval, interval] :
       {std::tuple(600ms, 11'000ms, 3000ms), std::tuple(600ms, 60'000ms, 3000ms),
        std::tuple(9000ms, 10'500ms, 9500ms)}) {
    const Arrivals clip = send_tone({.duration = duration});
    Arrivals arrivals = clip;
    for (int index = 0; index < 3; ++index) {
      arrivals = join_arrivals(arrivals, delay_arrivals(clip, first_interval + index * interval));
    }
    EXPECT_EQ(play_datagrams(arrivals).count_frames(), 4 * duration / kFrameDuration)
        << first_interval.count();
  }
}

TEST(RtpReceiverTest, PlaysTheRepetitionOfAStreamThatBeganWithAJumpOfTheSequence) {
  for (const std::uint16_t sequence : {5000, 60'000}) {
    const Arrivals clip = send_tone({.header = {false, kPayloadType, sequence}, .start = 2s});
    const Arrivals repeated = join_arrivals(clip, delay_arrivals(clip, 3s));
    EXPECT_EQ(play_datagrams(join_arrivals(send_tone(), repeated)).count_frames(), 180) << sequence;
  }
}

TEST(RtpReceiverTest, IgnoresTheCopyOfATalkspurtThatContinuesAStreamAfterALongPause) {
  const Arrivals talkspurt = send_tone({.header = {true, kPayloadType, 54, 720'000}, .start = 15s});
  const Arrivals copied = join_arrivals(talkspurt, delay_arrivals(talkspurt, 3s));
  EXPECT_EQ(play_datagrams(join_arrivals(send_tone(), copied)).count_frames(), 120);
}

TEST(RtpReceiverTest, KeepsTheFirstOfTwoSimultaneousSources) {
  const Playback playback = play_datagrams(join_arrivals(
      send_tone(),
      send_tone({.header = {.payload_type = 111, .ssrc = 9}, .start = 105ms, .duration = 1s})));
  EXPECT_TRUE(playback.samples == play_datagrams(send_tone()).samples);
  EXPECT_THAT(playback.warning, HasSubstr("another SSRC"));
}

TEST(RtpReceiverTest, IgnoresWhatAccompaniesAStream) {
  Arrivals arrivals = send_tone();
  for (std::uint16_t index = 0; index < 20; ++index) {
    const Bytes telephone_event{static_cast<std::uint8_t>(index / 4), 10, 3, 0xc0};
    for (const Bytes& datagram :
         {Bytes{}, Bytes{0x80, 201, 0, 1, 0, 0, 0, 7},
          encode_rtp_packet({{false, 101, index}, telephone_event}),
          encode_rtp_packet({{false, 13}, Bytes{64}}), encode_rtp_packet({{false, 20}, {}})}) {
      arrivals.emplace_back(index * 100ms + 1ms, datagram);
    }
  }
  const Playback playback = play_datagrams(arrivals);
  EXPECT_TRUE(playback.samples == play_datagrams(send_tone()).samples);
  EXPECT_EQ(playback.warning, "");
}

/// Returns four equal telephone events (RFC 4733) that fill their `interval` with packets.
Arrivals send_telephone_events(std::uint8_t event, Duration interval, int clock_rate) {
  Arrivals arrivals;
  RtpHeader header{.payload_type = 101};
  for (Duration time{}; time < 4 * interval; time += kFrameDuration, ++header.sequence) {
    header.timestamp = static_cast<std::uint32_t>(time / interval * interval * clock_rate / 1s);
    arrivals.emplace_back(time, encode_rtp_packet({header, Bytes{event, 10, 3, 0xc0}}));
  }
  return arrivals;
}

TEST(RtpReceiverTest, IgnoresRepeatedTelephoneEventsWithoutAudioBetweenThem) {
  for (std::uint8_t event = 0; event <= 16; ++event) {
    for (const int clock_rate : {8000, 48'000}) {
      for (auto interval = 20ms; interval <= 300ms; interval += 20ms) {
        const Playback playback =
            play_datagrams(send_telephone_events(event, interval, clock_rate));
        ASSERT_TRUE(playback.samples.empty() && playback.warning.empty())
            << "event " << int{event} << ", " << clock_rate << " Hz, " << interval.count() << " ms";
      }
    }
  }
}

TEST(RtpReceiverTest, AcceptsAnotherPayloadTypeWithShortPacketsOfTheSizeOfAnEvent) {
  Arrivals arrivals;
  for (std::uint16_t index = 0; index < 80; ++index) {
    arrivals.emplace_back(index * 2500us, encode_rtp_packet({{false, 97, index, index * 120U},
                                                             Bytes{0x80, 1, 2, 3}}));
  }
  EXPECT_EQ(play_datagrams(arrivals).count_frames(), 10);
}

TEST(RtpReceiverTest, NamesWhatItCannotPlay) {
  const auto send_other_codec = [](std::uint8_t payload_type) {
    std::mt19937 random(payload_type);
    Arrivals arrivals;
    for (std::uint16_t index = 0; index < 500; ++index) {
      Bytes payload(160);
      std::ranges::generate(payload, std::ref(random));
      arrivals.emplace_back(
          index * 20ms, encode_rtp_packet({{false, payload_type, index, index * 160U}, payload}));
    }
    return arrivals;
  };
  for (const auto& [arrivals, expected_warning] :
       {std::pair(send_other_codec(0), "G.711"), std::pair(send_other_codec(98), "stream of Opus"),
        std::pair(Arrivals{{0s, Bytes(60, 0x78)}}, "not an RTP packet")}) {
    const Playback playback = play_datagrams(arrivals);
    EXPECT_TRUE(playback.samples.empty());
    EXPECT_THAT(playback.warning, HasSubstr(expected_warning));
  }
}

TEST(RtpReceiverTest, NoTimestampsAddDelayToAStreamInRealTime) {
  const Arrivals orderly = send_tone({.duration = 4s});
  std::mt19937 random(1);
  const std::vector<std::function<int()>> step_functions{
      [&] { return 480 + static_cast<int>(random() % 960); }, [] { return 1920; }, [] { return 0; },
      [&] { return random() % 30 == 0 ? 480'000 : 960; },
      [&] { return static_cast<int>(random()); }};
  for (const auto& get_step : step_functions) {
    EXPECT_EQ(play_datagrams(renumber_packets(orderly, get_step)).count_frames(), 200);
    // Skipped sequence numbers look like loss.
    EXPECT_LE(play_datagrams(renumber_packets(orderly, get_step, 2)).count_frames(), 203);
  }
}

TEST(RtpReceiverTest, AStallOfTheReceiverAgesItsFramesAndLeavesNoDelay) {
  const Arrivals arrivals = send_tone({.duration = 3s});
  const Playback playback = play_datagrams(arrivals, /*stall_end_time=*/2s);
  EXPECT_EQ(playback.end_times, play_datagrams(arrivals).end_times);
  EXPECT_EQ(playback.send_times.at(149), 149 * kFrameDuration);
}

TEST(RtpReceiverTest, IgnoresCopiesAndReorderedPacketsAfterTheTalkspurt) {
  const Arrivals original = send_tone({.duration = 400ms});
  const Arrivals head(original.begin(), original.begin() + 10);
  const Arrivals tail(original.begin() + 10, original.end());
  for (const Arrivals& copies : {delay_arrivals(original, 250ms), delay_arrivals(original, 1500ms),
                                 delay_arrivals(tail, 400ms), delay_arrivals(tail, 5s)}) {
    const Playback playback = play_datagrams(join_arrivals(original, copies));
    EXPECT_EQ(playback.count_frames(), 20);
    EXPECT_EQ(playback.warning, "");
  }
  EXPECT_EQ(play_datagrams(join_arrivals(tail, delay_arrivals(head, 1s))).count_frames(), 10);
}

TEST(RtpReceiverTest, PlaysOtherAudioWithTheSameNumbersAtOnce) {
  const Playback playback = play_datagrams(join_arrivals(
      send_tone({.duration = 400ms}), send_tone({.start = 600ms, .amplitude = 0.3F})));
  EXPECT_EQ(playback.count_frames(), 80);
}

TEST(RtpReceiverTest, AcceptsAnotherPayloadTypeWithInexactTimestamps) {
  const Arrivals orderly = send_tone({.header = {.payload_type = 97}});
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    int error = 0;
    const Playback playback = play_datagrams(renumber_packets(orderly, [&] {
      const int previous_error = std::exchange(error, static_cast<int>(random() % 960));
      return 960 + error - previous_error;
    }));
    EXPECT_EQ(playback.count_frames(), 60) << seed;
    EXPECT_EQ(playback.warning, "");
  }
}

TEST(RtpReceiverTest, PlaysNoOtherCodecWhoseTimestampsFitOpus) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const RtpHeader header{.payload_type = 97};
    for (const Arrivals& arrivals :
         {send_noise(header, 50, 30ms, 240, seed), send_noise(header, 960, 10ms, 480, seed),
          send_noise(header, 80, 20ms, 960, seed)}) {
      const Playback playback = play_datagrams(arrivals);
      EXPECT_TRUE(playback.samples.empty()) << seed;
      EXPECT_THAT(playback.warning, HasSubstr("stream of Opus"));
    }
  }
}

TEST(RtpReceiverTest, WarnsIfASourceChangesItsCodec) {
  for (const std::uint8_t payload_type : {std::uint8_t{98}, kPayloadType}) {
    const Playback playback = play_datagrams(join_arrivals(
        send_tone(), send_noise({false, payload_type, 54}, 38, 20ms, 160, 1, 1200ms)));
    EXPECT_LE(playback.count_frames(), payload_type == kPayloadType ? 80 : 60);
    EXPECT_THAT(playback.warning, HasSubstr("stream of Opus"));
  }
}

TEST(RtpReceiverTest, QueuesANewSsrcBehindTheBurstOfThePreviousOne) {
  Arrivals burst = send_tone();
  for (auto& [time, datagram] : burst) time /= 4;
  const Playback playback = play_datagrams(join_arrivals(
      burst, send_tone({.header = {.payload_type = 111, .ssrc = 9}, .start = 350ms})));
  EXPECT_EQ(playback.count_frames(), 120);
  EXPECT_EQ(playback.warning, "");
}

TEST(RtpReceiverTest, KeepsTheFirstSourceWhateverTheBurstsJitterAndDurationsOfBoth) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    Arrivals first = send_tone({.duration = 2s});
    Arrivals second = send_tone({.header = {.payload_type = 111, .ssrc = 9},
                                 .start = 700ms,
                                 .packet_sample_count = seed % 2 == 0 ? 240 : 960});
    for (Arrivals* arrivals : {&first, &second}) {
      const Duration interval = (1 + random() % 200) * 1ms;
      for (auto& [time, datagram] : *arrivals) {
        time = time / interval * interval + random() % 30 * 1ms;
      }
    }
    for (auto& [time, datagram] : first) time += time > 1300ms ? 80ms : 0ms;
    EXPECT_TRUE(play_datagrams(join_arrivals(first, second)).samples ==
                play_datagrams(first).samples)
        << seed;
  }
}

TEST(RtpReceiverTest, IgnoresStunKeepalives) {
  Bytes binding_indication{0x00, 0x11, 0, 0, 0x21, 0x12, 0xa4, 0x42};
  binding_indication.resize(20);
  EXPECT_EQ(play_datagrams({{0s, binding_indication}}).warning, "");
}

TEST(RtpReceiverTest, RefusesASenderThatIsFasterThanRealTime) {
  Arrivals arrivals = send_tone({.duration = 4s});
  for (auto& [time, datagram] : arrivals) time = {};
  EXPECT_THAT(play_datagrams(arrivals).warning, HasSubstr("real time"));
}

}  // namespace
}  // namespace roamlink
