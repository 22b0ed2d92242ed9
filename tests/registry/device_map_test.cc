// How a device obtains pool maps, and which revocations it keeps.

#include <numeric>

#include "directory/device_pool_map.h"
#include "pool_fixture.h"

namespace roamlink::test {
namespace {

class DeviceMapTest : public ThreeServerTest {
 protected:
  /// Signs one map for each serial.
  static void revoke_serials(FleetAuthority& fleet, std::initializer_list<std::uint32_t> serials) {
    for (const std::uint32_t serial : serials) {
      ASSERT_THAT(fleet.revoke_serials(std::array{serial}), IsOk());
    }
  }

  void offer_map(const FleetAuthority& fleet) {
    reader.client->adopt_pool_map(fleet.get_pool_map()->get_encoded(), pool.now);
  }

  /// Acts as a `pool-map` file that is copied into the state directory.
  void restart_with_map(const FleetAuthority& fleet) {
    auto identity = std::make_shared<DeviceIdentity>(*reader.identity);
    identity->pool_map = fleet.get_pool_map();
    reader.client.reset();
    reader.identity = identity;
    pool.start_device(reader);
  }

  void expect_revocations(std::initializer_list<std::uint32_t> serials) {
    for (const std::uint32_t serial : serials) {
      EXPECT_TRUE(reader.client->get_pool_map().is_revoked(serial)) << serial;
    }
  }

  // NOLINTNEXTLINE(readability-identifier-naming,*-non-private-member-variables-in-classes)
  FleetAuthority backup = pool.fleet;
};

TEST_F(DeviceMapTest, MapOfOutdatedDirectoryAddsRevocationsAndUndoesNone) {
  revoke_serials(pool.fleet, {100});
  offer_map(pool.fleet);
  revoke_serials(backup, {201, 202, 203});
  offer_map(backup);
  expect_revocations({100, 201, 202, 203});
  pool.start_device(reader);
  expect_revocations({100, 201, 202, 203});

  revoke_serials(pool.fleet, {101});  // Its epoch is still below that of the backup's map.
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(100ms);
  std::ignore = look_up_writer();
  pool.run_for(100ms);
  expect_revocations({100, 101, 201, 202, 203});
}

TEST_F(DeviceMapTest, CopiedMapsUndoNoRevocation) {
  const FleetAuthority first_fleet = pool.fleet;
  revoke_serials(pool.fleet, {100});
  offer_map(pool.fleet);
  revoke_serials(backup, {201, 202});
  restart_with_map(backup);
  expect_revocations({100, 201, 202});
  restart_with_map(first_fleet);
  expect_revocations({100, 201, 202});
}

TEST_F(DeviceMapTest, RevocationsSurviveDamageOfStoredMap) {
  revoke_serials(pool.fleet, {100});
  offer_map(pool.fleet);
  reader.cache.store_value(kPoolMapCacheKey, Bytes(100));
  pool.start_device(reader);
  expect_revocations({100});
}

TEST_F(DeviceMapTest, DownloadsMapOverLinkWithMtuOf576) {
  std::vector<std::uint32_t> serials(1000);
  std::iota(serials.begin(), serials.end(), 100);
  ASSERT_THAT(pool.fleet.revoke_serials(serials), IsOk());
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.should_hold = [](const Packet& packet) {
    return !packet.is_replication() && packet.payload.size() > 576 - 48;
  };
  reader.client->handle_pool_epoch(2, pool.now);
  pool.run_for(5s);
  expect_revocations({100, 1099});
}

TEST_F(DeviceMapTest, PartialDownloadOfHigherEpochDoesNotBlockAnotherMap) {
  std::vector<std::uint32_t> serials(1000);
  std::iota(serials.begin(), serials.end(), 100);
  revoke_serials(pool.fleet, {1});
  const std::shared_ptr<const PoolMap> lower_map = pool.fleet.get_pool_map();
  ASSERT_THAT(pool.fleet.revoke_serials(serials), IsOk());
  // Only one server gets the higher epoch, and it stops after one chunk to each of the others.
  const Node source = pool.get_homes(reader)[0];
  const Node other = pool.get_homes(reader)[1];
  std::map<Node, int> chunk_counts;
  pool.should_hold = [&](const Packet& packet) {
    return packet.source == source && packet.payload.size() > kMaxPoolMapChunkSize &&
           ++chunk_counts[packet.destination] > 1;
  };
  pool.get_server(source).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  reader.client->handle_pool_epoch(2, pool.now);
  pool.run_for(35ms);
  ASSERT_EQ(chunk_counts.size(), 3);
  pool.stop_server(source);

  pool.get_server(other).process->adopt_pool_map(lower_map, pool.now);
  pool.run_for(5s);
  EXPECT_EQ(pool.get_status(pool.get_homes(reader)[2]).epoch, 2);
  expect_revocations({1});
}

TEST_F(DeviceMapTest, TakesNewerMapThatReleaseStoredAfterRollback) {
  revoke_serials(pool.fleet, {100});
  offer_map(pool.fleet);
  revoke_serials(pool.fleet, {101});
  reader.cache.store_value(kLegacyPoolMapCacheKey, pool.fleet.get_pool_map()->get_encoded());
  pool.start_device(reader);
  expect_revocations({100, 101});
  reader.cache.store_value(kLegacyPoolMapCacheKey, {});
  pool.start_device(reader);
  EXPECT_EQ(reader.client->get_pool_map().get_epoch(), 3);
}

TEST_F(DeviceMapTest, DeviceWithUnpublishedMapLearnsMapsOfSameAndLowerEpoch) {
  revoke_serials(backup, {201, 202});
  restart_with_map(backup);
  ASSERT_NE(pool.run_update(reader), 0);
  for (const std::uint32_t serial : {100, 101}) {
    revoke_serials(pool.fleet, {serial});
    pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
    pool.run_for(1s);
    expect_revocations({serial, 201, 202});
  }
}

TEST_F(DeviceMapTest, NewEpochFromRelayRevealsAnotherMapOfTheSameEpoch) {
  revoke_serials(backup, {201});
  restart_with_map(backup);
  reader.client->handle_pool_epoch(1, pool.now);
  revoke_serials(pool.fleet, {100});
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(1s);
  reader.client->handle_pool_epoch(2, pool.now);
  pool.run_for(1s);
  expect_revocations({100, 201});
}

TEST_F(DeviceMapTest, ServersWithTwoMapsOfOneEpochReportThatAndHonorBoth) {
  revoke_serials(pool.fleet, {100});
  revoke_serials(backup, {201});
  isolate_server(third);
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.get_server(third).process->adopt_pool_map(backup.get_pool_map(), pool.now);
  pool.run_for(1s);
  pool.should_hold = nullptr;
  pool.run_for(2s);
  pool.start_server(second);
  pool.run_for(2s);
  for (const Node server : {first, second, third}) {
    EXPECT_THAT(pool.get_server(server).process->get_pool_map()->get_revoked_serials(),
                testing::ElementsAre(100, 201));
    EXPECT_EQ(pool.get_status(server).refused_map.epoch, 2);
  }
  pool.held_packets.clear();
  pool.should_hold = [&](const Packet& packet) {
    return pool.has_message<replication::MapRequest>(packet);
  };
  pool.run_for(5s);
  EXPECT_EQ(pool.held_packets.size(), 0);
}

}  // namespace
}  // namespace roamlink::test
