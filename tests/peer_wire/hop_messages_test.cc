#include "wire/hop_messages.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "crypto/hop_authentication.h"
#include "crypto/random_sources.h"
#include "wire/packet_header.h"
#include "wire/peer_datagram.h"

namespace roamlink {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;

constexpr int kIterationCount = 2000;
constexpr Duration kHopTimePeriod = 65536 * kTimestampTick;
constexpr DeviceId kListener{0xa1a2a3a4a5a6a7a8};
constexpr ConnectionId kConnection{0xc1c2c3c4};

/// The generators return values that the wire represents exactly.
class HopMessagesTest : public testing::Test {
 protected:
  template <typename Value>
  Value generate_value() {
    return generate_random<Value>(random_);
  }
  int generate_below(int limit) { return generate_value<std::uint16_t>() % limit; }
  bool generate_flag() { return generate_below(2) == 1; }
  LinkId generate_link() { return static_cast<LinkId>(generate_below(kMaxLinkCount)); }
  template <typename Value>
  std::optional<Value> generate_optional(Value value) {
    return generate_flag() ? std::optional(value) : std::nullopt;
  }
  HopFields generate_fields() {
    return {generate_flag(), generate_below(8) * 20ms, make_hop_time(now_)};
  }
  Handover generate_handover() {
    return {generate_flag() ? generate_value<LinkMask>() : LinkMask{}, generate_below(255) * 4ms};
  }
  DownlinkStatus generate_status() {
    return {static_cast<float>(generate_below(251) - 50) / 200, generate_below(256) * 1ms,
            generate_below(256) * 1ms, generate_flag(), generate_flag()};
  }

  Bytes generate_frame_packet(std::size_t frame_size) {
    Bytes packet(kFramePacketOverhead + frame_size);
    random_.fill_bytes(packet);
    ByteWriter writer(packet);
    encode_packet_header({.key_phase = generate_flag(),
                          .connection_id = kConnection,
                          .is_frame_packet = true,
                          .call_bits = static_cast<std::uint8_t>(generate_below(8))},
                         writer);
    return packet;
  }

  /// Expects that `is_accepted` holds for `datagram`, and for no truncation or flipped bit of it.
  static void expect_integrity(ByteView datagram, const auto& is_accepted) {
    EXPECT_TRUE(is_accepted(datagram));
    for (std::size_t bit_index = 0; bit_index < 8 * datagram.size(); ++bit_index) {
      Bytes altered(datagram.begin(), datagram.end());
      altered[bit_index / 8] ^= 1 << bit_index % 8;
      EXPECT_FALSE(is_accepted(altered)) << bit_index;
      EXPECT_FALSE(is_accepted(datagram.first(bit_index / 8))) << bit_index;
    }
  }

  LongFlowPacket transcode_packet(const LongFlowPacket& packet) {
    return std::get<LongFlowPacket>(
        decode_hop_request(seal_long_flow_packet(packet, key_, buffer_, now_)).value());
  }

  FlowReport transcode_report(const FlowReport& report) {
    const ByteView datagram = seal_flow_report(report, make_wide_hop_time(now_), key_, buffer_);
    return open_flow_report(datagram, key_, now_).value();
  }

  SeededRandom random_{1};
  SymmetricKey key_ = generate_value<SymmetricKey>();
  DatagramBuffer buffer_{};
  TimePoint now_{1000s};
};

TEST_F(HopMessagesTest, LongFlowPacketsRoundTrip) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    now_ += generate_jitter(random_, 1h);
    const Bytes inner = generate_flag() ? generate_frame_packet(generate_below(100)) : Bytes{};
    LongFlowPacket packet{generate_value<DeviceId>(),
                          generate_value<std::uint32_t>(),
                          generate_value<HopId>(),
                          generate_fields(),
                          static_cast<TrafficClass>(generate_below(6)),
                          generate_link(),
                          generate_link(),
                          {generate_flag(), generate_flag(), generate_flag()},
                          generate_optional(generate_handover()),
                          inner};
    if (packet.options.is_copy) std::swap(packet.options.primary_link, packet.file_link);
    const ByteView datagram = seal_long_flow_packet(packet, key_, buffer_, now_);
    ASSERT_EQ(datagram.size() + (packet.handover ? 0 : kHandoverSize),
              kLongFlowHeaderSize + inner.size());
    ASSERT_TRUE(verify_relay_tag(datagram, key_));
    ASSERT_FALSE(decode_relay_message(datagram));
    ASSERT_EQ(get_shard_byte(datagram), to_underlying(packet.listener) >> 56);

