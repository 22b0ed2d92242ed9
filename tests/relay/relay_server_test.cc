#include "relay/relay_server.h"

#include <gmock/gmock.h>

#include "relay_fixture.h"

namespace roamlink::test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class RelayServerTest : public RelayFixture {};

TEST_F(RelayServerTest, FansOutOnceAndOnlyToProvenRoutes) {
  bind_member(bob_);
  const std::vector<BindingId> bindings{bob_.get_binding_id(), BindingId{7}};
  const std::vector<SentDatagram> sent = fan_out(bindings, {});
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(sent[0].flow.remote, bob_.address);
  EXPECT_TRUE(std::ranges::equal(
      decode_shared_packet(
          ByteView(sent[0].payload).first(sent[0].payload.size() - kHopTrailerSize))
          .value()
          .body,
      media_));

  EXPECT_THAT(fan_out(bindings, {}), IsEmpty());
  EXPECT_THAT(fan_out(bindings, {.relay = ServerId{1}, .sequence = 1}), IsEmpty());
  EXPECT_EQ(relay_.get_stats().replayed_count, 2);
  for (const SentDatagram& each : fan_out(bindings, {.sequence = 2}, {}, kOtherConnection))
    EXPECT_FALSE(is_media_packet(each.payload));
  revoke_member(alice_);
  EXPECT_THAT(fan_out(bindings, {.sequence = 3}), IsEmpty());
}

TEST_F(RelayServerTest, PassesCopiesToOtherRelaysInTheSendersName) {
  const std::vector<SentDatagram> sent =
      answer_relay_challenges(fan_out({BindingId{1}, BindingId{2}}, {}, ServerId{1}));
  ASSERT_THAT(sent, SizeIs(2));
  EXPECT_EQ(sent[1].flow.remote, parse_address("192.0.2.2:7401"));
  EXPECT_EQ(decode_as<ForwardRequest>(sent[1]).sender_serial, alice_.request.serial);
  EXPECT_TRUE(verify_relay_tag(sent[1].payload, alice_.keys.forwarding_key));

  EXPECT_THAT(fan_out({BindingId{1}, BindingId{1}}, {.sequence = 1}, ServerId{1}), IsEmpty());
  EXPECT_THAT(fan_out({BindingId{1}}, {.sequence = 2}, ServerId{9}), IsEmpty());
}

TEST_F(RelayServerTest, RefusesADeviceWithTheBindingIdsOfAnother) {
  bind_member(bob_);
  alice_.request.device = DeviceId{to_underlying(bob_.request.device) ^ 1U};
  alice_.keys =
      derive_pool_keys(identity_.pool_secret, alice_.request.serial, alice_.request.device);
  EXPECT_THAT(send_bind_request(alice_), IsEmpty());
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), ElementsAre(bob_.address));
}

TEST_F(RelayServerTest, ForwardsThePacketAloneFromTheAddressThatTheDeviceBoundTo) {
  const SocketAddress bound_local_address = local_address_;
  bind_member(bob_);
  local_address_ = parse_address("203.0.113.1:7401");

  const auto sent = forward_packet(bob_.get_binding_id(), media_);
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_TRUE(sent[0].has_packet(media_));
  EXPECT_EQ(sent[0].flow, (UdpFlow{bob_.address, bound_local_address}));
}

TEST_F(RelayServerTest, HoldsChecksUntilTheAddressIsProven) {
  send_bind_request(bob_);
  EXPECT_THAT(forward_packet(bob_.get_binding_id(), check_), IsEmpty());
  Bytes other_check = check_;
  EXPECT_THAT(forward_packet(bob_.request.device, other_check), IsEmpty());
  now_ += 100ms;

  const auto sent = send_bind_request(bob_);
  ASSERT_THAT(sent, SizeIs(3));
  EXPECT_TRUE(sent[1].has_packet(check_));
  EXPECT_TRUE(sent[2].has_packet(other_check));
  EXPECT_THAT(send_bind_request(bob_), SizeIs(1));
}

TEST_F(RelayServerTest, DropsHeldPacketsAfterTheHoldTime) {
  send_bind_request(bob_);
  forward_packet(bob_.get_binding_id(), check_);
  now_ += 251ms;
  EXPECT_THAT(send_bind_request(bob_), SizeIs(1));
  EXPECT_EQ(relay_.get_stats().undeliverable_count, 1);
}

