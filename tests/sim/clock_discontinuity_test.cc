#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// A phone's clock gains or loses time in a suspend, and the path's delay rises by as much.

namespace roamlink::sim {
namespace {

using testing::IsEmpty;

/// From 10 s to 12 s, the path takes 130 ms instead of 50 ms.
Overrides make_overrides(const std::string& clock_fault) {
  return {
      "populations.phone.links=['lte']", "links.slow={like='lte', delay_ms=105}",
      make_fault("slow", "link_change", "indexes=[0], profile='slow', start_s=10, duration_s=2"),
      clock_fault};
}

void expect_no_late_frame(const TestRun& run) {
  for (const Index stream : {0, 1}) {
    const StreamHistory history(run.world, run.record, stream);
    for (const DeliveredFrame& frame : history.get_deliveries())
      ASSERT_LE(frame.delay, 110ms) << "frame " << frame.index << " of stream " << stream;
    EXPECT_THAT(history.list_gaps({13s}), IsEmpty());
  }
}

TEST(ClockDiscontinuityTest, ClockThatGainsTimeMakesNoFrameLate) {
  expect_no_late_frame(TestRun(
      make_overrides(make_fault("a", "clock_step", "indexes=[0], start_s=10, duration_s=0.08"))));
}

TEST(ClockDiscontinuityTest, ClockThatLosesTimeMakesNoFrameLate) {
  expect_no_late_frame(TestRun(make_overrides(
      make_fault("a", "suspend", "indexes=[0], start_s=9.9, duration_s=0.1, clock_loss_s=0.08"))));
}

TEST(ClockDiscontinuityTest, CallResumesOneRoundTripAfterAStep) {
  const TestRun run({"populations.phone.links=['lte']",
                     make_fault("a", "clock_step", "indexes=[0], start_s=10, duration_s=0.03")});
  for (const Index stream : {0, 1})
    EXPECT_THAT(StreamHistory(run.world, run.record, stream).list_gaps({10200ms}), IsEmpty());
}

}  // namespace
}  // namespace roamlink::sim
