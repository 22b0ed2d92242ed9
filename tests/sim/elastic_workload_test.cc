#include "sim/test_scenario.h"
#include "sim/workload/call_workload.h"

namespace roamlink::sim {
namespace {

Overrides make_elastic_overrides(const std::string& rate_mbit_s) {
  return {"voice.min_frame_size=20", "populations.phone.links=['lte']",
          "links.lte.rate_mbit_s=" + rate_mbit_s};
}

TEST(ElasticWorkloadTest, FramesFollowTheTargetBitrate) {
  const auto measure_frame_size = [](const std::string& rate_mbit_s) {
    const TestRun run(make_elastic_overrides(rate_mbit_s));
    EXPECT_EQ(run.summary.violations.get_count(Check::kCorruptFrame), 0U);
    return run.summary.find_ratio("mean_frame_size_steady").value_or(0);
  };
  EXPECT_GT(measure_frame_size("10"), 76);
  EXPECT_THAT(measure_frame_size("0.055"), testing::AllOf(testing::Ge(20), testing::Lt(70)));
}

TEST(ElasticWorkloadTest, LateDetectionOfASymmetricNatKeepsTheBitrate) {
  for (const std::string indexes : {"[0, 1]", "[0, 2]", "[1, 2]"}) {
    Overrides overrides = make_elastic_overrides("10");
    overrides.emplace_back("links.lte.nat={port_restricted=0, symmetric=1}");
    overrides.emplace_back("measurement={fault_s=19, window_s=1}");
    overrides.push_back(
        "faults.a={type='server_crash', start_s=0, duration_s=10, indexes=" + indexes + "}");
    EXPECT_EQ(TestRun(overrides).summary.find_ratio("mean_frame_size_steady"), 80) << indexes;
  }
}

TEST(ElasticWorkloadTest, RefusalIsRecordedForTheStreamThatThePhoneSends) {
  const World world = build_pair_world(make_elastic_overrides("10"));
  RunRecord record(world);
  ViolationLog violations;
  TraceLog trace(world, {});
  ApplicationContext context{{record, violations, trace}, world, 1};
  CallWorkload workload(context);
  workload.handle_event(
      IncomingCallEvent{.call = CallId{4}, .peer = "phone-0", .options = {.label = "0"}}, {1s});
  workload.handle_event(TalkspurtRefusedEvent{CallId{4}}, {12s});
  EXPECT_THAT(record.call_ends[1].refusal_times, testing::ElementsAre(12s));
  EXPECT_THAT(record.call_ends[0].refusal_times, testing::IsEmpty());
}

}  // namespace
}  // namespace roamlink::sim
