#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "roamlink/transfer_manager.h"

namespace roamlink::test {
namespace {

/// Alice and bob share a link. Bob hears no server, as a lost phone would choose.
class RevocationGateTest : public testing::Test {
 protected:
  RevocationGateTest() {
    network.start_pool();
    network.keeps_direct_routes = true;
    network.run_for(5s);
    bob.pool_return_time = kNever;
    alice.storage.get_file_system().put_file("/map", SparseContent(1, 5000));
  }

  void send_file(const std::string& name) {
    ASSERT_TRUE(alice.core->get_transfers().send_file("bob", "/map", {name}, network.now));
  }

  /// Leaves an idle connection, whose earlier transfer has opened the gate.
  void deliver_first_file() {
    send_file("first");
    network.run_for(5s);
    ASSERT_EQ(count_events<TransferCompletedEvent>(alice), 1);
  }

  void revoke_bob_unnoticed() {
    alice.pool_return_time = kNever;
    network.revoke_phone(bob);
    network.run_for(2s);
  }

  /// Lets the pool answer alice after `delay`, and expects that bob learns of no transfer.
  void expect_no_leak(Duration delay) {
    bob.events.clear();
    alice.pool_return_time = network.now + delay;
    network.run_for(10s + 20 * alice.pool_delay);
    EXPECT_TRUE(alice.core->get_pool_map().is_revoked(bob.identity->certificate));
    EXPECT_THAT(bob.get_events<TransferEvent>(), testing::IsEmpty());
  }

  template <typename EventType>
  static std::ptrdiff_t count_events(const Phone& phone) {
    return std::ranges::count_if(phone.get_events<TransferEvent>(), [](const TransferEvent& event) {
      return std::holds_alternative<EventType>(event);
    });
  }

  static std::ptrdiff_t count_file_packets(const Phone& phone) {
    return std::ranges::count_if(phone.sent_datagrams, [](const auto& entry) {
      return entry.second.traffic_class == TrafficClass::kFile && entry.second.payload.size() > 200;
    });
  }

