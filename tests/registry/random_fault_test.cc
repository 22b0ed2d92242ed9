#include <cstdlib>

#include "crypto/placement_history.h"
#include "pool_fixture.h"
#include "registry/membership.h"

namespace roamlink::test {
namespace {

/// Drives a pool through random faults and membership changes. It stays within the fault model: a
/// disk is lost, or a server declared lost, only while every other server has recovered.
class FaultSchedule {
 public:
  /// With `has_operator_faults`, the pool grows from one server, restored fleet directories offer
  /// maps, devices lose their claims, and read-only copies of devices start.
  FaultSchedule(std::uint64_t seed, bool has_operator_faults)
      : pool_(has_operator_faults ? 1 : 3 + seed % 3, seed),
        has_operator_faults_(has_operator_faults) {
    if (has_operator_faults) grow_pool(3 + seed % 3);
    for (int index = 0; index < 12; ++index) devices_.push_back(&pool_.add_device());
    pool_.should_hold = [this](const Packet& packet) {
      return pool_.random() % 100 < 3 || is_dropped_claim(packet) ||
             cut_directions_.contains({packet.source, -1}) ||
             cut_directions_.contains({packet.source, packet.destination});
    };
    pool_.get_delay = [this](const Packet&) { return 1ms * (1 + pool_.random() % 10); };
  }

  void run_step() {
    TestDevice& device = *devices_[pick(devices_.size())];
    // The first devices rarely write, so that a later update cannot hide a loss.
    if (device.node >= kFirstDeviceNode + 6 || pick(10) == 0) pool_.start_update(device);
    pool_.start_lookup(device, devices_[pick(devices_.size())]->get_id());
    if (pick(40) == 0) pool_.start_device(device);
    if (pick(4) == 0) inject_fault(pick_member());
    if (pick(20) == 0) change_membership();
    if (has_operator_faults_ && pick(10) == 0) inject_operator_fault(device);
    if (pick(3) == 0 && !pool_.held_packets.empty()) {
      pool_.deliver_packet(pool_.held_packets[pick(pool_.held_packets.size())]);
    }
    pool_.run_for(1ms * pick(40));
  }

  /// Ends all faults, and expects every record to be readable and writable.
  void verify_recovery() {
    cut_directions_.clear();
    pool_.should_hold = nullptr;
    for (const Node node : list_members()) {
      repair_server(node);
      pool_.get_server(node).process->adopt_pool_map(pool_.fleet.get_pool_map(), pool_.now);
    }
    pool_.run_for(5s);
    for (TestDevice* device : devices_) {
      const auto record = pool_.run_lookup(*devices_.back(), device->get_id());
      EXPECT_TRUE(record ? !record->is_stale : record.error().code == ErrorCode::kNotFound);
      EXPECT_NE(pool_.run_update(*device, 20s), 0);
    }
    EXPECT_THAT(pool_.check_histories(), testing::IsEmpty());
  }

 private:
  std::size_t pick(std::size_t count) { return pool_.random() % count; }

  void grow_pool(std::size_t server_count) {
    PoolMapContents contents = pool_.fleet.get_pool_map()->get_contents();
    const std::vector<ServerSpec> specs = make_server_specs(server_count);
    ASSERT_THAT(add_pending_servers(pool_.fleet, std::span(specs).subspan(1), contents), IsOk());
    pool_.publish_map(contents, 0);
    for (Node node = 1; node < static_cast<Node>(server_count); ++node) pool_.start_server(node);
    while (pool_.fleet.get_pool_map()->get_epoch() < 4) {
      ASSERT_TRUE(pool_.run_until([&] { return are_all_merged(); }, 5s));
      fleet_backups_.push_back(pool_.fleet);
      change_membership();
    }
    ASSERT_TRUE(pool_.run_until([&] { return are_all_merged(); }, 5s));
  }

  [[nodiscard]] bool is_dropped_claim(const Packet& packet) const {
    constexpr std::size_t kMinClaimSize = 100;
    const auto entry = claim_destinations_.find(packet.source);
    return entry != claim_destinations_.end() && entry->second != packet.destination &&
           packet.payload.size() > kMinClaimSize;
  }

  void inject_operator_fault(TestDevice& device) {
    const Node node = pick_member();
    switch (pick(4)) {
      case 0:
        claim_destinations_ = {{device.node, node}};
        pool_.start_device(device);
        return pool_.start_update(device);
      case 1:
        pool_.start_device(device);
        device.client->keep_existing_record();
        pool_.start_update(device);
        pool_.run_for(100ms);
        return pool_.start_device(device);
      case 2:
        fleet_backups_.push_back(pool_.fleet);
        return;
      default:
        if (are_all_merged()) offer_outdated_map(node);
    }
  }

