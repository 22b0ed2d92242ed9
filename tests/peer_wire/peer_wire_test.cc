#include <gmock/gmock.h>

#include <array>

#include "base/time_util.h"
#include "crypto/primitives.h"
#include "support/test_fleet.h"
#include "wire/call_list.h"
#include "wire/packet_header.h"
#include "wire/peer_datagram.h"
#include "wire/realtime_payload.h"

namespace roamlink {
namespace {

using test::parse_address;
using ::testing::ElementsAreArray;

Bytes encode_payload(const RealtimePayload& payload) {
  std::array<std::uint8_t, kMaxDatagramSize> buffer{};
  ByteWriter writer(buffer);
  encode_realtime_payload(payload, writer);
  return {writer.get_written().begin(), writer.get_written().end()};
}

LinkCandidates make_full_link(std::uint8_t id) {
  return {.id = LinkId{id},
          .kind = LinkKind::kCellular,
          .is_metered = true,
          .is_dependent = true,
          .has_symmetric_nat = true,
          .pool_delay = 300ms,
          .host_addresses = {parse_address("10.0.0.1:9"), parse_address("[2001:db8::1]:9")},
          .reflexive_addresses = {parse_address("[2001:db8::1]:9"), parse_address("192.0.2.1:7")},
          .bindings = {{ServerId{1}}, {ServerId{999}, decltype(RelayBinding::extra_delay){5}}}};
}

TEST(RealtimePayloadTest, VoicePacketAddsAtMost32Bytes) {
  const Bytes audio(80);
  const RealtimePayload payload{.requests_feedback = true,
                                .frames = {{.call = CallNumber{3}, .age = 90ms, .payload = audio}}};
  EXPECT_LE(get_packet_header_size(PacketSpace::kRealtime) + encode_payload(payload).size() +
                kAeadTagSize - audio.size(),
            32);
}

TEST(RealtimePayloadTest, RoundTripsEveryFieldAndRejectsTruncation) {
  const Bytes blob{1, 2, 3};
  const ClockReport report{{ClockSource::kReference, 0xffffff, 250us, 0ms, 0ms},
                           {make_clock_source(ServerId{65535}), 0, 1h, 1h, 1h}};
  const ListenerStatus status{{-0.25F, 255ms, 17ms, true, true}, 0x8001};
  const Bytes encoded =
      encode_payload({.sender_link = LinkId{15},
                      .timestamp = 0xfffff,
                      .is_urgent = true,
                      .requests_clock_report = true,
                      .refuses_frame_packets = true,
                      .clock_epoch = UINT64_MAX,
                      .link_asymmetry = {85ms, 65535ms},
                      .clock_report = report,
                      .challenge = ChallengeToken{7},
                      .responses = {{ChallengeToken{8}, 255ms}},
                      .feedback = Feedback{65535, 0x0fffffff, {{200, 17ms}}, {}, {}, status, 255ms},
                      .acknowledgement = StateAcknowledgement{300, 1},
                      .candidate_set = blob,
                      .call_list = blob,
                      .frames = {{CallNumber{900}, 65535, true, true, 2s, blob}, {.sequence = 1}}});
  const std::optional<RealtimePayload> decoded = decode_realtime_payload(encoded);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode_payload(*decoded), encoded);
  EXPECT_GE(estimate_encoded_size(*decoded), encoded.size());
  EXPECT_EQ(decoded->sender_link, LinkId{15});
  EXPECT_EQ(decoded->feedback->arrivals[0].age, 17ms);
  EXPECT_EQ(decoded->feedback->link_status, status);
  EXPECT_EQ(decoded->feedback->packing_slack, 255ms);
  EXPECT_TRUE(decoded->refuses_frame_packets);
  EXPECT_EQ(decoded->clock_epoch, UINT64_MAX);
  EXPECT_EQ(decoded->link_asymmetry, (LinkAsymmetry{85ms, 65535ms}));
  EXPECT_EQ(decoded->clock_report, report);
  EXPECT_TRUE(decoded->requests_clock_report);
  EXPECT_EQ(decoded->frames[0].age, 2s);
  EXPECT_THAT(decoded->frames[0].payload, ElementsAreArray(blob));
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_realtime_payload(ByteView(encoded).first(size))) << size;
  }
}

