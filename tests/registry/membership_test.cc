#include "registry/membership.h"

#include "pool_fixture.h"

namespace roamlink::test {
namespace {

class MembershipTest : public ThreeServerTest {
 protected:
  PoolMapContents get_contents() { return pool.fleet.get_pool_map()->get_contents(); }

  /// Begins to replace all three servers by the servers 3, 4 and 5.
  void begin_replacement() {
    PoolMapContents contents = get_contents();
    const std::vector<ServerSpec> specs = make_server_specs(6);
    ASSERT_THAT(add_pending_servers(pool.fleet, std::span(specs).last(3), contents), IsOk());
    mark_pending_servers_joining(contents);
    const std::vector<std::string> names{"server0", "server1", "server2"};
    ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
    pool.publish_map(contents, first);
    for (const Node server : {3, 4, 5}) pool.start_server(server);
  }

  bool is_handoff_complete(Node server) {
    const RegistryStatus status = pool.get_status(server);
    return status.is_handoff_complete && status.epoch == get_contents().epoch;
  }

  bool wait_for_handoff(const std::vector<Node>& servers) {
    return pool.run_until(
        [&] {
          return std::ranges::all_of(servers, [&](Node each) { return is_handoff_complete(each); });
        },
        3s);
  }
};

TEST_F(MembershipTest, RecordsAndDevicesMoveToEntirelyNewServers) {
  const std::uint64_t version = pool.run_update(writer);
  begin_replacement();
  EXPECT_NE(pool.run_update(reader), 0);
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  pool.publish_map(complete_membership_change(get_contents()), 3);
  pool.run_for(2s);
  EXPECT_EQ(pool.get_status(first).record_count, 0);

  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
  EXPECT_EQ(pool.run_update(writer), version + 1);
  for (const Node server : {0, 1, 2, 3}) pool.stop_server(server);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version + 1));
}

TEST_F(MembershipTest, NewServerAtAddressOfRemovedOneGivesDeviceTheMap) {
  begin_replacement();
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  pool.publish_map(complete_membership_change(get_contents()), 3);
  pool.run_for(2s);
  for (const Node server : {0, 1, 2}) pool.stop_server(server);
  pool.should_hold = [&](const Packet& packet) {
    if (packet.destination != 0) return false;
    pool.send_packet({packet.source, 3, packet.device_link, packet.payload});
    return true;
  };
  EXPECT_NE(pool.run_update(writer, 5s), 0);
}

TEST_F(MembershipTest, UpdateDuringHandoffNeedsOldAndNewQuorum) {
  pool.run_update(writer);
  begin_replacement();
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  for (const std::array<Node, 2> cut : {std::array{3, 4}, std::array{second, third}}) {
    pool.should_hold = [=](const Packet& packet) {
      return packet.has_endpoint(cut[0]) || packet.has_endpoint(cut[1]);
    };
    EXPECT_EQ(pool.run_update(writer), 0);
  }
}

TEST_F(MembershipTest, NewHomeDoesNotCoordinateDuringHandoff) {
  begin_replacement();
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  ASSERT_THAT(pool.fleet.publish_pool_map(complete_membership_change(get_contents())), IsOk());
  TestDevice& device = pool.add_device();  // Only it has the final map.
  EXPECT_EQ(pool.run_update(device), 0);
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  EXPECT_TRUE(pool.run_until([&] { return pool.is_acknowledged(device); }, 4s));
}

TEST_F(MembershipTest, CoordinatorNeedsItsOwnDiskDuringHandoff) {
  pool.run_update(writer);
  begin_replacement();
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  pool.get_server(first).disk.set_is_full(true);
  const std::uint64_t update_count = pool.get_status(first).counters.update_count;
  EXPECT_NE(pool.run_update(writer), 0);
  EXPECT_EQ(pool.get_status(first).counters.update_count, update_count);
}

TEST_F(MembershipTest, HandoffWaitsUntilOldServersHaveStoredNewEpoch) {
  pool.get_server(second).disk.set_is_full(true);
  begin_replacement();
  EXPECT_FALSE(wait_for_handoff({3}));
  pool.get_server(second).disk.set_is_full(false);
  EXPECT_TRUE(wait_for_handoff({3}));
}

