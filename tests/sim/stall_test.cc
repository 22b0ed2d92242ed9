#include <fmt/format.h>

#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

TEST(StallTest, StalledProcessReportsNoHoldAndLosesNoLaterFrame) {
  for (const Duration stall : {50ms, 200ms, 500ms}) {
    SCOPED_TRACE(to_milliseconds(stall));
    const std::string fields =
        fmt::format("indexes=[0], start_s=10, duration_s={}", to_seconds(stall));
    const TestRun run({make_fault("a", "stall", fields)});
    EXPECT_EQ(run.summary.counts.at("call_holds"), 0U);
    for (const Index stream : {0U, 1U}) {
      const StreamHistory history(run.world, run.record, stream);
      for (const Gap& gap : history.list_gaps({10s + stall + 100ms, 19s})) {
        EXPECT_EQ(gap.get_length(), 0ms);
      }
    }
  }
}

TEST(StallTest, StallOfBothEndsKeepsTheFullBitrate) {
  const TestRun run(
      {"voice.min_frame_size=20", "populations.phone.links=['lte']",
       make_fault("a", "stall", "start_s=10, duration_s=0.06, repeat_count=90, period_s=0.1")});
  EXPECT_EQ(run.summary.counts.at("call_holds"), 0U);
  for (const CallEndRecord& end : run.record.call_ends) EXPECT_EQ(end.frame_sizes.back(), 80);
}

TEST(StallTest, LongStallOfOneEndKeepsItsBitrate) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const TestRun run({"duration_s=14", "measurement.window_s=4", "voice.min_frame_size=20",
                       "populations.phone.links=['lte']",
                       make_fault("a", "stall", "indexes=[0], start_s=10, duration_s=3")},
                      seed);
    EXPECT_EQ(run.record.call_ends.at(0).frame_sizes.back(), 80) << "seed " << seed;
  }
}

TEST(StallTest, DelayTraceOfThePoolDelaysLookups) {
  const auto find_lookup_ms = [](const std::string& trace) {
    const TestRun run({"lookups.a={from='phone', start_s=11}", "pool.delay_trace=" + trace});
    return list_values(run.summary, "lookup_ms").at(0);
  };
  EXPECT_GE(find_lookup_ms("[30]"), find_lookup_ms("[0]") + 29);
}

}  // namespace
}  // namespace roamlink::sim
