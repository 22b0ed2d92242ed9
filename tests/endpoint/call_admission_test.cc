#include <gmock/gmock.h>

#include "endpoint/local_network.h"

namespace roamlink::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

/// Alice and bob share a link, on which bob answers sooner than the pool. Bob hears no server.
class CallAdmissionTest : public testing::Test {
 protected:
  CallAdmissionTest() {
    network.start_pool();
    network.keeps_direct_routes = true;
    alice.pool_delay = 200ms;
    network.run_for(5s);
    bob.pool_return_time = kNever;
  }

  void revoke_bob_during_outage(Duration duration) {
    alice.pool_return_time = kNever;
    network.revoke_phone(bob);
    network.run_for(duration);
    alice.pool_return_time = kDistantPast;
  }

  void expect_call_is_refused() {
    alice.events.clear();
    network.connect(bob, alice);
    EXPECT_THAT(alice.get_events<IncomingCallEvent>(), IsEmpty());
    EXPECT_TRUE(alice.core->get_pool_map().is_revoked(bob.identity->certificate));
  }

  /// Returns the time until a call from `caller` has connected.
  Duration measure_setup_time(Phone& caller) {
    caller.events.clear();
    const TimePoint start_time = network.now;
    const CallId call = caller.core->open_call("alice", {}, network.now).value();
    while (caller.get_events<CallConnectedEvent>().empty() && network.now < start_time + 10s)
      network.run_for(10ms);
    const Duration setup_time = network.now - start_time;
    caller.core->close_call(call, network.now);
    network.run_for(1s);
    return setup_time;
  }

  LocalNetwork network{{{LinkKind::kWifi, 15ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(CallAdmissionTest, DISABLED_KnownIssueRevokedPhoneCannotCallAPhoneThatHasJustStarted) {
  revoke_bob_during_outage(2s);
  network.restart_phone(alice);
  expect_call_is_refused();
}

TEST_F(CallAdmissionTest, DISABLED_KnownIssueRevokedPhoneCannotCallAfterASilentOutage) {
  revoke_bob_during_outage(60s);
  expect_call_is_refused();
}

TEST_F(CallAdmissionTest,
       DISABLED_KnownIssueRevokedPhoneCannotCallOverAnIdleConnectionAfterASuspend) {
  measure_setup_time(bob);
  revoke_bob_during_outage(2s);
  alice.core->handle_clock_discontinuity(network.now);
  expect_call_is_refused();
}

TEST_F(CallAdmissionTest, DISABLED_KnownIssueRevokedPhoneCannotCallAfterALinkHasReturned) {
  alice.core->remove_link(LinkId{0}, network.now);
  revoke_bob_during_outage(2s);
  network.add_link(alice, LinkId{0});
  expect_call_is_refused();
}

TEST_F(CallAdmissionTest, RevokedPhoneCannotCallDuringTheDownloadOfTheMap) {
  revoke_bob_during_outage(2s);
  network.restart_phone(alice);
  network.run_for(250ms);
  ASSERT_FALSE(alice.core->get_pool_map().is_revoked(bob.identity->certificate));
  expect_call_is_refused();
}

TEST_F(CallAdmissionTest, OnlinePhoneDoesNotWait) {
  network.run_for(100s);
  EXPECT_LT(measure_setup_time(bob), 200ms);
}

TEST_F(CallAdmissionTest, ReplacementPhoneIsCalledThroughTheRelays) {
  ASSERT_TRUE(network.get_fleet().add_revocations({.names = {{compute_device_id("carol"), 1}}}));
  network.get_pool().set_pool_map(network.get_fleet().get_pool_map(), network.now);
  network.keeps_direct_routes = false;
  alice.pool_delay = 0ms;
  const Phone& carol = network.add_phone("carol");
  network.run_for(2s);
  network.talk(alice, network.connect(alice, carol), 50);
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_GT(carol.deliveries.size(), 40);
}

TEST_F(CallAdmissionTest, DISABLED_KnownIssueRevokedPhoneCannotCallAfterAnUnnoticedOutage) {
  revoke_bob_during_outage(8s);
  expect_call_is_refused();
}

}  // namespace
}  // namespace roamlink::test
