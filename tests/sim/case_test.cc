#include "sim/known_failures.h"

// Each file in cases/ is a scenario that once broke a promise unnoticed, or misled a checker.

namespace roamlink::sim {
namespace {

class CaseTest : public testing::TestWithParam<std::string> {};

TEST_P(CaseTest, ViolatesNothing) {
  const std::string name = "cases/" + GetParam() + ".toml";
  const World world =
      unwrap(build_world(unwrap(load_scenario(ROAMLINK_SIM_TEST_DIRECTORY "/" + name)), 1));
  const Summary summary = analyze_run(world, run_simulation(world, {}).record);
  EXPECT_THAT(list_new_violations(world, summary, name), testing::IsEmpty());
}

Summary run_case(const std::string& name, std::uint64_t seed = 1) {
  const World world = unwrap(build_world(
      unwrap(load_scenario(ROAMLINK_SIM_TEST_DIRECTORY "/cases/" + name + ".toml")), seed));
  return analyze_run(world, run_simulation(world, {}).record);
}

TEST(CrewMoveTest, DeferredChecksTakeAtMostAThirdOfTheLinkInAnySecond) {
  const Summary summary = run_case("crew_attaches_to_tower");
  EXPECT_LE(std::ranges::max(list_values(summary, "check_link_share")), 1.0 / 3);
}

TEST(CrewMoveTest, RecoveryDoesNotSustainTheQueueOfANearlyFullLink) {
  const Summary summary = run_case("crew_fills_tower");
  EXPECT_LE(std::ranges::max(list_values(summary, "audio_gap_ms")), 600);
}

TEST(CrewMoveTest, CallsLeaveTheirDirectPathsOnceANewNatMappingIsKnown) {
  double sum_ms = 0;
  double sample_count = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    for (const double value : list_values(run_case("carrier_rebinds_crew", seed), "reattach_ms")) {
      sum_ms += value;
      ++sample_count;
    }
  }
  EXPECT_LE(sum_ms / sample_count, 123);
}

TEST(TowerReturnTest, HoldOutlastsAQueueThatDropsEveryProof) {
  for (const std::uint64_t seed : {11U, 12U, 17U}) {
    EXPECT_THAT(run_case("crowded_tower_return", seed).violations.get_examples(),
                testing::IsEmpty())
        << "seed " << seed;
  }
}

TEST(RelayDistanceTest, DirectionsThroughDifferentRelaysHaveNoLateFrame) {
  for (const std::uint64_t seed : {90U, 240U, 271U, 416U, 421U, 429U, 438U, 456U, 621U, 808U}) {
    const Summary summary = run_case("relays_at_different_distances", seed);
    for (const Violation& violation : summary.violations.get_examples())
      EXPECT_NE(violation.check, Check::kLateFrame) << "seed " << seed;
  }
}

TEST(ThinLinkTest, ShortDelayStartsNoRecoveryThatFillsTheLink) {
  EXPECT_GE(run_case("thin_links").find_ratio("on_time_ratio_steady").value_or(0), 0.99);
}

TEST(ThinLinkTest, EmergencyCallDrainsItsOwnQueue) {
  const TestRun run({"duration_s=30", "measurement.fault_s=29", "measurement.window_s=1",
                     "populations.phone.links=['lte']", "links.lte.delay_ms=15",
                     "links.lte.uplink_rate_mbit_s=0.052", "calls.pair.emergency_share=1"});
  EXPECT_GE(run.summary.find_ratio("on_time_ratio_steady").value_or(0), 0.25);
}

INSTANTIATE_TEST_SUITE_P(Files, CaseTest,
                         testing::Values("crowded_tower_return", "crew_loses_wifi_interface",
                                         "crew_move_with_silent_calls",
                                         "crew_move_with_silent_group", "distant_fan_out_relays",
                                         "near_relay_returns", "outage_after_relay_failures",
                                         "overtaken_file_packet", "rebind_behind_satellite",
                                         "slow_tower_return", "stalls_after_failover",
                                         "symmetric_to_address_restricted", "tower_return"),
                         [](const auto& case_info) { return case_info.param; });

}  // namespace
}  // namespace roamlink::sim
