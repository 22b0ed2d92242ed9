#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// A link whose delay rises before a call, with the same address.

namespace roamlink::sim {
namespace {

TestRun run_call(int delay_ms, int call_start_s, int steady_start_s) {
  return TestRun({"duration_s=" + std::to_string(steady_start_s + 6),
                  "measurement.steady_start_s=" + std::to_string(steady_start_s),
                  "measurement.fault_s=" + std::to_string(steady_start_s + 5),
                  "measurement.window_s=1", "voice.min_frame_size=20",
                  "populations.phone.links=['lte']",
                  "links.slow={like='lte', delay_ms=" + std::to_string(delay_ms) + "}",
                  "calls.pair.start_s=" + std::to_string(call_start_s),
                  make_fault("a", "link_change", "indexes=[0], profile='slow', start_s=2")});
}

TEST(SlowerLinkTest, CallReachesItsMaximumBitrate) {
  const TestRun run = run_call(45, 3, 13);
  EXPECT_GE(run.summary.find_ratio("mean_frame_size_steady").value_or(0), 76);
}

TEST(SlowerLinkTest, CallThatStartsAtOnceIsAudibleAfterTwoSeconds) {
  const TestRun run = run_call(58, 3, 5);
  for (const Index stream : {0, 1})
    EXPECT_THAT(StreamHistory(run.world, run.record, stream).list_gaps({5s}), testing::IsEmpty());
}

TEST(SlowPathTest, NewCallLosesNoFrameOnceItIsConnected) {
  const TestRun run(
      {"populations.phone.links=['lte']", "links.lte.delay_ms=43", "calls.pair.start_s=3"});
  const RunTime connect_time = run.record.call_ends[0].connect_times.at(0);
  EXPECT_THAT(StreamHistory(run.world, run.record, 0).list_gaps({connect_time + 100ms}),
              testing::IsEmpty());
}

TEST(SlowPathTest, RelayedCallWithALongDeadlineKeepsItsLeaseOnAJitteryLink) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const TestRun run({"populations.phone.links=['lte']",
                       "links.lte.nat={port_restricted=0, symmetric=1}", "links.lte.delay_ms=25",
                       "links.lte.jitter_ms=70", "voice.deadline_ms=300", "measurement.fault_s=19"},
                      seed);
    EXPECT_GE(run.summary.find_ratio("on_time_ratio_steady").value_or(0), 0.995) << "seed " << seed;
  }
}

TEST(SlowerLinkTest, LaterCallLosesOnlyTheFramesOfItsSetup) {
  const TestRun run = run_call(52, 60, 60);
  EXPECT_GE(run.summary.find_ratio("on_time_ratio_steady").value_or(0), 0.93);
}

}  // namespace
}  // namespace roamlink::sim
