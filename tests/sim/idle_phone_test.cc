#include "sim/test_scenario.h"

// Calls to an idle phone that no packet can reach before its next keepalive.

namespace roamlink::sim {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint64_t kSeedCount = 4;

/// Expects that the call that opens at 30 s connects without closing first.
void expect_connection(const Overrides& further, std::uint64_t seed) {
  Overrides overrides = {"duration_s=62", "voice.talk_share=0", "calls.pair.start_s=30"};
  overrides.insert(overrides.end(), further.begin(), further.end());
  const TestRun run(overrides, seed);
  std::size_t call_count = 0;
  for (const CallEndRecord& end : run.record.call_ends) {
    if (end.first_open_time != 30s) continue;
    ++call_count;
    EXPECT_THAT(end.closures, IsEmpty()) << "seed " << seed;
    EXPECT_THAT(end.connect_times, SizeIs(1)) << "seed " << seed;
  }
  EXPECT_EQ(call_count, 1U);
}

const std::string kRebind = make_fault("rebind", "nat_rebind", "indexes=[1], start_s=29");

TEST(IdlePhoneTest, CallConnectsAfterTheNatOfTheCalleeRebinds) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed)
    expect_connection({"populations.phone.links=['lte']", kRebind}, seed);
}

TEST(IdlePhoneTest, CallOnAnIdleConnectionConnectsAfterTheNatOfTheCalleeRebinds) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    expect_connection({"populations.phone.links=['lte']", kRebind,
                       "calls.earlier={from='phone', pairing='in_order', start_s=1, duration_s=1}",
                       "calls.pair.duration_s=60"},
                      seed);
  }
}

TEST(IdlePhoneTest, CallConnectsAfterTheGatewayOfTheCalleeVanishes) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    expect_connection(
        {"links.mesh={kind='mesh'}", "links.wired={kind='wired'}",
         "populations.phone={count=3, crew_size=3, links=['lte', 'mesh']}",
         "populations.dispatcher.links=['wired']", "calls.pair={from='dispatcher', to='phone'}",
         make_fault("callee", "link_failure",
                    "indexes=[0], links=['lte'], start_s=0, signal_delay_s=0"),
         make_fault("second", "link_failure",
                    "indexes=[2], links=['lte'], start_s=0, duration_s=10, signal_delay_s=0"),
         make_fault("first", "power_off", "indexes=[1], start_s=29")},
        seed);
  }
}

}  // namespace
}  // namespace roamlink::sim
