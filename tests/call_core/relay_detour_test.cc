#include "call_core/relay_detour.h"

#include <gtest/gtest.h>

#include "base/time_util.h"

namespace roamlink {
namespace {

using ExtraDelay = decltype(RelayBinding::extra_delay);

TEST(RelayDetourTest, LeadsThroughOneRelay) {
  const LinkCandidates first{.bindings = {{ServerId{1}}, {ServerId{2}, ExtraDelay(9)}}};
  const LinkCandidates second{.bindings = {{ServerId{1}, ExtraDelay(10)}, {ServerId{2}}}};
  EXPECT_EQ(get_relay_detour(first, second.bindings[0]), 80ms);
  EXPECT_EQ(get_relay_detour(first, second.bindings[1]), 72ms);
  EXPECT_EQ(get_shortest_detour(first, &second), 72ms);
  EXPECT_EQ(get_shortest_detour(first, &first), 0ms);

  const LinkCandidates unrelated{.bindings = {{ServerId{3}}, {ServerId{4}, ExtraDelay(2)}}};
  EXPECT_EQ(get_relay_detour(first, unrelated.bindings[1]), 32ms);
  EXPECT_EQ(get_shortest_detour(first, &unrelated), 0ms);
}

TEST(RelayDetourTest, CommonRelayGivesTheDetourOfAnAnswer) {
  const LinkCandidates local{.bindings = {{ServerId{2}}, {ServerId{3}}}};
  const LinkCandidates remote{.bindings = {{ServerId{1}}, {ServerId{2}, ExtraDelay(2)}}};
  for (const ServerId relay : {ServerId{2}, ServerId{3}}) {
    const ReturnDetour detour =
        find_return_detour(local, remote, remote.bindings[0], relay).value_or(ReturnDetour{});
    EXPECT_EQ(detour.to_pool_delays, 16ms);
    EXPECT_EQ(detour.to_outbound_delay, 32ms);
  }
  const LinkCandidates unrelated{.bindings = {{ServerId{4}}}};
  EXPECT_FALSE(find_return_detour(local, unrelated, unrelated.bindings[0], ServerId{2}));
}

}  // namespace
}  // namespace roamlink
