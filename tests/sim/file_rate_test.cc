#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// Files beside calls, with whole endpoints in virtual time.

namespace roamlink::sim {
namespace {

/// Returns `overrides` after those of an upload from the first phone to a wired office.
Overrides add_upload(const Overrides& overrides) {
  Overrides result = {"duration_s=30",
                      "measurement={steady_start_s=5, fault_s=15, window_s=14}",
                      "links.wired={kind='wired', delay_ms=1}",
                      "populations.phone.count=1",
                      "populations.office={count=1, links=['wired']}",
                      "calls.pair.to='office'",
                      "transfers.a={from='phone', to='office', size_mb=200, start_s=3}"};
  result.insert(result.end(), overrides.begin(), overrides.end());
  return result;
}

double get_utilization(const TestRun& run) {
  return run.summary.find_ratio("file_link_utilization").value_or(0);
}

TEST(FileRateTest, DoesNotYieldToSilentCalls) {
  const TestRun run(
      add_upload({"voice.talk_share=0.001", "populations.phone.links=['lte']",
                  "links.lte.rate_mbit_s=3", "populations.other={count=1, links=['wired']}",
                  "calls.other={from='phone', to='other', pairing='in_order', start_s=1}"}));
  EXPECT_GE(get_utilization(run), 0.85);
}

TEST(FileRateTest, DoesNotYieldToFailoverOfAnotherPeer) {
  const TestRun run(add_upload(
      {"populations.phone.links=['lte']", "links.lte.rate_mbit_s=3",
       "populations.other={count=1, links=['wifi', 'lte']}",
       "calls.other={from='phone', to='other', pairing='in_order', start_s=1}",
       "faults.a={type='link_failure', population='other', links=['wifi'], start_s=15}"}));
  EXPECT_GE(get_utilization(run), 0.75);
}

TEST(FileRateTest, DoesNotYieldToRadioStalls) {
  const TestRun run(add_upload({"voice.talk_share=0.001", "populations.phone.links=['lte']",
                                "links.lte.jitter_ms=12", "links.lte.stall_interval_s=0.5",
                                "links.lte.max_stall_ms=50"}));
  EXPECT_GE(get_utilization(run), 0.75);
}

TEST(FileRateTest, YieldsToCallThatFailsOverToThinLink) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const TestRun run(add_upload({"links.lte.rate_mbit_s=0.3", "links.lte.delay_ms=40",
                                  make_fault("a", "link_failure", "links=['wifi'], start_s=15")}),
                      seed);
    for (const Gap& gap : StreamHistory(run.world, run.record, 0).list_gaps({14s}))
      EXPECT_LE(gap.get_length(), 300ms) << "seed " << seed;
  }
}

TEST(FileRateTest, YieldsToAnotherPhonesCallOnALinkWithStalls) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const TestRun run(
        add_upload({"measurement={steady_start_s=10, fault_s=29, window_s=1}",
                    "links.wifi={kind='wifi', delay_ms=18, jitter_ms=2, rate_mbit_s=25}",
                    "links.wifi.stall_interval_s=0.3", "links.wifi.max_stall_ms=45",
                    "links.wifi.shared_rate_mbit_s=4", "links.wifi.queue_ms=400",
                    "populations.phone={count=4, links=['wifi']}", "populations.office.count=4",
                    "transfers.a.count=4", "transfers.a.pairing='in_order'"}),
        seed);
    EXPECT_GE(run.summary.find_ratio("on_time_ratio_steady").value_or(0), 0.99) << "seed " << seed;
    EXPECT_GE(get_utilization(run), 0.5) << "seed " << seed;
  }
}

TEST(FileRateTest, YieldsToCallBehindPolicer) {
  const TestRun run(add_upload({"populations.phone.links=['lte']", "links.lte.policer_mbit_s=1"}));
  EXPECT_GE(get_utilization(run), 0.7);
  EXPECT_GE(run.summary.find_ratio("on_time_ratio_steady").value_or(0), 0.99);
}

}  // namespace
}  // namespace roamlink::sim