TEST_F(MembershipTest, DeclaringServerLostCompletesRecovery) {
  const std::uint64_t version = pool.run_update(writer);
  pool.stop_server(first);
  pool.start_server(second);
  EXPECT_EQ(pool.run_update(reader, 3s), 0);

  PoolMapContents contents = get_contents();
  const std::array names{contents.servers[first].name};
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLost, contents), IsOk());
  pool.publish_map(contents, third);
  ASSERT_TRUE(wait_for_handoff({second, third}));
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));

  pool.start_server(first);  // It comes back after all, and only redirects devices.
  pool.run_for(100ms);
  EXPECT_EQ(pool.run_update(writer), version + 1);
  EXPECT_EQ(pool.get_status(first).counters.update_count, 0);
}

TEST_F(MembershipTest, DeviceFindsNewMapWhenAllItsHomesAreGone) {
  PoolMapContents contents = get_contents();
  ASSERT_THAT(add_pending_servers(pool.fleet, std::array{make_server_specs(4).back()}, contents),
              IsOk());
  mark_pending_servers_joining(contents);
  pool.publish_map(contents, first);
  pool.start_server(3);
  TestDevice& device = pool.add_device();  // Its old homes are the servers 0, 1 and 2.
  const std::vector<std::string> names{"server0", "server1", "server2"};
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
  pool.publish_map(contents, first);
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3}));
  pool.publish_map(complete_membership_change(get_contents()), 3);
  for (const Node server : {0, 1, 2}) pool.stop_server(server);

  EXPECT_NE(pool.run_update(device, 30s), 0);
}

TEST_F(MembershipTest, DeviceThatSendsNothingDuringHandoffFindsNewServers) {
  const std::uint64_t version = pool.run_update(writer);
  pool.should_hold = [&](const Packet& packet) {
    return packet.destination == writer.node && pool.held_packets.size() < 2;
  };
  begin_replacement();
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  pool.run_for(100ms);
  pool.publish_map(complete_membership_change(get_contents()), 3);
  for (const Node server : {0, 1, 2}) pool.stop_server(server);

  EXPECT_EQ(pool.run_update(writer, 30s), version + 1);
  EXPECT_EQ(pool.held_packets.size(), 2);
}

TEST_F(MembershipTest, RefusesUnknownDuplicateAndLastServer) {
  PoolMapContents contents = get_contents();
  EXPECT_THAT(add_pending_servers(pool.fleet, make_server_specs(1), contents),
              IsError(ErrorCode::kAlreadyExists, "server0"));
  EXPECT_THAT(mark_servers_removed(std::vector<std::string>{"x"}, ServerState::kLost, contents),
              IsError(ErrorCode::kNotFound, "'x'"));
  const std::vector<std::string> names{"server0", "server1", "server2"};
  EXPECT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents),
              IsError(ErrorCode::kLimitExceeded, "no server would remain"));
}

TEST_F(MembershipTest, PendingServersReplacePoolWhoseServersAreAllLost) {
  for (const Node server : {0, 1, 2}) pool.stop_server(server);
  PoolMapContents contents = get_contents();
  const std::vector<ServerSpec> specs = make_server_specs(6);
  ASSERT_THAT(add_pending_servers(pool.fleet, std::span(specs).last(3), contents), IsOk());
  ASSERT_THAT(pool.fleet.publish_pool_map(contents), IsOk());
  for (const Node server : {3, 4, 5}) pool.start_server(server);
  contents = get_contents();
  const std::vector<std::string> names{"server0", "server1", "server2"};
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLost, contents), IsOk());
  pool.publish_map(contents, 3);
  ASSERT_TRUE(wait_for_handoff({3, 4, 5}));
  pool.publish_map(complete_membership_change(get_contents()), 3);
  EXPECT_NE(pool.run_update(pool.add_device()), 0);
}

