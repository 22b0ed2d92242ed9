#include "sim/test_scenario.h"

// The servers are so far from the core that only direct paths with LTE meet the deadline.

namespace roamlink::sim {
namespace {

void expect_short_gaps(const Overrides& overrides, std::uint64_t seed = 1) {
  const TestRun run(overrides, seed);
  EXPECT_THAT(list_violations(run.world, run.summary), testing::IsEmpty()) << "seed " << seed;
  EXPECT_THAT(list_values(run.summary, "audio_gap_ms"), testing::Each(testing::Le(300)))
      << "seed " << seed;
}

/// Both phones lose Wi-Fi at 10 s, `lead_s` after their LTE came up.
Overrides make_crew_move(int lead_s, const std::string& talk_share) {
  return {"pool.core_delay_ms=25", "voice.talk_share=" + talk_share,
          make_fault("a", "link_failure",
                     "links=['lte'], start_s=0, signal_delay_s=0, duration_s=" +
                         std::to_string(10 - lead_s)),
          make_fault("b", "link_failure", "links=['wifi'], start_s=10")};
}

TEST(DistantPoolTest, TalkingCallMovesToNewLinks) {
  for (const int lead_s : {1, 3, 6}) expect_short_gaps(make_crew_move(lead_s, "1"));
}

TEST(DistantPoolTest, CallWithPausesMovesToNewLinks) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed)
    expect_short_gaps(make_crew_move(2, "0.25"), seed);
}

TEST(DistantPoolTest, TalkspurtStartsAtFailureOneSecondAfterNewLinks) {
  for (const std::uint64_t seed : {238U, 853U}) {
    expect_short_gaps(
        {"duration_s=45", "measurement.fault_s=30", "pool.core_delay_ms=40",
         "voice.talk_share=0.25", make_fault("a", "link_failure", "links=['wifi'], start_s=30"),
         make_fault("late", "link_failure",
                    "links=['lte'], start_s=0, signal_delay_s=0, duration_s=29")},
        seed);
  }
}

TEST(DistantPoolTest, CallMovesToPairOfDifferentKinds) {
  expect_short_gaps({"pool.core_delay_ms=35", "links.wifi.delay_ms=8", "links.lte.delay_ms=30",
                     make_fault("a", "link_failure", "indexes=[1], links=['wifi'], start_s=10"),
                     make_fault("b", "link_failure", "indexes=[0], links=['lte'], start_s=10")});
}

}  // namespace
}  // namespace roamlink::sim
