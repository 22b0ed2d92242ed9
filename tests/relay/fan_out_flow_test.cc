#include <gmock/gmock.h>

#include "hop_fixture.h"
#include "wire/fan_out_flows.h"

namespace roamlink::test {
namespace {

using ::testing::IsEmpty;

constexpr HopId kHop{7};

/// Alice sends fan-out requests with an entry for Bob, who is bound at the relay under test.
class FanOutFlowTest : public HopFixture {
 protected:
  FanOutFlowTest() {
    for (int round = 0; round < 2; ++round) {
      links_[kWifi].cookie =
          decode_as<BindResponse>(exchange_datagram(bob_.address, create_proof(kWifi)).at(0))
              .cookie;
    }
    bind_member(alice_);
    flow_.listener = bob_.request.device;
    flow_.hop = kHop;
    flow_.fields.requests_report = true;
    flow_.traffic_class = TrafficClass::kVoice;
    flow_.report_binding = alice_.get_binding_id();
  }

  Bytes create_request(ServerId listener_relay, int entry_count = 1) {
    const Bytes header = make_unique_packet(
        {.has_media = true, .connection_id = kConnection, .is_shared = true}, 16);
    const Bytes trailer = make_unique_packet({}, 16);
    flow_.set_wide_time(make_wide_hop_time(now_));
    ByteWriter writer(buffer_);
    encode_fan_out_flow_fields(flow_, writer);
    const ByteView header_bytes =
        ByteView(header).first(get_packet_header_size(PacketSpace::kRealtime));
    for (int index = 0; index < entry_count; ++index)
      encode_fan_out_flow({listener_relay, flow_, {header_bytes, {}, trailer}}, writer);
    return seal_message(FanOutRequest{.sender_serial = alice_.request.serial,
                                      .sequence = sequence_++,
                                      .body = media_,
                                      .entries = writer.get_written(),
                                      .has_flows = true},
                        alice_.keys.forwarding_key);
  }

  static Bytes find_payload(const std::vector<SentDatagram>& sent, const SocketAddress& address) {
    const auto datagram = std::ranges::find_if(
        sent, [&](const SentDatagram& each) { return each.flow.remote == address; });
    return datagram == sent.end() ? Bytes{} : datagram->payload;
  }

  FlowReport open_report(const std::vector<SentDatagram>& sent) {
    return open_flow_report(find_payload(sent, alice_.address), alice_.keys.forwarding_key, now_)
        .value();
  }

  std::uint32_t sequence_ = 0;
};

TEST_F(FanOutFlowTest, ForwardsAndReportsAnEntryForItself) {
  const Bytes request = create_request(ServerId{0});
  const std::vector<SentDatagram> sent = exchange_datagram(alice_.address, request);
  EXPECT_TRUE(is_media_packet(find_payload(sent, bob_.address)));
  EXPECT_EQ(open_report(sent).hop, kHop);
  EXPECT_FALSE(open_report(sent).is_undeliverable);
  EXPECT_THAT(exchange_datagram(alice_.address, request), IsEmpty()) << "a replay";
}

TEST_F(FanOutFlowTest, AppliesTheHandoverOfAnEntry) {
  now_ += 1s;
  flow_.handover = {.suspended_links = get_link_bit(kWifi)};
  const std::vector<SentDatagram> sent =
      exchange_datagram(alice_.address, create_request(ServerId{0}));
  for (const SentDatagram& datagram : sent) EXPECT_FALSE(is_media_packet(datagram.payload));
  EXPECT_TRUE(open_report(sent).is_undeliverable);
}

TEST_F(FanOutFlowTest, ReportOfAnotherRelayReturnsThroughTheCopyingRelay) {
  const SentDatagram passed =
      answer_relay_challenges(exchange_datagram(alice_.address, create_request(ServerId{1}))).at(0);
  // The relay under test also plays the listener's relay.
  const SocketAddress other_relay = passed.flow.remote;
  const std::vector<SentDatagram> sent = exchange_datagram(other_relay, passed.payload);
  EXPECT_TRUE(is_media_packet(find_payload(sent, bob_.address)));
  const Bytes reply = find_payload(sent, other_relay);
  EXPECT_EQ(open_report(exchange_datagram(other_relay, reply)).hop, kHop);
}

TEST_F(FanOutFlowTest, ReturnedReportIsSmallerThanItsPacket) {
  flow_.handover.reset();
  int reply_count = 0;
  for (std::size_t size = 0; size < 32; ++size) {
    now_ += 1ms;
    const Bytes packet = make_unique_packet({.has_media = true, .connection_id = kConnection});
    const Bytes datagram = seal_long_packet(ByteView(packet).first(size), alice_);
    const Bytes reply = find_payload(exchange_datagram(alice_.address, datagram), alice_.address);
    EXPECT_LT(reply.size(), datagram.size());
    reply_count += reply.empty() ? 0 : 1;
  }
  EXPECT_GT(reply_count, 0);
}

TEST_F(FanOutFlowTest, RefusesARepeatedEntry) {
  EXPECT_THAT(exchange_datagram(alice_.address, create_request(ServerId{0}, 2)), IsEmpty());
  EXPECT_EQ(relay_.get_stats().malformed_count, 1);
}

}  // namespace
}  // namespace roamlink::test