  LocalNetwork network{{{LinkKind::kWifi, 15ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(RevocationGateTest, QueuedFileWaitsForThePoolAfterARestart) {
  deliver_first_file();
  bob.set_connectivity(false);
  send_file("queued");
  revoke_bob_unnoticed();
  bob.set_connectivity(true);
  network.restart_phone(alice);
  expect_no_leak(2s);
}

TEST_F(RevocationGateTest, NewFileOnAnIdleConnectionWaitsForThePool) {
  deliver_first_file();
  revoke_bob_unnoticed();
  send_file("second");
  expect_no_leak(2s);
}

TEST_F(RevocationGateTest, ConnectionThatTheRevokedPhoneOpensCarriesNoFile) {
  revoke_bob_unnoticed();
  network.connect(bob, alice);
  ASSERT_THAT(alice.get_events<IncomingCallEvent>(), testing::SizeIs(1));
  send_file("map");
  expect_no_leak(300ms);
}

TEST_F(RevocationGateTest, RunningTransferWaitsForThePoolAfterAnOutageOrAPause) {
  alice.storage.get_file_system().put_file("/map", SparseContent(1, 1 << 30));
  send_file("map");
  network.run_for(400ms);
  ASSERT_GT(count_file_packets(alice), 0);
  alice.set_connectivity(false);
  revoke_bob_unnoticed();
  alice.is_paused = true;
  network.run_for(10s);
  alice.is_paused = false;
  alice.set_connectivity(true);
  alice.sent_datagrams.clear();
  alice.pool_return_time = network.now + 2s;
  network.run_for(10s);
  EXPECT_EQ(count_file_packets(alice), 0);
  EXPECT_EQ(count_events<TransferFailedEvent>(alice), 1);
}

TEST_F(RevocationGateTest, IdleStreamWaitsForThePoolAfterAnOutage) {
  bob.settings.transfer.accepts_streams = true;
  network.restart_phone(bob);
  TransferManager& transfers = alice.core->get_transfers();
  const TransferId id = transfers.open_stream("bob", "log", network.now).value();
  network.run_for(1s);
  const Bytes data(900);
  ASSERT_EQ(transfers.write_stream(id, 0, data, network.now), data.size());
  network.run_for(2s);
  ASSERT_GT(count_file_packets(alice), 0);
  alice.set_connectivity(false);
  revoke_bob_unnoticed();
  network.run_for(10s);
  alice.set_connectivity(true);
  alice.sent_datagrams.clear();
  alice.pool_return_time = network.now + 2s;
  ASSERT_EQ(transfers.write_stream(id, data.size(), data, network.now), data.size());
  network.run_for(10s);
  EXPECT_EQ(count_file_packets(alice), 0);
  EXPECT_EQ(count_events<TransferFailedEvent>(alice), 1);
}

TEST_F(RevocationGateTest, ReachablePoolDelaysAFileByARoundTrip) {
  bob.pool_return_time = kDistantPast;
  deliver_first_file();
  send_file("second");
  network.run_for(300ms);
  EXPECT_EQ(count_events<TransferCompletedEvent>(alice), 2);
}

TEST_F(RevocationGateTest, WithoutAPoolOnlyTheFirstFileWaitsAndNoCall) {
  alice.pool_return_time = kNever;
  network.run_for(2s);
  send_file("first");
  const CallId call = alice.core->open_call("bob", {}, network.now).value();
  network.talk(alice, call, 100);
  EXPECT_GT(bob.deliveries.size(), 80);
  EXPECT_EQ(count_events<TransferCompletedEvent>(alice), 0);
  network.run_for(10s);
  EXPECT_EQ(count_events<TransferCompletedEvent>(alice), 1);
  send_file("second");
  network.run_for(300ms);
  EXPECT_EQ(count_events<TransferCompletedEvent>(alice), 2);
}

TEST_F(RevocationGateTest, RunningTransferWaitsForThePoolAfterAnAnnouncedSuspend) {
  alice.storage.get_file_system().put_file("/map", SparseContent(1, 1 << 30));
  send_file("map");
  network.run_for(400ms);
  ASSERT_GT(count_file_packets(alice), 0);
  // The suspend is too short to end a path, so only its announcement closes the gate.
  alice.is_paused = true;
  alice.pool_return_time = kNever;
  network.revoke_phone(bob);
  network.run_for(100ms);
  alice.is_paused = false;
  alice.core->handle_clock_discontinuity(network.now);
  alice.sent_datagrams.clear();
  alice.pool_return_time = network.now + 1s;
  network.run_for(10s);
  EXPECT_EQ(count_file_packets(alice), 0);
  EXPECT_EQ(count_events<TransferFailedEvent>(alice), 1);
}

TEST_F(RevocationGateTest, WithoutAPoolShortContactsDeliverAFile) {
  alice.pool_return_time = kNever;
  network.run_for(2s);
  send_file("map");
  for (int contact_index = 0; contact_index < 12; ++contact_index) {
    bob.set_connectivity(true);
    network.run_for(500ms);
    bob.set_connectivity(false);
    network.run_for(4s);
  }
  EXPECT_EQ(count_events<TransferCompletedEvent>(alice), 1);
}

/// The parameter is the RTT to the pool in milliseconds.
class SlowPoolTest : public RevocationGateTest, public testing::WithParamInterface<int> {
 protected:
  SlowPoolTest() { alice.pool_delay = std::chrono::milliseconds(GetParam()); }
};

TEST_P(SlowPoolTest, QueuedFileWaitsAfterARestart) {
  bob.set_connectivity(false);
  send_file("queued");
  revoke_bob_unnoticed();
  bob.set_connectivity(true);
  network.restart_phone(alice);
  expect_no_leak(0s);
}

TEST_P(SlowPoolTest, NewFileWaitsThroughALossOfRequests) {
  network.run_for(120s);
  revoke_bob_unnoticed();
  send_file("map");
  expect_no_leak(2s);
}

TEST_P(SlowPoolTest, FileStillFlowsWhenThePoolDisappears) {
  network.run_for(120s);
  alice.pool_return_time = kNever;
  network.run_for(2s);
  send_file("map");
  network.run_for(5s + 3 * alice.pool_delay);
  EXPECT_EQ(count_events<TransferCompletedEvent>(alice), 1);
}

INSTANTIATE_TEST_SUITE_P(, SlowPoolTest, testing::Values(700, 1200, 2400));

/// The parameter is the time before the restart, in steps of 137 ms, which shifts all timers.
class SlowPoolPhaseTest : public RevocationGateTest, public testing::WithParamInterface<int> {};

TEST_P(SlowPoolPhaseTest, QueuedFileWaitsForAnRttJustBelowTheTimeout) {
  alice.pool_delay = 2900ms;
  network.run_for(GetParam() * 137ms);
  bob.set_connectivity(false);
  send_file("queued");
  revoke_bob_unnoticed();
  bob.set_connectivity(true);
  network.restart_phone(alice);
  expect_no_leak(0s);
}

INSTANTIATE_TEST_SUITE_P(, SlowPoolPhaseTest, testing::Range(0, 12));

}  // namespace
}  // namespace roamlink::test
