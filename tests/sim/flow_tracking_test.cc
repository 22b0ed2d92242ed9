#include "base/random.h"
#include "crypto/hop_authentication.h"
#include "crypto/pool_map.h"
#include "sim/network/flow_tracker.h"
#include "sim/network/relay_tracker.h"
#include "sim/record/lease_checker.h"
#include "sim/record/phone_random.h"
#include "sim/test_scenario.h"
#include "sim/world/address_plan.h"
#include "wire/packet_header.h"

namespace roamlink::sim {
namespace {

constexpr DeviceId kListener{0xab00'0000'0000'0001};
constexpr ConnectionId kConnection{0x1234'5678};

/// Returns a frame packet whose tag consists of `tag_byte`.
Bytes make_frame_packet(std::uint8_t tag_byte, ConnectionId connection = kConnection) {
  Bytes packet(40, tag_byte);
  ByteWriter writer(packet);
  writer.write(0xd8, 1);
  writer.write(connection);
  return packet;
}

Bytes add_trailer(Bytes packet) {
  packet.resize(packet.size() + kHopTrailerSize, 0x55);
  return packet;
}

class FlowTrackingTest : public testing::Test {
 protected:
  Datagram send_datagram(Index server, ByteView payload, RunTime now = 1s, LinkId link = {}) {
    const SocketAddress relay =
        make_public_address({OwnerKind::kServer, server}, AddressFamily::kIpv4,
                            kServerBasePort + to_underlying(ServerPort::kRelay));
    Datagram datagram =
        *make_phone_datagram(world_, 0, {link, relay}, TrafficClass::kVoice, payload, now);
    flows_.observe_send(datagram);
    return datagram;
  }

  Datagram send_long_packet(Index server, HopId hop, ByteView packet, RunTime now = 1s,
                            LinkId link = {}) {
    const LongFlowPacket request{.listener = kListener, .hop = hop, .packet = packet};
    return send_datagram(server, seal_long_flow_packet(request, {}, buffer_, {}), now, link);
  }

  Datagram send_short_packet(Index server, FlowId flow, ByteView packet) {
    return send_datagram(server,
                         seal_short_flow_packet(kListener, flow, {}, packet, {}, buffer_, {}));
  }

  void receive_report(HopId hop, FlowId flow) {
    const ByteView report = seal_flow_report({.hop = hop, .flow = flow}, {}, {}, buffer_);
    flows_.observe_arrival({.payload = {report.begin(), report.end()}});
  }

  World world_ = build_pair_world({});
  FlowTracker flows_{world_};
  RelayTracker relay_;
  DatagramBuffer buffer_{};
};

TEST_F(FlowTrackingTest, ShortPacketHasTheOriginOfItsLongPacket) {
  const ConnectionId other_connection{7};
  const DatagramOrigin expected = send_long_packet(0, HopId{1}, make_frame_packet(1)).origin;
  send_long_packet(1, HopId{2}, make_frame_packet(2, other_connection));
  receive_report(HopId{1}, FlowId{9});
  receive_report(HopId{2}, FlowId{9});

  const DatagramOrigin origin = send_short_packet(0, FlowId{9}, make_frame_packet(3)).origin;
  EXPECT_EQ(origin.connection_id, kConnection);
  EXPECT_EQ(origin.lease_key, expected.lease_key);
  EXPECT_EQ(origin.path_kind, PathKind::kRelayed);
  EXPECT_TRUE(origin.has_media);
  EXPECT_EQ(send_short_packet(1, FlowId{9}, make_frame_packet(4)).origin.connection_id,
            other_connection);
}

TEST_F(FlowTrackingTest, ProbeIsACheckOfTheListenersConnection) {
  send_long_packet(0, HopId{1}, make_frame_packet(1));
  const Datagram probe = send_long_packet(1, HopId{2}, {});
  EXPECT_EQ(probe.origin.traffic_class, TrafficClass::kCheck);
  EXPECT_EQ(probe.origin.connection_id, kConnection);
  EXPECT_FALSE(probe.origin.has_media);
  EXPECT_EQ(relay_.begin_input(probe, 1s), 0U);
}

TEST_F(FlowTrackingTest, EveryDeliveryHasTheOriginOfTheFirstArrival) {
  const Bytes packet = make_frame_packet(1);
  relay_.begin_input(send_long_packet(0, HopId{1}, packet), 1010ms);
  const DatagramOrigin first = relay_.match_output(add_trailer(packet), 1011ms, 1010ms).value();
  EXPECT_EQ(first.connection_id, kConnection);
  EXPECT_FALSE(first.is_copy);
  EXPECT_EQ(first.relay_delivery.value().send_time, 1011ms);
  EXPECT_TRUE(relay_.end_input(1010ms).dropped.empty());

  relay_.begin_input(send_long_packet(0, HopId{2}, packet, 1001ms, LinkId{1}), 1030ms);
  const RelayTracker::Remainder remainder = relay_.end_input(1030ms);
  EXPECT_TRUE(remainder.is_duplicate);
  EXPECT_TRUE(remainder.dropped.empty());

  const DatagramOrigin repeat = relay_.match_output(add_trailer(packet), 1060ms, 1060ms).value();
  EXPECT_EQ(repeat.path_end.link, LinkId{0});
  EXPECT_TRUE(repeat.is_copy);
  EXPECT_EQ(repeat.relay_delivery.value().wait_time, 50ms);
}

TEST_F(FlowTrackingTest, MediaOfUnknownOriginStopsTheRun) {
  EXPECT_THROW(std::ignore = relay_.match_output(make_frame_packet(1), 1s, 1s), std::logic_error);
}

TEST_F(FlowTrackingTest, RefusalOfAFlowPacketExcusesNoLoss) {
  ObserverRecord observer;
  const Datagram datagram = send_long_packet(0, HopId{1}, make_frame_packet(1));
  observer.add_drop(datagram, DropCause::kNotForwarded);
  EXPECT_TRUE(observer.voice_drops.empty());
  observer.add_drop(datagram, DropCause::kLoss);
  EXPECT_EQ(observer.voice_drops.size(), 1U);
}

struct StrayPacket {
  Index server = 0;
  RunTime send_time{};
  RunTime relay_time{};
};

/// Returns the violations if `packets` for phone 1 reach phone 2, through relays that add trailers.
std::uint64_t count_stray_violations(std::initializer_list<StrayPacket> packets) {
  const World world = build_pair_world({"populations.phone.count=3"});
  RunRecord record(world);
  ObserverRecord observer;
  LeaseChecker checker(world, record, observer);
  DatagramBuffer buffer;
  const ByteView request = seal_relay_message(BindRequest{.features = kHopFeature}, {}, buffer);
  checker.observe_send({.payload = {request.begin(), request.end()}}, 0s);
  PhoneRandom random(1, 1);
  const auto connection_id = generate_random<ConnectionId>(random);
  for (const StrayPacket& packet : packets) {
    checker.observe_arrival({.origin = {.send_time = packet.send_time,
                                        .phone = 0,
                                        .server = packet.server,
                                        .path_kind = PathKind::kRelayed,
                                        .has_media = true,
                                        .connection_id = connection_id,
                                        .relay_delivery = RelayDelivery{packet.relay_time}},
                             .target_phone = 2},
                            packet.relay_time + 10ms);
  }
  return observer.violations.get_count(Check::kStrayMedia);
}

TEST(StrayMediaTest, RelayThatAddsTrailersIsTimedFromItsTransmissions) {
  EXPECT_EQ(count_stray_violations({{0, 1000ms, 1040ms}, {0, 1335ms, 1340ms}}), 0U);
  EXPECT_EQ(count_stray_violations({{0, 1000ms, 1005ms}, {0, 1250ms, 1310ms}}), 1U);
}

TEST(StrayMediaTest, LimitCountsOverAllRelays) {
  EXPECT_EQ(count_stray_violations({{0, 1000ms, 1010ms}, {1, 1300ms, 1310ms}}), 0U);
  EXPECT_EQ(count_stray_violations({{0, 1000ms, 1010ms}, {1, 1305ms, 1315ms}}), 1U);
}

}  // namespace
}  // namespace roamlink::sim
