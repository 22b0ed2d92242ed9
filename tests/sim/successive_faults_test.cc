#include "sim/test_scenario.h"

// An earlier fault or call must not leave a connection unprepared for the next one.

namespace roamlink::sim {
namespace {

TEST(SuccessiveFaultsTest, LinkFailsDuringPoolOutage) {
  // After the faults, only the direct path from the phone's Wi-Fi to the guest's LTE works.
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const TestRun run({"voice.talk_share=0.4", "duration_s=24", "measurement.fault_s=14",
                       "links.hotel={kind='wifi', delay_ms=14, nat.symmetric=1}",
                       "populations.phone.count=1", "populations.guest={links=['hotel', 'lte']}",
                       "calls.pair.to='guest'", "pool.server_count=3",
                       "faults.pool={type='server_crash', count=3, start_s=7, duration_s=17}",
                       make_fault("lte", "link_failure", "links=['lte'], start_s=14")},
                      seed);
    EXPECT_THAT(list_violations(run.world, run.summary), testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(SuccessiveFaultsTest, NatRebindsAfterLossBurstWhileLanPeerIsHeard) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const TestRun run(
        {"populations.phone.links=['wifi']", "links.wifi.crew_lan_share=1",
         "links.wifi.delay_ms=12", "links.lte.delay_ms=20",
         "populations.guest={count=2, links=['lte']}",
         "calls.remote={count=2, from='guest', to='phone', pairing='in_order', start_s=1}",
         "faults.burst={type='link_failure', population='guest', start_s=9.2, duration_s=0.2}",
         make_fault("rebind", "nat_rebind", "start_s=10")},
        seed);
    EXPECT_THAT(list_values(run.summary, "reattach_ms"),
                testing::AllOf(testing::SizeIs(4), testing::Each(testing::Le(300))))
        << "seed " << seed;
  }
}

TEST(SuccessiveCallsTest, SecondRelayedCallLosesNoFrame) {
  const TestRun run({"populations.phone.links=['lte']", "links.lte.delay_ms=30",
                     "links.lte.nat={port_restricted=0, symmetric=1}", "calls.pair.duration_s=2",
                     "calls.second={from='phone', pairing='in_order', start_s=4}",
                     "voice.start_s=5"});
  EXPECT_THAT(run.summary.find_ratio("on_time_ratio_steady"), testing::Optional(1.0));
}

}  // namespace
}  // namespace roamlink::sim