TEST(ServerTimeTest, RoundsTheErrorUpAndOmitsALargeOne) {
  const auto transcode_time = [](const ServerTime& time) {
    std::array<std::uint8_t, 7> buffer{};
    ByteWriter writer(buffer);
    encode_server_time(time, writer);
    ByteReader reader(buffer);
    const ServerTime decoded = decode_server_time(reader);
    EXPECT_TRUE(reader.is_complete());
    return decoded;
  };
  constexpr Duration kTime = 1'800'000'000s;
  EXPECT_EQ(transcode_time({kTime + 249us, 1us}), (ServerTime{kTime, 250us}));
  EXPECT_EQ(transcode_time({kTime, 64ms}), ServerTime{kTime});
  EXPECT_EQ(transcode_time({kTime}), ServerTime{kTime});
}

TEST(CandidateSetTest, RoundTrips) {
  const CandidateSet set{70'000, {make_full_link(15), {.id = LinkId{2}, .is_silent = true}}};
  const std::optional<CandidateSet> decoded = decode_candidate_set(encode_candidate_set(set));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->version, set.version);
  EXPECT_EQ(decoded->links, set.links);
}

TEST(CandidateSetTest, ListOfAnySizeGivesDecodableSet) {
  for (std::size_t size = 0; size < 6; ++size) {
    LinkCandidates link;
    link.host_addresses.resize(size, parse_address("10.0.0.1:9"));
    link.reflexive_addresses.resize(size, parse_address("192.0.2.1:9"));
    link.bindings.resize(size);
    const std::optional<CandidateSet> decoded =
        decode_candidate_set(encode_candidate_set({1, {link}}));
    ASSERT_TRUE(decoded) << size;
    EXPECT_EQ(decoded->links.at(0).bindings.size(), std::min<std::size_t>(size, 3));
  }
}

TEST(CandidateSetTest, OmitsLinksBeyondSizeLimit) {
  CandidateSet set;
  for (std::uint8_t id = 0; id < kMaxLinkCount; ++id) set.links.push_back(make_full_link(id));
  const Bytes encoded = encode_candidate_set(set);
  EXPECT_LE(encoded.size(), kMaxCandidateSetSize);
  EXPECT_EQ(decode_candidate_set(encoded).value().links.size(), 14);
}

TEST(CandidateSetTest, RejectsRepeatedLinkAndUnknownFormat) {
  EXPECT_FALSE(
      decode_candidate_set(encode_candidate_set({1, {make_full_link(1), make_full_link(1)}})));
  EXPECT_FALSE(decode_candidate_set(Bytes{3, 0}));
}

TEST(CandidateSetTest, DecodesAStoredSetOfFormat1) {
  const Bytes encoded{1, 7, 0x12, 0x11, 30, 4, 10, 0, 0, 2, 0x0f, 0xa0, 5, 1, 2, 3, 4, 5, 6};
  const LinkCandidates link = decode_candidate_set(encoded).value().links.at(0);
  EXPECT_EQ(link.host_addresses.at(0).to_string(), "10.0.0.2:4000");
  ASSERT_EQ(link.bindings.size(), 1);
  EXPECT_EQ(link.bindings[0], RelayBinding{ServerId{5}});
}

TEST(CallListTest, RoundTripsAndRejectsDeadlineOutOfRange) {
  CallList list{5, 3, 2, {{CallNumber{2}, 1, {800ms, "opus"}}}};
  const CallList decoded = decode_call_list(encode_call_list(list)).value();
  EXPECT_EQ(decoded.peer_number_limit, 2);
  EXPECT_EQ(decoded.calls.at(0).options.deadline, 800ms);
  EXPECT_EQ(decoded.calls.at(0).options.label, "opus");
  list.calls[0].options.deadline = 1h;
  EXPECT_FALSE(decode_call_list(encode_call_list(list)));
}

TEST(PeerDatagramTest, RejectsOtherWireVersion) {
  Bytes encoded = encode_peer_datagram(HandshakeInitiation{1, Bytes{9}});
  EXPECT_TRUE(decode_peer_datagram(encoded));
  ++encoded[1];
  EXPECT_FALSE(decode_peer_datagram(encoded));
}

}  // namespace
}  // namespace roamlink
