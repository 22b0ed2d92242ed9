#include <gmock/gmock.h>

#include "crypto/noise.h"
#include "endpoint/handshake_keys.h"
#include "endpoint/local_network.h"
#include "support/result_matchers.h"

namespace roamlink::test {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::SizeIs;

auto IsClosedBy(CloseReason reason) { return Field(&CallClosedEvent::reason, reason); }

class CallLifecycleTest : public ::testing::Test {
 protected:
  std::uint32_t get_handshake_count(const Phone& phone) const {
    return phone.core->get_status(network.now).peers.at(0).handshake_count;
  }

  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(CallLifecycleTest, ConnectsWithoutServerAndCarriesFramesBothWays) {
  const CallId call = alice.core->open_call("bob", {.label = "opus"}, network.now).value();
  network.run_for(200ms);
  ASSERT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
  const IncomingCallEvent incoming = bob.get_events<IncomingCallEvent>().at(0);
  EXPECT_EQ(incoming.peer, "alice");
  EXPECT_EQ(incoming.options.label, "opus");
  network.talk(alice, call, 500);
  network.talk(bob, incoming.call, 500);
  EXPECT_THAT(bob.deliveries, SizeIs(500));
  EXPECT_THAT(alice.deliveries, SizeIs(500));
}

/// alice calls with bob's cached certificate, and learns from a neighbor that it is revoked.
class RevocationDuringHandshakeTest : public CallLifecycleTest {
 protected:
  void SetUp() override {
    network.connect(alice, bob);
    bob.core->remove_link(LinkId{0}, network.now);
    network.revoke_phone(bob);
    network.restart_phone(alice);
    alice.events.clear();
    ASSERT_THAT(alice.core->open_call("bob", {}, network.now), IsOk());
    network.add_phone("carol");
    network.run_for(500ms);
    ASSERT_TRUE(alice.core->get_pool_map().is_revoked(bob.identity->certificate));
  }
};

TEST_F(RevocationDuringHandshakeTest, CallReachesTheReplacement) {
  const Phone& replacement = network.add_phone("bob");
  network.run_for(3s);
  EXPECT_THAT(replacement.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(alice.get_events<CallClosedEvent>(), IsEmpty());
}

TEST_F(RevocationDuringHandshakeTest, CallClosesWithoutReplacement) {
  network.run_for(9500ms);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(), ElementsAre(IsClosedBy(CloseReason::kRevoked)));
}

TEST_F(RevocationDuringHandshakeTest, CallReachesAReplacementThatAppearsLate) {
  network.run_for(8s);
  const Phone& replacement = network.add_phone("bob");
  network.run_for(1s);
  EXPECT_THAT(replacement.get_events<IncomingCallEvent>(), SizeIs(1));
}

TEST_F(RevocationDuringHandshakeTest, CachedCertificateDoesNotRuleOutAReplacement) {
  network.restart_phone(alice);
  ASSERT_THAT(alice.core->open_call("bob", {}, network.now), IsOk());
  network.run_for(10s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(),
              ElementsAre(IsClosedBy(CloseReason::kPeerUnreachable)));
}

TEST_F(RevocationDuringHandshakeTest, GroupInvitesAReplacementThatAppearsLate) {
  ASSERT_THAT(alice.core->open_group_call(std::array{std::string("bob")}, {}, network.now), IsOk());
  network.run_for(60s);
  const Phone& replacement = network.add_phone("bob");
  network.run_for(10s);
  EXPECT_THAT(replacement.get_events<IncomingCallEvent>(), SizeIs(1));
}

TEST_F(CallLifecycleTest, RevokedDeviceAndItsPeerAreToldWithoutServers) {
  network.connect(alice, bob);
  network.revoke_phone(bob);
  network.add_phone("informed");
  network.run_for(2s);
  for (const auto& [caller, callee] : {std::pair{&alice, "bob"}, {&bob, "alice"}}) {
    ASSERT_THAT(caller->core->open_call(callee, {}, network.now), IsOk());
    network.run_for(caller == &alice ? 10s : 3s);
    EXPECT_THAT(caller->get_events<CallClosedEvent>(),
                ElementsAre(IsClosedBy(CloseReason::kRevoked), IsClosedBy(CloseReason::kRevoked)));
  }
  EXPECT_THAT(bob.core->get_status(network.now).pool_error, testing::HasSubstr("revoked"));
}

TEST_F(CallLifecycleTest, RevocationIsNotReportedAsARestartWhicheverEndReceivesItFirst) {
  for (const bool is_revoked_device_first : {false, true}) {
    SCOPED_TRACE(is_revoked_device_first);
    LocalNetwork segments({Segment{}, Segment{}});
    Phone& caller = segments.add_phone("caller");
    Phone& revoked = segments.add_phone("revoked");
    Phone& second = is_revoked_device_first ? caller : revoked;
    second.core->remove_link(LinkId{1}, segments.now);
    const CallId call = segments.connect(caller, revoked);
    const CallId second_call =
        is_revoked_device_first ? call : revoked.get_events<IncomingCallEvent>().at(0).call;

    segments.revoke_phone(revoked);
    segments.add_phone("informed").core->remove_link(LinkId{0}, segments.now);
    for (int index = 0; index < 3000 && second.get_events<CallClosedEvent>().empty(); ++index) {
      ASSERT_THAT(second.core->send_frame(second_call, Bytes(80), {}, segments.now), IsOk());
      segments.run_for(2ms);
    }
    for (const Phone* phone : {&caller, &revoked}) {
      EXPECT_THAT(phone->get_events<CallClosedEvent>(),
                  ElementsAre(IsClosedBy(CloseReason::kRevoked)));
    }
  }
}

TEST_F(CallLifecycleTest, CloseDeliversLastFrameAndReachesPeer) {
  const CallId call = network.connect(alice, bob);
  ASSERT_THAT(alice.core->send_frame(call, Bytes(80), {}, network.now), IsOk());
  alice.core->close_call(call, network.now);
  network.run_for(1s);
  EXPECT_THAT(bob.deliveries, SizeIs(1));
  EXPECT_THAT(alice.get_events<CallClosedEvent>(),
              ElementsAre(IsClosedBy(CloseReason::kLocalClose)));
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), ElementsAre(IsClosedBy(CloseReason::kPeerClose)));
  EXPECT_THAT(alice.core->send_frame(call, {}, {}, network.now),
              IsError(ErrorCode::kClosed, "closed"));
}