  /// Signs the contents of a backup under a higher epoch. The server must refuse that map.
  void offer_outdated_map(Node node) {
    FleetAuthority restored = fleet_backups_[pick(fleet_backups_.size())];
    PoolMapContents contents = restored.get_pool_map()->get_contents();
    const PoolMapContents& current = pool_.fleet.get_pool_map()->get_contents();
    if (has_same_placement(contents, current)) return;
    contents.epoch = current.epoch;
    ASSERT_THAT(restored.publish_pool_map(contents), IsOk());
    pool_.get_server(node).process->adopt_pool_map(restored.get_pool_map(), pool_.now);
    EXPECT_EQ(pool_.get_status(node).epoch, current.epoch);
  }

  std::vector<Node> list_members() {
    std::vector<Node> members;
    for (const ServerInfo& server : pool_.fleet.get_pool_map()->get_servers()) {
      if (server.state != ServerState::kLost) members.push_back(to_underlying(server.id));
    }
    return members;
  }

  Node pick_member() {
    const std::vector<Node> members = list_members();
    return members[pick(members.size())];
  }

  bool are_all_merged() {
    return std::ranges::all_of(list_members(), [&](Node node) {
      return pool_.get_server(node).process && pool_.get_status(node).is_handoff_complete &&
             pool_.get_status(node).epoch == pool_.fleet.get_pool_map()->get_epoch();
    });
  }

  void repair_server(Node node) {
    TestServer& server = pool_.get_server(node);
    server.disk.set_is_full(false);
    server.disk.set_commit_latency(2ms);
    if (!server.process) pool_.start_server(node);
  }

  void inject_fault(Node node) {
    TestServer& server = pool_.get_server(node);
    switch (pick(16)) {
      case 0:
        return pool_.stop_server(node);
      case 1:
        return pool_.start_server(node);
      case 2:
        return server.disk.set_commit_latency(1ms * pick(300));
      case 3:
        return server.disk.set_is_full(true);
      case 4:
        cut_directions_.insert({node, pick(2) == 0 ? -1 : pick_member()});
        return;
      case 5:
        backups_.insert_or_assign(node, server.disk);
        return;
      case 6:
      case 7:
      case 8:
        if (!are_all_merged()) return;
        server.disk =
            backups_.contains(node) && pick(2) == 0 ? backups_.at(node) : MemoryRegistryStorage();
        return pool_.start_server(node);
      default:
        cut_directions_.clear();
        for (const Node member : list_members()) repair_server(member);
    }
  }

  void change_membership() {
    PoolMapContents contents = pool_.fleet.get_pool_map()->get_contents();
    const bool is_merged = are_all_merged();
    const auto active_count =
        std::ranges::count(contents.servers, ServerState::kActive, &ServerInfo::state);
    std::optional<Node> joining_node;
    if (has_pending_servers(contents)) {
      // Also before they have recovered: that costs availability, but must lose nothing.
      mark_pending_servers_joining(contents);
    } else if (is_membership_changing(contents) && is_merged) {
      contents = complete_membership_change(contents);
    } else if (is_membership_changing(contents) && pick(8) != 0) {
      return;
    } else if (active_count > 3 && pick(2) == 0) {
      const std::array names{contents.servers[pick(contents.servers.size())].name};
      const auto state = is_merged && pick(2) == 0 ? ServerState::kLost : ServerState::kLeaving;
      ASSERT_THAT(mark_servers_removed(names, state, contents), IsOk());
    } else if (contents.servers.size() < 7) {
      joining_node = to_underlying(contents.next_server_id);
      const std::array specs{make_server_specs(*joining_node + 1).back()};
      ASSERT_THAT(add_pending_servers(pool_.fleet, specs, contents), IsOk());
    }
    const Node recipient = pick_member();
    repair_server(recipient);
    pool_.publish_map(contents, recipient);
    if (joining_node) pool_.start_server(*joining_node);
  }

  TestPool pool_;
  bool has_operator_faults_;
  std::vector<FleetAuthority> fleet_backups_;
  std::map<Node, Node> claim_destinations_;  ///< The only server that a device's claims reach.
  std::vector<TestDevice*> devices_;
  std::set<std::pair<Node, Node>> cut_directions_;  ///< A destination of -1 stands for all.
  std::map<Node, MemoryRegistryStorage> backups_;
};

/// Set ROAMLINK_REGISTRY_SEED_COUNT for a longer search.
std::uint64_t get_seed_count() {
  const char* count = std::getenv("ROAMLINK_REGISTRY_SEED_COUNT");
  return count != nullptr ? std::stoull(count) : 24;
}

class RandomFaultTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomFaultTest, KeepsPromiseAndRecovers) {
  FaultSchedule schedule(GetParam(), /*has_operator_faults=*/false);
  for (int step = 0; step < 1500; ++step) schedule.run_step();
  schedule.verify_recovery();
}

TEST_P(RandomFaultTest, KeepsPromiseInGrownPoolWithOperatorFaults) {
  FaultSchedule schedule(GetParam(), /*has_operator_faults=*/true);
  for (int step = 0; step < 1000; ++step) schedule.run_step();
  schedule.verify_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest,
                         testing::Range<std::uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace roamlink::test
