#include "pool_fixture.h"

namespace roamlink::test {
namespace {

using QuorumTest = ThreeServerTest;

TEST_F(QuorumTest, LookupReturnsAcknowledgedUpdate) {
  EXPECT_THAT(look_up_writer(), IsError(ErrorCode::kNotFound, "never registered"));
  EXPECT_EQ(pool.run_update(writer), 1'000'001);
  EXPECT_EQ(pool.run_update(writer), 1'000'002);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(1'000'002U));
  pool.start_device(writer);
  EXPECT_EQ(pool.run_update(writer), 2'000'001);
}

TEST(SmallPoolTest, PoolsOfOneAndTwoServersKeepRecordsAcrossRestart) {
  for (const int server_count : {1, 2}) {
    TestPool pool(server_count);
    TestDevice& device = pool.add_device(/*needs_handshake=*/true);
    const std::uint64_t version = pool.run_update(device);
    for (Node server = 0; server < server_count; ++server) pool.start_server(server);
    EXPECT_THAT(pool.run_lookup(device, device.get_id()), IsCurrentVersion(version));
  }
}

TEST_F(QuorumTest, UpdateSurvivesLossOfAnyOneDisk) {
  for (const Node server : {first, second, third}) {
    const std::uint64_t version = pool.run_update(writer);
    pool.stop_server(server);
    EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
    pool.restart_with_empty_disk(server);
    ASSERT_TRUE(pool.run_until([&] { return !pool.get_status(server).is_recovering(); }, 1s));
    EXPECT_EQ(pool.get_status(server).record_count, 1);
  }
}

TEST_F(QuorumTest, UpdateSurvivesPowerLossOfWholePoolAtAcknowledgement) {
  pool.get_server(third).disk.set_commit_latency(1h);
  const std::uint64_t version = pool.run_update(writer);
  pool.restart_with_empty_disk(first);
  pool.start_server(second);
  pool.restart_with_empty_disk(third);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(QuorumTest, ServersThatCannotWriteDoNotAcknowledge) {
  pool.get_server(first).disk.set_is_full(true);
  EXPECT_NE(pool.run_update(writer), 0);
  EXPECT_EQ(pool.get_status(first).storage_error, "the virtual disk is full");

  pool.get_server(second).disk.set_is_full(true);
  EXPECT_EQ(pool.run_update(writer, 5s), 0);

  pool.get_server(first).disk.set_is_full(false);
  EXPECT_TRUE(pool.run_until([&] { return pool.is_acknowledged(writer); }, 4s));
  EXPECT_EQ(pool.get_status(first).storage_error, "");
}

TEST_F(QuorumTest, ServerRewritesDiskThatTurnsOutCorrupt) {
  pool.run_update(writer);
  pool.run_for(100ms);
  pool.get_server(first).disk.corrupt_disk();
  pool.run_update(reader);
  pool.run_for(500ms);
  pool.start_server(first);
  EXPECT_EQ(pool.get_status(first).record_count, 2);
}

TEST_F(QuorumTest, MinorityLabelsRecordWithItsAge) {
  const std::uint64_t version = pool.run_update(writer);
  const TimePoint update_time = pool.now;
  pool.run_for(5s);
  pool.stop_server(first);
  pool.stop_server(second);

  const Result<DirectoryRecord> record = look_up_writer();
  ASSERT_THAT(record, IsOk());
  EXPECT_TRUE(record->is_stale);
  EXPECT_EQ(record->version, version);
  EXPECT_GE(record->age, pool.now - update_time);
  EXPECT_LE(record->age, pool.now - update_time + 100ms);
}

TEST_F(QuorumTest, DelayedOldUpdateDoesNotLookRecent) {
  pool.should_hold = [&](const Packet& packet) { return packet.destination == third; };
  pool.run_update(writer);
  const std::vector<Packet> old_forwards = pool.held_packets;
  pool.run_update(writer);
  pool.run_for(10s);
  pool.stop_server(first);
  pool.stop_server(second);
  pool.should_hold = nullptr;
  for (const Packet& packet : old_forwards) pool.deliver_packet(packet);

  EXPECT_GE(look_up_writer().value().age, 10s);
}

TEST_F(QuorumTest, MinorityRefusesInsteadOfReportingNotFoundOrUnknownAge) {
  pool.run_update(writer);
  pool.run_for(100ms);
  pool.stop_server(first);
  pool.stop_server(second);
  EXPECT_THAT(pool.run_lookup(reader, reader.get_id()), IsError(ErrorCode::kUnavailable, "quorum"));
  pool.start_server(third);
  EXPECT_THAT(look_up_writer(), IsError(ErrorCode::kUnavailable, "quorum"));
}

TEST_F(QuorumTest, AntiEntropyUpdatesThirdReplica) {
  isolate_server(third);
  pool.run_update(writer);
  pool.should_hold = nullptr;
  EXPECT_EQ(pool.get_status(third).record_count, 0);
  EXPECT_TRUE(pool.run_until([&] { return pool.get_status(third).record_count == 1; }, 2s));
}

TEST_F(QuorumTest, ReplicaThatMissedCertificateAsksForIt) {
  isolate_server(first);
  pool.run_update(writer, 2s);
  pool.should_hold = [&](const Packet& packet) {
    return pool.has_message<replication::ListPage>(packet) ||
           (packet.source == writer.node && packet.destination != first);
  };
  const std::uint64_t version = pool.run_update(writer, 10s);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(QuorumTest, StorageStaysBoundedAndCompleteUnderRewrites) {
  std::vector<TestDevice*> devices;
  for (int index = 0; index < 200; ++index) devices.push_back(&pool.add_device());
  const std::uint64_t version = pool.run_update(writer);
  std::size_t max_size = 0;
  for (int round = 0; round < 250; ++round) {
    for (TestDevice* device : devices) pool.start_update(*device);
    pool.run_for(40ms);
    max_size = std::max(max_size, pool.get_server(first).disk.get_stored_size());
  }
  EXPECT_LT(max_size, 5 << 20);  // The updates are over 11 MB.
  for (const Node server : {first, second, third}) pool.start_server(server);
  EXPECT_EQ(pool.get_status(first).record_count, devices.size() + 1);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(QuorumTest, RecoversManyRecordsDespiteLossAndReordering) {
  constexpr std::size_t kDeviceCount = 2500;
  for (std::size_t index = 0; index < kDeviceCount; ++index) pool.start_update(pool.add_device());
  pool.run_for(500ms);
  pool.should_hold = [&](const Packet&) { return pool.random() % 10 == 0; };
  pool.get_delay = [&](const Packet&) { return 1ms * (1 + pool.random() % 8); };
  pool.restart_with_empty_disk(second);
  ASSERT_TRUE(pool.run_until([&] { return !pool.get_status(second).is_recovering(); }, 5s));
  EXPECT_EQ(pool.get_status(second).record_count, kDeviceCount);
}

TEST(LargePoolTest, RestartedServerServesRecordsThatItDoesNotShareWithDeadServer) {
  TestPool pool(9);
  TestDevice& device = pool.add_device();
  const std::vector<Node> homes = pool.get_homes(device);
  const Node unrelated_server = (homes[1] + 3) % 9;  // In the zone of a home, so not a home.
  pool.stop_server(unrelated_server);
  pool.start_server(homes[0]);
  pool.run_for(100ms);
  pool.stop_server(homes[1]);

  EXPECT_THAT(pool.get_status(homes[0]).unmerged_servers,
              testing::ElementsAre(static_cast<ServerId>(unrelated_server)));
  EXPECT_NE(pool.run_update(device), 0);
}

TEST_F(QuorumTest, ServerReportsCommitThatDoesNotComplete) {
  pool.get_server(first).disk.set_commit_latency(20s);
  ASSERT_NE(pool.run_update(writer), 0);
  pool.get_server(first).disk.set_commit_latency(2ms);
  pool.run_for(2s);
  EXPECT_EQ(pool.get_status(first).storage_error, "");
  pool.run_for(4s);
  EXPECT_THAT(pool.get_status(first).storage_error, testing::HasSubstr("has not completed"));
  pool.run_for(15s);
  EXPECT_EQ(pool.get_status(first).storage_error, "");
}

}  // namespace
}  // namespace roamlink::test
