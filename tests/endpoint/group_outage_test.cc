#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "wire/datagram_type.h"

// The state of a group call that must outlive the call between two of its members.

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

CallId get_group_call(const Phone& phone) {
  return phone.get_events<IncomingCallEvent>().back().call;
}

auto IsClosedWith(CloseReason reason) {
  return ElementsAre(Field(&CallClosedEvent::reason, reason));
}

/// alice owns the group. bob opens the call between him and carol.
class GroupOutageTest : public testing::Test {
 protected:
  GroupOutageTest() { network.run_for(5s); }

  /// Returns the number of frames that `listener` receives of 10 that `speaker` sends.
  std::size_t count_heard_frames(Phone& speaker, Phone& listener) {
    listener.deliveries.clear();
    network.talk(speaker, get_group_call(speaker), 10);
    network.run_for(1s);
    return listener.deliveries.size();
  }

  /// Returns the deadline with which `listener` receives a frame of `speaker`.
  Duration get_pair_deadline(Phone& speaker, Phone& listener) {
    return count_heard_frames(speaker, listener) > 0 ? listener.deliveries.back().deadline : 0ms;
  }

  void disconnect_for(Phone& phone, Duration duration) {
    phone.set_connectivity(false);
    network.run_for(duration);
  }

  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  Phone& carol = network.add_phone("carol");
  CallId call =
      alice.core->open_group_call(std::array<std::string, 2>{"bob", "carol"}, {}, network.now)
          .value();
};

TEST_F(GroupOutageTest, MemberThatLeftGetsNoFrameWhileTheOwnerIsUnreachable) {
  alice.set_connectivity(false);
  carol.core->close_call(get_group_call(carol), network.now);
  network.run_for(100ms);
  network.history.clear();
  network.talk(bob, get_group_call(bob), 1000);
  EXPECT_EQ(std::ranges::count_if(network.history,
                                  [&](const LocalNetwork::Transit& transit) {
                                    return transit.receiver == &carol &&
                                           transit.datagram.traffic_class == TrafficClass::kVoice;
                                  }),
            0);
}

TEST_F(GroupOutageTest, SequenceKeepsRisingWhenTheSpeakerIsAddedAgain) {
  network.talk(carol, get_group_call(carol), 10);
  ASSERT_TRUE(alice.core->remove_member(call, "carol", network.now));
  network.run_for(2s);
  ASSERT_TRUE(alice.core->add_member(call, "carol", network.now));
  network.run_for(2s);
  network.talk(carol, get_group_call(carol), 10);
  EXPECT_EQ(alice.deliveries.back().sequence, 19);
  EXPECT_EQ(bob.deliveries.back().sequence, 19);
}

TEST_F(GroupOutageTest, DeadlineOutlivesTheRestartOfAnotherMember) {
  ASSERT_TRUE(carol.core->set_call_deadline(get_group_call(carol), 500ms, network.now));
  network.segments[0].delay = 150ms;
  network.restart_phone(bob);
  network.run_for(30s);
  EXPECT_EQ(count_heard_frames(carol, bob), 10);
}

TEST_F(GroupOutageTest, LatestDeadlineOfAPairOutlivesItsCall) {
  ASSERT_TRUE(bob.core->set_call_deadline(get_group_call(bob), 500ms, network.now));
  network.run_for(1s);
  ASSERT_TRUE(carol.core->set_call_deadline(get_group_call(carol), 50ms, network.now));
  ASSERT_TRUE(bob.core->remove_member(get_group_call(bob), "carol", network.now));
  network.run_for(1s);
  ASSERT_TRUE(bob.core->add_member(get_group_call(bob), "carol", network.now));
  network.run_for(1s);
  ASSERT_EQ(count_heard_frames(carol, bob), 10);
  network.segments[0].delay = 70ms;
  network.run_for(10s);
  EXPECT_EQ(count_heard_frames(carol, bob), 0);
}

TEST_F(GroupOutageTest, PairStartsWithTheShorterDeadlineOfItsInvitations) {
  ASSERT_TRUE(alice.core->set_call_deadline(call, 500ms, network.now));
  for (const std::string name : {"anna", "zoe"}) {
    Phone& joiner = network.add_phone(name);
    ASSERT_TRUE(alice.core->add_member(call, name, network.now));
    network.run_for(3s);
    EXPECT_EQ(get_pair_deadline(joiner, bob), kDefaultFrameDeadline);
    EXPECT_EQ(get_pair_deadline(bob, joiner), kDefaultFrameDeadline);
  }
}