TEST_F(RelayServerTest, RefusesACookieFromAnotherAddressOrOfAnotherDeviceOrExpired) {
  send_bind_request(bob_);
  Member moved = bob_;
  moved.address = parse_address("198.51.100.9:2000");
  EXPECT_EQ(decode_as<BindResponse>(send_bind_request(moved).at(0)).status, BindStatus::kChallenge);
  alice_.address = bob_.address;
  alice_.request.cookie = bob_.request.cookie;
  EXPECT_EQ(decode_as<BindResponse>(send_bind_request(alice_).at(0)).status,
            BindStatus::kChallenge);
  now_ += 61s;
  EXPECT_EQ(decode_as<BindResponse>(send_bind_request(bob_).at(0)).status, BindStatus::kChallenge);
  EXPECT_EQ(relay_.get_stats().binding_count, 0);
}

TEST_F(RelayServerTest, StopsMediaWithinFiveSecondsOfTheLastProofAndAsksForAnother) {
  bind_member(bob_);
  now_ += 4600ms;
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), ElementsAre(bob_.address));
  now_ += 200ms;
  const auto sent = forward_packet(bob_.get_binding_id(), media_);
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(decode_as<ProofRequest>(sent[0]).link, bob_.request.link);

  now_ += 50ms;
  EXPECT_TRUE(send_bind_request(bob_).back().has_packet(media_));
}

TEST_F(RelayServerTest, ProofThatWaitedThroughAPauseCountsFromItsArrival) {
  bind_member(bob_);
  now_ += 8s;
  relay_.handle_datagram({bob_.address, local_address_}, create_bind_request(bob_), now_, 4s);
  now_ += 600ms;
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), ElementsAre(bob_.address));
  now_ += 200ms;
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), IsEmpty());
}

TEST_F(RelayServerTest, KeepsAnIdleDeviceReachableForHandshakesUntilItsBindingExpires) {
  bind_member(bob_);
  now_ += 50s;
  relay_.advance(now_);
  EXPECT_THAT(get_recipients(bob_.request.device, check_), ElementsAre(bob_.address));
  now_ += 11s;
  relay_.advance(now_);
  EXPECT_THAT(get_recipients(bob_.request.device, check_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().device_count, 0);
  EXPECT_EQ(relay_.get_next_timeout(), kNever);
}

TEST_F(RelayServerTest, ReplayedProofDoesNotExtendTheMediaLease) {
  send_bind_request(bob_);
  const Bytes proof = create_bind_request(bob_);
  exchange_datagram(bob_.address, proof);
  now_ += 4s;
  EXPECT_THAT(exchange_datagram(bob_.address, proof), IsEmpty());
  now_ += 1s;
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().replayed_count, 1);
}

TEST_F(RelayServerTest, RequestReplayedAfterFortyThousandOthersChangesNothing) {
  bind_member(bob_);
  const Bytes old_request = create_bind_request(bob_);
  bob_.request.sequence += 20'000;
  send_bind_request(bob_);
  bob_.request.sequence += 20'000;
  send_bind_request(bob_);
  EXPECT_THAT(exchange_datagram(parse_address("198.51.100.77:9"), old_request), IsEmpty());
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), ElementsAre(bob_.address));
}

TEST_F(RelayServerTest, DropsMediaThatWaitedInTheReceiveBuffer) {
  bind_member(bob_);
  const auto is_forwarded = [&](const Bytes& packet, TrafficClass traffic_class, Duration delay) {
    const ForwardRequest request{traffic_class, bob_.get_binding_id(), alice_.request.serial,
                                 packet};
    relay_.handle_datagram({alice_.address, local_address_},
                           seal_message(request, alice_.keys.forwarding_key), now_, delay);
    return relay_.poll_datagram(now_).has_value();
  };
  EXPECT_TRUE(is_forwarded(media_, TrafficClass::kVoice, 80ms));
  EXPECT_FALSE(is_forwarded(media_, TrafficClass::kVoice, 81ms));
  EXPECT_TRUE(is_forwarded(check_, TrafficClass::kCheck, 81ms));
  EXPECT_EQ(relay_.get_stats().expired_count, 1);
}

TEST_F(RelayServerTest, StopsAtTheFirstRequestFromANewAddressAndResumesAtItsProof) {
  bind_member(bob_);
  bob_.address = parse_address("198.51.100.2:2001");
  const auto response = decode_as<BindResponse>(send_bind_request(bob_).at(0));
  EXPECT_EQ(response.status, BindStatus::kChallenge);
  EXPECT_EQ(response.observed_address, bob_.address);
  EXPECT_THAT(forward_packet(bob_.get_binding_id(), media_), IsEmpty());

  now_ += 60ms;
  const auto sent = send_bind_request(bob_);
  ASSERT_THAT(sent, SizeIs(2));
  EXPECT_TRUE(sent[1].has_packet(media_));
  EXPECT_EQ(sent[1].flow.remote, bob_.address);
}

