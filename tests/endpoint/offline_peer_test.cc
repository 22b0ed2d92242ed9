#include <gmock/gmock.h>

#include "call_core/ip_overhead.h"
#include "endpoint/local_network.h"
#include "roamlink/transfer_manager.h"

// What handshakes with offline peers cost, and how soon such a peer is reached when it returns.

namespace roamlink::test {
namespace {

using testing::SizeIs;

class OfflinePeerTest : public testing::Test {
 protected:
  OfflinePeerTest() {
    network.start_pool();
    alice.storage.get_file_system().put_file("/order", SparseContent(1, 20));
  }

  /// Returns the names of `count` phones that have registered.
  std::vector<std::string> add_peers(std::size_t count) {
    std::vector<std::string> names;
    for (std::size_t index = 0; index < count; ++index)
      peers.push_back(&network.add_phone(names.emplace_back(fmt::format("peer{:03}", index))));
    network.run_for(5s);
    return names;
  }

  void set_peers_online(bool is_online) {
    for (Phone* peer : peers) set_online(*peer, is_online);
  }

  void set_online(Phone& phone, bool is_online) {
    phone.set_connectivity(is_online);
    phone.is_paused = !is_online;
    if (is_online) network.restart_phone(phone);
  }

  void send_files(std::span<const std::string> names) {
    for (const std::string& name : names)
      ASSERT_TRUE(alice.core->get_transfers().send_file(name, "/order", {}, network.now));
  }

  double measure_bits_per_s(Phone& phone, Duration duration) {
    phone.sent_datagrams.clear();
    network.run_for(duration);
    std::size_t size = 0;
    for (const auto& [time, datagram] : phone.sent_datagrams)
      size += datagram.payload.size() + kIpv4UdpHeaderSize;
    return 8 * static_cast<double>(size) / to_seconds(duration);
  }

  static bool has_received_file(const Phone& phone) {
    return std::ranges::any_of(phone.get_events<TransferEvent>(), [](const TransferEvent& event) {
      return std::holds_alternative<FileReceivedEvent>(event);
    });
  }

  LocalNetwork network{{{LinkKind::kCellular, 30ms}}};
  Phone& alice = network.add_phone("alice", {.allows_emergency = true});
  Phone& bob = network.add_phone("bob");
  std::vector<Phone*> peers;
};

TEST_F(OfflinePeerTest, FilesForOfflinePeersCostLittleAndArriveSoonAfterTheirReturn) {
  const std::vector<std::string> names = add_peers(100);
  set_peers_online(false);
  send_files(names);

  EXPECT_LT(measure_bits_per_s(alice, 10s), 200'000);
  network.run_for(70s);
  EXPECT_LT(measure_bits_per_s(alice, 60s), 60'000);

  set_online(*peers[50], true);
  network.run_for(18s);
  EXPECT_TRUE(has_received_file(*peers[50]));
  set_peers_online(true);
  network.run_for(18s);
  EXPECT_TRUE(std::ranges::all_of(peers, [](Phone* peer) { return has_received_file(*peer); }));
}

TEST_F(OfflinePeerTest, NewCallDoesNotWaitForTheHandshakesOfFiles) {
  const std::vector<std::string> names = add_peers(100);
  set_peers_online(false);
  send_files(names);
  network.run_for(1s);

  ASSERT_TRUE(alice.core->open_call("bob", {}, network.now));
  network.run_for(200ms);
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
}

TEST_F(OfflinePeerTest, RepetitionsOfACallDoNotWaitForTheHandshakesOfFiles) {
  const std::vector<std::string> names = add_peers(100);
  set_peers_online(false);
  send_files(names);
  network.run_for(100ms);

  bob.set_connectivity(false);
  ASSERT_TRUE(alice.core->open_call("bob", {}, network.now));
  network.run_for(1s);
  bob.set_connectivity(true);
  network.run_for(1s);
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
}

TEST_F(OfflinePeerTest, RepetitionsOfAnEmergencyCallDoNotWaitForOtherCalls) {
  const std::vector<std::string> names = add_peers(50);
  set_peers_online(false);
  for (const std::string& name : names) ASSERT_TRUE(alice.core->open_call(name, {}, network.now));

  bob.set_connectivity(false);
  ASSERT_TRUE(alice.core->open_call("bob", {.priority = CallPriority::kEmergency}, network.now));
  network.run_for(1s);
  bob.set_connectivity(true);
  network.run_for(2s);
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
}

TEST_F(OfflinePeerTest, NewCallEndsTheSearchOfAFile) {
  network.run_for(5s);
  set_online(bob, false);
  send_files(std::array{std::string("bob")});
  network.run_for(100s);

  ASSERT_TRUE(alice.core->open_call("bob", {}, network.now));
  EXPECT_GT(measure_bits_per_s(alice, 1s), 15'000);
}

TEST_F(OfflinePeerTest, EmergencyCallDoesNotWaitForOtherCalls) {
  const std::vector<std::string> names = add_peers(200);
  set_peers_online(false);
  for (const std::string& name : names) ASSERT_TRUE(alice.core->open_call(name, {}, network.now));
  network.run_for(100ms);

  ASSERT_TRUE(alice.core->open_call("bob", {.priority = CallPriority::kEmergency}, network.now));
  network.run_for(200ms);
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
  EXPECT_LT(measure_bits_per_s(alice, 8s), 400'000);
}

TEST_F(OfflinePeerTest, AnswersClockTheHandshakesOfManyCalls) {
  for (const std::string& name : add_peers(200))
    ASSERT_TRUE(alice.core->open_call(name, {}, network.now));
  network.run_for(1500ms);

  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(200));
}

TEST_F(OfflinePeerTest, MembersSearchRarelyAndFollowTheOwnerToOneThatReturns) {
  std::vector<std::string> names = add_peers(24);
  names.emplace_back("bob");
  ASSERT_TRUE(alice.core->open_group_call(names, {}, network.now));
  network.run_for(10s);
  set_peers_online(false);
  network.run_for(70s);

  EXPECT_LT(measure_bits_per_s(alice, 30s), 20'000);
  EXPECT_LT(measure_bits_per_s(bob, 30s), 20'000);

  for (Phone* peer : std::span(peers).first(4)) {
    peer->events.clear();
    set_online(*peer, true);
    for (const TimePoint end_time = network.now + 18s;
         peer->get_events<IncomingCallEvent>().empty(); network.run_for(100ms)) {
      ASSERT_LT(network.now, end_time);
    }
    network.run_for(1s);
    const CallId call = peer->get_events<IncomingCallEvent>().front().call;
    EXPECT_THAT(peer->core->list_members(call).value(),
                testing::Contains(
                    testing::AllOf(testing::Field(&MemberStatus::name, "bob"),
                                   testing::Field(&MemberStatus::state, MemberState::kConnected))));
  }
}

}  // namespace
}  // namespace roamlink::test
