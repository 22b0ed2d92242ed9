#include <gmock/gmock.h>

#include "hop_fixture.h"

namespace roamlink::test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using ::testing::UnorderedElementsAre;

/// The relay's output for one input.
struct HopOutput {
  std::vector<LinkId> links;  ///< Of each packet with a valid trailer.
  std::vector<Bytes> packets;
  std::vector<LinkId> proof_requests;
  std::optional<FlowReport> report;
};

class HopTest : public HopFixture {
 protected:
  HopTest() {
    bind_link(kWifi);
    bind_link(kCellular);
  }

  void bind_link(LinkId link) {
    links_[link].cookie = AddressCookie::kNone;
    prove_link(link);
    prove_link(link);
  }

  HopOutput send_datagram(const SocketAddress& source, ByteView datagram) {
    HopOutput output;
    for (const SentDatagram& sent : exchange_datagram(source, datagram)) {
      if (sent.flow.remote == alice_.address) {
        output.report = open_flow_report(sent.payload, alice_.keys.forwarding_key, now_).value();
      }
      for (auto& [id, link] : links_) {
        if (sent.flow.remote == link.address) receive_datagram(id, sent.payload, output);
      }
    }
    return output;
  }

  void receive_datagram(LinkId id, ByteView datagram, HopOutput& output) {
    ListenerLink& link = links_[id];
    if (const std::optional<RelayMessage> message = decode_relay_message(datagram)) {
      if (const auto* request = std::get_if<ProofRequest>(&*message)) {
        link.cookie = request->cookie;
        output.proof_requests.push_back(id);
      } else {
        link.cookie = std::get<BindResponse>(*message).cookie;
      }
      return;
    }
    link.trailer = open_hop_trailer(datagram, bob_.hop_key, id).value();
    link.trailer_time = now_;
    output.links.push_back(id);
    output.packets.push_back(copy_bytes(datagram.first(datagram.size() - kHopTrailerSize)));
  }

  HopOutput send_packet(ByteView packet) {
    return send_datagram(alice_.address, seal_long_packet(packet, alice_));
  }

  /// Sends the next packet of a talkspurt, 20 ms later.
  HopOutput send_voice() {
    now_ += 20ms;
    return send_packet(make_voice());
  }

  HopOutput send_forward_request(std::variant<BindingId, DeviceId> destination, ByteView packet) {
    return send_datagram(
        alice_.address,
        seal_message(ForwardRequest{TrafficClass::kVoice, destination, alice_.request.serial,
                                    packet, needs_recent_proof_},
                     alice_.keys.forwarding_key));
  }

  HopOutput prove_link(LinkId link) {
    return send_datagram(links_[link].address, create_proof(link));
  }

  HopOutput report_link(LinkId link) {
    return send_datagram(links_[link].address, create_link_report(link));
  }

  /// Starts a talkspurt whose first packet both links answer.
  void confirm_links() {
    send_voice();
    report_link(kWifi);
    report_link(kCellular);
  }

  FlowId open_short_flow() {
    flow_.fields.requests_report = true;
    return send_voice().report.value().flow.value();
  }

  [[nodiscard]] BindingId get_binding_id(LinkId link) const {
    return make_binding_id(bob_.request.device, link);
  }
};

TEST_F(HopTest, AnswersABindWithTheFeaturesThatBothList) {
  bob_.request.features = kHopFeature | 0x40;
  const auto sent = exchange_datagram(links_[kWifi].address, create_proof(kWifi));
  EXPECT_EQ(decode_as<BindResponse>(sent.at(0)).features, kHopFeature);
}

TEST_F(HopTest, StartsOnTheTwoBestLinksAndKeepsToThePreferredOneAfterAReport) {
  bind_link(kTunnel);
  const Bytes packet = make_voice();
  const HopOutput output = send_packet(packet);
  EXPECT_THAT(output.links, UnorderedElementsAre(kWifi, kCellular));
  EXPECT_THAT(output.packets, ElementsAre(packet, packet));
  EXPECT_EQ(links_[kWifi].trailer->fields, (HopFields{true, 20ms, make_hop_time(now_)}));
  report_link(kWifi);
  EXPECT_THAT(send_voice().links, ElementsAre(kWifi));
  EXPECT_FALSE(links_[kWifi].trailer->fields.requests_report);
}

