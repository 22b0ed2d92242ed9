#include <numeric>

#include "sim/test_scenario.h"

// How soon audio returns after a failure, and what it needs from files. See
// journal/recovery-rules.md.

namespace roamlink::sim {
namespace {

constexpr std::uint64_t kSeedCount = 5;
constexpr const char* kUseOnlyLte = "populations.phone.links=['lte']";

TEST(RecoveryTest, CallSurvivesPoolFailureSoonAfterAMove) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run(
        {kUseOnlyLte, "pool.server_count=3",
         make_fault(
             "move", "link_failure",
             "indexes=[0], start_s=10, duration_s=0.2, has_new_address=true, signal_delay_s=0"),
         "faults.pool={type='server_crash', count=3, start_s=11.5, duration_s=8}"},
        seed);
    EXPECT_THAT(list_violations(run.world, run.summary), testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(RecoveryTest, RelayedFramesResumeWithoutTheSendersChallenge) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run(
        {kUseOnlyLte, "links.lte.nat={port_restricted=0, symmetric=1}",
         make_fault("outage", "link_failure", "indexes=[0], start_s=10, duration_s=1.5")},
        seed);
    const std::vector<double> waits_ms = list_values(run.summary, "reattach_ms");
    ASSERT_THAT(waits_ms, testing::SizeIs(2));
    EXPECT_LE(std::midpoint(waits_ms[0], waits_ms[1]), 160) << "seed " << seed;
  }
}

TEST(RecoveryTest, FileLeavesAThinUplinkToVoice) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run(
        {"duration_s=40", "measurement.fault_s=39", "measurement.window_s=1", "voice.frame_size=20",
         "links.lte.uplink_rate_mbit_s=0.07", "links.lte.delay_ms=15",
         "populations.phone={count=1, links=['lte']}",
         "populations.desk={count=1, links=['wifi', 'lte']}", "calls.pair.to='desk'",
         "transfers.a={from='phone', to='desk', pairing='in_order', size_mb=5, start_s=6}"},
        seed);
    EXPECT_GE(run.summary.find_ratio("on_time_ratio_steady").value_or(0), 0.94) << "seed " << seed;
  }
}

}  // namespace
}  // namespace roamlink::sim
