#include <gmock/gmock.h>

#include "sim/load/endpoints/control_analysis.h"

namespace roamlink::load {
namespace {

TEST(ControlStreamsTest, LateAndLostFramesFormAGapAndATrace) {
  sim::Scenario scenario;
  scenario.duration = 20s;
  scenario.measurement.fault_time = 10s;
  scenario.measurement.window = 200ms;
  ControlRecord record;
  ControlStreams streams(scenario, record);
  streams.add_stream(ControlKind::kDirect, 7, {});
  int sequence = 0;
  for (sim::RunTime now = 9s; now < 11s; now += 100us) {
    streams.send_frames(now, [&](const SocketAddress& /*remote*/, ByteView frame) {
      if (++sequence == 3) return;
      EXPECT_TRUE(streams.receive_frame(frame, now + (sequence == 4 ? 50ms : 1ms)));
    });
  }
  EXPECT_FALSE(streams.receive_frame(Bytes(176, 1), 11s));

  ControlAnalysis analysis(scenario);
  analysis.add_record(record);
  sim::Summary summary;
  analysis.add_to_summary(summary);
  EXPECT_EQ(summary.find_ratio("control_direct_loss_ratio"), 0.1);
  EXPECT_EQ(summary.find_ratio("control_direct_on_time_ratio"), 0.8);
  EXPECT_EQ(summary.distributions.at("control_direct_gap_ms").get_mean(), 40);
  const sim::TraceValues trace = analysis.make_delay_trace(ControlKind::kDirect);
  EXPECT_EQ(trace.size(), 18U);
  EXPECT_EQ(std::ranges::count(trace, 30), 2);
}

}  // namespace
}  // namespace roamlink::load