    const auto decoded = std::get<LongFlowPacket>(decode_hop_request(datagram).value());
    const auto tie_fields = [](const LongFlowPacket& value) {
      return std::tie(value.listener, value.sender_serial, value.hop, value.fields,
                      value.traffic_class, value.sender_link, value.file_link, value.options,
                      value.handover);
    };
    ASSERT_EQ(tie_fields(decoded), tie_fields(packet));
    ASSERT_EQ(decoded.get_wide_time(), make_wide_hop_time(now_));
    ASSERT_THAT(decoded.packet, ElementsAreArray(inner));
  }
}

TEST_F(HopMessagesTest, ShortFlowPacketsRestoreTheFramePacket) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    now_ += generate_jitter(random_, 1s);
    const Bytes inner = generate_frame_packet(generate_below(100));
    const HopFields fields = generate_fields();
    const auto flow = generate_value<FlowId>();
    const ByteView datagram =
        seal_short_flow_packet(kListener, flow, fields, inner, key_, buffer_, now_);
    ASSERT_EQ(datagram.size(), inner.size() + kShortFlowOverhead);
    ASSERT_FALSE(decode_relay_message(datagram));
    ASSERT_EQ(get_shard_byte(datagram), 0xa1);

    const auto decoded = std::get<ShortFlowPacket>(decode_hop_request(datagram).value());
    ASSERT_EQ(decoded.flow, flow);
    ASSERT_EQ(decoded.fields, fields);
    Bytes restored(inner.size());
    ByteWriter writer(restored);
    restore_frame_packet(decoded, kConnection, writer);
    ASSERT_EQ(restored, inner);
  }
}

TEST_F(HopMessagesTest, FlowReportsRoundTripAndAreSmallerThanAnyFlowPacket) {
  const std::size_t min_packet_size =
      std::min(seal_long_flow_packet({}, key_, buffer_, now_).size(),
               kFramePacketOverhead + kShortFlowOverhead);
  const auto generate_difference = [&] {
    return generate_optional<Duration>((generate_below(255) - 127) * 500us);
  };
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    now_ += generate_jitter(random_, 1h);
    const FlowReport report{generate_value<HopId>(),
                            make_hop_time(now_),
                            generate_value<HopTime>(),
                            {generate_difference(), generate_difference()},
                            generate_value<std::uint8_t>(),
                            generate_optional(generate_status()),
                            generate_flag(),
                            generate_handover(),
                            generate_optional(generate_value<FlowId>()),
                            generate_optional(AddressDigest{generate_value<std::uint8_t>(),
                                                            generate_value<std::uint8_t>()})};
    ASSERT_EQ(transcode_report(report), report);
    ASSERT_LT(seal_flow_report(report, {}, key_, buffer_).size(), min_packet_size);
  }
}

TEST_F(HopMessagesTest, LinkReportsRoundTrip) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const LinkReport report{make_binding_id(generate_value<DeviceId>(), generate_link()),
                            generate_value<HopTime>(),
                            generate_below(256) * 1ms,
                            generate_status(),
                            generate_link(),
                            generate_link(),
                            generate_flag(),
                            generate_flag(),
                            generate_value<std::uint32_t>()};
    const ByteView datagram = seal_link_report(report, key_, buffer_);
    ASSERT_EQ(datagram.size(), 24);
    ASSERT_TRUE(verify_relay_tag(datagram, key_));
    ASSERT_EQ(std::get<LinkReport>(decode_hop_request(datagram).value()), report);
  }
}

TEST_F(HopMessagesTest, TrailerIsValidOnlyForItsLinkAndKey) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const HopTrailer trailer{generate_fields(), static_cast<std::uint8_t>(generate_below(16))};
    ByteWriter writer(buffer_);
    writer.write_bytes(generate_frame_packet(generate_below(100)));
    const ByteView datagram = append_hop_trailer(trailer, &key_, LinkId{1}, writer);
    ASSERT_EQ(open_hop_trailer(datagram, key_, LinkId{1}), trailer);
    ASSERT_FALSE(open_hop_trailer(datagram, key_, LinkId{2}));
    ASSERT_FALSE(open_hop_trailer(datagram, derive_hop_key(key_), LinkId{1}));
  }
}

TEST_F(HopMessagesTest, TrailerTagCoversTheEndOfItsPacket) {
  ByteWriter writer(buffer_);
  writer.write_bytes(Bytes(8, 0x80));
  expect_integrity(append_hop_trailer({}, &key_, LinkId{1}, writer), [&](ByteView datagram) {
    return open_hop_trailer(datagram, key_, LinkId{1}).has_value();
  });
}

