#include "call/frame_packet.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "crypto/hop_authentication.h"
#include "crypto/random_sources.h"

namespace roamlink {
namespace {

using testing::ElementsAreArray;

constexpr std::uint32_t kMaxFailureCount = 1000;
constexpr std::uint32_t kTimestampRange = 1 << kTimestampBits;

class FramePacketTest : public testing::Test {
 protected:
  FramePacketTest() { random_.fill_bytes(audio_); }

  CallNumber open_call() {
    return calls_.find_call(calls_.open_call({}, now_).value())->entry.number;
  }
  int generate_below(int limit) { return generate_random<std::uint16_t>(random_) % limit; }

  /// Returns `frame_count` frames of 40 bytes, 20 ms apart.
  RealtimePayload make_payload(int frame_count = 1) {
    RealtimePayload payload{.timestamp = generate_random<std::uint32_t>(random_) % kTimestampRange};
    auto sequence = static_cast<std::uint16_t>(65533 + generate_below(6));
    for (int index = 0; index < frame_count; ++index) {
      payload.frames.push_back({.call = call_,
                                .sequence = sequence++,
                                .age = (frame_count - index) * 20ms,
                                .payload = ByteView(audio_).subspan(index, 40)});
    }
    return payload;
  }

  Bytes seal_frames(const RealtimePayload& payload) {
    const ByteView packet = seal_frame_packet(payload, speaker_, buffer_);
    return {packet.begin(), packet.end()};
  }

  tl::expected<RealtimePayload, OpenError> open_frames(ByteView packet) {
    const std::optional<PacketHeader> header = decode_packet_header(packet);
    if (!header || !header->is_frame_packet) return tl::unexpected(OpenError::kMalformed);
    return open_frame_packet(*header, packet, calls_, listener_, buffer_, now_)
        .map([](const OpenedPacket& opened) {
          return decode_realtime_payload(opened.payload).value();
        });
  }

  Bytes seal_full_packet(PacketProtector& sender) const {
    Bytes packet(get_packet_header_size(PacketSpace::kRealtime) + kAeadTagSize);
    sender.seal_packet(PacketSpace::kRealtime, false, packet, 0, now_);
    return packet;
  }

  bool deliver_full_packet(PacketProtector& sender, PacketProtector& receiver) const {
    Bytes packet = seal_full_packet(sender);
    return receiver.open_packet(decode_packet_header(packet).value(), packet, now_).has_value();
  }

