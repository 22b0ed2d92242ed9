#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "endpoint/revocation_gate.h"
#include "roamlink/transfer_manager.h"

// How calls and transfers end when outages, timeouts and revocations overlap.

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

std::vector<CloseReason> list_close_reasons(const Phone& phone) {
  std::vector<CloseReason> reasons;
  for (const CallClosedEvent& event : phone.get_events<CallClosedEvent>())
    reasons.push_back(event.reason);
  return reasons;
}

class CloseReasonTest : public testing::Test {
 protected:
  CallId open_call(const Phone& caller, std::string_view callee) {
    return caller.core->open_call(callee, {}, network.now).value();
  }

  /// Leaves an idle connection between alice and bob, and no events.
  void create_idle_connection() {
    alice.core->close_call(network.connect(alice, bob), network.now);
    network.run_for(1s);
    alice.events.clear();
    bob.events.clear();
  }

  /// Runs until `phone` has an event of type `EventType`, while alice talks on `call`.
  template <typename EventType>
  void talk_until(const Phone& phone, CallId call) {
    for (int index = 0; index < 3000 && phone.get_events<EventType>().empty(); ++index) {
      std::ignore = alice.core->send_frame(call, Bytes(80), {}, network.now);
      network.run_for(20ms);
    }
    ASSERT_THAT(phone.get_events<EventType>(), SizeIs(1));
  }

  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(CloseReasonTest, DeclineSurvivesTheTimeoutOfTheCalleesOwnCall) {
  create_idle_connection();
  bob.can_send = false;
  open_call(bob, "alice");
  network.run_for(6s);
  talk_until<IncomingCallEvent>(bob, open_call(alice, "bob"));
  ASSERT_TRUE(bob.core->decline_call(bob.get_events<IncomingCallEvent>()[0].call, network.now));
  network.run_for(4500ms);
  bob.can_send = true;
  network.run_for(7s);
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(list_close_reasons(alice), ElementsAre(CloseReason::kDeclined));
}

TEST_F(CloseReasonTest, DeclineSurvivesTheExpiryOfTheHold) {
  network.talk(alice, network.connect(alice, bob), 50);
  bob.events.clear();
  bob.can_send = false;
  network.run_for(33s);
  talk_until<IncomingCallEvent>(bob, open_call(alice, "bob"));
  ASSERT_TRUE(bob.core->decline_call(bob.get_events<IncomingCallEvent>()[0].call, network.now));
  network.run_for(7s);
  bob.can_send = true;
  network.run_for(5s);
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(list_close_reasons(alice),
              ElementsAre(CloseReason::kHoldExpired, CloseReason::kDeclined));
}

TEST_F(CloseReasonTest, ResetAfterThePeersHoldIsNoRestart) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 150);
  network.segments[0].is_up = false;
  talk_until<CallClosedEvent>(bob, call);
  ASSERT_THAT(list_close_reasons(alice), IsEmpty());
  network.segments[0].is_up = true;
  talk_until<CallClosedEvent>(alice, call);
  EXPECT_THAT(list_close_reasons(alice), ElementsAre(CloseReason::kHoldExpired));
}

TEST_F(CloseReasonTest, HandshakeAfterThePeersHoldIsNoRestart) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 150);
  network.segments[0].is_up = false;
  talk_until<CallClosedEvent>(bob, call);
  network.segments[0].is_up = true;
  network.connect(bob, alice);
  EXPECT_THAT(list_close_reasons(alice), ElementsAre(CloseReason::kHoldExpired));
}

TEST_F(CloseReasonTest, HangUpSurvivesFailedRedials) {
  network.connect(alice, bob);
  network.segments[0].is_up = false;
  bob.core->close_call(bob.get_events<IncomingCallEvent>().at(0).call, network.now);
  for (int attempt = 0; attempt < 2; ++attempt) {
    open_call(bob, "alice");
    network.run_for(11s);
  }
  network.segments[0].is_up = true;
  network.run_for(10s);
  EXPECT_THAT(list_close_reasons(alice), ElementsAre(CloseReason::kPeerClose));
}

TEST_F(CloseReasonTest, HangUpBeforeTheEndpointClosesIsRepeatedUntilAcknowledged) {
  network.connect(alice, bob);
  alice.can_send = false;
  alice.core->close_calls(network.now);
  network.run_for(100ms);
  EXPECT_TRUE(alice.core->has_unacknowledged_calls(network.now));
  alice.can_send = true;
  network.run_for(400ms);
  EXPECT_FALSE(alice.core->has_unacknowledged_calls(network.now));
  EXPECT_THAT(list_close_reasons(bob), ElementsAre(CloseReason::kPeerClose));
}

TEST_F(CloseReasonTest, ClosingEndpointDeclinesNewCalls) {
  create_idle_connection();
  bob.core->close_calls(network.now);
  alice.events.clear();
  bob.events.clear();
  open_call(alice, "bob");
  const CallId group =
      alice.core->open_group_call(std::array{std::string("bob")}, {}, network.now).value();
  network.run_for(2s);
  EXPECT_THAT(list_close_reasons(alice), ElementsAre(CloseReason::kDeclined));
  EXPECT_EQ(alice.core->list_members(group)->back().reason, CloseReason::kDeclined);
  EXPECT_THAT(bob.events, testing::IsEmpty());
}