TEST_F(HopMessagesTest, ShortFlowTagCoversThePacketAndItsContext) {
  const ByteView datagram = seal_short_flow_packet(kListener, FlowId{1}, {},
                                                   generate_frame_packet(20), key_, buffer_, now_);
  const WideHopTime time = make_wide_hop_time(now_);
  expect_integrity(datagram, [&](ByteView altered) {
    return decode_hop_request(altered) &&
           verify_short_flow_tag(altered, {kListener, kConnection, time}, key_);
  });
  EXPECT_FALSE(verify_short_flow_tag(datagram, {DeviceId{}, kConnection, time}, key_));
  EXPECT_FALSE(verify_short_flow_tag(datagram, {kListener, ConnectionId{}, time}, key_));
  const WideHopTime wrapped_time = make_wide_hop_time(now_ + kHopTimePeriod);
  EXPECT_FALSE(verify_short_flow_tag(datagram, {kListener, kConnection, wrapped_time}, key_));
}

TEST_F(HopMessagesTest, FlowReportIsInvalidOnceItsEchoWraps) {
  const ByteView datagram = seal_flow_report({}, make_wide_hop_time(now_), key_, buffer_);
  expect_integrity(datagram, [&](ByteView altered) {
    return open_flow_report(altered, key_, now_ + 50ms).has_value();
  });
  for (int wrap_count = 1; wrap_count < kIterationCount; ++wrap_count) {
    ASSERT_FALSE(open_flow_report(datagram, key_, now_ + wrap_count * kHopTimePeriod + 50ms));
  }
}

TEST_F(HopMessagesTest, HopTimesExpandAcrossWraps) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const TimePoint time(generate_value<std::uint32_t>() * 3L * kTimestampTick);
    const Duration age = generate_jitter(random_, kHopTimePeriod - 1ns);
    ASSERT_EQ(expand_hop_time(make_hop_time(time), time + age), time);
    const WideHopTime reference = make_wide_hop_time(time + (generate_flag() ? age : -age) / 3);
    ASSERT_EQ(widen_hop_time(make_hop_time(time), reference), make_wide_hop_time(time));
  }
}

TEST_F(HopMessagesTest, UnansweredAgeIsNeverUnderstated) {
  for (Duration age{}; age < 3s; age += 700us) {
    const Duration decoded =
        transcode_packet({.handover = Handover{0, age}}).handover->unanswered_age;
    ASSERT_GE(decoded, age);
    ASSERT_TRUE(age > 1016ms ? decoded == kExpiredUnansweredAge : decoded < age + 4ms);
  }
}

TEST_F(HopMessagesTest, ValuesBeyondTheirRangeSaturate) {
  EXPECT_EQ(transcode_packet({.fields = {.interval = 21ms}}).fields.interval, 40ms);
  EXPECT_EQ(transcode_packet({.fields = {.interval = 141ms}}).fields.interval, 0ms);
  const FlowReport report =
      transcode_report({.transit_differences = {1h, -1h}, .listener = DownlinkStatus{-7, 1h, -1h}});
  EXPECT_EQ(report.transit_differences[0], 63500us);
  EXPECT_EQ(report.transit_differences[1], -63500us);
  EXPECT_EQ(report.listener, (DownlinkStatus{-0.25F, 255ms, 0ms}));
}

TEST_F(HopMessagesTest, OversizedPacketGivesNoDatagram) {
  const Bytes inner = generate_frame_packet(kMaxDatagramSize - kFramePacketOverhead);
  EXPECT_TRUE(seal_long_flow_packet({.packet = inner}, key_, buffer_, now_).empty());
  EXPECT_TRUE(seal_short_flow_packet(kListener, {}, {}, inner, key_, buffer_, now_).empty());
  ByteWriter writer(buffer_);
  writer.write_bytes(inner);
  EXPECT_TRUE(append_hop_trailer({}, &key_, LinkId{}, writer).empty());
}

TEST(FeatureBitsTest, RoundTripInBindRequestsAndHandshakes) {
  for (const std::uint64_t features : {std::uint64_t{0}, kHopFeature, ~std::uint64_t{0}}) {
    DatagramBuffer buffer{};
    const ByteView datagram = seal_relay_message(
        BindRequest{.link = LinkId{15}, .serial = 7, .features = features, .link_rank = 3}, {},
        buffer);
    const auto request = std::get<BindRequest>(decode_relay_message(datagram).value());
    EXPECT_EQ(std::tuple(request.link, request.serial, request.features, request.link_rank),
              std::tuple(LinkId{15}, 7, features, 3));
    EXPECT_EQ(
        decode_handshake_payload(encode_handshake_payload({.features = features})).value().features,
        features);
  }
}

TEST(FeatureBitsTest, MismatchNamesTheEndToUpgrade) {
  EXPECT_THAT(describe_handshake_mismatch("bob", {}).value(), HasSubstr("upgrade that device"));
  EXPECT_FALSE(describe_handshake_mismatch("bob", {.features = ~std::uint64_t{0}}));
}

}  // namespace
}  // namespace roamlink
