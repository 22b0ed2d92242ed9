#include "sim/fuzz/fuzz_case.h"
#include "sim/report/html_report.h"
#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST(EngineTest, ResultDoesNotDependOnTheThreadCount) {
  const World world = build_shipped_world(
      "peak_tower_failure",
      {.overrides = {"populations.crew.region_size=40", "pool.server_count=4",
                     "voice={start_s=29, radio_check_ms=0}", "transfers.crew.start_s=29",
                     "transfers.dispatcher.enabled=false", "duration_s=33"},
       .scale = 0.003});
  const auto run = [&](std::size_t thread_count) {
    const SimulationResult result = run_simulation(world, {.thread_count = thread_count});
    EXPECT_GT(result.event_count, 100'000U);
    return format_summary_json(world, analyze_run(world, result.record)).dump();
  };
  EXPECT_EQ(run(1), run(3));
}

TEST(EngineTest, RegistryDelayGrowsWithTheCpuCost) {
  const auto measure_lookup = [](const std::string& cost) {
    const TestRun run({"pool.registry_datagram_cost_us=" + cost,
                       "lookups.a={from='phone', start_s=15}", "voice.talk_share=0"});
    return list_values(run.summary, "lookup_ms").at(0);
  };
  EXPECT_GT(measure_lookup("2000"), measure_lookup("0") + 4);
}

TEST(EngineTest, ReportEscapesTheScenarioText) {
  const TestRun run(
      {"description='<script>'", make_fault("a", "link_failure", "links=['wifi'], start_s=10")});
  const std::string page = format_html_report(
      run.world, run.record, run.summary, format_summary_json(run.world, run.summary), "Simulated");
  EXPECT_THAT(page, HasSubstr("&lt;script&gt;"));
  EXPECT_THAT(page, HasSubstr("audio_gap_talking_ms (2)"));
  EXPECT_THAT(page, testing::Not(HasSubstr("<script")));
}

TEST(FuzzRegressionTest, PreviouslyFailingSeedsViolateNothing) {
  for (const std::uint64_t seed : {3'828U, 12'505U, 30'992U, 66'251U, 775'340U}) {
    const FuzzResult result = unwrap(run_fuzz_case(seed));
    EXPECT_THAT(list_violations(result.world, result.summary), IsEmpty());
  }
}

}  // namespace
}  // namespace roamlink::sim