TEST_F(GroupOutageTest, ChangeOfAJoinerFollowsEarlierChanges) {
  for (const auto& [name, deadline] : {std::pair("anna", 100ms), std::pair("zoe", 900ms)}) {
    for (int count = 0; count < 3; ++count)
      ASSERT_TRUE(bob.core->set_call_deadline(get_group_call(bob), 500ms, network.now));
    Phone& joiner = network.add_phone(name);
    ASSERT_TRUE(alice.core->add_member(call, name, network.now));
    for (const Duration own_deadline : {deadline, deadline + 10ms}) {
      joiner.events.clear();
      while (joiner.get_events<IncomingCallEvent>().empty()) network.run_for(1ms);
      ASSERT_TRUE(
          joiner.core->set_call_deadline(get_group_call(joiner), own_deadline, network.now));
      network.run_for(20s);
      EXPECT_EQ(get_pair_deadline(joiner, bob), own_deadline);
      EXPECT_EQ(get_pair_deadline(bob, joiner), own_deadline);
      network.restart_phone(joiner);
    }
  }
}

TEST_F(GroupOutageTest, ChangeInAnOutageCountsAgainstAMemberThatJoinedInIt) {
  disconnect_for(bob, 1s);
  Phone& zoe = network.add_phone("zoe");
  ASSERT_TRUE(alice.core->add_member(call, "zoe", network.now));
  network.run_for(3s);
  ASSERT_TRUE(zoe.core->set_call_deadline(get_group_call(zoe), 500ms, network.now));
  ASSERT_TRUE(bob.core->set_call_deadline(get_group_call(bob), 100ms, network.now));
  bob.set_connectivity(true);
  network.run_for(20s);
  EXPECT_EQ(get_pair_deadline(zoe, bob), 100ms);
  EXPECT_EQ(get_pair_deadline(bob, zoe), 100ms);
}

TEST_F(GroupOutageTest, ChangeCountsAgainstAJoinerWhoseFirstUpdateIsDelayed) {
  Phone& zoe = network.add_phone("zoe");
  network.connect(alice, zoe);
  zoe.events.clear();
  zoe.can_send = false;
  ASSERT_TRUE(alice.core->add_member(call, "zoe", network.now));
  network.run_for(1s);
  ASSERT_TRUE(zoe.core->set_call_deadline(get_group_call(zoe), 500ms, network.now));
  ASSERT_TRUE(alice.core->set_call_deadline(call, 100ms, network.now));
  network.run_for(3s);
  zoe.can_send = true;
  network.run_for(10s);
  EXPECT_EQ(get_pair_deadline(zoe, alice), 100ms);
}

TEST_F(GroupOutageTest, ChangeAppliesToAMemberThatIsRemovedMeanwhile) {
  const CallId own_call = get_group_call(bob);
  ASSERT_TRUE(carol.core->set_call_deadline(get_group_call(carol), 300ms, network.now));
  for (const Duration deadline : {500ms, 100ms}) {
    network.run_for(1s);
    ASSERT_TRUE(bob.core->remove_member(own_call, "carol", network.now));
    ASSERT_TRUE(bob.core->set_call_deadline(own_call, deadline, network.now));
    ASSERT_TRUE(bob.core->add_member(own_call, "carol", network.now));
    network.run_for(3s);
    EXPECT_EQ(get_pair_deadline(carol, bob), deadline);
    EXPECT_EQ(get_pair_deadline(bob, carol), deadline);
  }
}

TEST_F(GroupOutageTest, ChangesBeforeTheHoldIsReportedAreConcurrentToo) {
  bob.set_connectivity(false);
  for (const Duration deadline : {300ms, 400ms, 500ms})
    ASSERT_TRUE(carol.core->set_call_deadline(get_group_call(carol), deadline, network.now));
  network.run_for(8s);
  ASSERT_TRUE(bob.core->set_call_deadline(get_group_call(bob), 100ms, network.now));
  bob.set_connectivity(true);
  network.run_for(5s);
  EXPECT_EQ(get_pair_deadline(carol, bob), 100ms);
  EXPECT_EQ(get_pair_deadline(bob, carol), 100ms);
}

