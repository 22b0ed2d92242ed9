#include <fmt/format.h>

#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// Relays and sites that fail, in a pool in which two phones rarely share a home. See
// journal/relay-choice.md.

namespace roamlink::sim {
namespace {

constexpr std::uint64_t kSeedCount = 10;
const std::string kOnlyLte = "populations.phone.links=['lte']";
const std::string kSymmetricNat = "links.lte.nat={port_restricted=0, symmetric=1}";
const std::string kThreeSites = "pool={server_count=12, site_delay_ms=20}";

std::string make_zone_crash(int zone, int start_s) {
  return fmt::format("faults.zone={{type='server_crash', indexes=[{}, {}, {}, {}], start_s={}}}",
                     zone, zone + 3, zone + 6, zone + 9, start_s);
}

/// Over both directions of the first call.
std::int64_t find_longest_gap_ms(const TestRun& run, RunTime start_time) {
  Duration longest{};
  for (const Index stream : {0U, 1U}) {
    for (const Gap& gap : StreamHistory(run.world, run.record, stream).list_gaps({start_time}))
      longest = std::max(longest, gap.get_length());
  }
  return longest / 1ms;
}

TEST(RelayChoiceTest, DeadRelayCostsAtMostFourFrames) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run({kOnlyLte, kSymmetricNat, "pool.server_count=12",
                       make_zone_crash(static_cast<int>(seed % 3), 10)},
                      seed);
    EXPECT_LE(find_longest_gap_ms(run, 5s), 80) << "seed " << seed;
  }
}

TEST(RelayChoiceTest, CallWithOneTimelyRelayLosesNoFrameWithItsSite) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run({kOnlyLte, "links.lte.delay_ms=30", "voice.talk_share=0.2", kThreeSites,
                       make_zone_crash(0, 10)},
                      seed);
    EXPECT_EQ(find_longest_gap_ms(run, 5s), 0) << "seed " << seed;
  }
}

TEST(RelayChoiceTest, CallReturnsToADirectPathAfterAMoveWithoutItsSite) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run(
        {kOnlyLte, "links.lte.delay_ms=30", kThreeSites, make_zone_crash(0, 10),
         make_fault(
             "move", "link_failure",
             "indexes=[0], start_s=10, duration_s=1, has_new_address=true, signal_delay_s=0")},
        seed);
    EXPECT_LE(find_longest_gap_ms(run, 5s), 1000 + 600) << "seed " << seed;
  }
}

TEST(RelayChoiceTest, SpeakerNoticesItsNatRebindBeforeThePeerTalks) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run(
        {kOnlyLte, kSymmetricNat, "pool.server_count=12", "voice.talk_share=0",
         "calls.pair.is_new_call=true", "voice.talkspurt_median_s=30", "voice.talkspurt_sigma=0",
         make_fault("rebind", "nat_rebind", "indexes=[0], start_s=10"),
         "populations.guest={links=['lte']}",
         "calls.second={from='guest', to='phone', pairing='in_order', talk_share=1, start_s=10.2}"},
        seed);
    EXPECT_LE(run.record.call_ends[2].connect_times.at(0), 10600ms) << "seed " << seed;
  }
}

}  // namespace
}  // namespace roamlink::sim
