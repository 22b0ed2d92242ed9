#include <fmt/format.h>

#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// A delay restricts a call or a file only while it is evidence of a lack of capacity.

namespace roamlink::sim {
namespace {

using testing::Each;
using testing::Le;

/// Returns the overrides that change the Wi-Fi of `population` by `fields` at `times`.
Overrides change_wifi(const std::string& name, const std::string& population,
                      const std::string& fields, const std::string& times) {
  return {fmt::format("links.{}={{like='wifi', {}}}", name, fields),
          fmt::format("faults.{0}={{type='link_change', population='{1}', links=['wifi'], "
                      "profile='{0}', {2}}}",
                      name, population, times)};
}

/// Returns `overrides` after those of a dispatcher that talks with each of four phones.
Overrides add_dispatcher(const Overrides& overrides) {
  Overrides result = {"populations.phone.count=4",
                      "populations.dispatcher={count=1, links=['wifi', 'lte']}",
                      "calls.pair.to='dispatcher'", "calls.pair.count=4"};
  result.insert(result.end(), overrides.begin(), overrides.end());
  return result;
}

TEST(LinkRestrictionTest, DispatcherMovesItsCallsFromAThinWifiToAnIdleLte) {
  const TestRun run(
      add_dispatcher(change_wifi("thin", "phone", "rate_mbit_s=0.05, queue_ms=40", "start_s=10")));
  EXPECT_THAT(list_values(run.summary, "audio_gap_any_class_ms"), Each(Le(300)));
}

TEST(LinkRestrictionTest, RouteThatSlowsInSmallStepsRefusesNoTalkspurt) {
  for (const auto& [step_ms, step_count] : {std::pair(9, 4), std::pair(4, 9)}) {
    Overrides overrides = {
        "duration_s=25", "measurement.window_s=14", "populations.phone.links=['wired']",
        "populations.dispatcher.links=['wifi']", "links.wired={kind='wired', delay_ms=1}"};
    for (int index = 1; index <= step_count; ++index) {
      std::ranges::copy(change_wifi(fmt::format("step{}", index), "dispatcher",
                                    fmt::format("delay_ms={}", 5 + index * step_ms),
                                    fmt::format("start_s={}, duration_s={}", 10 + index,
                                                index < step_count ? 1 : 20)),
                        std::back_inserter(overrides));
    }
    const TestRun run(add_dispatcher(overrides));
    EXPECT_THAT(list_values(run.summary, "audio_gap_any_class_ms"), Each(Le(300))) << step_ms;
  }
}

TEST(LinkRestrictionTest, CallThatStartsInADelaySpikeIsAudibleWhenThatEnds) {
  Overrides overrides = change_wifi("slow", "phone", "uplink_extra_delay_ms=150",
                                    "indexes=[0], start_s=3.9, duration_s=6.1");
  overrides.insert(overrides.end(), {"populations.phone.links=['wifi']", "calls.pair.start_s=4"});
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const TestRun run(overrides, seed);
    EXPECT_THAT(list_values(run.summary, "audio_gap_any_class_ms"), Each(Le(300))) << seed;
  }
}

TEST(LinkRestrictionTest, NoFrameIsDroppedForADelaySpikeThatHasEnded) {
  Overrides overrides =
      change_wifi("slow", "phone", "delay_ms=400", "indexes=[0], start_s=3, duration_s=2");
  overrides.insert(overrides.end(),
                   {"populations.phone.links=['wifi']", "measurement.steady_start_s=5.7"});
  EXPECT_GE(TestRun(overrides).summary.find_ratio("on_time_ratio_steady").value_or(0), 0.99);
}

TEST(LinkRestrictionTest, DirectCallWithOneSpeakerNoticesTheEndOfAnUplinkSpike) {
  Overrides overrides = change_wifi("slow", "phone", "uplink_extra_delay_ms=200",
                                    "indexes=[0], start_s=9, duration_s=1");
  overrides.insert(overrides.end(),
                   {"populations.phone.links=['wifi']", "calls.pair.is_new_call=true",
                    "voice={talk_share=0, talkspurt_median_s=30, talkspurt_sigma=0}"});
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const TestRun run(overrides, seed);
    for (const Gap& gap : StreamHistory(run.world, run.record, 0).list_gaps({10s}))
      EXPECT_LE(gap.get_length(), 400ms) << "seed " << seed;
  }
}

TEST(LinkRestrictionTest, CrewMembersFileProgressesBesideAnotherPhonesFileToItsReceiver) {
  const TestRun run(add_dispatcher(
      {"duration_s=40", "populations.phone.links=['lte']", "populations.dispatcher.links=['lte']",
       "populations.other={count=1, links=['lte']}",
       "transfers.a={from='dispatcher', to='phone', pairing='in_order', size_mb=0.5, start_s=10}",
       "transfers.b={from='other', to='phone', pairing='in_order', size_mb=200, start_s=10}"}));
  EXPECT_EQ(run.summary.counts.at("transfers_completed"), 1);
}

// A busy machine delays packets like this.
TEST(LinkRestrictionTest, FrequentBriefStallsLeaveACallDirectAndAtItsBitrate) {
  const TestRun run({"populations.phone.links=['lte']", "voice.min_frame_size=20",
                     "links.lte.tail_jitter_ms=2", "links.lte.max_tail_jitter_ms=40"});
  EXPECT_LE(run.summary.find_ratio("relayed_frame_share").value_or(1), 0.1);
  EXPECT_GE(run.summary.find_ratio("mean_frame_size_steady").value_or(0), 70);
}

TEST(LinkRestrictionTest, CrewMembersFileRegainsItsRateAfterAFailoverToALinkWithStalls) {
  const TestRun run({"duration_s=45", "measurement.window_s=34",
                     "populations.phone={count=4, crew_size=9}",
                     "calls.pair={pairing='crew', count=3, channel_talk_share=0.95}",
                     "transfers.a={from='phone', pairing='in_order', size_mb=200, start_s=7}",
                     "links.lte.tail_jitter_ms=1", "links.lte.max_tail_jitter_ms=40",
                     make_fault("a", "link_failure", "links=['wifi'], start_s=10")});
  EXPECT_GE(run.summary.find_ratio("file_link_utilization").value_or(0), 0.33);
}

TEST(LinkRestrictionTest, CrewMembersFileKeepsItsRateThroughFrequentStalls) {
  double total_utilization = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const TestRun run(
        {"duration_s=45", "measurement.window_s=34",
         "populations.phone={count=5, crew_size=9, links=['lte']}", "voice.min_frame_size=20",
         "calls.pair={pairing='crew', count=3, channel_talk_share=0.95}",
         "transfers.a={from='phone', pairing='in_order', size_mb=200, start_s=10}",
         "links.lte.tail_jitter_ms=5", "links.lte.max_tail_jitter_ms=40"},
        seed);
    total_utilization += run.summary.find_ratio("file_link_utilization").value_or(0);
  }
  EXPECT_GE(total_utilization / 4, 0.2);
}

}  // namespace
}  // namespace roamlink::sim