TEST_F(RelayServerTest, DelayedProofDoesNotUndoAMove) {
  bind_member(bob_);
  now_ += 1s;
  send_bind_request(bob_);
  const Bytes delayed_proof = create_bind_request(bob_);
  const SocketAddress old_address = std::exchange(bob_.address, parse_address("198.51.100.7:7000"));
  send_bind_request(bob_);
  exchange_datagram(old_address, delayed_proof);
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), IsEmpty());
  send_bind_request(bob_);
  exchange_datagram(old_address, delayed_proof);
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), ElementsAre(bob_.address));
}

TEST_F(RelayServerTest, ForwardsARouteOnlyToLinksWhoseProofIncludesIt) {
  // Files go to the link that they name.
  for (auto [packet, connection] :
       {std::pair(&media_, kConnection), {&other_media_, kOtherConnection}}) {
    ByteWriter writer(*packet);
    encode_packet_header(
        {.has_media = true, .space = PacketSpace::kFirstFile, .connection_id = connection}, writer);
  }
  bind_member(bob_);
  Member other_link = bob_;
  other_link.address = parse_address("203.0.113.5:5000");
  other_link.request.link = LinkId{1};
  bind_member(other_link);
  update_routes(bob_, {.added = {{kOtherConnection}}});
  send_bind_request(bob_);
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), other_media_), ElementsAre(bob_.address));

  EXPECT_TRUE(decode_as<BindResponse>(send_bind_request(other_link).at(0)).covers_routes);
  EXPECT_THAT(get_recipients(other_link.get_binding_id(), media_), ElementsAre(other_link.address));
  EXPECT_THAT(get_recipients(other_link.get_binding_id(), other_media_), IsEmpty());
  other_link.route_key = bob_.route_key;
  EXPECT_TRUE(send_bind_request(other_link).back().has_packet(other_media_));
}

TEST_F(RelayServerTest, ForwardsVoiceOnlyToLinksWhoseProofIncludesItsRoute) {
  bind_member(bob_);
  Member other_link = bob_;
  other_link.address = parse_address("203.0.113.5:5000");
  other_link.request.link = LinkId{1};
  bind_member(other_link);
  update_routes(bob_, {.added = {{kOtherConnection}}});
  send_bind_request(bob_);
  send_bind_request(other_link);
  EXPECT_THAT(get_recipients(other_link.get_binding_id(), other_media_), ElementsAre(bob_.address));
}

TEST_F(RelayServerTest, StopsARemovedRoute) {
  bind_member(bob_);
  ASSERT_THAT(get_recipients(bob_.get_binding_id(), media_), SizeIs(1));
  update_routes(bob_, {.removed = {kConnection}});
  send_bind_request(bob_);
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().route_count, 0);
}

TEST_F(RelayServerTest, CloneWithTheDevicesKeysGetsNoMediaOfItsRoutes) {
  bind_member(bob_);
  now_ += 1s;
  Member clone = bob_;
  clone.address = parse_address("203.0.113.5:5000");
  clone.route_key.reset();
  update_routes(clone, {.added = {{kOtherConnection}}});
  send_bind_request(clone);
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), ElementsAre(bob_.address));
  send_bind_request(clone);
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), IsEmpty());
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), other_media_), ElementsAre(clone.address));
}

TEST_F(RelayServerTest, AsksTheDisplacedAddressForAProofWhenACloneStops) {
  Member clone = bob_;
  clone.address = parse_address("198.51.100.99:4000");
  clone.route_key.reset();
  clone.route_update.clear();
  bind_member(bob_);
  now_ += 1s;
  bind_member(clone);

  clone.request.certificate = kWithdrawnCertificate;
  const auto sent = exchange_datagram(clone.address, create_bind_request(clone));
  ASSERT_THAT(sent, SizeIs(2));
  EXPECT_EQ(sent[0].flow.remote, bob_.address);
  EXPECT_EQ(decode_as<ProofRequest>(sent[0]).link, bob_.request.link);
}

