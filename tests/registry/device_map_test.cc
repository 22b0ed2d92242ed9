// How a device obtains pool maps, and which revocations it keeps.

#include <numeric>

#include "directory/device_pool_map.h"
#include "pool_fixture.h"
#include "registry/membership.h"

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

  /// Acts as a `StateCache` that stores durably only what the documentation requires.
  void restart_with_only_pool_map_key() {
    const Bytes value = reader.cache.load_value(kPoolMapCacheKey).value();
    reader.client.reset();
    reader.cache = {};
    reader.cache.store_value(kPoolMapCacheKey, value);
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

TEST_F(DeviceMapTest, ValueOfPoolMapKeyAloneKeepsEveryRevocationAndMap) {
  revoke_serials(pool.fleet, {100});
  offer_map(pool.fleet);
  for (const std::uint32_t serial : {201, 202, 203}) {
    FleetAuthority copy = backup;
    revoke_serials(copy, {serial});
    offer_map(copy);
  }
  for (int start = 0; start < 2; ++start) {
    restart_with_only_pool_map_key();
    expect_revocations({100, 201, 202, 203});
    EXPECT_EQ(reader.client->get_pool_map().get_other_maps().size(), 3);
  }
}

TEST_F(DeviceMapTest, ValueOfPoolMapKeyKeepsRevocationsOfCopiedMapThatWasRemoved) {
  const FleetAuthority first_fleet = pool.fleet;
  revoke_serials(pool.fleet, {100, 101});
  offer_map(pool.fleet);
  revoke_serials(backup, {201});
  restart_with_map(backup);
  restart_with_only_pool_map_key();
  restart_with_map(first_fleet);
  expect_revocations({100, 101, 201});
}

TEST_F(DeviceMapTest, MigratesValuesOfReleaseWithOneOtherMap) {
  revoke_serials(pool.fleet, {100});
  revoke_serials(backup, {201});
  const AuthorityKey& key = reader.identity->authority_key;
  Bytes encoded{2};
  encoded.insert(encoded.end(), key.begin(), key.end());
  encoded.insert(encoded.end(), {0, 0, 0, 50, 0, 0, 0, 100, 0, 0, 0, 201});
  const Digest checksum = compute_hash({key, encoded});
  encoded.insert(encoded.end(), checksum.begin(), checksum.end());
  reader.cache.store_value(kRevocationsCacheKey, encoded);
  reader.cache.store_value(kPoolMapCacheKey, pool.fleet.get_pool_map()->get_encoded());
  reader.cache.store_value("other-pool-map", backup.get_pool_map()->get_encoded());
  pool.start_device(reader);
  restart_with_only_pool_map_key();
  expect_revocations({50, 100, 201});
  EXPECT_TRUE(
      reader.client->get_pool_map().has_fingerprint(backup.get_pool_map()->get_fingerprint()));
}

TEST_F(DeviceMapTest, AdoptsNeighborsMapOfHigherGenerationAndKeepsRevocations) {
  revoke_serials(pool.fleet, {100});
  offer_map(pool.fleet);
  PoolMapContents contents = backup.get_pool_map()->get_contents();
  ASSERT_THAT(add_pending_servers(backup, std::array{make_server_specs(4).back()}, contents),
              IsOk());
  const std::vector<std::string> names{"server0", "server1", "server2"};
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLost, contents), IsOk());
  start_generation_if_rebuilt(backup.get_pool_map()->get_contents(), 1'800'000'000'000, contents);
  ASSERT_THAT(backup.publish_pool_map(contents), IsOk());
  for (const FleetAuthority* fleet : {&backup, &pool.fleet}) {
    offer_map(*fleet);
    EXPECT_EQ(reader.client->get_pool_map().get_contents(), backup.get_pool_map()->get_contents());
    expect_revocations({100});
  }
}

