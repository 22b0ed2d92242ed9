#include "sim/test_scenario.h"

// Each file in cases/ is a scenario that once broke a promise unnoticed, or misled a checker.

namespace roamlink::sim {
namespace {

World build_case_world(const std::string& name, std::uint64_t seed = 1) {
  return unwrap(build_world(
      unwrap(load_scenario(ROAMLINK_SIM_TEST_DIRECTORY "/cases/" + name + ".toml")), seed));
}

Summary run_case(const World& world) {
  return analyze_run(world, run_simulation(world, {}).record);
}

Summary run_case(const std::string& name) { return run_case(build_case_world(name)); }

/// Returns the most consecutive frames that any stream has lost.
std::size_t get_max_loss_burst(const RunRecord& record) {
  std::size_t max_count = 0;
  for (std::size_t stream = 0; stream < record.call_ends.size(); ++stream) {
    std::size_t next_index = 0;
    for (const DeliveredFrame& frame : record.call_ends[stream ^ 1U].deliveries) {
      max_count = std::max(max_count, frame.index - next_index);
      next_index = frame.index + 1;
    }
    max_count = std::max(max_count, record.call_ends[stream].submit_times.size() - next_index);
  }
  return max_count;
}

class CaseTest : public testing::TestWithParam<std::string> {};

TEST_P(CaseTest, ViolatesNothing) {
  const World world = build_case_world(GetParam());
  EXPECT_THAT(list_violations(world, run_case(world)), testing::IsEmpty());
}

TEST(StallCaseTest, StallsAfterAFailoverViolateAtMostSlowResume) {
  const World world = build_case_world("stalls_after_failover");
  EXPECT_THAT(list_violations(world, run_case(world), Check::kSlowResume), testing::IsEmpty());
}

TEST(PoolPartitionTest, GroupLosesNoFrameOnceItsFailedHopsAreKnown) {
  const Summary summary = run_case("group_in_pool_partition");
  EXPECT_EQ(summary.find_ratio("on_time_ratio_steady"), 1);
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

TEST(UnequalRelaysTest, ListenerWithADistantRequestRelayAcceptsTimelyFrames) {
  // With these seeds, a receiver that trusts the midpoint of its round trips drops every frame.
  for (const std::uint64_t seed : {1U, 5U, 11U, 14U}) {
    const World world = build_case_world("group_loses_near_relay", seed);
    EXPECT_LE(get_max_loss_burst(run_simulation(world, {}).record), 15U) << "seed " << seed;
  }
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