TEST_F(CallLifecycleTest, ClosingTheEndpointDeliversLastFrame) {
  const CallId call = network.connect(alice, bob);
  ASSERT_THAT(alice.core->send_frame(call, Bytes(80), {}, network.now), IsOk());
  alice.core->advance(network.now);
  alice.core->close_connections(network.now);
  network.run_for(kDefaultFrameDeadline + 20ms);
  EXPECT_THAT(bob.deliveries, SizeIs(1));
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), ElementsAre(IsClosedBy(CloseReason::kPeerClose)));
  EXPECT_THAT(bob.core->get_status(network.now).peers, IsEmpty());
}

TEST_F(CallLifecycleTest, StatusHasTheTimeSinceTheLastAnswer) {
  network.talk(alice, network.connect(alice, bob), 50);
  network.segments[0].is_up = false;
  network.run_for(10s);
  const Duration time = alice.core->get_peer_status("bob", network.now).value().time_since_answer;
  EXPECT_GE(time, 10s);
  EXPECT_LT(time, 10500ms);
}

TEST_F(CallLifecycleTest, AtMost1000InitiationsPerSecondCostAPublicKeyOperation) {
  constexpr std::size_t kInitiationCount = 3000;
  constexpr std::size_t kBurstSize = 200;
  const HandshakeKeys keys(alice.identity);
  SeededRandom random(1);
  Bytes message(kNoiseInitiationOverhead);
  for (std::size_t index = 0; index < kInitiationCount; ++index) {
    random.fill_bytes(message);
    Bytes datagram =
        encode_peer_datagram(HandshakeInitiation{keys.compute_fleet_tag(message), message});
    network.now += 100us;
    bob.core->handle_datagram({LinkId{0}, parse_address("10.0.0.9:4000")}, datagram, network.now);
  }
  const DropCounters drops = bob.core->get_status(network.now).dropped_datagrams;
  EXPECT_NEAR(drops.unauthenticated_count, kBurstSize + 300, 1);
  EXPECT_EQ(drops.unauthenticated_count + drops.rate_limited_count, kInitiationCount);
  network.connect(alice, bob);
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
}