TEST_F(HopTest, AsksForAProofInsteadOfReportingAQueueThatTheRoundTripContradicts) {
  confirm_links();
  send_voice();
  report_.status.queue_delay = 100ms;
  EXPECT_THAT(report_link(kWifi).proof_requests, ElementsAre(kWifi));
  flow_.fields.requests_report = true;
  EXPECT_EQ(send_voice().report.value().listener.value().queue_delay, 0ms);

  links_[kWifi].trailer_time = now_ += 100ms;
  EXPECT_THAT(report_link(kWifi).proof_requests, IsEmpty());
  EXPECT_EQ(send_voice().report.value().listener.value().queue_delay, 100ms);
}

TEST_F(HopTest, GatewayLinkSharesTheUnansweredTimeOfTheOtherLinks) {
  links_[kFirstGatewayLinkId] = {parse_address("203.0.113.7:5000"), LinkRank::kLastResort};
  bind_link(kFirstGatewayLinkId);
  confirm_links();
  const TimePoint answer_time = now_;
  TimePoint last_media_time = kDistantPast;
  while (now_ < answer_time + 2s) {
    if (!send_voice().links.empty()) last_media_time = now_;
  }
  EXPECT_LE(last_media_time - (answer_time + 20ms), 300ms);

  prove_link(kFirstGatewayLinkId);
  EXPECT_THAT(send_voice().links, ElementsAre(kFirstGatewayLinkId));
}

TEST_F(HopTest, StartsOnBothLinksAgainAfterAShortPause) {
  confirm_links();
  flow_.fields.interval = {};
  EXPECT_THAT(send_voice().links, ElementsAre(kWifi));
  report_link(kWifi);
  now_ += 60ms;
  flow_.fields.interval = 20ms;
  EXPECT_THAT(send_voice().links, SizeIs(2));
  report_link(kCellular);
  EXPECT_THAT(send_voice().links, SizeIs(2));
  report_link(kWifi);
  EXPECT_THAT(send_voice().links, ElementsAre(kWifi));
}

TEST_F(HopTest, TriesALastResortOnceTheBetterLinksAreUnanswered) {
  bind_link(kTunnel);
  for (int count = 0; count < 5; ++count) EXPECT_THAT(send_voice().links, SizeIs(2));
  EXPECT_THAT(send_voice().links, UnorderedElementsAre(kWifi, kCellular, kTunnel));
}

TEST_F(HopTest, PrefersTheLinkThatClaimedTheRankLast) {
  confirm_links();
  now_ += 1ms;
  links_[kCellular].rank = LinkRank::kPreferred;
  prove_link(kCellular);
  EXPECT_THAT(send_voice().links, ElementsAre(kCellular));
}

TEST_F(HopTest, CopiesToTheStandbyIfItTakesCopiesOrTheCallIsAnEmergency) {
  confirm_links();
  flow_.options = {.is_emergency = true};
  EXPECT_THAT(send_voice().links, UnorderedElementsAre(kWifi, kCellular));
  flow_.options = {.is_copy = true, .primary_link = kWifi};
  EXPECT_THAT(send_voice().links, ElementsAre(kCellular));
  flow_.options = {.is_copy = true, .primary_link = kCellular};
  EXPECT_THAT(send_voice().links, ElementsAre(kWifi));
  flow_.options = {};
  report_.status.has_copy_standby = true;
  report_link(kWifi);
  EXPECT_THAT(send_voice().links, UnorderedElementsAre(kWifi, kCellular));
  EXPECT_THAT(send_forward_request(get_binding_id(kTunnel), check_).links, ElementsAre(kWifi));
}

TEST_F(HopTest, ACopyAvoidsTheLinkOfItsPrimaryAlsoAtTheStart) {
  flow_.options = {.is_copy = true, .primary_link = kCellular};
  EXPECT_THAT(send_voice().links, ElementsAre(kWifi));
}

TEST_F(HopTest, RetransmitsOnceWhatFollowedTheEchoOfAnOverdueReport) {
  confirm_links();
  send_voice();
  const ListenerLink last_received = links_[kWifi];
  const Bytes first_lost = send_voice().packets.at(0);
  const Bytes second_lost = send_voice().packets.at(0);
  links_[kWifi] = last_received;
  const auto report_overdue = [&] {
    return send_datagram(links_[kCellular].address, create_link_report(kWifi, true, true));
  };

  const HopOutput output = report_overdue();
  EXPECT_THAT(output.links, ElementsAre(kCellular, kCellular));
  EXPECT_THAT(output.packets, ElementsAre(first_lost, second_lost));
  now_ += 20ms;
  EXPECT_THAT(report_overdue().links, IsEmpty());
  EXPECT_EQ(relay_.get_stats().retransmitted_count, 2);

  report_link(kCellular);
  EXPECT_THAT(send_voice().links, UnorderedElementsAre(kWifi, kCellular));
  report_link(kWifi);
  EXPECT_THAT(send_voice().links, ElementsAre(kWifi));
}