  SeededRandom random_{1};
  TimePoint now_{1000s};
  TransportKeys keys_ = generate_random<TransportKeys>(random_);
  PacketProtector speaker_{keys_, ConnectionId{2}};
  PacketProtector listener_{{keys_.receive_key, keys_.send_key}, ConnectionId{1}, kMaxFailureCount};
  std::string peer_name_ = "peer";
  EventQueue events_;
  InputClock input_clock_;
  CallTable calls_{1, peer_name_, true, events_, random_, input_clock_};
  CallNumber call_ = open_call();
  Bytes audio_ = Bytes(400);
  DatagramBuffer buffer_{};
};

TEST_F(FramePacketTest, RelayedFramesHave28BytesOfOverheadInBothDirections) {
  for (const int frame_count : {1, 2, 3}) {
    const std::size_t expected_size = 28 + 40 * frame_count;
    const Bytes packet = seal_frames(make_payload(frame_count));
    DatagramBuffer uplink_buffer{};
    const ByteView uplink = seal_short_flow_packet(DeviceId{7}, FlowId{1}, {true, 20ms}, packet, {},
                                                   uplink_buffer, now_);
    EXPECT_EQ(uplink.size(), expected_size);

    DatagramBuffer downlink_buffer{};
    ByteWriter writer(downlink_buffer);
    restore_frame_packet(std::get<ShortFlowPacket>(decode_hop_request(uplink).value()),
                         ConnectionId{2}, writer);
    const ByteView downlink = append_hop_trailer({}, nullptr, LinkId{}, writer);
    EXPECT_EQ(downlink.size(), expected_size);
    EXPECT_EQ(open_frames(downlink.first(downlink.size() - kHopTrailerSize)).value().frames.size(),
              frame_count);
  }
}

TEST_F(FramePacketTest, FramesRoundTripAndNeverSeemYounger) {
  for (int iteration = 0; iteration < 5000; ++iteration) {
    RealtimePayload payload = make_payload(1 + generate_below(3));
    for (VoiceFrame& frame : payload.frames) {
      frame.age += generate_below(iteration % 2 == 0 ? 7 : 80) * kTimestampTick;
      if (generate_below(4) == 0) frame.payload = ByteView(audio_).first(generate_below(400));
    }
    payload.frames.front().has_no_predecessor = generate_below(2) == 0;
    payload.frames.back().ends_talkspurt = generate_below(2) == 0;
    ASSERT_TRUE(fits_frame_packet(payload));

    const RealtimePayload opened = open_frames(seal_frames(payload)).value();
    ASSERT_EQ(opened.frames.size(), payload.frames.size());
    ASSERT_EQ(opened.frames.back().age, 0ms);
    const Duration shift =
        (payload.timestamp - opened.timestamp) % kTimestampRange * kTimestampTick;
    for (std::size_t index = 0; index < payload.frames.size(); ++index) {
      const VoiceFrame& sent = payload.frames[index];
      const VoiceFrame& received = opened.frames[index];
      ASSERT_EQ(std::tie(received.call, received.sequence, received.ends_talkspurt,
                         received.has_no_predecessor),
                std::tie(sent.call, sent.sequence, sent.ends_talkspurt, sent.has_no_predecessor));
      ASSERT_THAT(received.payload, ElementsAreArray(sent.payload));
      ASSERT_GE(received.age + shift, sent.age);
      ASSERT_LE(received.age + shift, sent.age + (index == 0 ? 0ms : 2ms));
    }
  }
}

TEST_F(FramePacketTest, FramesThatItCannotRepresentDoNotFit) {
  const auto fits_after_edit = [&](void (*edit_payload)(RealtimePayload&)) {
    RealtimePayload payload = make_payload(2);
    edit_payload(payload);
    return fits_frame_packet(payload);
  };
  EXPECT_FALSE(fits_frame_packet(make_payload(0)));
  EXPECT_FALSE(fits_frame_packet(make_payload(4)));
  EXPECT_FALSE(fits_after_edit([](auto& payload) { payload.has_full_sequences = true; }));
  EXPECT_FALSE(fits_after_edit([](auto& payload) { payload.frames[0].ends_talkspurt = true; }));
  EXPECT_FALSE(fits_after_edit([](auto& payload) { payload.frames[0].age = 17s; }));
  EXPECT_FALSE(fits_after_edit([](auto& payload) { payload.frames[1].age = 1s; }));
  EXPECT_FALSE(fits_after_edit([](auto& payload) { payload.frames[1].call = CallNumber{99}; }));
  EXPECT_FALSE(fits_after_edit([](auto& payload) { payload.frames[1].has_no_predecessor = true; }));
  EXPECT_FALSE(fits_after_edit([](auto& payload) { payload.frames[1].is_fallback = true; }));
  EXPECT_FALSE(fits_after_edit([](auto& payload) { ++payload.frames[1].sequence; }));
}

TEST_F(FramePacketTest, RejectsCorruptionTruncationAndReplay) {
  const Bytes packet = seal_frames(make_payload());
  for (std::size_t bit_index = 0; bit_index < 8 * packet.size(); ++bit_index) {
    listener_ = PacketProtector({keys_.receive_key, keys_.send_key}, ConnectionId{1});
    Bytes altered = packet;
    altered[bit_index / 8] ^= 1 << bit_index % 8;
    ASSERT_FALSE(open_frames(altered)) << bit_index;
    ASSERT_FALSE(open_frames(ByteView(packet).first(bit_index / 8))) << bit_index;
    ASSERT_TRUE(open_frames(packet));
    ASSERT_EQ(open_frames(packet).error(), OpenError::kReplayed);
  }
}

TEST_F(FramePacketTest, FrameEntersOnlyItsOwnCallAmongThoseWithTheSameCallBits) {
  call_ = CallNumber{to_underlying(call_) + 8};
  const Bytes packet = seal_frames(make_payload());
  EXPECT_EQ(open_frames(packet).error(), OpenError::kUnauthenticated);
  while (open_call() != call_) {
  }
  EXPECT_EQ(open_frames(packet).value().frames.front().call, call_);
}

TEST_F(FramePacketTest, PacketThatWasOvertakenLongAgoIsRejected) {
  const Bytes delayed = seal_frames(make_payload());
  for (int count = 0; count < 3; ++count, now_ += 10s)
    ASSERT_TRUE(deliver_full_packet(speaker_, listener_));
  EXPECT_FALSE(open_frames(delayed));
}

TEST_F(FramePacketTest, FramesSurviveKeyUpdatesAndAdvanceNoKey) {
  for (std::uint32_t generation = 0; generation < 4; ++generation) {
    ASSERT_TRUE(deliver_full_packet(speaker_, listener_));
    ASSERT_TRUE(deliver_full_packet(listener_, speaker_));
    ASSERT_TRUE(open_frames(seal_frames(make_payload())));
    now_ += PacketProtector::kKeyUpdateInterval;
    const Bytes delayed = seal_frames(make_payload());
    seal_full_packet(speaker_);  // Starts the update, and is lost.
    ASSERT_EQ(speaker_.get_send_generation(), generation + 1);
    EXPECT_TRUE(open_frames(seal_frames(make_payload())));
    EXPECT_EQ(listener_.get_send_generation(), generation);

    ASSERT_TRUE(deliver_full_packet(speaker_, listener_));
    EXPECT_EQ(listener_.get_send_generation(), generation + 1);
    EXPECT_TRUE(open_frames(delayed));
  }
}

TEST_F(FramePacketTest, RefusalIsAnnouncedWhileFramePacketsStillOpen) {
  EXPECT_FALSE(speaker_.announces_frame_refusal());
  EXPECT_TRUE(listener_.announces_frame_refusal());
  EXPECT_TRUE(open_frames(seal_frames(make_payload())));
}

TEST_F(FramePacketTest, FailureLimitEndsFramePacketsButNotFullPackets) {
  const Bytes first = seal_frames(make_payload());
  ASSERT_TRUE(open_frames(first));
  for (std::uint32_t count = 0; count < kMaxFailureCount; ++count) {
    ASSERT_FALSE(open_frames(first));  // A replay is not a failure.
    ASSERT_FALSE(listener_.refuses_frame_packets());
    Bytes packet = seal_frames(make_payload());
    packet.back() ^= 1;
    ASSERT_FALSE(open_frames(packet));
  }
  EXPECT_TRUE(listener_.refuses_frame_packets());
  EXPECT_FALSE(open_frames(seal_frames(make_payload())));
  EXPECT_TRUE(deliver_full_packet(speaker_, listener_));
  EXPECT_TRUE(listener_.refuses_frame_packets());
}

}  // namespace
}  // namespace roamlink