TEST_F(MembershipTest, DevicesFindPoolThroughPendingServersOfTheirMap) {
  PoolMapContents contents = get_contents();
  const std::vector<ServerSpec> specs = make_server_specs(6);
  ASSERT_THAT(add_pending_servers(pool.fleet, std::span(specs).last(3), contents), IsOk());
  pool.publish_map(contents, first);
  pool.should_hold = [](const Packet& packet) { return !packet.is_replication(); };
  const std::array devices{&pool.add_device(), &pool.add_device(/*needs_handshake=*/true)};
  begin_replacement();
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  pool.publish_map(complete_membership_change(get_contents()), 3);
  for (const Node server : {0, 1, 2}) pool.stop_server(server);
  pool.should_hold = nullptr;
  for (TestDevice* device : devices) EXPECT_NE(pool.run_update(*device, 20s), 0);
}

TEST_F(MembershipTest, AcceptsCancellationByReleaseWithoutPlacementHistory) {
  PoolMapContents contents = get_contents();
  const std::vector<ServerSpec> specs = make_server_specs(5);
  ASSERT_THAT(add_pending_servers(pool.fleet, std::array{specs[3]}, contents), IsOk());
  pool.publish_map(complete_membership_change(contents), first);
  contents = get_contents();
  pool.fleet.append_server(contents, specs[4], ServerState::kJoining);
  pool.publish_map(contents, first);
  ASSERT_EQ(pool.get_status(first).epoch, 3);
  contents.servers.pop_back();
  pool.publish_map(contents, first);
  EXPECT_EQ(pool.get_status(first).epoch, 4);
}

TEST_F(MembershipTest, ServersIgnoreRecordsOfAnotherFleetOnTheirDisks) {
  ASSERT_NE(pool.run_update(writer), 0);
  ASSERT_NE(pool.run_update(reader), 0);
  TestPool new_pool(3, /*seed=*/2);
  for (const Node server : {0, 1, 2}) {
    new_pool.get_server(server).disk = pool.get_server(server).disk;
    new_pool.start_server(server);
    EXPECT_EQ(new_pool.get_status(server).record_count, 0);
  }
  ASSERT_NE(new_pool.run_update(new_pool.add_device()), 0);
  new_pool.run_for(2s);
  new_pool.start_server(0);
  EXPECT_EQ(new_pool.get_status(0).record_count, 1);
}

TEST_F(MembershipTest, PoolToleratesOneFaultAtEachStepOfAnAddition) {
  std::vector<TestDevice*> devices(8);
  std::ranges::generate(devices, [&] { return &pool.add_device(); });
  const auto expect_available = [&] {
    for (TestDevice* device : devices) {
      const std::uint64_t version = pool.run_update(*device);
      EXPECT_THAT(pool.run_lookup(reader, device->get_id()), IsCurrentVersion(version));
    }
  };
  PoolMapContents contents = get_contents();
  ASSERT_THAT(add_pending_servers(pool.fleet, std::array{make_server_specs(4).back()}, contents),
              IsOk());
  pool.publish_map(contents, 0);
  pool.run_for(100ms);
  pool.stop_server(1);
  expect_available();
  pool.start_server(1);
  pool.run_for(100ms);
  EXPECT_FALSE(pool.get_status(1).is_recovering());

  pool.start_server(3);
  ASSERT_TRUE(wait_for_handoff({3}));
  pool.stop_server(1);  // The new server can never merge from it under the next map.
  mark_pending_servers_joining(contents);
  pool.publish_map(contents, 0);
  pool.run_for(100ms);
  expect_available();
}

TEST_F(MembershipTest, ServerRefusesMapThatUndoesRevocationAlsoAtItsStart) {
  FleetAuthority backup = pool.fleet;
  ASSERT_THAT(pool.fleet.revoke_serials(std::array{100U}), IsOk());
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(100ms);
  for (const std::uint32_t serial : {101U, 102U}) {
    ASSERT_THAT(backup.revoke_serials(std::array{serial}), IsOk());
  }

  pool.get_server(first).process->adopt_pool_map(backup.get_pool_map(), pool.now);
  EXPECT_EQ(pool.get_status(first).refused_map.epoch, 3);
  pool.get_server(second).identity =
      std::make_shared<ServerIdentity>(backup.get_server_identity(static_cast<ServerId>(second)));
  pool.start_server(second);
  pool.run_for(2s);
  for (const Node server : {first, second, third}) {
    EXPECT_TRUE(pool.get_server(server).process->get_pool_map()->is_revoked(100));
  }
}