TEST_F(GroupOutageTest, ShorterOfTheChangesDuringAHoldWins) {
  disconnect_for(carol, 8s);
  for (const Duration deadline : {300ms, 400ms, 500ms})
    ASSERT_TRUE(bob.core->set_call_deadline(get_group_call(bob), deadline, network.now));
  ASSERT_TRUE(carol.core->set_call_deadline(get_group_call(carol), 100ms, network.now));
  carol.set_connectivity(true);
  network.run_for(5s);
  EXPECT_EQ(get_pair_deadline(bob, carol), 100ms);
  EXPECT_EQ(get_pair_deadline(carol, bob), 100ms);
}

TEST_F(GroupOutageTest, AdditionOfAHeldMemberDoesNotUndoItsHangUp) {
  disconnect_for(carol, 8s);
  ASSERT_TRUE(alice.core->add_member(call, "carol", network.now));
  carol.core->close_call(get_group_call(carol), network.now);
  carol.set_connectivity(true);
  network.run_for(20s);
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
}

TEST_F(GroupOutageTest, AdditionOfADisconnectedMemberDoesNotUndoItsLaterHangUp) {
  disconnect_for(alice, 45s);
  for (const std::string name : {"bob", "carol"})
    ASSERT_TRUE(alice.core->add_member(call, name, network.now));
  network.run_for(200ms);
  for (Phone* phone : {&bob, &carol}) phone->core->close_call(get_group_call(*phone), network.now);
  network.run_for(1s);
  network.restart_phone(carol);
  alice.set_connectivity(true);
  network.run_for(30s);
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(alice.core->list_members(call).value(),
              testing::Each(Field(&MemberStatus::state, MemberState::kLeft)));

  ASSERT_TRUE(alice.core->add_member(call, "carol", network.now));
  network.run_for(2s);
  EXPECT_EQ(count_heard_frames(carol, alice), 10);
}

TEST_F(GroupOutageTest, CallEndsWhenTheOwnerClosedItBeyondTheHold) {
  alice.core->close_call(call, network.now);
  disconnect_for(alice, 45s);
  ASSERT_THAT(bob.get_events<CallClosedEvent>(), IsEmpty());
  alice.set_connectivity(true);
  network.run_for(20s);
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), IsClosedWith(CloseReason::kPeerClose));
  EXPECT_THAT(carol.get_events<CallClosedEvent>(), IsClosedWith(CloseReason::kPeerClose));
}

TEST_F(GroupOutageTest, CallEndsWhenTheOwnerRestartedBeyondTheHold) {
  disconnect_for(alice, 45s);
  network.restart_phone(alice);
  alice.set_connectivity(true);
  network.run_for(20s);
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), IsClosedWith(CloseReason::kPeerRestarted));
}

TEST_F(GroupOutageTest, CallEndsWhenTheOwnerIsRevokedBeyondTheHold) {
  disconnect_for(alice, 45s);
  network.revoke_phone(alice);
  network.add_phone("informed");
  network.run_for(2s);
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), IsClosedWith(CloseReason::kRevoked));
  alice.set_connectivity(true);
  network.run_for(20s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(), IsClosedWith(CloseReason::kRevoked));
}

TEST_F(GroupOutageTest, CallContinuesWhenTheOwnerReturnsBeyondTheHold) {
  disconnect_for(alice, 100s);
  alice.set_connectivity(true);
  network.run_for(20s);
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), IsEmpty());
  EXPECT_EQ(count_heard_frames(bob, alice), 10);
  EXPECT_THAT(bob.core->get_peer_status("alice", network.now)->calls, SizeIs(1));
}

TEST_F(GroupOutageTest, ResetFromAnOwnerThatDidNotRestartKeepsTheCall) {
  network.talk(bob, get_group_call(bob), 150);
  alice.set_connectivity(false);
  while (alice.core->list_members(call)->front().state != MemberState::kDisconnected)
    network.talk(bob, get_group_call(bob), 1);
  ASSERT_EQ(bob.core->list_members(get_group_call(bob))->front().state, MemberState::kHeld);
  // Only the owner's resets arrive.
  constexpr std::uint8_t kResetType = 0x42;
  network.modify_transit = [&](LocalNetwork::Transit& transit) {
    Bytes& payload = transit.datagram.payload;
    if (transit.datagram.route.remote.get_ip()[3] == alice.host_number && payload[0] != kResetType)
      payload.clear();
  };
  alice.set_connectivity(true);
  network.talk(bob, get_group_call(bob), 250);
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), IsEmpty());
}