TEST_F(RelayServerTest, AsksEveryDisplacedAddressForAProofWhenASecondCloneStops) {
  Member clone = bob_;
  clone.route_key.reset();
  clone.route_update.clear();
  bind_member(bob_);
  for (const std::string_view address : {"198.51.100.98:4000", "198.51.100.99:4000"}) {
    now_ += 1s;
    clone.address = parse_address(address);
    bind_member(clone);
  }

  clone.request.certificate = kWithdrawnCertificate;
  const auto sent = exchange_datagram(clone.address, create_bind_request(clone));
  ASSERT_THAT(sent, SizeIs(3));
  EXPECT_EQ(sent[0].flow.remote, bob_.address);
}

TEST_F(RelayServerTest, MediaOfASuspendedLeaseWaitsForARecentProof) {
  bind_member(bob_);
  needs_recent_proof_ = true;
  now_ += 290ms;
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), ElementsAre(bob_.address));
  now_ += 11ms;
  const auto sent = forward_packet(bob_.get_binding_id(), media_);
  ASSERT_THAT(sent, SizeIs(1));
  bob_.request.cookie = decode_as<ProofRequest>(sent[0]).cookie;
  now_ += 60ms;
  EXPECT_TRUE(send_bind_request(bob_).back().has_packet(media_));
}

TEST_F(RelayServerTest, ProofThatRepeatsACookieIsNotRecent) {
  bind_member(bob_);
  needs_recent_proof_ = true;
  for (int index = 0; index < 2; ++index) {
    now_ += 160ms;
    exchange_datagram(bob_.address, create_bind_request(bob_));
  }
  const auto sent = forward_packet(bob_.get_binding_id(), media_);
  ASSERT_THAT(sent, SizeIs(1));
  const auto request = decode_as<ProofRequest>(sent[0]);
  EXPECT_TRUE(request.requires_cookie);
  bob_.request.cookie = request.cookie;
  now_ += 60ms;
  EXPECT_TRUE(send_bind_request(bob_).back().has_packet(media_));
}

TEST_F(RelayServerTest, ProofWithoutTheCookieOfAnEarlierRequestIsNotRecent) {
  bind_member(bob_);
  now_ += 1s;
  send_bind_request(bob_);
  needs_recent_proof_ = true;
  now_ += 1s;
  const auto sent = forward_packet(bob_.get_binding_id(), media_);
  ASSERT_THAT(sent, SizeIs(1));
  const auto request = decode_as<ProofRequest>(sent[0]);

  now_ += 150ms;
  EXPECT_THAT(exchange_datagram(bob_.address, create_bind_request(bob_)), SizeIs(1));
  EXPECT_FALSE(forward_packet(bob_.get_binding_id(), media_).back().has_packet(media_));
  bob_.request.cookie = request.cookie;
  EXPECT_TRUE(send_bind_request(bob_).back().has_packet(media_));
}

TEST_F(RelayServerTest, FirstProofWithAnOldCookieIsNotRecent) {
  bind_member(bob_);
  needs_recent_proof_ = true;
  now_ += 290ms;
  exchange_datagram(bob_.address, create_bind_request(bob_));
  EXPECT_TRUE(forward_packet(bob_.get_binding_id(), media_).back().has_packet(media_));
  now_ += 11ms;
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), IsEmpty());
}

TEST_F(RelayServerTest, ProofIsOnlyAsRecentAsItsCookie) {
  bind_member(bob_);
  needs_recent_proof_ = true;
  now_ += 1s;
  const auto sent = forward_packet(bob_.get_binding_id(), media_);
  bob_.request.cookie = decode_as<ProofRequest>(sent.at(0)).cookie;
  now_ += 600ms;
  send_bind_request(bob_);
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), IsEmpty());
}