TEST_F(HopTest, RemovesTheDuplicatesOfOneSpeakerOnly) {
  confirm_links();
  const Bytes packet = make_voice();
  const Member carol = create_member("carol", "198.51.100.3:1000");
  EXPECT_THAT(send_datagram(carol.address, seal_long_packet(packet, carol)).links, SizeIs(1));
  EXPECT_THAT(send_packet(packet).links, SizeIs(1));
  flow_.hop = HopId{1};
  flow_.fields.requests_report = true;
  now_ += 50ms;
  const HopOutput output = send_packet(packet);
  EXPECT_THAT(output.links, IsEmpty());
  EXPECT_EQ(output.report.value().hop, HopId{1});
}

TEST_F(HopTest, StopsAfter300MsWithoutAnAnswerAndResumesWithAProof) {
  confirm_links();
  const TimePoint first_time = now_ + 20ms;
  int standby_packet_count = 0;
  int proof_request_count = 0;
  for (HopOutput output = send_voice(); std::ranges::count(output.links, kWifi) == 1;
       output = send_voice()) {
    standby_packet_count += static_cast<int>(std::ranges::count(output.links, kCellular));
    proof_request_count += static_cast<int>(std::ranges::count(output.proof_requests, kWifi));
  }
  EXPECT_EQ(now_ - first_time, 300ms);
  EXPECT_GT(standby_packet_count, 0);
  EXPECT_EQ(proof_request_count, 1);

  flow_.fields.requests_report = true;
  while (!send_voice().links.empty()) ASSERT_LT(now_ - first_time, 600ms);
  const FlowReport report = send_voice().report.value();
  EXPECT_TRUE(report.is_undeliverable);
  EXPECT_EQ(report.unanswered.suspended_links, get_link_bit(kWifi) | get_link_bit(kCellular));
  EXPECT_THAT(prove_link(kWifi).links, ElementsAre(kWifi, kWifi));
}

TEST_F(HopTest, ReportsUnansweredMediaToAFormerAddressFor5S) {
  confirm_links();
  flow_.fields.requests_report = true;
  const auto move_link = [&] {
    links_[kWifi].address = links_[kWifi].address.with_port(links_[kWifi].address.get_port() + 1);
    bind_link(kWifi);
  };
  const auto is_reported = [&] {
    return (send_packet({}).report.value().unanswered.suspended_links & get_link_bit(kWifi)) != 0;
  };
  move_link();
  EXPECT_FALSE(is_reported()) << "all media to the former address was answered";

  ASSERT_THAT(send_voice().links, testing::Contains(kWifi));
  now_ += 10ms;
  move_link();
  EXPECT_THAT(send_voice().links, testing::Contains(kWifi));
  report_link(kWifi);
  now_ += 4900ms;
  EXPECT_TRUE(is_reported());
  now_ += 100ms;
  EXPECT_FALSE(is_reported());
}

TEST_F(HopTest, ALongTimeoutNeedsALongRoundTripAndTheSpeakersConsent) {
  const auto measure_media_time = [&](Duration stated_rtt, Duration rtt, bool allows_long_timeout) {
    now_ += 20s;
    links_[kWifi].address = links_[kWifi].address.with_port(links_[kWifi].address.get_port() + 1);
    bob_.request.base_rtt = stated_rtt;
    bind_link(kWifi);
    flow_.options.allows_long_timeout = allows_long_timeout;
    send_voice();
    const Bytes report = create_link_report(kWifi);
    now_ += rtt;
    send_datagram(links_[kWifi].address, report);
    const TimePoint start_time = now_ + 20ms;
    while (!send_voice().links.empty()) {
    }
    return now_ - start_time;
  };
  EXPECT_EQ(measure_media_time(200ms, 200ms, true), 300ms);
  EXPECT_EQ(measure_media_time(400ms, 400ms, false), 300ms);
  EXPECT_EQ(measure_media_time(400ms, 400ms, true), 1100ms);
  // The lesser of `stated_rtt` and the relay's own sample counts.
  EXPECT_EQ(measure_media_time(200ms, 400ms, true), 300ms);
  EXPECT_EQ(measure_media_time(400ms, 200ms, true), 300ms);
  EXPECT_EQ(measure_media_time(600ms, 400ms, true), 1100ms);
}

