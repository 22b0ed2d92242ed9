#include "sim/fuzz/fuzz_case.h"
#include "sim/fuzz/registry_schedules.h"
#include "sim/fuzz/scenario_generator.h"
#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

constexpr std::uint64_t kSeedCount = 100;

bool has_lost_update(const Summary& summary) {
  return summary.violations.get_count(Check::kUpdateNotVisible) > 0 ||
         summary.violations.get_count(Check::kAgeUnderstated) > 0;
}

TEST(FieldFuzzTest, FixedSeedsDrawEveryCondition) {
  std::string text;
  for (std::uint64_t index = 0; index < kSeedCount; ++index)
    text += generate_scenario(kFirstSeedWithFieldConditions + index);
  for (const char* key :
       {"uplink_rate_mbit_s", "policer_mbit_s", "shared_uplink_ratio = 0.4", "'fair'", "'fifo'",
        "shared_rate_change", "tail_jitter_ms", "uplink_trace", "server_delays_ms", "phones = {",
        "all_crash", "replica2"}) {
    EXPECT_NE(text.find(key), std::string::npos) << key;
  }
}

TEST(FieldFuzzTest, ResultDoesNotDependOnTheThreadCount) {
  const World world = build_shipped_world(
      "stress_overload", {.overrides = {"links.wifi={shared_queue='fair', tail_jitter_ms=1}",
                                        "pool.server_delays_ms=[0.5, 20, 3]"},
                          .scale = 0.0025});
  const auto run = [&](std::size_t thread_count) {
    const RunRecord record = run_simulation(world, {.thread_count = thread_count}).record;
    return format_summary_json(world, analyze_run(world, record));
  };
  EXPECT_EQ(run(1), run(2));
}

struct RegistryDefect {
  std::string key;
  double (*write_schedule)(ScenarioWriter&, std::size_t, double);

  friend std::ostream& operator<<(std::ostream& stream, const RegistryDefect& defect) {
    return stream << defect.key;
  }
};

class RegistryDefectTest : public testing::TestWithParam<RegistryDefect> {
 protected:
  /// Of 10 runs of the schedule alone.
  static int count_detections(const Overrides& overrides) {
    int count = 0;
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      ScenarioWriter writer(seed);
      GetParam().write_schedule(writer, 3, 8);
      const std::string text = std::string(kPairScenario) + writer.get_text();
      const World world =
          unwrap(build_world(unwrap(parse_scenario(text, "a.toml", {overrides})), seed));
      count += has_lost_update(analyze_run(world, run_simulation(world, {}).record)) ? 1 : 0;
    }
    return count;
  }

  static Overrides get_planted_defect() { return {"pool." + GetParam().key + "=true"}; }
};

TEST_P(RegistryDefectTest, ScheduleDetectsOnlyThePlantedDefect) {
  EXPECT_EQ(count_detections({}), 0);
  EXPECT_GE(count_detections(get_planted_defect()), 5);
}

TEST_P(RegistryDefectTest, FixedFuzzSeedsDetectIt) {
  for (std::uint64_t index = 0; index < kSeedCount; ++index) {
    const std::uint64_t seed = kFirstSeedWithFieldConditions + index;
    if (has_lost_update(unwrap(run_fuzz_case(seed, get_planted_defect())).summary)) return;
  }
  FAIL() << "no seed detected " << GetParam().key;
}

INSTANTIATE_TEST_SUITE_P(
    Defects, RegistryDefectTest,
    testing::Values(RegistryDefect{"votes_before_fsync", write_crash_during_slow_writes},
                    RegistryDefect{"skips_recovery", write_quorum_without_updates}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace roamlink::sim
