#include "sim/test_scenario.h"

// Each test writes the record by hand, so the expected values do not depend on the product.

namespace roamlink::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FramePath kWifiPath{LinkId{0}, LinkId{0}, PathKind::kDirect};
constexpr FramePath kLtePath{LinkId{1}, LinkId{1}, PathKind::kDirect};
const std::string kWifiFailure = make_fault("a", "link_failure", "links=['wifi'], start_s=10");

/// Adds frames to stream 0. Without `delay`, they are lost.
void add_frames(RunRecord& record, const Interval& interval,
                std::optional<std::chrono::milliseconds> delay, const FramePath& path = kLtePath,
                std::uint16_t size = 80) {
  std::vector<RunTime>& submit_times = record.call_ends[0].submit_times;
  for (RunTime time = interval.start; time < interval.end; time += kFrameInterval) {
    if (delay)
      record.call_ends[1].deliveries.push_back(
          {static_cast<std::uint32_t>(submit_times.size()), *delay, path, size});
    submit_times.push_back(time);
    record.call_ends[0].frame_sizes.push_back(size);
  }
}

TEST(MetricsTest, GapIncludesFramesInFlightAndLateFrames) {
  const World world = build_pair_world({kWifiFailure});
  RunRecord record(world);
  add_frames(record, {9s, 9980ms}, 10ms, kWifiPath);
  add_frames(record, {9980ms, 10040ms}, std::nullopt);
  add_frames(record, {10040ms, 10060ms}, 111ms);
  add_frames(record, {10060ms, 11s}, 100ms);
  add_frames(record, {11s, 11020ms}, std::nullopt);
  add_frames(record, {11020ms, 12s}, 50ms);
  const Summary summary = analyze_run(world, record);

  EXPECT_THAT(list_values(summary, "audio_gap_talking_ms"), ElementsAre(80));
  EXPECT_THAT(list_values(summary, "audio_gap_starting_ms"), IsEmpty());
  EXPECT_THAT(list_values(summary, "lost_frame_count"), ElementsAre(5));
  EXPECT_THAT(list_values(summary, "gap_recovery_ms"), ElementsAre(160));
  EXPECT_EQ(summary.find_ratio("on_time_ratio"), 0.96);
  EXPECT_EQ(summary.violations.get_count(Check::kLateFrame), 1U);
  EXPECT_EQ(summary.stream_counts.at("excluded_no_frame_before_fault"), 1U);
}

TEST(MetricsTest, ImpairedSpanLastsUntilTenConsecutiveFramesAreOnTime) {
  const World world = build_pair_world({kWifiFailure});
  RunRecord record(world);
  add_frames(record, {9s, 10s}, 10ms, kWifiPath);
  for (RunTime time = 10s; time < 11s; time += 200ms) {
    add_frames(record, {time, time + 20ms}, std::nullopt);
    add_frames(record, {time + 20ms, time + 200ms}, 50ms);
  }
  add_frames(record, {11s, 11020ms}, 50ms);
  add_frames(record, {11020ms, 11060ms}, std::nullopt);
  add_frames(record, {11060ms, 12s}, 50ms);
  const Summary summary = analyze_run(world, record);
  EXPECT_THAT(list_values(summary, "audio_gap_talking_ms"), ElementsAre(40));
  EXPECT_THAT(list_values(summary, "impaired_span_talking_ms"), ElementsAre(820));
  EXPECT_THAT(list_values(summary, "lost_frame_count"), ElementsAre(7));
  EXPECT_THAT(list_values(summary, "worst_second_loss_ratio"), ElementsAre(0.12));
  EXPECT_EQ(summary.find_ratio("on_time_ratio_hit_talking"), 0.93);
}