TEST_F(CloseReasonTest, CallAfterALongOutageGetsNewKeys) {
  create_idle_connection();
  network.segments[0].is_up = false;
  for (int attempt = 0; attempt < 5; ++attempt) {
    open_call(alice, "bob");
    network.run_for(11s);
  }
  network.segments[0].is_up = true;
  network.connect(alice, bob);
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
  EXPECT_EQ(bob.core->get_peer_status("alice", network.now)->handshake_count, 2);
}

TEST_F(CloseReasonTest, FailedCallLeavesNoEventOnAPausedCallee) {
  create_idle_connection();
  bob.is_paused = true;
  open_call(alice, "bob");
  network.run_for(25s);
  bob.is_paused = false;
  network.run_for(5s);
  EXPECT_THAT(bob.events, IsEmpty());
}

TEST_F(CloseReasonTest, CallLeavesNoEventOnACalleeThatResumesJustAfterItFailed) {
  // The phases of the repetitions differ between the rounds.
  for (int round = 0; round < 5; ++round) {
    create_idle_connection();
    bob.is_paused = true;
    const CallId call = open_call(alice, "bob");
    talk_until<CallClosedEvent>(alice, call);
    ASSERT_THAT(list_close_reasons(alice), ElementsAre(CloseReason::kPeerUnreachable));
    bob.is_paused = false;
    network.run_for(5s);
    EXPECT_THAT(bob.events, IsEmpty()) << round;
  }
}

TEST_F(CloseReasonTest, CallReachesACalleeThatResumesJustBeforeItsTimeout) {
  create_idle_connection();
  bob.is_paused = true;
  open_call(alice, "bob");
  network.run_for(9500ms);
  bob.is_paused = false;
  network.run_for(1s);
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
}

TEST_F(CloseReasonTest, FailedCallLeavesNoEventAfterASuspend) {
  create_idle_connection();
  bob.is_paused = true;
  open_call(alice, "bob");
  network.run_for(25s);
  bob.core->handle_clock_discontinuity(network.now);
  bob.is_paused = false;
  network.run_for(5s);
  EXPECT_THAT(bob.events, IsEmpty());
}

TEST_F(CloseReasonTest, PendingCallReachesACalleeThatResumes) {
  create_idle_connection();
  bob.is_paused = true;
  open_call(alice, "bob");
  network.run_for(8s);
  bob.is_paused = false;
  network.run_for(1s);
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
}

TEST_F(CloseReasonTest, CallOverTheKeysOfARevokedPhoneReachesItsReplacement) {
  create_idle_connection();
  bob.set_connectivity(false);
  open_call(alice, "bob");
  network.run_for(100ms);
  network.revoke_phone(bob);
  const Phone& replacement = network.add_phone("bob");
  network.run_for(5s);
  EXPECT_THAT(replacement.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(list_close_reasons(alice), IsEmpty());
}

TEST_F(CloseReasonTest, FileOverTheKeysOfARevokedPhoneReachesItsReplacement) {
  create_idle_connection();
  bob.set_connectivity(false);
  alice.storage.get_file_system().put_file("/map", SparseContent(1, 100));
  ASSERT_TRUE(alice.core->get_transfers().send_file("bob", "/map", {"map"}, network.now));
  network.run_for(100ms);
  network.revoke_phone(bob);
  const Phone& replacement = network.add_phone("bob");
  network.run_for(15s);
  EXPECT_THAT(replacement.get_events<TransferEvent>(),
              testing::Contains(testing::VariantWith<FileReceivedEvent>(testing::_)));
}

TEST_F(CloseReasonTest, TransferFromARevokedPhoneStaysSuspendedAfterARestart) {
  create_idle_connection();
  bob.storage.get_file_system().put_file("/map", SparseContent(1, 1 << 30));
  ASSERT_TRUE(bob.core->get_transfers().send_file("alice", "/map", {"map"}, network.now));
  network.run_for(kPoolConfirmationTimeout + 1s);
  bob.set_connectivity(false);
  network.revoke_phone(bob);
  network.add_phone("informed");
  network.run_for(2s);
  network.restart_phone(alice);
  network.run_for(2s);
  const auto statuses = alice.core->get_transfers().list_transfers(network.now);
  ASSERT_THAT(statuses, SizeIs(1));
  EXPECT_EQ(statuses[0].state, TransferState::kSuspended);
}

TEST_F(CloseReasonTest, RevokedCachedCertificateDoesNotFailATransferWithoutThePool) {
  create_idle_connection();
  bob.set_connectivity(false);
  network.revoke_phone(bob);
  network.add_phone("informed");
  network.run_for(2s);
  ASSERT_TRUE(alice.core->get_pool_map().is_revoked(bob.identity->certificate));
  alice.storage.get_file_system().put_file("/map", SparseContent(1, 100));
  ASSERT_TRUE(alice.core->get_transfers().send_file("bob", "/map", {"map"}, network.now));
  network.run_for(30s);
  for (const TransferEvent& event : alice.get_events<TransferEvent>())
    EXPECT_FALSE(std::holds_alternative<TransferFailedEvent>(event));
  EXPECT_THAT(alice.core->get_transfers().list_transfers(network.now), SizeIs(1));
}

}  // namespace
}  // namespace roamlink::test