TEST_F(CallLifecycleTest, EitherEndRejectsAFormatWithThatReasonAfterLoss) {
  for (const bool is_caller : {true, false}) {
    alice.events.clear();
    bob.events.clear();
    const CallId call = network.connect(alice, bob);
    const CallId incoming = bob.get_events<IncomingCallEvent>().at(0).call;
    network.segments[0].is_up = false;
    ASSERT_THAT(is_caller ? alice.core->reject_call_format(call, network.now)
                          : bob.core->reject_call_format(incoming, network.now),
                IsOk());
    network.run_for(300ms);
    network.segments[0].is_up = true;
    network.run_for(2s);
    for (const Phone* phone : {&alice, &bob}) {
      EXPECT_THAT(phone->get_events<CallClosedEvent>(),
                  ElementsAre(IsClosedBy(CloseReason::kUnsupportedFormat)));
    }
  }
}

TEST_F(CallLifecycleTest, CopyOfADeviceConnectsOnlyWhileThePeerHasNoLiveCallWithIt) {
  const CallId call = network.connect(alice, bob);
  Phone& copy = network.add_phone("copy");
  copy.identity = alice.identity;
  copy.settings.keeps_existing_record = true;
  network.restart_phone(copy);
  ASSERT_THAT(copy.core->open_call("bob", {}, network.now), IsOk());
  network.talk(alice, call, 100);
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), testing::IsEmpty());
  EXPECT_GE(bob.deliveries.size(), 99);

  alice.set_connectivity(false);
  network.run_for(3s);
  EXPECT_THAT(copy.get_events<CallConnectedEvent>(), SizeIs(1));
}

TEST_F(CallLifecycleTest, DeclinedCallClosesWithThatReasonAfterLoss) {
  const CallId call = network.connect(alice, bob);
  EXPECT_THAT(alice.core->decline_call(call, network.now),
              IsError(ErrorCode::kInvalidArgument, "outgoing"));
  const CallId incoming = bob.get_events<IncomingCallEvent>().at(0).call;
  network.segments[0].is_up = false;
  ASSERT_THAT(bob.core->decline_call(incoming, network.now), IsOk());
  network.run_for(300ms);
  network.segments[0].is_up = true;
  network.run_for(2s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(), ElementsAre(IsClosedBy(CloseReason::kDeclined)));
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), ElementsAre(IsClosedBy(CloseReason::kDeclined)));
  EXPECT_THAT(bob.core->decline_call(incoming, network.now), IsOk());
}

TEST_F(CallLifecycleTest, ManyDeclinedCallsLeaveAnOpenCallWorking) {
  constexpr std::size_t kDeclinedCount = 100;
  const CallId call = network.connect(alice, bob);
  for (std::size_t index = 0; index < kDeclinedCount; ++index) {
    network.connect(alice, bob);
    const CallId incoming = bob.get_events<IncomingCallEvent>().back().call;
    ASSERT_THAT(bob.core->decline_call(incoming, network.now), IsOk());
    network.run_for(200ms);
  }
  EXPECT_THAT(alice.get_events<CallClosedEvent>(), SizeIs(kDeclinedCount));
  EXPECT_THAT(alice.get_events<CallClosedEvent>(),
              testing::Each(IsClosedBy(CloseReason::kDeclined)));
  network.talk(alice, call, 10);
  EXPECT_THAT(bob.deliveries, SizeIs(10));
}

TEST_F(CallLifecycleTest, CalleeCanClose) {
  network.connect(alice, bob);
  bob.core->close_call(bob.get_events<IncomingCallEvent>().at(0).call, network.now);
  network.run_for(1s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(),
              ElementsAre(IsClosedBy(CloseReason::kPeerClose)));
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
}

TEST_F(CallLifecycleTest, IdleConnectionIsReusedAndLaterDeleted) {
  alice.core->close_call(network.connect(alice, bob), network.now);
  network.run_for(60s);
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 10);
  EXPECT_THAT(bob.deliveries, SizeIs(10));
  EXPECT_EQ(get_handshake_count(alice), 1);
  alice.core->close_call(call, network.now);
  network.run_for(125s);
  EXPECT_THAT(alice.core->get_status(network.now).peers, IsEmpty());
  EXPECT_THAT(bob.core->get_status(network.now).peers, IsEmpty());
}

TEST_F(CallLifecycleTest, RestartedPeerResetsOldCallAndAnswersNewOne) {
  network.connect(alice, bob);
  network.restart_phone(bob);
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 10);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(),
              ElementsAre(IsClosedBy(CloseReason::kPeerRestarted)));
  EXPECT_THAT(bob.deliveries, SizeIs(10));
}

