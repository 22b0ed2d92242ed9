#include "base/random.h"
#include "sim/record/copy_detector.h"
#include "sim/record/phone_random.h"
#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

using testing::ElementsAre;

const Overrides kRelayedPair = {"populations.phone.links=['wifi']",
                                "links.wifi.nat={port_restricted=0, symmetric=1}"};

/// Replaces the deliveries of stream 0: all frames are on time, but for those that `lost` contains.
void replace_deliveries(RunRecord& record, const Interval& lost,
                        const Interval& reduced = {0s, 0s}) {
  CallEndRecord& sender = record.call_ends[0];
  std::vector<DeliveredFrame>& deliveries = record.call_ends[1].deliveries;
  deliveries.clear();
  for (std::uint32_t index = 0; index < sender.submit_times.size(); ++index) {
    sender.frame_sizes[index] = reduced.contains(sender.submit_times[index]) ? 40 : 80;
    if (!lost.contains(sender.submit_times[index]))
      deliveries.push_back({index, 10ms, {}, sender.frame_sizes[index]});
  }
}

double find_first_stream_value(const TestRun& run, const std::string& metric) {
  const Summary summary = analyze_run(run.world, run.record);
  const std::vector<Sample>& samples = summary.distributions.at(metric).get_samples();
  const auto sample = std::ranges::find(samples, 0U, &Sample::sender);
  return sample == samples.end() ? -1 : sample->value;
}

TEST(TargetMetricsTest, RelayedShareAndCostFollowThePath) {
  const TestRun relayed(kRelayedPair);
  EXPECT_EQ(relayed.summary.find_ratio("relayed_frame_share"), 1);
  EXPECT_GT(relayed.summary.find_ratio("pool_relay_mbit_s"), 2 * 50 * 8 * (80 + 28) / 1e6);
  const TestRun direct({});
  EXPECT_EQ(direct.summary.find_ratio("relayed_frame_share"), 0);
  EXPECT_LT(direct.summary.find_ratio("pool_relay_cores"),
            relayed.summary.find_ratio("pool_relay_cores"));
}

TEST(TargetMetricsTest, RegistrationOfANewAddressIsApartFromARemoval) {
  const TestRun run({make_fault("a", "link_failure",
                                "indexes=[0], links=['wifi'], start_s=10, duration_s=8, "
                                "signal_delay_s=0, has_new_address=true")});
  const auto list_times = [&](const std::string& metric) {
    std::vector<RunTime> times;
    for (const Sample& sample : run.summary.distributions.at(metric).get_samples())
      times.push_back(sample.time);
    return times;
  };
  EXPECT_THAT(list_times("registration_removal_ms"), ElementsAre(10s));
  EXPECT_THAT(list_times("registration_new_address_ms"), ElementsAre(18s));
}

TEST(TargetMetricsTest, FullBitrateCountsFromTheFailureToTheLastReduction) {
  TestRun run(
      {"voice.min_frame_size=20", make_fault("a", "link_failure", "links=['wifi'], start_s=10")});
  replace_deliveries(run.record, {10s, 10100ms}, {10500ms, 13s});
  EXPECT_NEAR(find_first_stream_value(run, "full_bitrate_ms"), 3010, 10);
  replace_deliveries(run.record, {10s, 10100ms});
  EXPECT_NEAR(find_first_stream_value(run, "full_bitrate_ms"), 110, 10);
}

TEST(TargetMetricsTest, GapOfAnyClassIncludesAnOutageOfThePoolButNotOfALink) {
  for (const auto& [fault, gap_ms] :
       {std::pair<std::string, double>{
            "faults.a={type='server_crash', count=3, start_s=11, duration_s=1}", 1400},
        {make_fault("a", "link_failure", "start_s=11, duration_s=1"), 400}}) {
    Overrides overrides = kRelayedPair;
    overrides.push_back(fault);
    TestRun run(overrides);
    replace_deliveries(run.record, {11s, 12400ms});
    EXPECT_EQ(find_first_stream_value(run, "audio_gap_any_class_ms"), gap_ms) << fault;
  }
}

TEST(TargetMetricsTest, RefusedStreamIsInItsOwnClass) {
  TestRun run({make_fault("a", "link_failure", "links=['wifi'], start_s=10")});
  run.record.call_ends[0].refusal_times.push_back(12s);
  replace_deliveries(run.record, {12s, 14s});
  EXPECT_EQ(find_first_stream_value(run, "audio_gap_refused_ms"), 2000);
  EXPECT_EQ(find_first_stream_value(run, "audio_gap_admitted_ms"), -1);
  EXPECT_EQ(find_first_stream_value(run, "audio_gap_talking_ms"), 2000);
}

TEST(TargetMetricsTest, VoiceDatagramWithoutANewFrameIsACopy) {
  const World world = build_pair_world({});
  RunRecord record(world);
  CopyDetector detector(world, record);
  PhoneRandom receiver_random(1, 1);
  const DatagramOrigin origin{.phone = 0,
                              .traffic_class = TrafficClass::kVoice,
                              .connection_id = generate_random<ConnectionId>(receiver_random)};
  for (const RunTime time : {1000ms, 1020ms}) {
    record.call_ends[0].submit_times.push_back(time);
    EXPECT_FALSE(detector.detect_copy(origin));
    EXPECT_TRUE(detector.detect_copy(origin));
  }
}

}  // namespace
}  // namespace roamlink::sim
