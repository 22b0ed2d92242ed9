#include <gmock/gmock.h>

#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

Summary run_small_crews(const std::string& name, const Overrides& overrides,
                        std::uint64_t seed = 1) {
  const World world = build_shipped_world(name, {.overrides = overrides, .scale = 0.0025}, seed);
  return analyze_run(world, run_simulation(world, {}).record);
}

double find_longest_gap_ms(const Summary& summary) {
  return std::ranges::max(list_values(summary, "audio_gap_ms"));
}

double sum_overload_gaps_ms(const std::string& starts_low) {
  const Overrides overrides{"links.wifi.shared_voice_load=0.7", "transfers.enabled=false",
                            "tuning.starts_low=" + starts_low};
  double sum = 0;
  for (const std::uint64_t seed : {1, 2, 3})
    sum += find_longest_gap_ms(run_small_crews("stress_overload", overrides, seed));
  return sum;
}

TEST(StressTest, SkippingFramesHalvesTheLongestGapOnAFullLink) {
  EXPECT_LT(2 * sum_overload_gaps_ms("true"), sum_overload_gaps_ms("false"));
}

TEST(StressTest, JitterOnAmpleLinksCausesFewSkips) {
  const auto measure_on_time_ratio = [](const std::string& starts_low) {
    Overrides overrides{"transfers.enabled=false", "tuning.starts_low=" + starts_low};
    for (const std::string link : {"links.wifi.", "links.lte."}) {
      for (const char* setting : {"shared_voice_load=0.2", "jitter_ms=12", "delay_ms=[15,25]"})
        overrides.push_back(link + setting);
    }
    return run_small_crews("stress_overload", overrides).find_ratio("on_time_ratio").value_or(0);
  };
  EXPECT_GT(measure_on_time_ratio("true"), measure_on_time_ratio("false") - 0.03);
}

TEST(StressTest, CallsSurviveALinkAndARelayThatFailTogether) {
  const Summary summary = run_small_crews("stress_double_failure", {"pool.server_count=3"});
  EXPECT_GT(list_values(summary, "audio_gap_ms").size(), 100);
  EXPECT_LE(find_longest_gap_ms(summary), 300);
}

}  // namespace
}  // namespace roamlink::sim