TEST_F(DeviceMapTest, DeviceWithPoolKeysCannotRegisterAfterRevocationOfItsName) {
  ASSERT_NE(reader.client->get_pool_keys(), nullptr);
  // No chunk of the map reaches the device, which would otherwise stop by itself.
  pool.should_hold = [](const Packet& packet) {
    return !packet.is_replication() && packet.destination >= kFirstDeviceNode &&
           packet.payload.size() > 200;
  };
  RevocationSet revocations{std::vector<std::uint32_t>(100), {{reader.get_id(), 1}}};
  std::iota(revocations.serials.begin(), revocations.serials.end(), 100);
  ASSERT_THAT(pool.fleet.add_revocations(revocations), IsOk());
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(1s);
  EXPECT_EQ(pool.run_update(reader, 3s), 0);
  EXPECT_EQ(reader.client->get_pool_map().get_epoch(), 1);
  EXPECT_TRUE(reader.client->is_revoked());
}

class DamagedRevocationsTest : public DeviceMapTest {
 protected:
  void restart_with_damage(std::initializer_list<std::string_view> keys) {
    for (const std::string_view key : keys) reader.cache.store_value(key, Bytes(100));
    pool.start_device(reader);
  }

  [[nodiscard]] bool is_writer_trusted() const {
    return is_trusted_certificate(writer.identity->certificate, CertificateRole::kDevice,
                                  reader.identity->authority_key, reader.client->get_pool_map());
  }
};

TEST_F(DamagedRevocationsTest, DeviceTrustsNoPeerUntilServerHasSentItsMap) {
  const std::uint64_t version = pool.run_update(writer);
  revoke_serials(pool.fleet, {100});
  const FleetAuthority neighbor = pool.fleet;
  revoke_serials(pool.fleet, {101});
  offer_map(pool.fleet);
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  isolate_server(reader.node);
  restart_with_damage({kPoolMapCacheKey, kRevocationsCacheKey});
  EXPECT_FALSE(is_writer_trusted());
  EXPECT_THAT(reader.client->get_pool_error(), testing::HasSubstr("newest-pool-map"));
  offer_map(neighbor);
  EXPECT_FALSE(is_writer_trusted());
  pool.start_device(reader);
  EXPECT_FALSE(is_writer_trusted());

  pool.should_hold = nullptr;
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
  EXPECT_EQ(reader.client->get_pool_error(), "");
  pool.start_device(reader);
  EXPECT_TRUE(is_writer_trusted());
  expect_revocations({100, 101});
}

TEST_F(DamagedRevocationsTest, ServerWithTheDevicesOwnMapRestoresTrust) {
  for (const std::string_view key : {kPoolMapCacheKey, kRevocationsCacheKey}) {
    reader.cache = {};
    restart_with_damage({key});
    EXPECT_FALSE(is_writer_trusted());
    pool.run_for(200ms);
    EXPECT_TRUE(is_writer_trusted());
    EXPECT_EQ(reader.client->get_next_timeout(), kNever);
    pool.start_device(reader);
    EXPECT_TRUE(is_writer_trusted());
  }
}

TEST_F(DamagedRevocationsTest, OneIntactCopyKeepsTrust) {
  ASSERT_THAT(pool.fleet.publish_pool_map(pool.fleet.get_pool_map()->get_contents()), IsOk());
  offer_map(pool.fleet);
  for (const std::string_view key : {kRevocationsCacheKey, kPoolMapCacheKey}) {
    restart_with_damage({key});
    EXPECT_TRUE(is_writer_trusted());
  }
}

TEST_F(DamagedRevocationsTest, DamageOfAnyByteOfSeveralMapsLosesNoRevocation) {
  ASSERT_THAT(pool.fleet.add_revocations({.names = {{writer.get_id(), 1}}}), IsOk());
  revoke_serials(backup, {201});
  offer_map(backup);
  offer_map(pool.fleet);
  const Bytes intact = reader.cache.load_value(kPoolMapCacheKey).value();
  for (std::size_t index = 0; index < intact.size(); index += 7) {
    Bytes damaged = intact;
    damaged[index] ^= 1;
    reader.cache.store_value(kPoolMapCacheKey, damaged);
    const auto map = load_device_pool_map(*reader.identity, reader.cache);
    EXPECT_TRUE(map->is_revoked(201) && map->is_revoked(writer.identity->certificate)) << index;
  }
}