TEST_F(GroupOutageTest, MemberThatLeftBeyondTheHoldReturnsOnlyWhenAdded) {
  carol.core->close_call(get_group_call(carol), network.now);
  disconnect_for(carol, 45s);
  carol.set_connectivity(true);
  network.run_for(20s);
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_EQ(alice.core->list_members(call)->back().state, MemberState::kLeft);

  ASSERT_TRUE(alice.core->add_member(call, "carol", network.now));
  network.run_for(2s);
  EXPECT_EQ(count_heard_frames(bob, carol), 10);
}

TEST_F(GroupOutageTest, MemberThatLeftInAnOutageStaysOutAfterItsRestart) {
  bob.set_connectivity(false);
  carol.set_connectivity(false);
  ASSERT_TRUE(bob.core->decline_call(get_group_call(bob), network.now));
  carol.core->close_call(get_group_call(carol), network.now);
  network.run_for(1ms);
  for (Phone* phone : {&bob, &carol}) {
    network.restart_phone(*phone);
    phone->set_connectivity(true);
  }
  network.run_for(60s);
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(alice.core->list_members(call).value(),
              ElementsAre(Field(&MemberStatus::reason, CloseReason::kDeclined),
                          Field(&MemberStatus::reason, CloseReason::kPeerClose)));

  ASSERT_TRUE(alice.core->add_member(call, "carol", network.now));
  network.run_for(2s);
  EXPECT_EQ(count_heard_frames(carol, alice), 10);
}

TEST_F(GroupOutageTest, ToolThatDeclinesOrClosesKeepsTheInvitation) {
  for (const bool declines : {true, false}) {
    SCOPED_TRACE(declines);
    carol.events.clear();
    carol.settings.keeps_invitations = true;
    network.restart_phone(carol);
    network.run_for(20s);
    ASSERT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
    if (declines) {
      ASSERT_TRUE(carol.core->decline_call(get_group_call(carol), network.now));
    } else {
      carol.core->close_calls(network.now);
    }
    network.run_for(30s);
    EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
    EXPECT_EQ(alice.core->list_members(call)->back().state, MemberState::kDisconnected);
    carol.core->close_connections(network.now);
    network.run_for(10ms);

    carol.settings.keeps_invitations = false;
    network.restart_phone(carol);
    network.run_for(20s);
    ASSERT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(2));
    EXPECT_EQ(count_heard_frames(bob, carol), 10);
  }
}

TEST_F(GroupOutageTest, MemberThatDisconnectsIsInvitedAgain) {
  EXPECT_FALSE(alice.core->disconnect_call(call, network.now));
  ASSERT_TRUE(carol.core->disconnect_call(get_group_call(carol), network.now));
  network.run_for(5s);
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(2));
  EXPECT_EQ(count_heard_frames(bob, carol), 10);
}

TEST_F(GroupOutageTest, MemberThatDisconnectsHasNotDeclined) {
  ASSERT_TRUE(carol.core->disconnect_call(get_group_call(carol), network.now));
  network.run_for(100ms);
  const MemberStatus status = alice.core->list_members(call)->back();
  EXPECT_EQ(status.state, MemberState::kDisconnected);
  EXPECT_EQ(status.reason, CloseReason::kPeerClose);
}

TEST_F(GroupOutageTest, MemberRingsAgainAfterItsDeclineExpires) {
  ASSERT_TRUE(carol.core->disconnect_call(get_group_call(carol), network.now, 3s));
  network.run_for(2900ms);
  const MemberStatus status = alice.core->list_members(call)->back();
  EXPECT_EQ(status.state, MemberState::kDisconnected);
  EXPECT_EQ(status.reason, CloseReason::kDeclined);
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
  network.run_for(3s);
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(2));
  EXPECT_EQ(count_heard_frames(bob, carol), 10);
}

TEST_F(GroupOutageTest, MemberThatIsNotAllowedExchangesNoFrame) {
  for (const auto& [phone, other] : {std::pair(&bob, &carol), std::pair(&carol, &bob)}) {
    other->settings.is_allowed_member = nullptr;
    phone->settings.is_allowed_member = [](const std::string& /*name*/) { return false; };
    network.restart_phone(*other);
    network.restart_phone(*phone);
    network.run_for(30s);
    EXPECT_EQ(count_heard_frames(*phone, alice), 10);
    EXPECT_EQ(count_heard_frames(*phone, *other), 0);
    EXPECT_EQ(count_heard_frames(*other, *phone), 0);
  }
}