TEST_F(CallLifecycleTest, RestartedCallerReplacesItsOldConnection) {
  network.connect(alice, bob);
  network.restart_phone(alice);
  network.talk(alice, network.connect(alice, bob), 10);
  EXPECT_THAT(bob.get_events<CallClosedEvent>(),
              ElementsAre(IsClosedBy(CloseReason::kPeerRestarted)));
  EXPECT_THAT(bob.deliveries, SizeIs(10));
}

TEST_F(CallLifecycleTest, OfflinePeerIsReportedUnreachable) {
  ASSERT_THAT(alice.core->open_call("carol", {}, network.now), IsOk());
  network.run_for(11s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(),
              ElementsAre(IsClosedBy(CloseReason::kPeerUnreachable)));
  EXPECT_THAT(alice.core->get_status(network.now).peers, IsEmpty());
}

TEST_F(CallLifecycleTest, CallWaitsForTheKeepaliveOfAPeerThatVanished) {
  network.start_pool();
  network.run_for(30s);
  bob.set_connectivity(false);
  ASSERT_THAT(alice.core->open_call("bob", {}, network.now), IsOk());
  network.run_for(29s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(), IsEmpty());
  network.run_for(2s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(),
              ElementsAre(IsClosedBy(CloseReason::kPeerUnreachable)));
}

TEST(GroupInvitationTest, WaitsForTheKeepaliveOfAMemberThatVanished) {
  for (const bool has_idle_connection : {false, true}) {
    SCOPED_TRACE(has_idle_connection);
    LocalNetwork network;
    Phone& alice = network.add_phone("alice");
    Phone& bob = network.add_phone("bob");
    network.start_pool();
    if (has_idle_connection) {
      const CallId call = alice.core->open_call("bob", {}, network.now).value();
      network.run_for(1s);
      alice.core->close_call(call, network.now);
    }
    network.run_for(30s);
    bob.set_connectivity(false);
    const CallId call =
        alice.core->open_group_call(std::array<std::string, 1>{"bob"}, {}, network.now).value();
    network.run_for(29s);
    EXPECT_EQ(alice.core->list_members(call)->at(0).state, MemberState::kConnecting);
    network.run_for(3s);
    EXPECT_EQ(alice.core->list_members(call)->at(0).state, MemberState::kDisconnected);
  }
}

TEST_F(CallLifecycleTest, CallDoesNotWaitForTheKeepaliveOfAPeerThatStopped) {
  network.start_pool();
  network.run_for(30s);
  bob.core->close_connections(network.now);
  network.run_for(1ms);
  bob.set_connectivity(false);
  network.run_for(1s);
  ASSERT_THAT(alice.core->open_call("bob", {}, network.now), IsOk());
  network.run_for(11s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(),
              ElementsAre(IsClosedBy(CloseReason::kPeerUnreachable)));
}

TEST_F(CallLifecycleTest, RefusesInvalidArguments) {
  EndpointCore& core = *alice.core;
  EXPECT_THAT(core.open_call("alice", {}, network.now),
              IsError(ErrorCode::kInvalidArgument, "this device"));
  EXPECT_THAT(core.open_call("../x", {}, network.now),
              IsError(ErrorCode::kInvalidArgument, "../x"));
  EXPECT_THAT(core.open_call("bob", {.deadline = 1ms}, network.now),
              IsError(ErrorCode::kInvalidArgument, "deadline"));
  EXPECT_THAT(core.add_link(LinkId{16}, {}, network.now),
              IsError(ErrorCode::kInvalidArgument, "id 16"));
  const CallId call = network.connect(alice, bob);
  EXPECT_THAT(core.send_frame(call, Bytes(kMaxFrameSize + 1), {}, network.now),
              IsError(ErrorCode::kLimitExceeded, "961"));
  for (std::size_t count = 1; count < kMaxCallsPerPeer; ++count) {
    ASSERT_THAT(core.open_call("bob", {.label = std::string(32, 'x')}, network.now), IsOk());
  }
  EXPECT_THAT(core.open_call("bob", {}, network.now),
              IsError(ErrorCode::kLimitExceeded, "16 calls"));
  ASSERT_THAT(core.send_frame(call, Bytes(kMaxFrameSize), {}, network.now), IsOk());
  network.run_for(1s);
  EXPECT_THAT(bob.deliveries, SizeIs(1));
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(kMaxCallsPerPeer));
}

