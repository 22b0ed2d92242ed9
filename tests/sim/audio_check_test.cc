#include "sim/test_scenario.h"

// A defect that skips frames is planted by removing their deliveries from the record of a correct
// run. As with a sender that skips them, the record then has no datagram that the network dropped.

namespace roamlink::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kWifiFailure = make_fault("a", "link_failure", "links=['wifi'], start_s=10");

class SkippingRun : public TestRun {
 public:
  /// Stream 0 skips `skipped_count` of every `period` frames that it submits in `interval`.
  SkippingRun(const Overrides& overrides, const Interval& interval, std::uint32_t skipped_count,
              std::uint32_t period)
      : TestRun(overrides) {
    EXPECT_THAT(list_violations(world, summary), IsEmpty());
    std::erase_if(record.call_ends[1].deliveries, [&](const DeliveredFrame& frame) {
      const RunTime time = record.call_ends[0].submit_times[frame.index];
      const bool is_skipped = interval.contains(time) && frame.index % period < skipped_count;
      if (is_skipped) skip_times_.push_back(time);
      return is_skipped;
    });
  }

  /// Makes the network the cause of every skipped frame.
  void add_drops(DropCause cause) {
    for (const RunTime time : skip_times_) {
      record.observers[0].voice_drops.push_back(
          {time, 0, record.phones[1].sightings.back().connection_id, cause});
    }
  }

  [[nodiscard]] std::vector<std::string> list_failed_checks() const {
    return list_failed_checks(world);
  }
  [[nodiscard]] std::vector<std::string> list_failed_checks(const World& judged_world) const {
    std::vector<std::string> names;
    const Summary judged = analyze_run(judged_world, record);
    for (const auto& [name, count] : format_violation_counts(judged.violations)
                                         .at("violations_by_check")
                                         .get<std::map<std::string, int>>()) {
      names.push_back(name);
    }
    return names;
  }

 private:
  std::vector<RunTime> skip_times_;
};

TEST(AudioCheckTest, FiresIfEveryThirdFrameIsSkipped) {
  const SkippingRun run({"measurement.liveness_start_s=15"}, {5s}, 1, 3);
  EXPECT_THAT(run.list_failed_checks(),
              ElementsAre("call_stuck", "impaired_audio", "unexplained_loss"));
}

TEST(AudioCheckTest, FiresIfFourFramesInFiveAreSkippedAfterALinkFailure) {
  const SkippingRun run({kWifiFailure}, {10s, 12s}, 4, 5);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("slow_resume", "unexplained_loss"));
}

TEST(AudioCheckTest, AllowsASpanOf300MsAfterALinkFailure) {
  const std::string unused_link_failure =
      make_fault("a", "link_failure", "links=['lte'], start_s=10");
  EXPECT_THAT(SkippingRun({unused_link_failure}, {10s, 10300ms}, 1, 1).list_failed_checks(),
              IsEmpty());
  EXPECT_THAT(SkippingRun({unused_link_failure}, {10s, 10320ms}, 1, 1).list_failed_checks(),
              ElementsAre("slow_resume"));
}

TEST(AudioCheckTest, FiresOnSparseLossesUnlessTheNetworkCausedThem) {
  SkippingRun run({}, {5s}, 1, 25);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("unexplained_loss"));
  run.add_drops(DropCause::kQueueFull);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(AudioCheckTest, RandomLossDoesNotExtendASpanButAFullQueueDoes) {
  SkippingRun run({kWifiFailure}, {11s, 12s}, 1, 5);
  run.add_drops(DropCause::kQueueFull);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("slow_resume"));
  run.add_drops(DropCause::kLoss);
  EXPECT_THAT(run.list_failed_checks(), IsEmpty());
}

TEST(AudioCheckTest, GapAfterALinkFailureCountsWhateverItsCause) {
  SkippingRun run({kWifiFailure}, {11s, 12s}, 1, 1);
  run.add_drops(DropCause::kLoss);
  EXPECT_THAT(run.list_failed_checks(), ElementsAre("slow_resume"));
}

TEST(AudioCheckTest, ExemptsOnlyLinksThatVoiceFillsBeyond85Percent) {
  // Two streams cross the shared link in each direction. Each needs 66 kbit/s at 80 bytes.
  const SkippingRun run({kWifiFailure, "links.lte.shared_rate_mbit_s=10"}, {11s, 12s}, 1, 1);
  const auto list_checks = [&](const std::string& rate, const std::string& min_frame_size) {
    return run.list_failed_checks(
        build_pair_world({kWifiFailure, "links.lte.shared_rate_mbit_s=" + rate,
                          "voice.min_frame_size=" + min_frame_size}));
  };
  EXPECT_THAT(list_checks("0.155", "80"), IsEmpty());
  EXPECT_THAT(list_checks("0.156", "80"), ElementsAre("slow_resume", "unexplained_loss"));
  EXPECT_THAT(list_checks("0.155", "20"), ElementsAre("slow_resume", "unexplained_loss"));
}

TEST(AudioCheckTest, DirectPathIsNotExemptedByTheDelayThroughARelay) {
  const SkippingRun run({kWifiFailure}, {11s, 12s}, 1, 1);
  EXPECT_THAT(run.list_failed_checks(build_pair_world({kWifiFailure, "pool.core_delay_ms=30"})),
              testing::Contains("slow_resume"));
}

TEST(AudioCheckTest, SilentPhoneWhoseOnlyLinkRebindsIsItsOwnClass) {
  const std::string rebind =
      make_fault("a", "nat_rebind", "indexes=[1], links=['lte'], start_s=10");
  const auto analyze = [&](const Overrides& overrides, bool talks_after_rebind) {
    const World world = build_pair_world(overrides);
    RunRecord record(world);
    record.call_ends[0].connect_times = {1s};
    for (RunTime time = 11s; time < 13s; time += kFrameInterval) {
      record.call_ends[0].submit_times.push_back(time);
      record.call_ends[0].frame_sizes.push_back(80);
    }
    if (talks_after_rebind) record.call_ends[1] = {.submit_times = {10500ms}, .frame_sizes = {80}};
    return analyze_run(world, record);
  };
  const Overrides only_link = {rebind, "populations.phone.links=['lte']"};
  const Summary silent = analyze(only_link, false);
  EXPECT_EQ(silent.stream_counts.at("unnoticed_rebind"), 1U);
  EXPECT_THAT(list_values(silent, "unnoticed_rebind_ms"), ElementsAre(1980));
  EXPECT_THAT(list_values(silent, "reattach_ms"), IsEmpty());
  EXPECT_EQ(silent.violations.get_total_count(), 0U);
  EXPECT_EQ(analyze(only_link, true).violations.get_count(Check::kSlowResume), 1U);
  const std::string later_wifi_failure =
      make_fault("b", "link_failure", "links=['wifi'], start_s=10.5");
  EXPECT_EQ(analyze({rebind, later_wifi_failure}, false).violations.get_count(Check::kSlowResume),
            1U);
}

}  // namespace
}  // namespace roamlink::sim
