#include "call_core/internal/hop_table.h"

#include <gtest/gtest.h>

namespace roamlink::call_core {
namespace {

struct IdleObserver final : FlowObserver {
  void handle_flow_report(const FlowReport& /*report*/, TimePoint /*now*/) override {}
};

TEST(HopTableTest, FindsObserverOnlyForTheLinkAndRelayOfAnOpenHop) {
  HopTable hops;
  IdleObserver observer;
  const HopId id = hops.open_hop(LinkId{1}, ServerId{2}, observer).value();

  EXPECT_EQ(hops.find_observer(id, LinkId{1}, ServerId{2}), &observer);
  EXPECT_EQ(hops.find_observer(id, LinkId{0}, ServerId{2}), nullptr);
  EXPECT_EQ(hops.find_observer(id, LinkId{1}, ServerId{3}), nullptr);
  hops.close_hop(id);
  EXPECT_EQ(hops.find_observer(id, LinkId{1}, ServerId{2}), nullptr);
  EXPECT_NE(hops.open_hop(LinkId{1}, ServerId{2}, observer), id);
}

TEST(HopTableTest, RefusesAHopWhileAllIdsAreInUse) {
  HopTable hops;
  IdleObserver observer;
  for (int index = 0; index < 65536; ++index)
    ASSERT_TRUE(hops.open_hop(LinkId{}, ServerId{}, observer));

  EXPECT_EQ(hops.open_hop(LinkId{}, ServerId{}, observer), std::nullopt);
  hops.close_hop(HopId{777});
  EXPECT_EQ(hops.open_hop(LinkId{}, ServerId{}, observer), HopId{777});
}

}  // namespace
}  // namespace roamlink::call_core
