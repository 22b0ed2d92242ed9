#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

TEST(SiteTest, DirectAndRelayedFramesCrossTheDistanceBetweenSites) {
  // One phone is in region 0, with the only server, and the other in region 1.
  for (const auto& [nat, delay_ms] : {std::pair{"port_restricted", 30}, {"symmetric", 32}}) {
    const TestRun run({"pool={server_count=1, site_delay_ms=20}",
                       "links.wifi.nat.port_restricted=0",
                       std::string("links.wifi.nat.") + nat + "=1",
                       "populations.phone={crew_size=1, region_size=1, links=['wifi']}"});
    EXPECT_EQ(to_milliseconds(list_paths(run.world, 0, 1, 10s).at(0).delay), delay_ms);
    for (const CallEndRecord& end : run.record.call_ends)
      EXPECT_NEAR(to_milliseconds(end.deliveries.at(500).delay), delay_ms, 1) << nat;
  }
}

TEST(SiteTest, RelayIsThatOfTheNearestZoneInWhichEveryServerWorks) {
  Overrides overrides = {"pool={server_count=9, site_delay_ms=20}",
                         "faults.a={type='server_pause', indexes=[0, 3, 6], start_s=10}",
                         "faults.b={type='server_crash', indexes=[1, 2], start_s=15}"};
  EXPECT_EQ(find_relay_detour(build_pair_world(overrides), 0, 1, 10s), std::nullopt);
  overrides.emplace_back("measurement.assumes_home_in_each_zone=true");
  const World world = build_pair_world(overrides);
  EXPECT_EQ(find_relay_detour(world, 0, 1, 0s), 2ms);
  EXPECT_EQ(find_relay_detour(world, 0, 1, 10s), 42ms);
  EXPECT_EQ(find_relay_detour(world, 0, 1, 15s), std::nullopt);
}

TEST(SiteTest, RefusesToAssumeAHomeInMoreZonesThanAPhoneHasHomes) {
  const Overrides overrides = {"pool={server_count=8, zone_count=4}",
                               "measurement.assumes_home_in_each_zone=true"};
  const Result<Scenario> scenario = parse_scenario(kPairScenario, "pair.toml", {overrides});
  ASSERT_FALSE(scenario);
  EXPECT_THAT(scenario.error().message, testing::HasSubstr("zone_count of at most 3"));
}

}  // namespace
}  // namespace roamlink::sim
