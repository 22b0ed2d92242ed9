#include <fmt/format.h>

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

class UploadRateTest : public testing::Test {
 protected:
  /// Runs an upload over LTE alone, and measures it from its start for `duration_s`.
  static TestRun run_upload(int duration_s, const Overrides& overrides) {
    Overrides all = {
        fmt::format("duration_s={}", duration_s + 6), "transfers.a.start_s=5",
        fmt::format("measurement={{steady_start_s=2, fault_s=5, window_s={}}}", duration_s),
        "populations.phone.links=['lte']"};
    all.insert(all.end(), overrides.begin(), overrides.end());
    return TestRun(add_upload(all));
  }

  /// Returns the override for an uplink of 6 Mbit/s that pauses for up to 250 ms.
  static std::string make_pausing_uplink() {
    std::vector<int> times_ms;
    int start_ms = 0;
    for (const int pause_ms : {20, 60, 10, 120, 30, 40, 250, 0}) {
      for (int offset_ms = 1; offset_ms < 200; offset_ms += 2)
        times_ms.push_back(start_ms + offset_ms);
      start_ms += 200 + pause_ms;
    }
    return fmt::format("links.lte.uplink_trace=[{}]", fmt::join(times_ms, ","));
  }
};

TEST_F(UploadRateTest, FillsALongPathWithinItsFirstSeconds) {
  const TestRun run =
      run_upload(5, {"calls.enabled=false", "links.lte.delay_ms=50", "links.lte.loss=0.01"});
  EXPECT_GE(get_utilization(run), 0.6);
}

TEST_F(UploadRateTest, KeepsItsRateThroughPausesOfTheUplink) {
  EXPECT_GE(get_utilization(run_upload(20, {"calls.enabled=false", make_pausing_uplink()})), 0.8);
}

// A busy machine delays packets like this.
TEST_F(UploadRateTest, DeviceWithTwoPeersLeavesItsNewLinkToVoiceAfterAMove) {
  const TestRun run(
      add_upload({"duration_s=20", "measurement.window_s=4", "links.lte.rate_mbit_s=3",
                  "populations.other={count=1, links=['wired']}",
                  "calls.other={from='phone', to='other', pairing='in_order', start_s=1}",
                  make_fault("a", "link_failure", "links=['wifi'], start_s=15")}));
  // Of the 1.5 MB that LTE can carry in the window.
  EXPECT_LE(run.summary.sent_bytes.at(2)[to_underlying(TrafficClass::kFile)], 500000U);
}

TEST_F(UploadRateTest, KeepsItsRateThroughStallsBesideACall) {
  const TestRun run =
      run_upload(15, {"links.lte.stall_interval_s=0.3", "links.lte.max_stall_ms=50"});
  EXPECT_GE(get_utilization(run), 0.7);
  EXPECT_GE(run.summary.find_ratio("on_time_ratio").value_or(0), 0.99);
}

// Each hop of a busy machine adds a scheduling delay, whatever the rate.
TEST_F(UploadRateTest, DoesNotStarveBesideACallWhenEveryPacketIsDelayed) {
  std::vector<int> delays_ms(560);  // For each 10 ms, until just after the start.
  for (int index = 0; index < 2500; ++index) delays_ms.push_back(5 + std::abs(index % 20 - 10));
  const TestRun run =
      run_upload(20, {"links.lte.rate_mbit_s=1", "links.lte.delay_ms=40",
                      fmt::format("links.lte.delay_trace=[{}]", fmt::join(delays_ms, ","))});
  EXPECT_GE(get_utilization(run), 0.15) << "1 MB in a minute";
}

TEST_F(UploadRateTest, UsesAPathWithARoundTripOfThreeSeconds) {
  const TestRun run = run_upload(90, {"calls.enabled=false", "links.lte.delay_ms=1600",
                                      "links.lte.rate_mbit_s=2", "links.lte.queue_ms=1000"});
  EXPECT_GE(get_utilization(run), 0.3);
}

TEST_F(UploadRateTest, RegainsItsRateAfterAnAddressChange) {
  const TestRun run = run_upload(
      8,
      {"calls.enabled=false", "transfers.a.start_s=1",
       make_fault(
           "a", "link_failure",
           "links=['lte'], start_s=5, duration_s=0.05, signal_delay_s=0, has_new_address=true")});
  EXPECT_GE(get_utilization(run), 0.6);
}

}  // namespace
}  // namespace roamlink::sim
