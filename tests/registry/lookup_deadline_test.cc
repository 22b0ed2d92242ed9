// How long lookups take while servers or links have failed.

#include "pool_fixture.h"

namespace roamlink::test {
namespace {

using LookupDeadlineTest = ThreeServerTest;

TEST_F(LookupDeadlineTest, RefusalOnSlowLinkWaitsForTheOtherHomes) {
  const std::uint64_t version = pool.run_update(writer);
  for (const Duration delay : {300ms, 500ms}) {
    pool.get_delay = [=](const Packet& packet) { return packet.is_replication() ? 1ms : delay; };
    pool.should_hold = nullptr;
    pool.start_device(reader);
    std::ignore = look_up_writer();
    pool.run_for(11s);  // No server is avoided any more.
    pool.should_hold = [&](const Packet& packet) {
      return packet.is_replication() && packet.has_endpoint(first);
    };
    EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
  }
}

TEST_F(LookupDeadlineTest, LookupsOfACrewAreCurrentWithinOneSecondAfterLinkAndServerFail) {
  std::vector<DeviceId> peers;
  for (int index = 0; index < 100; ++index) {
    TestDevice& peer = pool.add_device();
    ASSERT_NE(pool.run_update(peer), 0);
    peers.push_back(peer.get_id());
  }
  reader.client->add_link(LinkId{1}, make_link_config(LinkKind::kCellular), pool.now);
  for (const bool is_crash : {true, false}) {
    pool.should_hold = [&](const Packet& packet) { return packet.device_link == LinkId{1}; };
    pool.run_for(11s);
    ASSERT_THAT(pool.run_lookup(reader, peers[0]), IsOk());
    pool.should_hold = [&](const Packet& packet) {
      return (packet.has_endpoint(first) && (is_crash || packet.is_replication())) ||
             (!packet.is_replication() && packet.device_link == LinkId{0});
    };
    for (const DeviceId peer : peers) pool.start_lookup(reader, peer);
    pool.run_for(500ms);
    EXPECT_EQ(std::ranges::count_if(
                  peers, [&](DeviceId peer) { return !reader.lookup_start_times[peer].empty(); }),
              0);
  }
}

TEST(QueuedLookupTest, EndsWithinFourSecondsWithHalfOfThePoolDown) {
  constexpr std::uint64_t kLookupCount = 1000;
  TestPool pool(6);
  pool.get_delay = [](const Packet& packet) { return packet.is_replication() ? 1ms : 30ms; };
  TestDevice& reader = pool.add_device();
  for (const Node server : {0, 1, 2}) pool.stop_server(server);
  for (std::uint64_t index = 0; index < kLookupCount; ++index) {
    pool.start_lookup(reader, DeviceId{index});
  }
  pool.run_for(4s);
  std::size_t pending_count = 0;
  std::size_t wrongly_refused_count = 0;
  for (std::uint64_t index = 0; index < kLookupCount; ++index) {
    const auto& reads = pool.get_history(DeviceId{index}).reads;
    const HomeServers homes = pool.fleet.get_pool_map()->get_home_servers(DeviceId{index});
    const bool has_quorum =
        std::ranges::count_if(homes, [](ServerId id) { return to_underlying(id) > 2; }) >= 2;
    pending_count += reads.empty() ? 1 : 0;
    if (!reads.empty() && has_quorum && reads[0].outcome == load::ReadOutcome::kRefused) {
      ++wrongly_refused_count;
    }
  }
  EXPECT_EQ(pending_count, 0);
  EXPECT_EQ(wrongly_refused_count, 0);
}

}  // namespace
}  // namespace roamlink::test
