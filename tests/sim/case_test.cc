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

TEST(CrewMoveTest, DeferredChecksTakeAtMostAThirdOfTheLinkInAnySecond) {
  const World world = unwrap(build_world(
      unwrap(load_scenario(ROAMLINK_SIM_TEST_DIRECTORY "/cases/crew_attaches_to_tower.toml")), 1));
  const Summary summary = analyze_run(world, run_simulation(world, {}).record);
  EXPECT_LE(std::ranges::max(list_values(summary, "check_link_share")), 1.0 / 3);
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