TEST_F(RelayServerTest, IgnoresABindRequestWithoutTheHopFeature) {
  bob_.request.features = kFramePacketFeature;
  EXPECT_THAT(send_bind_request(bob_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().malformed_count, 1);
}

TEST_F(RelayServerTest, RefusesRoutesBeyondTheLimitOfADevice) {
  bind_member(bob_);
  std::uint32_t next_id = 1;
  while (relay_.get_stats().overflow_count == 0 && next_id < 2 * RouteTable::kMaxRouteCount) {
    RouteUpdate update;
    update.added.resize(RouteUpdate::kMaxRouteCount);
    for (AddedRoute& route : update.added) route.connection = ConnectionId{next_id++};
    update_routes(bob_, update);
    send_bind_request(bob_);
  }
  EXPECT_EQ(relay_.get_stats().route_count,
            RouteTable::kMaxRouteCount - RouteUpdate::kMaxRouteCount + 1);
  now_ += 61s;
  relay_.advance(now_);
  EXPECT_EQ(relay_.get_stats().route_count, 0);
}

TEST_F(RelayServerTest, CopiesToEveryLinkOfADeviceButNeverMedia) {
  bind_member(bob_);
  Member other_link = bob_;
  other_link.address = parse_address("203.0.113.5:5000");
  other_link.request.link = LinkId{1};
  bind_member(other_link);

  EXPECT_THAT(get_recipients(bob_.request.device, check_),
              ElementsAre(bob_.address, other_link.address));
  EXPECT_THAT(forward_packet(bob_.request.device, media_), IsEmpty());
}

TEST_F(RelayServerTest, MemberCannotBindAsAnotherDeviceOrTakeItsRoute) {
  bind_member(bob_);
  Member impostor = alice_;
  impostor.request.device = bob_.request.device;
  EXPECT_THAT(send_bind_request(impostor), IsEmpty());
  bind_member(alice_);  // Registers the same connection id, under her own device id.
  EXPECT_THAT(get_recipients(bob_.get_binding_id(), media_), ElementsAre(bob_.address));
}

TEST_F(RelayServerTest, RevocationEndsForwardingFromAndToTheDevice) {
  bind_member(alice_);
  bind_member(bob_);
  ASSERT_THAT(get_recipients(bob_.get_binding_id(), media_), SizeIs(1));
  revoke_member(alice_);
  EXPECT_THAT(forward_packet(bob_.get_binding_id(), media_), IsEmpty());
  EXPECT_THAT(send_bind_request(alice_), IsEmpty());
  EXPECT_EQ(relay_.get_stats().binding_count, 1);
}

TEST_F(RelayServerTest, ReplacementPhoneDisplacesTheBindingsAndCertificateOfTheOldOne) {
  const Bytes old_certificate = encode_certificate(bob_.identity.certificate);
  bob_.request.certificate = old_certificate;
  bind_member(bob_);
  Member replacement = create_member("bob", "203.0.113.5:5000");
  replacement.request.link = LinkId{3};
  send_bind_request(replacement);
  EXPECT_EQ(decode_as<BindResponse>(send_bind_request(replacement).at(0)).status,
            BindStatus::kProvenWithoutCertificate);
  now_ += 1s;
  send_bind_request(bob_);
  send_bind_request(bob_);
  EXPECT_THAT(get_recipients(bob_.request.device, check_), ElementsAre(replacement.address));
}

TEST_F(RelayServerTest, NeverAnswersAnUnprovenAddressWithMoreBytesThanItSent) {
  const Bytes certificate = encode_certificate(bob_.identity.certificate);
  bob_.request.certificate = certificate;
  bind_member(bob_);
  const auto request_certificate = [&](std::size_t padding_size) {
    const CertificateRequest request{bob_.request.device, alice_.request.serial, padding_size};
    return exchange_datagram(alice_.address, seal_message(request, alice_.keys.forwarding_key));
  };
  EXPECT_THAT(request_certificate(certificate.size() - 13), IsEmpty());
  const auto sent = request_certificate(certificate.size() - 12);
  EXPECT_TRUE(
      std::ranges::equal(decode_as<CertificateResponse>(sent.at(0)).certificate, certificate));

  alice_.address = parse_address("[2001:db8::1]:1000");
  EXPECT_THAT(send_bind_request(alice_), IsEmpty());
  alice_.request.padding_size = 4;
  EXPECT_THAT(send_bind_request(alice_), SizeIs(1));
}

TEST_F(RelayServerTest, DropsAndCountsEveryTruncatedOrAlteredRequest) {
  bind_member(bob_);
  const ForwardRequest forward{TrafficClass::kVoice, bob_.get_binding_id(), alice_.request.serial,
                               media_};
  std::uint64_t invalid_count = 0;
  for (const Bytes& valid :
       {seal_message(forward, alice_.keys.forwarding_key), create_bind_request(bob_)}) {
    for (std::size_t index = 0; index < valid.size(); ++index) {
      Bytes altered = valid;
      altered[index] ^= 1U << (random_() % 8);
      EXPECT_THAT(exchange_datagram(bob_.address, altered), IsEmpty()) << index;
      EXPECT_THAT(exchange_datagram(bob_.address, ByteView(valid).first(index)), IsEmpty())
          << index;
      invalid_count += 2;
    }
    EXPECT_THAT(exchange_datagram(bob_.address, valid), SizeIs(1));
  }
  const RelayStats stats = relay_.get_stats();
  EXPECT_EQ(stats.malformed_count + stats.unauthenticated_count, invalid_count);
}

}  // namespace
}  // namespace roamlink::test
