// Pools whose servers have all lost their data, and were deployed again at their addresses.

#include "directory/device_pool_map.h"
#include "pool_fixture.h"
#include "registry/membership.h"

namespace roamlink::test {
namespace {

class RedeploymentTest : public ThreeServerTest {
 protected:
  /// P4 does not cover the loss of all disks, so the tests compare versions themselves.
  void TearDown() override {}

  void restart_writer(std::optional<Duration> unix_time = std::nullopt) {
    pool.start_device(writer);
    if (unix_time) writer.client->set_start_time(std::chrono::system_clock::time_point(*unix_time));
  }

  /// Returns the disk that `first` had.
  MemoryRegistryStorage erase_all_disks() {
    pool.run_for(2s);
    MemoryRegistryStorage disk = pool.get_server(first).disk;
    for (const Node server : {first, second, third}) pool.stop_server(server);
    for (const Node server : {first, second, third}) pool.restart_with_empty_disk(server);
    pool.run_for(2s);
    return disk;
  }

  void expect_update_survives_old_disk(MemoryRegistryStorage disk) {
    const std::uint64_t version = pool.run_update(writer);
    ASSERT_NE(version, 0);
    pool.stop_server(first);
    pool.get_server(first).disk = std::move(disk);
    pool.start_server(first);
    pool.run_for(5s);
    EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
  }
};

constexpr Duration kUnixTime = 1'800'000'000s;

TEST_F(RedeploymentTest, OldDiskUndoesNoUpdateOfARestartedDevice) {
  for (int start = 0; start < 3; ++start) {
    restart_writer();
    ASSERT_NE(pool.run_update(writer), 0);
  }
  MemoryRegistryStorage disk = erase_all_disks();
  restart_writer();
  expect_update_survives_old_disk(std::move(disk));
}

TEST_F(RedeploymentTest, OldDiskUndoesNoUpdateOfADeviceWhoseClockWasSetBack) {
  restart_writer(kUnixTime);
  ASSERT_NE(pool.run_update(writer), 0);
  MemoryRegistryStorage disk = erase_all_disks();
  restart_writer(0s);
  expect_update_survives_old_disk(std::move(disk));
}

TEST_F(RedeploymentTest, OldDiskUndoesNoUpdateOfADeviceWithANewOrRestoredStateDirectory) {
  MemoryStateCache backup = writer.cache;
  for (Duration unix_time = kUnixTime; unix_time < kUnixTime + 20s; unix_time += 10s) {
    for (int start = 0; start < 3; ++start) {
      restart_writer(unix_time);
      ASSERT_NE(pool.run_update(writer), 0);
    }
    MemoryRegistryStorage disk = erase_all_disks();
    writer.client.reset();
    writer.cache = backup;
    restart_writer(unix_time + 5s);
    expect_update_survives_old_disk(std::move(disk));
    backup = writer.cache;
  }
}

TEST_F(RedeploymentTest, VersionsStayExactInJsonWithAnyClockAndStoredGeneration) {
  writer.cache.store_value("record-generation", Bytes(8, 0xff));
  restart_writer(std::chrono::years(250));
  EXPECT_THAT(pool.run_update(writer), testing::AllOf(testing::Gt(0), testing::Lt(1ULL << 53)));
}

/// `reader` was enrolled after revocations that the redeployed pool and its fleet directory lack.
class OutdatedBackupTest : public ThreeServerTest {
 protected:
  void SetUp() override {
    for (std::uint32_t serial = 100; serial < 106; ++serial) {
      ASSERT_THAT(lost_fleet.revoke_serials(std::array{serial}), IsOk());
    }
    enroll_reader();
  }

  void enroll_reader() {
    auto identity = std::make_shared<DeviceIdentity>(*reader.identity);
    identity->pool_map = lost_fleet.get_pool_map();
    reader.client.reset();
    reader.identity = identity;
    pool.start_device(reader);
    reader.client->handle_pool_epoch(identity->pool_map->get_epoch(), pool.now);
  }

  void revoke_serial(std::uint32_t serial) {
    ASSERT_THAT(pool.fleet.revoke_serials(std::array{serial}), IsOk());
    pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
    pool.run_for(2s);
  }

  static void add_server(FleetAuthority& fleet, const std::string& name) {
    PoolMapContents contents = fleet.get_pool_map()->get_contents();
    ServerSpec spec = make_server_specs(4).back();
    spec.name = name;
    ASSERT_THAT(add_pending_servers(fleet, std::array{spec}, contents), IsOk());
    ASSERT_THAT(fleet.publish_pool_map(contents), IsOk());
  }

  void follow_pool() {
    std::ignore = look_up_writer();
    pool.run_for(20s);
  }

  // NOLINTNEXTLINE(readability-identifier-naming,*-non-private-member-variables-in-classes)
  FleetAuthority lost_fleet = pool.fleet;
};

TEST_F(OutdatedBackupTest, DeviceStopsAskingForTheLostEpoch) {
  revoke_serial(200);
  follow_pool();
  ASSERT_TRUE(reader.client->get_pool_map().is_revoked(200));
  EXPECT_EQ(reader.client->get_next_timeout(), kNever);
}

TEST_F(OutdatedBackupTest, IdleDeviceLearnsRevocationsOfLowerEpochs) {
  follow_pool();
  pool.should_hold = [&](const Packet& packet) { return packet.has_endpoint(reader.node); };
  revoke_serial(200);
  pool.should_hold = nullptr;
  reader.client->forget_reported_epochs();
  reader.client->handle_pool_epoch(pool.fleet.get_pool_map()->get_epoch(), pool.now);
  pool.run_for(2s);
  EXPECT_TRUE(reader.client->get_pool_map().is_revoked(200));
}

TEST_F(OutdatedBackupTest, RestartKeepsTheServersThatTheDeviceHasFollowed) {
  add_server(pool.fleet, "new");
  revoke_serial(200);
  follow_pool();
  ASSERT_NE(reader.client->get_pool_map().find_server("new"), nullptr);
  EXPECT_TRUE(pool.fleet.get_pool_map()->has_newer_servers_than(*lost_fleet.get_pool_map()));
  pool.start_device(reader);
  EXPECT_NE(reader.client->get_pool_map().find_server("new"), nullptr);
  EXPECT_TRUE(reader.client->get_pool_map().is_revoked(100));
}

TEST_F(OutdatedBackupTest, RestartKeepsServersThatDivergeFromThoseOfTheEnrollment) {
  add_server(lost_fleet, "lost");
  enroll_reader();
  add_server(pool.fleet, "new");
  revoke_serial(200);
  follow_pool();
  ASSERT_NE(reader.client->get_pool_map().find_server("new"), nullptr);
  for (int start = 0; start < 2; ++start) {
    pool.start_device(reader);
    EXPECT_NE(reader.client->get_pool_map().find_server("new"), nullptr);
  }
}

}  // namespace
}  // namespace roamlink::test