TEST_F(GroupOutageTest, MemberThatLeftReturnsIfAddedDuringItsOutage) {
  carol.core->close_call(get_group_call(carol), network.now);
  disconnect_for(carol, 45s);
  ASSERT_TRUE(alice.core->add_member(call, "carol", network.now));
  carol.set_connectivity(true);
  network.run_for(20s);
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(2));
}

TEST(GroupInvitationTest, HandshakeJustBeforeTheConnectTimeoutKeepsTheInvitation) {
  for (Duration offline_duration = 8s; offline_duration < 10s; offline_duration += 100ms) {
    SCOPED_TRACE(to_milliseconds(offline_duration));
    LocalNetwork network({{.delay = 300ms}});
    Phone& alice = network.add_phone("alice");
    Phone& bob = network.add_phone("bob");
    bob.set_connectivity(false);
    ASSERT_TRUE(alice.core->open_group_call(std::array<std::string, 1>{"bob"}, {}, network.now));
    network.run_for(offline_duration - 1s);
    bob.set_connectivity(true);
    network.run_for(20s);
    EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
    EXPECT_THAT(bob.get_events<CallClosedEvent>(), IsEmpty());
  }
}

TEST(GroupInvitationTest, OutageBeyondTheConnectTimeoutKeepsTheCallAndTheDecline) {
  for (const bool declines : {false, true}) {
    SCOPED_TRACE(declines);
    LocalNetwork network;
    Phone& alice = network.add_phone("alice");
    Phone& bob = network.add_phone("bob");
    network.connect(alice, bob);
    bob.events.clear();
    bob.can_send = false;
    ASSERT_TRUE(alice.core->open_group_call(std::array<std::string, 1>{"bob"}, {}, network.now));
    network.run_for(1s);
    ASSERT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
    if (declines) std::ignore = bob.core->decline_call(get_group_call(bob), network.now);
    network.run_for(12s);
    bob.can_send = true;
    network.run_for(10s);
    EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
    EXPECT_THAT(bob.get_events<CallClosedEvent>(), SizeIs(declines ? 1 : 0));
  }
}

TEST_F(GroupOutageTest, MemberReachesAReplacementWhoseAdditionPrecedesThePoolMap) {
  bool drops_beacons = true;
  network.modify_transit = [&](LocalNetwork::Transit& transit) {
    Bytes& payload = transit.datagram.payload;
    if (drops_beacons && transit.receiver == &bob &&
        classify_datagram(payload.front()) == DatagramProtocol::kLocal) {
      payload.clear();
    }
  };
  carol.set_connectivity(false);
  network.revoke_phone(carol);
  Phone& replacement = network.add_phone("carol");
  network.run_for(2s);
  ASSERT_TRUE(alice.core->add_member(call, "carol", network.now));
  network.run_for(2s);
  ASSERT_FALSE(bob.core->get_pool_map().is_revoked(carol.identity->certificate));
  drops_beacons = false;
  network.add_phone("informed");
  network.run_for(15s);
  EXPECT_EQ(count_heard_frames(bob, replacement), 10);
}

TEST_F(GroupOutageTest, NoEventFollowsTheCloseInsideSendFrame) {
  disconnect_for(alice, 45s);
  const CallId bob_call = get_group_call(bob);
  ASSERT_TRUE(bob.core->remove_member(bob_call, "carol", network.now));
  EXPECT_FALSE(bob.core->send_frame(bob_call, Bytes(80), {}, network.now));
  network.run_for(1s);
  EXPECT_TRUE(std::holds_alternative<CallClosedEvent>(bob.events.back()));
}

TEST_F(GroupOutageTest, MembersThatLeftDoNotCountTowardsTheLimit) {
  carol.core->close_call(get_group_call(carol), network.now);
  network.run_for(1s);
  for (std::size_t count = 2; count < kMaxGroupSize; ++count)
    ASSERT_TRUE(alice.core->add_member(call, fmt::format("phone{}", count), network.now));
  EXPECT_FALSE(alice.core->add_member(call, "carol", network.now));
}

}  // namespace
}  // namespace roamlink::test