TEST_F(HopTest, APacketExpiresInTheSendQueueWithItsPermission) {
  send_voice();
  now_ += 290ms;
  relay_.handle_datagram({alice_.address, local_address_}, seal_long_packet(make_voice(), alice_),
                         now_);
  now_ += 11ms;
  for (const SentDatagram& sent : poll_datagrams()) EXPECT_FALSE(is_media_packet(sent.payload));
  EXPECT_EQ(relay_.get_stats().expired_count, 2);
}

TEST_F(HopTest, AHandoverSuspendsALinkForItsFlowUntilTheLinkAnswers) {
  now_ += 1s;
  flow_.handover = {.suspended_links = get_link_bit(kWifi)};
  flow_.fields.requests_report = true;
  const HopOutput output = send_voice();
  EXPECT_THAT(output.links, ElementsAre(kCellular));
  EXPECT_THAT(output.proof_requests, ElementsAre(kWifi));
  EXPECT_EQ(output.report.value().unanswered.suspended_links, 0);  // Excludes the handover.

  flow_.handover.reset();
  EXPECT_THAT(send_voice().links, ElementsAre(kCellular));
  flow_.hop = HopId{1};
  EXPECT_THAT(send_voice().links, SizeIs(2));
  flow_.hop = HopId{0};
  prove_link(kWifi);
  flow_.handover = {.suspended_links = get_link_bit(kWifi)};
  EXPECT_THAT(send_voice().links, SizeIs(2));
}

TEST_F(HopTest, AnAnswerInThePauseOfAHandoverEndsIt) {
  confirm_links();
  now_ += 1s;
  flow_.handover = {.unanswered_age = 3s, .pause = 900ms};
  EXPECT_THAT(send_voice().links, IsEmpty());
  flow_.hop = HopId{1};
  flow_.handover->pause = 1200ms;
  EXPECT_THAT(send_voice().links, SizeIs(2));
}

TEST_F(HopTest, AProbeCausesAProofOnlyIfNoReportWillAnswer) {
  confirm_links();
  send_voice();
  now_ += 270ms;
  EXPECT_THAT(send_packet({}).proof_requests, IsEmpty());
  report_link(kWifi);
  now_ += 10ms;
  flow_.handover = {.unanswered_age = 280ms};
  EXPECT_THAT(send_packet({}).proof_requests, ElementsAre(kWifi));
}

TEST_F(HopTest, AnIdleStandbyIsProvenBeforeAHandoverSuspendsIt) {
  confirm_links();
  flow_.handover = {.unanswered_age = 20ms};
  HopOutput output;
  const TimePoint start_time = now_;
  while (output.proof_requests.empty() && now_ - start_time < 500ms) {
    output = send_voice();
    ASSERT_THAT(output.links, ElementsAre(kWifi));
    flow_.handover.reset();
    report_link(kWifi);
  }

  EXPECT_THAT(output.proof_requests, ElementsAre(kCellular));
  EXPECT_LT(now_ - start_time, HopLink::kUnansweredTimeout);
}

TEST_F(HopTest, AnOvertakenHandoverDoesNotReplaceANewerOne) {
  now_ += 1s;
  flow_.handover = {.unanswered_age = 4ms};
  const Bytes overtaken = seal_long_packet({}, alice_);
  flow_.handover = {.unanswered_age = 2s};
  EXPECT_THAT(send_voice().links, IsEmpty());
  send_datagram(alice_.address, overtaken);
  flow_.handover.reset();
  EXPECT_THAT(send_voice().links, IsEmpty());
}

TEST_F(HopTest, ARequestForARecentProofIsAHandoverOfEveryLink) {
  now_ += 1s;
  needs_recent_proof_ = true;
  const Bytes packet = make_voice();
  const HopOutput output = send_forward_request(get_binding_id(kWifi), packet);
  EXPECT_THAT(output.links, IsEmpty());
  EXPECT_THAT(output.proof_requests, UnorderedElementsAre(kWifi, kCellular));
  now_ += 30ms;
  EXPECT_THAT(prove_link(kCellular).packets, ElementsAre(packet));
}

TEST_F(HopTest, AnnouncesTheLongestRecentSpacingOfAFanOut) {
  std::vector<Duration> intervals;
  for (const Duration spacing : {0ms, 43ms, 3ms, 38ms}) {
    now_ += spacing;
    send_forward_request(get_binding_id(kTunnel), make_voice());
    intervals.push_back(links_[kWifi].trailer->fields.interval);
  }
  EXPECT_THAT(intervals, ElementsAre(0ms, 40ms, 40ms, 40ms));
}

