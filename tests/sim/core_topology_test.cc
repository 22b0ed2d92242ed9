#include "sim/analysis/stream_history.h"
#include "sim/test_network.h"

// The distances of servers, and partitions with phones on both sides.

namespace roamlink::sim {
namespace {

using testing::IsEmpty;

const std::string kSymmetricNats = "links.wifi.nat={port_restricted=0, symmetric=1}";
const std::string kOnlyWifi = "populations.phone.links=['wifi']";

std::string make_partition(const std::string& phone_indexes, const std::string& fields = "") {
  return "faults.split={type='partition', start_s=10, duration_s=4, indexes=[0], "
         "phones={population='phone', indexes=" +
         phone_indexes + "}" + fields + "}";
}

TEST(CoreTopologyTest, RelayedPathHasTheDelayOfTheNearestHomeServerThatWorks) {
  const World world =
      build_pair_world({kSymmetricNats, kOnlyWifi, "pool.server_delays_ms=[20, 3, 40]",
                        "faults.a={type='server_crash', indexes=[1], start_s=10}",
                        "faults.b={type='server_pause', indexes=[0], start_s=15}"});
  const std::vector<PathPeriod> periods = list_path_periods(world, 0, 1);
  ASSERT_EQ(periods.size(), 3);
  EXPECT_EQ(periods[0].paths.at(0).delay, 16ms);
  EXPECT_EQ(periods[1].paths.at(0).delay, 50ms);
  EXPECT_THAT(periods[2].paths, IsEmpty()) << "90 ms is not feasible";
  EXPECT_TRUE(periods[2].is_reachable);
}

TEST(CoreTopologyTest, NearServersOfALargerPoolMayNotBeHomeServers) {
  const World world = build_pair_world({"pool={server_count=5, server_delays_ms=[1, 2, 30]}"});
  EXPECT_EQ(find_relay_detour(world, 0, 1, 0s), 4ms);
}

TEST(CoreTopologyTest, RelayedFramesTakeTheDelayOfTheirServer) {
  const TestRun run({kSymmetricNats, kOnlyWifi, "pool={server_count=1, server_delays_ms=[20]}"});
  EXPECT_NEAR(to_milliseconds(run.record.call_ends[0].deliveries.at(500).delay), 50, 1);
}

TEST(CoreTopologyTest, PhoneReachesOnlyTheServersOfItsSide) {
  for (const bool is_one_way : {false, true}) {
    for (const Index phone : {0, 1}) {
      for (const Index server : {0, 1}) {
        TestNetwork network({make_partition("[0]", is_one_way ? ", is_one_way=true" : "")});
        const SocketAddress address = get_server_address(server);
        const SocketAddress mapping = network.send(phone, address, 9s).datagram->source;
        const bool is_separated = phone != server;
        EXPECT_EQ(network.send(phone, address, 11s).drop_cause == DropCause::kPartition,
                  is_separated && (!is_one_way || phone == 0));
        EXPECT_EQ(network.receive(address, mapping, 11s).drop_cause == DropCause::kPartition,
                  is_separated && (!is_one_way || server == 0));
        EXPECT_FALSE(network.send(phone, address, 14s).drop_cause);
      }
    }
  }
}

TEST(CoreTopologyTest, CallCrossesAPartitionExactlyIfTheGroundTruthHasAPath) {
  struct Case {
    Overrides overrides;
    bool has_path;
  };
  for (const Case& each : {Case{{make_partition("[0]")}, false},
                           Case{{make_partition("[0]"), "links.wifi.crew_lan_share=1"}, true},
                           Case{{make_partition("[0, 1]")}, true},
                           Case{{make_partition("[0, 1]"), kSymmetricNats, kOnlyWifi}, true}}) {
    SCOPED_TRACE(each.overrides.back());
    const TestRun run(each.overrides);
    const StreamHistory history(run.world, run.record, 0);
    EXPECT_EQ(history.get_period(13s).is_reachable, each.has_path);
    EXPECT_EQ(history.is_on_time(history.find_frame(13s)), each.has_path);
    EXPECT_TRUE(history.get_period(19s).is_reachable);
    EXPECT_TRUE(history.is_on_time(history.find_frame(19s)));
  }
}

}  // namespace
}  // namespace roamlink::sim