TEST(MetricsTest, FrameSizesCountOnlyOnTimeFramesAndSetTheSrtpBytes) {
  const World world = build_pair_world({kWifiFailure, "voice.min_frame_size=20"});
  RunRecord record(world);
  add_frames(record, {9s, 10s}, 10ms, kWifiPath, 76);
  add_frames(record, {10s, 10200ms}, std::nullopt, kLtePath, 80);
  add_frames(record, {10200ms, 10600ms}, 50ms, kLtePath, 20);
  add_frames(record, {10600ms, 11s}, 50ms, kLtePath, 40);
  record.phones[0].traffic = {{{}, 105, 0, 2 * (10 * 136 + 20 * 76 + 20 * 96)}};
  const Summary summary = analyze_run(world, record);
  EXPECT_EQ(summary.find_ratio("mean_frame_size_steady"), 76);
  EXPECT_EQ(summary.find_ratio("mean_frame_size"), 30);
  EXPECT_EQ(summary.find_ratio("air_byte_ratio"), 2);
}

TEST(MetricsTest, LinkIsFullAbove85PercentAtTheMinimumFrameSize) {
  // A stream of 20-byte frames needs (20 + 85) * 400 = 42,000 bit/s, which is 85% of 49,412 bit/s.
  for (const bool is_full : {true, false}) {
    const World world = build_pair_world(
        {kWifiFailure, "voice.min_frame_size=20", "calls.pair.emergency_share=1",
         is_full ? "links.lte.shared_rate_mbit_s=0.048" : "links.lte.shared_rate_mbit_s=0.05"});
    RunRecord record(world);
    add_frames(record, {10s, 11s}, std::nullopt);
    add_frames(record, {11s, 12s}, 50ms, kLtePath, 40);
    record.call_ends[0].refusal_times = {10s};
    Summary summary = analyze_run(world, record);
    EXPECT_EQ(summary.find_ratio("on_time_ratio_emergency"), 0.5);
    EXPECT_EQ(summary.find_ratio("on_time_ratio_refused"), 0.5);
    EXPECT_EQ(summary.find_ratio("usable_stream_ratio_full_link"),
              is_full ? std::optional(0.0) : std::nullopt);
    summary.distributions["full_link_voice_share"];
    EXPECT_EQ(list_values(summary, "full_link_voice_share"), std::vector(is_full ? 2 : 0, 0.4));
  }
}

TEST(MetricsTest, MoveBytesExcludeTheSteadyRate) {
  const World world = build_pair_world(
      {make_fault("a", "link_failure",
                  "indexes=[0], links=['lte'], start_s=10, duration_s=1, has_new_address=true")});
  RunRecord record(world);
  for (const auto& [bucket, bytes] :
       {std::pair{60U, 500U}, {105, 900}, {110, 700}, {129, 300}, {135, 400}, {160, 50}}) {
    record.phones[0].traffic.push_back({.bucket = bucket, .control_bytes = bytes});
  }
  record.phones[1].sightings = {{15s, 0, {}, PathKind::kDirect, {LinkId{1}}}};
  const Summary summary = analyze_run(world, record);
  EXPECT_THAT(list_values(summary, "move_bytes"), ElementsAre(1000 - 2 * 100));
  EXPECT_THAT(list_values(summary, "move_bytes_until_direct"), ElementsAre(1400 - 4 * 100));
}

TEST(MetricsTest, SilentStreamIsHitOnlyIfItsLastFrameCrossedTheLink) {
  const World world = build_pair_world({kWifiFailure});
  for (const FramePath& path : {kWifiPath, kLtePath}) {
    RunRecord record(world);
    add_frames(record, {6s, 7s}, 10ms, path);
    add_frames(record, {15s, 15040ms}, std::nullopt);
    add_frames(record, {15040ms, 16s}, 50ms);
    const Summary summary = analyze_run(world, record);
    const bool is_hit = path.sender_link == kWifiPath.sender_link;
    EXPECT_THAT(list_values(summary, is_hit ? "audio_gap_starting_ms" : "audio_gap_not_hit_ms"),
                ElementsAre(40));
    EXPECT_EQ(list_values(summary, "audio_gap_ms").size(), is_hit ? 1U : 0U);
  }
}