TEST_F(HopTest, SendsAFileToItsLinkAndAnAddressedPacketToAll) {
  confirm_links();
  flow_ = {.traffic_class = TrafficClass::kFile, .file_link = kCellular};
  const Bytes file = make_unique_packet({.has_media = true, .space = PacketSpace::kFirstFile});
  EXPECT_THAT(send_packet(file).links, ElementsAre(kCellular));

  flow_.file_link = kTunnel;
  flow_.fields.requests_report = true;
  EXPECT_TRUE(send_packet(file).report.value().is_undeliverable);
  EXPECT_THAT(prove_link(kWifi).links, IsEmpty());
  prove_link(kTunnel);
  EXPECT_THAT(prove_link(kTunnel).packets, ElementsAre(file));
  EXPECT_THAT(send_forward_request(bob_.request.device, check_).links,
              UnorderedElementsAre(kWifi, kCellular, kTunnel));
}

TEST_F(HopTest, HoldsTheFirstFramesUntilTheirRouteIsRegistered) {
  const Bytes packet = make_voice(kOtherConnection);
  EXPECT_THAT(send_packet(packet).links, IsEmpty());
  now_ += 40ms;
  update_routes(bob_, {.added = {{kOtherConnection}}});
  EXPECT_THAT(prove_link(kWifi).packets, ElementsAre(packet));
}

TEST_F(HopTest, RestoresAShortPacketAndForgetsItsFlow) {
  confirm_links();
  const FlowId id = open_short_flow();
  const Bytes packet = make_voice();
  Bytes datagram = seal_short_packet(packet, id);
  const HopOutput output = send_datagram(alice_.address, datagram);
  EXPECT_THAT(output.packets, ElementsAre(packet));
  EXPECT_EQ(output.report.value().packet_count, 3);

  datagram[10] ^= 1;
  EXPECT_THAT(exchange_datagram(alice_.address, datagram), IsEmpty());
  EXPECT_EQ(relay_.get_stats().unauthenticated_count, 1);
  now_ += 2001ms;
  EXPECT_THAT(exchange_datagram(alice_.address, seal_short_packet(make_voice(), id)), IsEmpty());
}

TEST_F(HopTest, ARevocationEndsTheSpeakersFlows) {
  const FlowId id = open_short_flow();
  revoke_member(alice_);
  EXPECT_THAT(exchange_datagram(alice_.address, seal_short_packet(make_voice(), id)), IsEmpty());
}

TEST_F(HopTest, ReportsTheReceiveTimeAndNeitherItsBoundNorTheProcessingTime) {
  flow_.fields.requests_report = true;
  const Bytes packet = seal_long_packet({}, alice_);
  const TimePoint receive_time = now_ + 10ms;
  now_ += 40ms;
  relay_.handle_datagram({alice_.address, local_address_}, packet, now_, 40ms, receive_time);
  const Bytes report = poll_datagrams().back().payload;
  EXPECT_EQ(open_flow_report(report, alice_.keys.forwarding_key, now_).value().arrival,
            make_hop_time(receive_time));
}

TEST_F(HopTest, ReportsTransitTimesAndTheListenersStatus) {
  report_.status = {.level = 0.5, .queue_delay = 7ms, .base_delay = 21ms, .is_congested = true};
  confirm_links();
  flow_.fields.requests_report = true;
  now_ += 20ms;
  const TimePoint send_time = now_;
  const Bytes delayed = seal_long_packet(make_voice(), alice_);
  now_ += 3ms;
  const FlowReport report = send_datagram(alice_.address, delayed).report.value();
  EXPECT_EQ(report.echo, make_hop_time(send_time));
  EXPECT_EQ(report.arrival, make_hop_time(now_));
  EXPECT_THAT(report.transit_differences, ElementsAre(-3ms, std::nullopt));
  EXPECT_EQ(report.listener, report_.status);

  now_ += 8ms;
  const FlowReport answer = send_packet({}).report.value();
  EXPECT_EQ(answer.unanswered, (Handover{.unanswered_age = 8ms}));
  EXPECT_EQ(answer.flow, std::nullopt);
}

