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

}  // namespace
}  // namespace roamlink::test
