#include "sim/test_scenario.h"

// Each file in cases/ is a scenario that once broke a promise unnoticed, or misled a checker.

namespace roamlink::sim {
namespace {

World build_case_world(const std::string& name) {
  return unwrap(build_world(
      unwrap(load_scenario(ROAMLINK_SIM_TEST_DIRECTORY "/cases/" + name + ".toml")), 1));
}

Summary run_case(const World& world) {
  return analyze_run(world, run_simulation(world, {}).record);
}

Summary run_case(const std::string& name) { return run_case(build_case_world(name)); }

class CaseTest : public testing::TestWithParam<std::string> {};

TEST_P(CaseTest, ViolatesNothing) {
  const World world = build_case_world(GetParam());
  EXPECT_THAT(list_violations(world, run_case(world)), testing::IsEmpty());
}

TEST(StallCaseTest, StallsAfterAFailoverViolateAtMostSlowResume) {
  const World world = build_case_world("stalls_after_failover");
  EXPECT_THAT(list_violations(world, run_case(world), Check::kSlowResume), testing::IsEmpty());
}

TEST(CrewMoveTest, DeferredChecksTakeAtMostAThirdOfTheLinkInAnySecond) {
  const Summary summary = run_case("crew_attaches_to_tower");
  EXPECT_LE(std::ranges::max(list_values(summary, "check_link_share")), 1.0 / 3);
}

TEST(CrewMoveTest, RecoveryDoesNotSustainTheQueueOfANearlyFullLink) {
  const Summary summary = run_case("crew_fills_tower");
  EXPECT_LE(std::ranges::max(list_values(summary, "audio_gap_ms")), 600);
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
                                         "slow_tower_return", "symmetric_to_address_restricted",
                                         "tower_return"),
                         [](const auto& case_info) { return case_info.param; });

}  // namespace
}  // namespace roamlink::sim