TEST_F(MembershipTest, MapThatRestoresRemovedServerIsNoSuccessor) {
  FleetAuthority backup = pool.fleet;
  PoolMapContents contents = get_contents();
  contents.servers.pop_back();
  ASSERT_THAT(pool.fleet.publish_pool_map(contents), IsOk());
  EXPECT_TRUE(pool.fleet.get_pool_map()->is_successor_of(*backup.get_pool_map()));
  for (const std::uint32_t serial : {101U, 102U}) {
    ASSERT_THAT(backup.revoke_serials(std::array{serial}), IsOk());
  }
  EXPECT_FALSE(backup.get_pool_map()->is_successor_of(*pool.fleet.get_pool_map()));
}

TEST_F(MembershipTest, OnlyTheIsolatedServerReportsAPartition) {
  isolate_server(first);
  pool.run_for(5s);
  EXPECT_TRUE(pool.get_status(first).is_partitioned);
  EXPECT_FALSE(pool.get_status(second).is_partitioned);
  EXPECT_THAT(pool.get_status(second).unreachable_servers,
              testing::ElementsAre(static_cast<ServerId>(first)));
  pool.should_hold = nullptr;
  pool.run_for(500ms);
  EXPECT_THAT(pool.get_status(first).unreachable_servers, testing::IsEmpty());
}

TEST_F(MembershipTest, MapOfBackupFromAnyStepOfAChangeDoesNotSucceedLaterSteps) {
  std::vector<FleetAuthority> backups{pool.fleet};
  const auto sign_map = [&](const PoolMapContents& contents) {
    ASSERT_THAT(pool.fleet.publish_pool_map(contents), IsOk());
    backups.push_back(pool.fleet);
  };
  const std::vector<std::string> names{"server3"};
  PoolMapContents contents = get_contents();
  ASSERT_THAT(add_pending_servers(pool.fleet, std::array{make_server_specs(4).back()}, contents),
              IsOk());
  sign_map(contents);
  contents = get_contents();
  mark_pending_servers_joining(contents);
  sign_map(contents);
  sign_map(complete_membership_change(get_contents()));
  contents = get_contents();
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
  sign_map(contents);

  for (std::size_t step = 0; step < backups.size(); ++step) {
    FleetAuthority restored = backups[step];
    FleetAuthority cancelling = backups[step];
    if (step == 1 || step == 2) {
      contents = cancelling.get_pool_map()->get_contents();
      ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
      ASSERT_THAT(cancelling.publish_pool_map(contents), IsOk());
    }
    for (std::uint32_t serial = 100; serial < 110; ++serial) {
      ASSERT_THAT(restored.revoke_serials(std::array{serial}), IsOk());
      ASSERT_THAT(cancelling.revoke_serials(std::array{serial}), IsOk());
    }
    for (std::size_t other = 0; other < backups.size(); ++other) {
      SCOPED_TRACE(testing::Message() << "backup of step " << step << ", pool at step " << other);
      const PoolMap& pool_map = *backups[other].get_pool_map();
      EXPECT_EQ(restored.get_pool_map()->is_successor_of(pool_map), other <= step);
      EXPECT_EQ(cancelling.get_pool_map()->is_successor_of(pool_map), other <= step);
    }
  }
}

TEST_F(MembershipTest, MapThatIsSeveralEpochsAheadKeepsRunningServersAvailable) {
  const std::uint64_t version = pool.run_update(writer);
  pool.stop_server(third);
  ASSERT_THAT(pool.fleet.revoke_serials(std::array{100U}), IsOk());
  PoolMapContents contents = get_contents();
  ASSERT_THAT(add_pending_servers(pool.fleet, std::array{make_server_specs(4).back()}, contents),
              IsOk());
  pool.publish_map(contents, first);
  pool.run_for(100ms);
  EXPECT_EQ(pool.run_update(writer), version + 1);

  pool.start_server(3);
  ASSERT_THAT(pool.fleet.revoke_serials(std::array{101U}), IsOk());
  contents = get_contents();
  const std::array names{contents.servers[first].name};
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
  pool.publish_map(contents, first);
  pool.run_for(100ms);
  EXPECT_FALSE(pool.get_status(first).is_recovering());
  EXPECT_FALSE(pool.get_status(second).is_recovering());
}

