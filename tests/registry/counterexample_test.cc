// Each test replays a schedule under which a weaker rule loses an acknowledged update.

#include "pool_fixture.h"

namespace roamlink::test {
namespace {

using CounterexampleTest = ThreeServerTest;
using replication::Confirmation;
using replication::Forward;
using replication::ListPage;

TEST_F(CounterexampleTest, EmptyReplicaDoesNotAnswerFromDelayedOldUpdate) {
  pool.should_hold = [&](const Packet& packet) {
    return packet.destination == second && pool.has_message<Forward>(packet);
  };
  pool.run_update(writer);
  const std::vector<Packet> old_forwards = pool.held_packets;
  isolate_server(third);
  const std::uint64_t version = pool.run_update(writer);

  isolate_server(first);
  pool.restart_with_empty_disk(second);
  for (const Packet& packet : old_forwards) pool.deliver_packet(packet);
  pool.run_for(2s);

  const Result<DirectoryRecord> minority_answer = look_up_writer();
  EXPECT_TRUE(!minority_answer || minority_answer->is_stale);
  pool.should_hold = nullptr;
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(CounterexampleTest, RestartedDeviceDoesNotReuseVersionOfUpdateInFlight) {
  pool.run_update(writer);
  pool.should_hold = [&](const Packet& packet) { return packet.source == writer.node; };
  pool.start_update(writer);
  pool.start_update(writer);
  pool.should_hold = nullptr;

  pool.start_device(writer);
  const std::uint64_t version = pool.run_update(writer);
  deliver_held_packets();
  pool.run_for(100ms);

  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(CounterexampleTest, DeviceSendsNoContentBeforeItsGenerationIsAcknowledged) {
  pool.run_update(writer);
  pool.start_device(writer);
  pool.start_update(writer);
  pool.run_for(15ms);  // The version was read, and the reply is on its way.
  pool.should_hold = [&](const Packet& packet) { return packet.source == writer.node; };
  pool.run_for(50ms);
  pool.start_update(writer);
  pool.start_update(writer);
  pool.should_hold = nullptr;

  pool.start_device(writer);
  const std::uint64_t version = pool.run_update(writer);
  ASSERT_FALSE(pool.held_packets.empty());
  deliver_held_packets();
  pool.run_for(100ms);

  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(CounterexampleTest, MergeIncludesUpdateThatCoordinatorHasNotSynchronized) {
  pool.run_update(writer);
  pool.run_for(100ms);
  pool.get_server(first).disk.set_commit_latency(300ms);
  pool.should_hold = [&](const Packet& packet) {
    const bool is_retry = packet.source == writer.node && packet.destination != first;
    const bool informs_third = packet.destination == third && (pool.has_message<Forward>(packet) ||
                                                               pool.has_message<ListPage>(packet));
    return is_retry || informs_third;
  };
  pool.start_update(writer);
  pool.run_for(20ms);  // `second` has confirmed.
  writer.client->remove_link(LinkId{0});
  pool.restart_with_empty_disk(second);
  ASSERT_TRUE(pool.run_until([&] { return !pool.get_status(second).is_recovering(); }, 100ms));
  ASSERT_TRUE(pool.run_until([&] { return pool.is_acknowledged(writer); }, 1s));

  pool.stop_server(first);
  EXPECT_THAT(look_up_writer(),
              IsCurrentVersion(pool.get_history(writer.get_id()).writes.back().version));
}

TEST_F(CounterexampleTest, ReplicaIgnoresMergeReplyForItsEarlierStart) {
  pool.run_update(writer);
  std::vector<Packet> old_merge_replies;
  pool.should_hold = [&](const Packet& packet) {
    return packet.destination == second && pool.has_message<ListPage>(packet);
  };
  pool.start_server(second);
  pool.run_for(50ms);
  old_merge_replies = std::exchange(pool.held_packets, {});
  ASSERT_EQ(old_merge_replies.size(), 2);
  pool.should_hold = nullptr;
  pool.run_for(1s);
  const MemoryRegistryStorage old_disk = pool.get_server(second).disk;
  isolate_server(third);
  ASSERT_NE(pool.run_update(writer), 0);

  pool.should_hold = [&](const Packet& packet) { return packet.is_replication(); };
  pool.get_server(second).disk = old_disk;
  pool.start_server(second);
  pool.run_for(50ms);
  for (const Packet& packet : old_merge_replies) pool.deliver_packet(packet);
  pool.run_for(50ms);

  EXPECT_EQ(pool.get_status(second).unmerged_servers.size(), 2);
  isolate_server(first);
  std::ignore = look_up_writer();
}

TEST_F(CounterexampleTest, CoordinatorIgnoresConfirmationForItsEarlierStartOrAnotherServer) {
  pool.run_update(writer);
  const auto restart_servers = [&] {
    pool.should_hold = nullptr;
    for (const Node server : {first, second, third}) pool.start_server(server);
    pool.run_for(50ms);
  };
  restart_servers();
  pool.should_hold = [&](const Packet& packet) { return pool.has_message<Confirmation>(packet); };
  pool.start_update(writer);
  pool.run_for(30ms);
  const std::vector<Packet> old_confirmations = std::exchange(pool.held_packets, {});
  ASSERT_EQ(old_confirmations.size(), 2);
  writer.client->remove_link(LinkId{0});

  // With counted ids, the next update would get the same request id on every server.
  restart_servers();
  pool.should_hold = [&](const Packet& packet) { return packet.is_replication(); };
  writer.client->add_link(LinkId{0}, make_link_config(), pool.now);
  pool.start_update(writer);
  pool.run_for(300ms);
  for (Packet packet : old_confirmations) {
    for (const Node server : {first, second, third}) {
      packet.destination = server;
      pool.deliver_packet(packet);
    }
  }
  pool.run_for(100ms);

  for (const Node server : {first, second, third}) {
    EXPECT_EQ(pool.get_status(server).counters.update_count, 0);
  }
  EXPECT_FALSE(pool.is_acknowledged(writer));
}

TEST_F(CounterexampleTest, AbandonedGenerationsDoNotOutrankLaterUpdate) {
  pool.run_update(writer);
  // Two starts each reach only `first`, whose disk stalls, before the device stops again.
  pool.get_server(first).disk.set_commit_latency(1h);
  for (int start = 0; start < 2; ++start) {
    pool.should_hold = [&](const Packet& packet) {
      return pool.has_message<Forward>(packet) || pool.has_message<ListPage>(packet);
    };
    pool.start_device(writer);
    pool.start_update(writer);
    pool.run_for(45ms);
  }
  pool.get_server(first).disk.set_commit_latency(2ms);
  pool.should_hold = nullptr;
  writer.client.reset();
  pool.start_server(first);
  pool.run_for(100ms);

  pool.start_device(writer);
  const std::uint64_t version = pool.run_update(writer);
  deliver_held_packets();
  pool.run_for(2s);

  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(CounterexampleTest, ClaimsThatReachOnlyOneServerDoNotOutrankLaterUpdate) {
  constexpr std::size_t kMaxReadRequestSize = 100;  // A claim has the certificate.
  pool.run_update(writer);
  pool.run_for(100ms);
  const auto is_cut = [&](const Packet& packet) {
    return packet.is_replication() && packet.has_endpoint(first);
  };
  pool.should_hold = [&](const Packet& packet) {
    return is_cut(packet) || (packet.source == writer.node && packet.destination != first &&
                              packet.payload.size() > kMaxReadRequestSize);
  };
  for (int start = 0; start < 3; ++start) {
    pool.start_device(writer);
    ASSERT_EQ(pool.run_update(writer, 3s), 0);
  }
  writer.client.reset();
  pool.run_for(100ms);

  isolate_server(first);
  pool.start_device(writer);
  const std::uint64_t version = pool.run_update(writer);
  pool.should_hold = nullptr;
  pool.run_for(3s);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(CounterexampleTest, MergeDoesNotEndAtLastPageOfEarlierListRequest) {
  pool.run_for(2s);
  isolate_server(third);
  ASSERT_NE(pool.run_update(writer), 0);
  for (std::size_t index = 0; index < 2 * kMaxListEntryCount + 5; ++index) {
    ASSERT_NE(pool.run_update(pool.add_device()), 0);
  }
  // `second` receives only the last page of its first request, and then only the first page of
  // its second. The writer's record moves from the first page to the end between the two.
  pool.held_packets.clear();
  pool.should_hold = [&](const Packet& packet) { return packet.source == writer.node; };
  pool.start_update(writer);
  writer.client->remove_link(LinkId{0});
  const Packet update = pool.held_packets.at(0);
  ASSERT_EQ(update.destination, first);
  int page_count = 0;
  pool.should_hold = [&](const Packet& packet) {
    if (packet.source != first || !packet.is_replication()) return false;
    if (packet.destination == third || pool.has_message<Forward>(packet)) return true;
    if (!pool.has_message<ListPage>(packet)) return false;
    ++page_count;
    return page_count != 2 && page_count != 3;
  };
  pool.restart_with_empty_disk(second);
  ASSERT_TRUE(pool.run_until([&] { return page_count == 2; }, 1s));
  pool.deliver_packet(update);
  pool.run_for(400ms);
  ASSERT_GE(page_count, 4);

  EXPECT_TRUE(pool.get_status(second).is_recovering());
  pool.stop_server(first);
  std::ignore = look_up_writer();
}

}  // namespace
}  // namespace roamlink::test
