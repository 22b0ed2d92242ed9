#include <fmt/format.h>

#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

struct FrameCounts {
  std::size_t late_count = 0;
  std::size_t lost_count = 0;
};

/// Counts the frames of phone 0 from 5 s on.
FrameCounts count_frames(const Overrides& overrides) {
  const TestRun run(overrides);
  const StreamHistory history(run.world, run.record, 0);
  FrameCounts counts;
  for (const DeliveredFrame& frame : history.get_deliveries())
    counts.late_count += frame.delay > 110ms ? 1 : 0;
  for (const Gap& gap : history.list_gaps({5s})) counts.lost_count += gap.frame_count;
  return counts;
}

/// Phone 0 has an uplink of `uplink_ms` and a downlink of 5 ms, and phone 1 has 5 ms each way.
Overrides make_asymmetric_overrides(int uplink_ms, const std::string& clocks) {
  return {"populations.phone={count=1, links=['lte']}",
          "populations.peer={count=1, links=['wifi']}",
          "calls.pair={from='phone', to='peer', count=1, start_s=1}",
          fmt::format("links.lte={{delay_ms=5, uplink_extra_delay_ms={}}}", uplink_ms - 5),
          "clocks=" + clocks};
}

TEST(TimeReferenceTest, DeadlineIsExactOnAnAsymmetricRouteOnlyWithReferencesAtBothEnds) {
  EXPECT_EQ(count_frames(make_asymmetric_overrides(115, "{reference_error_ms=1}")).late_count, 0U);
  EXPECT_GT(
      count_frames(make_asymmetric_overrides(115, "{reference_error_ms=1, reference_share=0.5}"))
          .late_count,
      0U);
}

TEST(TimeReferenceTest, PathOf100MsCarriesACallOnlyWithReferences) {
  Overrides overrides{"populations.phone.links=['lte']", "links.lte.delay_ms=49"};
  EXPECT_GT(count_frames(overrides).lost_count, 700U);
  overrides.emplace_back("clocks.reference_error_ms=1");
  const FrameCounts counts = count_frames(overrides);
  EXPECT_EQ(counts.lost_count, 0U);
  EXPECT_EQ(counts.late_count, 0U);
}

TEST(TimeReferenceTest, EveryListenerOfAGroupCallUsesTheReferences) {
  const TestRun run({"populations.phone={count=6, crew_size=6, links=['lte']}",
                     "links.lte.delay_ms=48",
                     "calls.pair={from='phone', pairing='crew', start_s=1, channel_talk_share=1}",
                     "voice.start_s=5", "clocks.reference_error_ms=1"});
  EXPECT_THAT(list_violations(run.world, run.summary), testing::IsEmpty());
  std::size_t listener_count = 0;
  for (const auto& call_end : run.record.call_ends)
    listener_count += call_end.deliveries.size() > 700 ? 1 : 0;
  EXPECT_EQ(listener_count, 5U);
}

}  // namespace
}  // namespace roamlink::sim
