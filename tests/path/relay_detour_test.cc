#include "path/relay_detour.h"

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

}  // namespace
}  // namespace roamlink