TEST_F(CallLifecycleTest, ReplayedTruncatedAndCorruptDatagramsChangeNothing) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 20);
  network.run_for(15s);
  const std::size_t event_count = alice.events.size() + bob.events.size();
  for (const auto& [receiver, datagram] : std::vector(network.history)) {
    for (std::size_t index = 0; index <= datagram.payload.size(); ++index) {
      Bytes truncated(datagram.payload.begin(),
                      datagram.payload.begin() + static_cast<std::ptrdiff_t>(index));
      receiver->core->handle_datagram(datagram.route, truncated, network.now);
      Bytes corrupt = datagram.payload;
      corrupt[index % corrupt.size()] ^= 1;
      receiver->core->handle_datagram(datagram.route, corrupt, network.now);
    }
  }
  network.talk(alice, call, 20);
  EXPECT_THAT(bob.deliveries, SizeIs(40));
  EXPECT_EQ(alice.events.size() + bob.events.size(), event_count);
  EXPECT_EQ(get_handshake_count(bob), 1);
  const DropCounters drops = bob.core->get_status(network.now).dropped_datagrams;
  EXPECT_GT(drops.malformed_count, 0);
  EXPECT_GT(drops.unauthenticated_count, 0);
  EXPECT_GE(drops.replayed_count, 20);
}

TEST_F(CallLifecycleTest, InitiationFromBeforeARestartIsCountedAndNotAnswered) {
  network.start_pool();
  alice.core->close_call(network.connect(alice, bob), network.now);
  network.run_for(1s);
  const auto history = network.history;
  network.restart_phone(bob);
  network.run_for(1s);
  const auto initiation = std::ranges::find_if(history, [&](const LocalNetwork::Transit& each) {
    return each.receiver == &bob && each.datagram.payload.front() == 0x40;
  });
  ASSERT_NE(initiation, history.end());
  const DropCounters initial = bob.core->get_status(network.now).dropped_datagrams;
  Bytes payload = initiation->datagram.payload;
  bob.core->handle_datagram(initiation->datagram.route, payload, network.now);
  EXPECT_EQ(bob.core->get_status(network.now).dropped_datagrams.replayed_count,
            initial.replayed_count + 1);
  EXPECT_THAT(bob.sink.take_datagrams(), IsEmpty());
}

TEST_F(CallLifecycleTest, ReplayedControlDatagramsAreCountedAndNotAnswered) {
  network.start_pool();
  network.run_for(10s);
  alice.core->close_call(network.connect(alice, bob), network.now);
  network.run_for(15s);
  const auto history = network.history;
  // An initiation, a bind response and a proof request.
  for (const std::uint8_t type : {0x40, 0x69, 0x6a}) {
    SCOPED_TRACE(type);
    const auto transit = std::ranges::find_if(history, [&](const LocalNetwork::Transit& each) {
      return each.receiver == &bob && each.datagram.payload.front() == type;
    });
    ASSERT_NE(transit, history.end());
    const auto count_replays = [&] {
      return bob.core->get_status(network.now).dropped_datagrams.replayed_count;
    };
    const std::uint64_t initial_count = count_replays();
    Bytes payload = transit->datagram.payload;
    bob.core->handle_datagram(transit->datagram.route, payload, network.now);
    EXPECT_EQ(count_replays(), initial_count + 1);
    EXPECT_THAT(bob.sink.take_datagrams(), IsEmpty());
  }
}

TEST(SimultaneousOpenTest, MergesIntoOneConnectionAtAnyOffset) {
  for (Duration offset = -45ms; offset <= 45ms; offset += 2500us) {
    SCOPED_TRACE(to_milliseconds(offset));
    LocalNetwork network;
    Phone& first = network.add_phone(offset < 0ms ? "alice" : "bob");
    Phone& second = network.add_phone(offset < 0ms ? "bob" : "alice");
    const CallId first_call =
        first.core->open_call(second.identity->certificate.name, {}, network.now).value();
    network.run_for(std::chrono::abs(offset));
    network.talk(second, network.connect(second, first), 5);
    network.talk(first, first_call, 5);
    for (const Phone* phone : {&first, &second}) {
      EXPECT_THAT(phone->deliveries, SizeIs(5));
      EXPECT_THAT(phone->get_events<CallClosedEvent>(), IsEmpty());
      EXPECT_EQ(phone->core->get_status(network.now).peers.at(0).handshake_count, 1);
    }
  }
}

}  // namespace
}  // namespace roamlink::test
