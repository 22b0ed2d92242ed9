#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "endpoint/revocation_gate.h"
#include "roamlink/transfer_manager.h"

namespace roamlink::test {
namespace {

/// Runs with servers and only relay paths, or with no server and only direct paths.
class ConnectionLeaseTest : public testing::TestWithParam<bool> {
 protected:
  ConnectionLeaseTest() {
    if (GetParam()) network.start_pool();
    network.run_for(3s);
  }

  /// From now on, bob's address belongs to a host that records when media arrives.
  void change_address_owner() {
    bob.can_send = false;
    network.modify_transit = [this](LocalNetwork::Transit& transit) {
      constexpr std::uint8_t kMediaFlags = 0xc0;
      if (transit.receiver != &bob) return;
      if (transit.datagram.payload.front() >= kMediaFlags) stray_times.push_back(network.now);
      transit.datagram.payload.clear();
    };
  }

  void start_transfer() {
    alice.storage.get_file_system().put_file("/map", SparseContent(1, 200'000'000));
    ASSERT_TRUE(alice.core->get_transfers().send_file("bob", "/map", {"map"}, network.now));
    if (!GetParam()) network.run_for(kPoolConfirmationTimeout);
    network.run_for(400ms);
  }

  LocalNetwork network{{{LinkKind::kWifi, 15ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  std::vector<TimePoint> stray_times;
};

TEST_P(ConnectionLeaseTest, FramesToANewOwnerStopWithin300MsOverAllPaths) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 50);
  change_address_owner();
  network.talk(alice, call, 200);
  ASSERT_THAT(stray_times, testing::Not(testing::IsEmpty()));
  EXPECT_LE(to_milliseconds(stray_times.back() - stray_times.front()), 300);
}

TEST_P(ConnectionLeaseTest, FramesToANewOwnerStopAlthoughThePeerStillSendsFromTheAddress) {
  const CallId call = network.connect(alice, bob);
  const CallId peer_call = bob.get_events<IncomingCallEvent>().at(0).call;
  const auto talk_both_ways = [&](int frame_count) {
    for (int index = 0; index < frame_count; ++index) {
      ASSERT_TRUE(bob.core->send_frame(peer_call, Bytes(80), {}, network.now));
      network.talk(alice, call, 1);
    }
  };
  talk_both_ways(50);
  change_address_owner();
  bob.can_send = true;
  talk_both_ways(200);
  ASSERT_THAT(stray_times, testing::Not(testing::IsEmpty()));
  EXPECT_LE(to_milliseconds(stray_times.back() - stray_times.front()), 300);
}

TEST_P(ConnectionLeaseTest, PauseOfThePeerDoesNotExtendTheLimitOfALongDeadlineCall) {
  const CallId call = alice.core->open_call("bob", {.deadline = 300ms}, network.now).value();
  network.talk(alice, call, 100);
  bob.is_paused = true;
  network.talk(alice, call, 100);
  bob.is_paused = false;
  network.run_for(500ms);
  change_address_owner();
  network.talk(alice, call, 200);
  ASSERT_THAT(stray_times, testing::Not(testing::IsEmpty()));
  EXPECT_LE(to_milliseconds(stray_times.back() - stray_times.front()), 300);
}

TEST_P(ConnectionLeaseTest, FileBytesToANewOwnerStopWithin300MsOverAllPaths) {
  start_transfer();
  change_address_owner();
  network.run_for(4s);
  ASSERT_THAT(stray_times, testing::Not(testing::IsEmpty()));
  EXPECT_LE(to_milliseconds(stray_times.back() - stray_times.front()), 300);
}

TEST_P(ConnectionLeaseTest, NewOwnerGetsNoMediaWhenAnIdleConnectionIsReused) {
  alice.core->close_call(network.connect(alice, bob), network.now);
  network.run_for(300ms);
  change_address_owner();
  network.run_for(200ms);
  network.talk(alice, alice.core->open_call("bob", {}, network.now).value(), 100);
  EXPECT_THAT(stray_times, testing::IsEmpty());
}

TEST_P(ConnectionLeaseTest, TransferChallengesItsSuspendedLeasesItself) {
  start_transfer();
  bob.can_receive = false;
  network.run_for(2s);
  bob.can_receive = true;
  // Addressed packets start the search, whose exchange has twice as many packets to lose.
  constexpr std::uint8_t kAddressedType = 0x43;
  network.modify_transit = [](LocalNetwork::Transit& transit) {
    if (transit.datagram.payload.front() == kAddressedType) transit.datagram.payload.clear();
  };
  const auto has_lease = [&] {
    return std::ranges::any_of(alice.core->get_peer_status("bob", network.now).value().paths,
                               &PathStatus::has_lease);
  };
  for (int step = 0; step < 200 && !has_lease(); ++step) network.run_for(10ms);
  EXPECT_TRUE(has_lease());
}

INSTANTIATE_TEST_SUITE_P(HasPool, ConnectionLeaseTest, testing::Bool());

}  // namespace
}  // namespace roamlink::test