TEST_F(HopTest, ReportsUnaskedWhenTheUplinkQueuesOrTheListenersLevelFalls) {
  confirm_links();
  const auto send_delayed_voice = [&](Duration delay) {
    now_ += 20ms;
    const Bytes datagram = seal_long_packet(make_voice(), alice_);
    now_ += delay;
    return send_datagram(alice_.address, datagram).report.has_value();
  };
  EXPECT_FALSE(send_delayed_voice(9ms));
  EXPECT_FALSE(send_delayed_voice(0ms));
  EXPECT_FALSE(send_delayed_voice(5ms));
  EXPECT_TRUE(send_delayed_voice(5ms));
  report_.status.level = 0.5;
  report_link(kWifi);
  EXPECT_FALSE(send_delayed_voice(5ms));
  EXPECT_FALSE(send_delayed_voice(5ms));
  EXPECT_TRUE(send_delayed_voice(5ms));
}

TEST_F(HopTest, NeitherForwardsNorAnswersAPacketThatWaitedInTheSocket) {
  flow_.fields.requests_report = true;
  relay_.handle_datagram({alice_.address, local_address_}, seal_long_packet(make_voice(), alice_),
                         now_, 81ms);
  EXPECT_THAT(poll_datagrams(), IsEmpty());
}

TEST_F(HopTest, AReportFromANewAddressGetsAProofRequestAndStopsNothing) {
  confirm_links();
  const Bytes copied = create_link_report(kWifi);
  const SocketAddress mapping = parse_address("198.51.100.2:2001");
  const auto sent = exchange_datagram(mapping, copied);
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(sent[0].flow.remote, mapping);
  EXPECT_LE(sent[0].payload.size(), copied.size());
  EXPECT_THAT(send_voice().links, ElementsAre(kWifi));

  links_[kWifi].address = mapping;
  links_[kWifi].cookie = decode_as<ProofRequest>(sent[0]).cookie;
  prove_link(kWifi);
  EXPECT_THAT(send_voice().links, ElementsAre(kWifi));
}

TEST_F(HopTest, ARecordedReportIsRefusedAfterItsEchoWraps) {
  send_voice();
  const Bytes recorded = create_link_report(kWifi);
  now_ += 16'384ms;
  bind_link(kWifi);
  send_packet(make_voice());
  exchange_datagram(links_[kWifi].address, recorded);
  EXPECT_EQ(relay_.get_stats().link_report_count, 0);
  report_link(kWifi);
  EXPECT_EQ(relay_.get_stats().link_report_count, 1);
}

TEST_F(HopTest, ARecordedPacketDoesNotEnterALiveFlow) {
  const Bytes recorded = seal_long_packet(make_voice(), alice_);
  now_ += 1100ms;
  send_voice();
  EXPECT_THAT(exchange_datagram(alice_.address, recorded), IsEmpty());
  EXPECT_EQ(relay_.get_stats().replayed_count, 1);
}

TEST_F(HopTest, LimitsTheFlowsOfASenderAndReleasesIdleState) {
  confirm_links();
  for (std::size_t hop = 0; hop < 2 * FlowTable::kMaxFlowCountPerSender; ++hop) {
    flow_.hop = static_cast<HopId>(hop);
    exchange_datagram(alice_.address, seal_long_packet({}, alice_));
  }
  EXPECT_EQ(relay_.get_stats().flow_count, FlowTable::kMaxFlowCountPerSender);
  const Member carol = create_member("carol", "198.51.100.3:1000");
  EXPECT_THAT(send_datagram(carol.address, seal_long_packet(make_voice(), carol)).links, SizeIs(1));

  now_ = relay_.get_next_timeout();
  relay_.advance(now_);
  EXPECT_EQ(relay_.get_stats().flow_count, 0);
  EXPECT_EQ(relay_.get_stats().downlink_count, 0);
}

TEST_F(HopTest, KeepsNoDownlinkForAnUnknownListener) {
  bob_.request.device = DeviceId{1};
  flow_.fields.requests_report = true;
  EXPECT_TRUE(send_voice().report.value().is_undeliverable);
  EXPECT_EQ(relay_.get_stats().downlink_count, 0);
}

TEST_F(HopTest, DetectsDuplicatesAtADispatchersRateWithBoundedMemory) {
  confirm_links();
  const Bytes oldest = send_voice().packets.at(0);
  const auto send_packets = [&] {
    for (std::size_t count = 0; count < Downlink::kMaxRecentPacketCount / 2; ++count)
      send_packet(make_voice());
  };
  send_packets();
  EXPECT_THAT(send_packet(oldest).links, IsEmpty());
  send_packets();
  EXPECT_THAT(send_packet(oldest).links, SizeIs(1));
}

}  // namespace
}  // namespace roamlink::test