TEST_F(DamagedRevocationsTest, FilesOfAnotherFleetAreNoDamage) {
  FleetAuthority other_fleet = create_test_fleet(pool.random);
  const DeviceIdentity identity = other_fleet.issue_device("other", pool.random);
  revoke_serials(other_fleet, {writer.identity->certificate.serial});
  std::ignore = merge_device_pool_map(identity.pool_map, other_fleet.get_pool_map(),
                                      /*is_from_server=*/true, identity, reader.cache);
  for (int start = 0; start < 2; ++start) {
    pool.start_device(reader);
    EXPECT_TRUE(is_writer_trusted());
  }
}

TEST_F(DamagedRevocationsTest, ReadsFormatVersion1) {
  Bytes encoded{1, 0, 0, 0, 100};
  const Digest checksum = compute_hash({reader.identity->authority_key, encoded});
  encoded.insert(encoded.end(), checksum.begin(), checksum.end());
  reader.cache.store_value(kRevocationsCacheKey, encoded);
  restart_with_damage({kPoolMapCacheKey});
  EXPECT_TRUE(is_writer_trusted());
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
    EXPECT_THAT(pool.get_server(server).process->get_pool_map()->get_revocations().serials,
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

TEST_F(DeviceMapTest, DeviceLearnsBothMapsOfOneEpochFromEitherServer) {
  revoke_serials(pool.fleet, {100});
  revoke_serials(backup, {201});
  ASSERT_NE(pool.run_update(writer), 0);
  isolate_server(third);
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.get_server(third).process->adopt_pool_map(backup.get_pool_map(), pool.now);
  pool.run_for(2s);
  pool.should_hold = [&](const Packet& packet) {
    return !packet.is_replication() && packet.has_endpoint(third);
  };
  pool.run_for(3s);
  EXPECT_TRUE(writer.client->get_pool_map().is_revoked(201));
  ASSERT_NE(pool.run_update(reader), 0);
  pool.run_for(1s);
  expect_revocations({100, 201});
  EXPECT_EQ(reader.client->get_pool_map().get_contents(),
            pool.fleet.get_pool_map()->get_contents());
  EXPECT_EQ(reader.client->get_next_timeout(), kNever);
}

TEST_F(DeviceMapTest, ServersAndDevicesHonorPeersMapOfLowerEpoch) {
  revoke_serials(pool.fleet, {100, 101});
  revoke_serials(backup, {201});
  isolate_server(third);
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.get_server(third).process->adopt_pool_map(backup.get_pool_map(), pool.now);
  pool.run_for(1s);
  pool.should_hold = nullptr;
  pool.run_for(2s);
  pool.stop_server(third);
  for (const Node server : {first, second}) {
    EXPECT_TRUE(pool.get_server(server).process->get_pool_map()->is_revoked(201));
    EXPECT_EQ(pool.get_status(server).refused_map.epoch, 2);
  }
  ASSERT_NE(pool.run_update(reader), 0);
  pool.run_for(1s);
  expect_revocations({100, 101, 201});
}

/// Each server has adopted another map, with as many revocations as the parameter says.
class ConflictingMapsTest : public DeviceMapTest, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    for (const Node server : {first, second, third}) {
      pool.fleet = backup;
      std::vector<std::uint32_t> serials(GetParam());
      std::iota(serials.begin(), serials.end(), 10'000 * (server + 1));
      ASSERT_THAT(pool.fleet.revoke_serials(serials), IsOk());
      pool.get_server(server).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
    }
    pool.run_for(5s);
    pool.stop_server(first);
    pool.stop_server(second);
  }

  std::vector<std::uint32_t> get_revoked_serials(Node server) {
    return pool.get_server(server).process->get_pool_map()->get_revocations().serials;
  }
};

TEST_P(ConflictingMapsTest, RevocationsSurviveRestartsAndLaterMaps) {
  pool.start_server(third);
  EXPECT_EQ(get_revoked_serials(third).size(), 3 * GetParam());
  pool.publish_map(pool.fleet.get_pool_map()->get_contents(), third);
  pool.get_server(third).disk.corrupt_disk();
  pool.run_for(1s);
  pool.start_server(third);
  EXPECT_EQ(pool.get_status(third).epoch, 3);
  EXPECT_EQ(get_revoked_serials(third).size(), 3 * GetParam());
}

TEST_P(ConflictingMapsTest, RevocationsSurviveRewriteOfLog) {
  PoolMapContents contents = pool.fleet.get_pool_map()->get_contents();
  constexpr std::size_t kAddedCount = 90'000;
  contents.revocations.serials.resize(GetParam() + kAddedCount);
  std::iota(contents.revocations.serials.end() - kAddedCount, contents.revocations.serials.end(),
            100'000);
  const MemoryRegistryStorage& disk = pool.get_server(third).disk;
  bool is_rewritten = false;
  for (int count = 0; count < 20 && !is_rewritten; ++count) {
    const std::size_t previous_size = disk.get_stored_size();
    pool.publish_map(contents, third);
    is_rewritten = pool.run_until([&] { return disk.get_stored_size() < previous_size; }, 100ms);
  }
  ASSERT_TRUE(is_rewritten);
  pool.start_server(third);
  EXPECT_EQ(get_revoked_serials(third).size(), 3 * GetParam() + kAddedCount);
}

TEST_P(ConflictingMapsTest, ServerWithEmptyDiskAdoptsMapOfPeerAndTakesTheOthers) {
  pool.restart_with_empty_disk(first);
  pool.run_for(3s);
  EXPECT_EQ(pool.get_status(first).map_fingerprint, pool.get_status(third).map_fingerprint);
  EXPECT_EQ(get_revoked_serials(first).size(), 3 * GetParam());
  pool.should_hold = [&](const Packet& packet) {
    return pool.has_message<replication::MapRequest>(packet);
  };
  pool.run_for(3s);
  EXPECT_EQ(pool.held_packets.size(), 0);
}

TEST_P(ConflictingMapsTest, DeviceDownloadsAllMapsDespiteLoss) {
  pool.start_server(second);
  pool.should_hold = [&](const Packet& packet) {
    return !packet.is_replication() && pool.random() % 10 == 0;
  };
  std::ignore = look_up_writer();
  pool.run_for(30s);
  EXPECT_EQ(reader.client->get_pool_map().get_revocations().serials.size(), 3 * GetParam());
  EXPECT_EQ(reader.client->get_next_timeout(), kNever);
}

TEST_P(ConflictingMapsTest, DeviceWithUnpublishedMapDownloadsAllMaps) {
  revoke_serials(pool.fleet, {100});
  restart_with_map(pool.fleet);
  std::ignore = look_up_writer();
  pool.run_for(10s);
  EXPECT_EQ(reader.client->get_pool_map().get_revocations().serials.size(), 3 * GetParam() + 1);
}

INSTANTIATE_TEST_SUITE_P(Counts, ConflictingMapsTest, testing::Values(1, 1000));

TEST_F(DeviceMapTest, DeviceKeepsOtherMapUntilItsOwnHasTheRevocations) {
  revoke_serials(pool.fleet, {100});
  revoke_serials(backup, {201});
  offer_map(pool.fleet);
  offer_map(backup);
  revoke_serials(pool.fleet, {101});
  offer_map(pool.fleet);
  pool.start_device(reader);
  EXPECT_TRUE(
      reader.client->get_pool_map().has_fingerprint(backup.get_pool_map()->get_fingerprint()));
  revoke_serials(pool.fleet, {201});
  offer_map(pool.fleet);
  EXPECT_THAT(reader.client->get_pool_map().get_other_maps(), testing::IsEmpty());
  pool.start_device(reader);
  EXPECT_THAT(reader.client->get_pool_map().get_other_maps(), testing::IsEmpty());
}

TEST_F(DeviceMapTest, ConflictingMapOfNeighborIsKeptWithoutNewRevocations) {
  revoke_serials(backup, {201});
  restart_with_map(backup);
  for (int count = 0; count < 2; ++count) {
    ASSERT_THAT(pool.fleet.publish_pool_map(pool.fleet.get_pool_map()->get_contents()), IsOk());
  }
  offer_map(pool.fleet);
  EXPECT_EQ(reader.client->get_pool_map().get_other_maps().size(), 1);
}

TEST_F(DeviceMapTest, AdoptsMapOfServersThatANeighborOfferedFirst) {
  revoke_serials(backup, {201});
  restart_with_map(backup);
  revoke_serials(pool.fleet, {100});
  offer_map(pool.fleet);
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(1s);
  ASSERT_NE(pool.run_update(reader), 0);
  pool.run_for(1s);
  EXPECT_EQ(reader.client->get_pool_map().get_contents(),
            pool.fleet.get_pool_map()->get_contents());
}

class LargeMapTest : public DeviceMapTest {
 protected:
  void publish_revocations(std::uint32_t first_serial, std::size_t count) {
    std::vector<std::uint32_t> serials(count);
    std::iota(serials.begin(), serials.end(), first_serial);
    ASSERT_THAT(pool.fleet.revoke_serials(serials), IsOk());
    pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  }

  /// Puts 30 devices behind one downlink of 1 Mbit/s, revokes `count` more serials, and returns for
  /// how long the link's queue exceeded 60 ms.
  Duration measure_congestion(std::size_t count) {
    publish_revocations(100'000, 2000);
    pool.run_for(1s);
    std::vector<TestDevice*> devices(30);
    std::ranges::generate(devices, [&] { return &pool.add_device(); });
    TimePoint idle_time = pool.now;
    pool.get_delay = [&](const Packet& packet) -> Duration {
      if (packet.destination < kFirstDeviceNode) return packet.is_replication() ? 1ms : 25ms;
      idle_time = std::max(idle_time, pool.now) + 8us * (packet.payload.size() + 28);
      return idle_time - pool.now + 25ms;
    };
    for (TestDevice* device : devices) EXPECT_NE(pool.run_update(*device), 0);
    publish_revocations(200'000, count);
    Duration congested_time{};
    for (int step = 0; step < 3000; ++step) {
      pool.run_for(10ms);
      if (idle_time - pool.now > 60ms) congested_time += 10ms;
    }
    for (TestDevice* device : devices) {
      EXPECT_TRUE(device->client->get_pool_map().is_revoked(200'000));
    }
    return congested_time;
  }
};

TEST_F(LargeMapTest, ChunksOfLaggingServerDoNotRestartDownload) {
  publish_revocations(100'000, 20'000);
  pool.run_for(1s);
  const Node lagging = first == 0 ? second : 0;
  pool.should_hold = [&](const Packet& packet) {
    return packet.is_replication() ? packet.has_endpoint(lagging) : pool.random() % 10 == 0;
  };
  publish_revocations(200'000, 1);
  reader.client->handle_pool_epoch(3, pool.now);
  pool.run_for(30s);
  expect_revocations({200'000});
}

TEST_F(LargeMapTest, OneRevocationDoesNotCongestSharedLink) {
  EXPECT_LE(measure_congestion(1), 100ms);
}

TEST_F(LargeMapTest, DownloadsOfWholeMapYieldOnSharedLink) {
  EXPECT_LE(measure_congestion(1000), 1s);
}

class RevocationCountTest : public LargeMapTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(RevocationCountTest, DownloadsDoNotCongestSharedLink) {
  EXPECT_LE(measure_congestion(GetParam()), 100ms);
}

INSTANTIATE_TEST_SUITE_P(Counts, RevocationCountTest, testing::Values(30, 60, 300, 1000, 4000));

TEST_F(LargeMapTest, DeviceDownloadsOnlyTheChangeOfLargeMap) {
  publish_revocations(100'000, 20'000);
  pool.run_for(1s);
  TestDevice& device = pool.add_device();
  ASSERT_NE(pool.run_update(device), 0);
  std::size_t received_size = 0;
  pool.should_hold = [&](const Packet& packet) {
    if (packet.destination == device.node) received_size += packet.payload.size();
    return false;
  };
  publish_revocations(200'000, 1000);
  pool.run_for(10s);
  EXPECT_TRUE(device.client->get_pool_map().is_revoked(200'999));
  EXPECT_LT(received_size, 6000);
}

TEST_F(LargeMapTest, ServerWithoutDeltaDoesNotRestartDownload) {
  publish_revocations(100'000, 20'000);
  pool.run_for(1s);
  TestDevice& device = pool.add_device();
  publish_revocations(200'000, 20'000);
  pool.run_for(1s);
  pool.restart_with_empty_disk(second);
  pool.run_for(1s);
  pool.should_hold = [&](const Packet& packet) {
    return !packet.is_replication() && pool.random() % 10 == 0;
  };
  device.client->handle_pool_epoch(3, pool.now);
  pool.run_for(30s);
  EXPECT_TRUE(device.client->get_pool_map().is_revoked(200'000));
}

TEST_F(LargeMapTest, HigherRttWithoutQueueDoesNotStallDownload) {
  publish_revocations(100'000, 4000);
  ASSERT_NE(pool.run_update(reader), 0);
  pool.run_for(5s);
  pool.get_delay = [](const Packet& packet) { return packet.is_replication() ? 1ms : 75ms; };
  publish_revocations(200'000, 300);
  pool.run_for(8s);
  EXPECT_TRUE(reader.client->get_pool_map().is_revoked(200'000));
}

TEST_F(LargeMapTest, RevocationKeepsQuorumOfTwoDistantServers) {
  const std::uint64_t version = pool.run_update(writer);
  publish_revocations(100'000, 8000);
  pool.run_for(5s);
  pool.stop_server(third);
  pool.get_delay = [](const Packet& packet) { return packet.is_replication() ? 50ms : 10ms; };
  publish_revocations(200'000, 1);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(LargeMapTest, QuorumHoldsWhileOneOfTwoServersDownloadsMap) {
  pool.stop_server(third);
  pool.get_delay = [](const Packet& packet) { return packet.is_replication() ? 50ms : 10ms; };
  publish_revocations(100'000, 50'000);
  for (const Node silent_server : {first, second}) {
    pool.should_hold = [silent_server](const Packet& packet) {
      return !packet.is_replication() && packet.has_endpoint(silent_server);
    };
    const std::uint64_t version = pool.run_update(writer, 2s);
    EXPECT_NE(version, 0);
    EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
  }
  ASSERT_EQ(pool.get_status(second).epoch, 1);
  EXPECT_TRUE(pool.run_until([&] { return pool.get_status(second).epoch == 2; }, 30s));
  EXPECT_NE(pool.run_update(writer), 0);
}

TEST_F(LargeMapTest, ServerWithNewMapDoesNotVoteForRevokedDevice) {
  ASSERT_NE(pool.run_update(writer), 0);
  pool.stop_server(third);
  pool.should_hold = [&](const Packet& packet) {
    return packet.is_replication() ? pool.has_message<replication::MapReply>(packet)
                                   : packet.has_endpoint(first);
  };
  publish_revocations(writer.identity->certificate.serial, 1);
  EXPECT_EQ(pool.run_update(writer, 3s), 0);
}

TEST_F(LargeMapTest, ChangesOfServersReachDeviceInOneChunk) {
  publish_revocations(100'000, 8000);
  ASSERT_NE(pool.run_update(reader), 0);
  pool.run_for(5s);
  pool.should_hold = [](const Packet& packet) { return packet.payload.size() > 400; };
  const auto publish_change = [&](const PoolMapContents& contents) {
    pool.publish_map(contents, first);
    pool.run_for(200ms);
    EXPECT_EQ(reader.client->get_pool_map().get_contents(),
              pool.fleet.get_pool_map()->get_contents());
  };
  PoolMapContents contents = pool.fleet.get_pool_map()->get_contents();
  ASSERT_THAT(add_pending_servers(pool.fleet, std::array{make_server_specs(4).back()}, contents),
              IsOk());
  publish_change(contents);
  contents = pool.fleet.get_pool_map()->get_contents();
  const std::vector<std::string> names{"server3", contents.servers[third].name};
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
  publish_change(contents);
}

}  // namespace
}  // namespace roamlink::test
