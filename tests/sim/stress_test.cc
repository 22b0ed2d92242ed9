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

double measure_on_time_ratio(const Overrides& overrides, std::uint64_t seed) {
  return run_small_crews("stress_overload", overrides, seed)
      .find_ratio("on_time_ratio")
      .value_or(0);
}

double sum_overload_gaps_ms(const std::string& min_frame_size) {
  const Overrides overrides{"links.wifi.shared_voice_load=0.7", "transfers.enabled=false",
                            "voice.min_frame_size=" + min_frame_size};
  double sum = 0;
  for (const std::uint64_t seed : {1, 2, 3})
    sum += find_longest_gap_ms(run_small_crews("stress_overload", overrides, seed));
  return sum;
}

TEST(StressTest, ElasticFramesHalveTheLongestGapOnAFullLink) {
  EXPECT_LT(2 * sum_overload_gaps_ms("20"), sum_overload_gaps_ms("80"));
}

TEST(StressTest, JitterOnAmpleLinksCostsFewFrames) {
  Overrides overrides{"transfers.enabled=false"};
  for (const std::string link : {"links.wifi.", "links.lte."}) {
    for (const char* setting : {"shared_voice_load=0.2", "jitter_ms=12", "delay_ms=[15,25]"})
      overrides.push_back(link + setting);
  }
  const double ratio = measure_on_time_ratio(overrides, 1);
  overrides.insert(overrides.end(),
                   {"tuning.pairs_frames=false", "tuning.refuses_talkspurts=false"});
  EXPECT_GT(ratio, measure_on_time_ratio(overrides, 1) - 0.03);
}

TEST(StressTest, CallsSurviveALinkAndARelayThatFailTogether) {
  const Summary summary = run_small_crews("stress_double_failure", {"pool.server_count=3"});
  EXPECT_GT(list_values(summary, "audio_gap_ms").size(), 100);
  EXPECT_LE(find_longest_gap_ms(summary), 300);
}

}  // namespace
}  // namespace roamlink::sim