TEST_F(MembershipTest, RemovingTheJoiningServersCancelsReplacementOfAllServers) {
  const std::uint64_t version = pool.run_update(writer);
  begin_replacement();
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  for (const Node server : {3, 4, 5}) pool.stop_server(server);
  PoolMapContents contents = get_contents();
  const std::vector<std::string> names{"server3", "server4", "server5"};
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
  EXPECT_FALSE(is_membership_changing(contents));
  pool.publish_map(contents, first);
  pool.run_for(1s);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
  EXPECT_EQ(reader.client->get_pool_map().get_servers().size(), 3);
}

TEST_F(MembershipTest, LossOfTheLastActiveServerCancelsRemovalOfTheOthers) {
  const std::uint64_t version = pool.run_update(writer);
  PoolMapContents contents = get_contents();
  const std::vector<std::string> names{"server0", "server1"};
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
  pool.publish_map(contents, 0);
  pool.stop_server(2);
  contents = get_contents();
  ASSERT_THAT(
      mark_servers_removed(std::vector<std::string>{"server2"}, ServerState::kLost, contents),
      IsOk());
  pool.publish_map(contents, 0);
  ASSERT_TRUE(wait_for_handoff({0, 1}));
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(MembershipTest, RemovedServerLearnsLaterMaps) {
  begin_replacement();
  ASSERT_TRUE(wait_for_handoff({0, 1, 2, 3, 4, 5}));
  pool.publish_map(complete_membership_change(get_contents()), 3);
  pool.run_for(3s);
  ASSERT_THAT(pool.fleet.revoke_serials(std::array{100U}), IsOk());
  pool.get_server(3).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(2s);
  EXPECT_EQ(pool.get_status(first).epoch, get_contents().epoch);
}

TEST_F(MembershipTest, RepeatedAdditionWithOtherZoneOrTlsPortIsRefused) {
  PoolMapContents contents = get_contents();
  const ServerSpec spec = make_server_specs(4).back();
  ASSERT_THAT(add_pending_servers(pool.fleet, std::array{spec}, contents), IsOk());
  EXPECT_THAT(add_pending_servers(pool.fleet, std::array{spec}, contents), IsOk());
  std::array changed_specs{spec, spec};
  changed_specs[0].zone = "other";
  changed_specs[1].tls_port = 443;
  for (const ServerSpec& changed : changed_specs) {
    EXPECT_THAT(add_pending_servers(pool.fleet, std::array{changed}, contents),
                IsError(ErrorCode::kAlreadyExists, "pool remove server3"));
  }
}

TEST_F(MembershipTest, ServersWithoutCommonAddressFamilyAreRefused) {
  std::vector<ServerSpec> specs = make_server_specs(4);
  specs.back().addresses = {parse_address("[2001:db8::4]:7400")};
  EXPECT_THAT(FleetAuthority::create(specs, pool.random),
              IsError(ErrorCode::kInvalidArgument, "address family"));
  PoolMapContents contents = get_contents();
  EXPECT_THAT(add_pending_servers(pool.fleet, std::span(specs).last(1), contents),
              IsError(ErrorCode::kInvalidArgument, "address family"));
  specs.back().addresses.push_back(parse_address("192.0.2.4:7400"));
  EXPECT_THAT(FleetAuthority::create(specs, pool.random), IsOk());
}

TEST(GrownPoolTest, DeviceIgnoresFirstServerThatFellBackToItsMapOfOneServer) {
  TestPool pool(1);
  PoolMapContents contents = pool.fleet.get_pool_map()->get_contents();
  const std::vector<ServerSpec> specs = make_server_specs(3);
  ASSERT_THAT(add_pending_servers(pool.fleet, std::span(specs).last(2), contents), IsOk());
  mark_pending_servers_joining(contents);
  pool.publish_map(contents, 0);
  for (const Node server : {1, 2}) pool.start_server(server);
  pool.run_for(1s);
  pool.publish_map(complete_membership_change(pool.fleet.get_pool_map()->get_contents()), 0);
  pool.run_for(1s);
  std::vector<TestDevice*> devices(12);
  std::ranges::generate(devices, [&] { return &pool.add_device(); });
  for (TestDevice* device : devices) ASSERT_NE(pool.run_update(*device), 0);

  pool.should_hold = [](const Packet& packet) {
    return packet.is_replication() && packet.has_endpoint(0);
  };
  pool.restart_with_empty_disk(0);
  for (TestDevice* device : devices) {
    const std::uint64_t version = device->acknowledged_version;
    pool.start_device(*device);
    EXPECT_THAT(pool.run_lookup(*device, device->get_id()), IsCurrentVersion(version));
    pool.start_device(*device);
    EXPECT_GT(pool.run_update(*device), version);
  }
  EXPECT_THAT(pool.check_histories(), testing::IsEmpty());
}

TEST(GrownPoolTest, OnlyServerOfEarlierMapRecoversUnderTheNextOne) {
  TestPool pool(1);
  PoolMapContents contents = pool.fleet.get_pool_map()->get_contents();
  const std::vector<ServerSpec> specs = make_server_specs(3);
  ASSERT_THAT(add_pending_servers(pool.fleet, std::span(specs).last(2), contents), IsOk());
  mark_pending_servers_joining(contents);
  pool.publish_map(contents, 0);
  EXPECT_TRUE(pool.get_status(0).is_recovering());
  for (const Node server : {1, 2}) pool.start_server(server);
  pool.run_for(500ms);
  EXPECT_FALSE(pool.get_status(0).is_recovering());
}

TEST(GrownPoolTest, ToleratesCrashOfJoiningServerThatWasPending) {
  TestPool pool(1);
  TestDevice& device = pool.add_device();
  PoolMapContents contents = pool.fleet.get_pool_map()->get_contents();
  const std::vector<ServerSpec> specs = make_server_specs(3);
  ASSERT_THAT(add_pending_servers(pool.fleet, std::span(specs).last(2), contents), IsOk());
  pool.publish_map(contents, 0);
  for (const Node server : {1, 2}) pool.start_server(server);
  pool.run_for(500ms);
  pool.stop_server(2);
  contents = pool.fleet.get_pool_map()->get_contents();
  mark_pending_servers_joining(contents);
  pool.publish_map(contents, 0);
  EXPECT_NE(pool.run_update(device), 0);
}

TEST(MapProbeTest, DeviceThatCannotReachItsHomesKeepsAskingOtherServers) {
  TestPool pool(6);
  TestDevice& device = pool.add_device();
  const std::vector<Node> homes = pool.get_homes(device);
  pool.should_hold = [&](const Packet& packet) {
    return packet.has_endpoint(device.node) &&
           std::ranges::any_of(homes, [&](Node home) { return packet.has_endpoint(home); });
  };
  ASSERT_EQ(pool.run_update(device, 60s), 0);
  PoolMapContents contents = pool.fleet.get_pool_map()->get_contents();
  std::vector<std::string> names;
  for (const Node home : homes) names.push_back(contents.servers[home].name);
  ASSERT_THAT(mark_servers_removed(names, ServerState::kLeaving, contents), IsOk());
  pool.should_hold = [&, is_cut = pool.should_hold](const Packet& packet) {
    return is_cut(packet) || packet.destination == device.node;  // Its NAT mappings have expired.
  };
  pool.publish_map(contents, 0);
  pool.run_for(2s);
  pool.publish_map(complete_membership_change(pool.fleet.get_pool_map()->get_contents()), 0);
  pool.run_for(2s);
  for (const Node home : homes) pool.stop_server(home);
  pool.should_hold = nullptr;
  EXPECT_TRUE(pool.run_until([&] { return pool.is_acknowledged(device); }, 30s));
}

}  // namespace
}  // namespace roamlink::test