TEST(MetricsTest, ReattachCountsFromTheReturnOfAPath) {
  const World world = build_pair_world(
      {make_fault("a", "link_failure", "start_s=10, duration_s=2, has_new_address=true")});
  RunRecord record(world);
  add_frames(record, {9s, 9900ms}, 10ms, kWifiPath);
  add_frames(record, {9900ms, 12300ms}, std::nullopt);
  add_frames(record, {12300ms, 13s}, 50ms);
  const Summary summary = analyze_run(world, record);
  EXPECT_THAT(list_values(summary, "reattach_ms"), ElementsAre(350));
  EXPECT_THAT(list_values(summary, "audio_gap_ms"), IsEmpty());
  EXPECT_EQ(summary.find_ratio("on_time_ratio"), 0.7) << "frames without a path do not count";
}

TEST(MetricsTest, StreamThatNeverRecoversStaysInTheDistribution) {
  const World world =
      build_pair_world({make_fault("a", "link_failure", "start_s=10, duration_s=2")});
  RunRecord record(world);
  add_frames(record, {9s, 9900ms}, 10ms, kWifiPath);
  add_frames(record, {9900ms, 15020ms}, std::nullopt);
  const Summary summary = analyze_run(world, record);
  EXPECT_THAT(list_values(summary, "reattach_ms"), ElementsAre(3000));
  EXPECT_TRUE(summary.distributions.at("reattach_ms").get_samples()[0].is_lower_bound);
}

TEST(MetricsTest, CallSetupWaitsForAFeasiblePath) {
  const World world =
      build_pair_world({"calls.pair={start_s=11, is_new_call=true}",
                        make_fault("a", "link_failure", "start_s=10, duration_s=2")});
  RunRecord record(world);
  record.call_ends[0].first_open_time = 11s;
  add_frames(record, {11s, 12200ms}, std::nullopt);
  add_frames(record, {12200ms, 13s}, 50ms);
  const Summary summary = analyze_run(world, record);
  EXPECT_THAT(list_values(summary, "call_setup_ms"), ElementsAre(250));
  EXPECT_THAT(list_values(summary, "call_setup_raw_ms"), ElementsAre(1250));
  EXPECT_EQ(summary.stream_counts.at("new_call_no_path_at_open"), 1U);
}

TEST(MetricsTest, BytesOfSilentCallsCountAsChecks) {
  const World world = build_pair_world({});
  RunRecord record(world);
  add_frames(record, {10s, 11s}, 10ms);
  const ConnectionId id{7};
  record.phones[1].sightings.push_back({.sender = 0, .connection_id = id});
  record.phones[0].traffic = {
      {id, 60, 100, 500}, {{}, 70, 500, 800}, {id, 105, 0, 50 * 136 * 2}, {id, 150, 900, 900}};
  const Summary summary = analyze_run(world, record);
  EXPECT_EQ(summary.find_ratio("air_byte_ratio"), 2);
  EXPECT_EQ(summary.find_ratio("check_bits_per_s"), (500 + 500) * 8 / 2 / 5);
}

TEST(MetricsTest, RegistrationAndRedundancyCountFromTheirTrueStart) {
  const World world = build_pair_world(
      {make_fault("a", "link_failure",
                  "indexes=[0], links=['lte'], start_s=0, duration_s=12, signal_delay_s=0")});
  RunRecord record(world);
  record.phones[0].registrations = {{1s, 1}, {12090ms, 2}};
  const auto get_end = [&](Index phone, std::uint8_t link) {
    return PathEnd{LinkId{link},
                   world.phones[phone].links[link].epochs[0].get_gateway(AddressFamily::kIpv4)};
  };
  record.phones[1].sightings = {{2s, 0, {}, PathKind::kDirect, get_end(0, 0), get_end(1, 0)},
                                {12400ms, 0, {}, PathKind::kDirect, get_end(0, 1), get_end(1, 1)}};
  const Summary summary = analyze_run(world, record);
  EXPECT_THAT(list_values(summary, "registration_ms"), ElementsAre(90));
  EXPECT_THAT(list_values(summary, "redundancy_ms"), ElementsAre(450, 8000));
}

}  // namespace
}  // namespace roamlink::sim
