#include "call_core/internal/link_ranking.h"

#include <gmock/gmock.h>

#include <vector>

namespace roamlink::call_core {
namespace {

using testing::ElementsAre;

class LinkRankingTest : public testing::Test {
 protected:
  /// Adds a working link, whose id is its index.
  RankedLink& add_link(Duration cost) {
    const auto id = static_cast<LinkId>(links_.size());
    return links_.emplace_back(RankedLink{
        .snapshot = {.id = id, .cost = cost}, .has_bindings = true, .has_reached_pool = true});
  }

  std::vector<int> rank_ids(std::optional<LinkId> incumbent = std::nullopt) {
    ranked_ = links_;
    rank_links(ranked_, incumbent);
    std::vector<int> ids;
    for (const RankedLink& link : ranked_) ids.push_back(to_underlying(link.snapshot.id));
    return ids;
  }

  bool has_copy_standby() {
    rank_ids();
    return ranked_.at(1).snapshot.takes_copies;
  }

  std::vector<RankedLink> links_;
  std::vector<RankedLink> ranked_;
};

TEST_F(LinkRankingTest, GatewayReplacesOnlyALinkThatIsTooSlow) {
  add_link(90ms);
  add_link(20ms).is_dependent = true;
  RankedLink& gateway = add_link(35ms);
  gateway.is_dependent = true;
  gateway.snapshot.id = kFirstGatewayLinkId;
  EXPECT_EQ(rank_ids().front(), 0);

  for (RankedLink& link : links_) link.needs_speed = true;
  EXPECT_THAT(rank_ids(), ElementsAre(to_underlying(kFirstGatewayLinkId), 0, 1));
  links_.front().snapshot.cost = 10ms;
  EXPECT_EQ(rank_ids(kFirstGatewayLinkId).front(), 0);
}

TEST_F(LinkRankingTest, AssignsRolesByCost) {
  add_link(40ms);
  add_link(20ms);
  add_link(30ms);
  add_link(10ms).is_dependent = true;

  ASSERT_THAT(rank_ids(), ElementsAre(1, 2, 0, 3));
  std::vector<LinkRole> roles;
  for (const RankedLink& link : ranked_) {
    roles.push_back(link.snapshot.role);
    EXPECT_EQ(link.snapshot.takes_copies, link.snapshot.role <= LinkRole::kStandby);
  }
  EXPECT_THAT(roles, ElementsAre(LinkRole::kPreferred, LinkRole::kStandby, LinkRole::kOther,
                                 LinkRole::kLastResort));
}

TEST_F(LinkRankingTest, FasterDependentStandbyTakesCopiesAfterLateFrames) {
  add_link(60ms).snapshot.base_delay = 55ms;
  add_link(80ms).snapshot.base_delay = 35ms;
  links_[0].is_dependent = links_[1].is_dependent = true;
  EXPECT_FALSE(has_copy_standby());
  links_[0].has_late_frames = true;
  EXPECT_TRUE(has_copy_standby());
  links_[1].snapshot.base_delay = 55ms;
  EXPECT_FALSE(has_copy_standby());
}

TEST_F(LinkRankingTest, KeepsIncumbentAgainstASlightlyCheaperLink) {
  add_link(30ms);
  add_link(21ms);
  EXPECT_THAT(rank_ids(LinkId{0}), ElementsAre(0, 1));

  links_[1].snapshot.cost = 19ms;
  EXPECT_THAT(rank_ids(LinkId{0}), ElementsAre(1, 0));
}

TEST_F(LinkRankingTest, HealthOutranksCost) {
  add_link(1ms).has_bindings = false;
  add_link(2ms).snapshot.state = LinkState::kDown;
  add_link(3ms).snapshot.state = LinkState::kSuspect;
  add_link(4ms).has_reached_pool = false;
  add_link(5ms).snapshot.uplink.is_lossy = true;
  add_link(6ms).is_dependent = true;
  add_link(300ms);

  EXPECT_THAT(rank_ids(LinkId{2}), ElementsAre(6, 5, 4, 3, 2, 1, 0));
}

TEST_F(LinkRankingTest, LinkWithoutBindingsIsNoStandby) {
  add_link(30ms);
  add_link(5ms).has_bindings = false;

  EXPECT_FALSE(has_copy_standby());
  EXPECT_EQ(ranked_[1].snapshot.role, LinkRole::kLastResort);
}

TEST_F(LinkRankingTest, StandbyTakesNoCopiesThatWouldCostCapacityOrMoney) {
  add_link(20ms);
  const RankedLink standby = add_link(90ms);
  EXPECT_TRUE(has_copy_standby());

  for (bool* flag : {&links_[1].is_metered, &links_[1].is_dependent}) {
    *flag = true;
    EXPECT_FALSE(has_copy_standby());
    links_[1] = standby;
  }
  links_[1].snapshot.downlink.ceiling = 0.6;
  EXPECT_FALSE(has_copy_standby());
  links_[1] = standby;
  links_[1].snapshot.backlog = 11ms;
  EXPECT_FALSE(has_copy_standby());
}

TEST_F(LinkRankingTest, StandbyKeepsItsCopiesThroughAShortQueue) {
  add_link(20ms);
  LinkSnapshot& standby = add_link(90ms).snapshot;
  standby.uplink.is_congested = standby.downlink.is_congested = true;
  standby.backlog = 10ms;

  EXPECT_TRUE(has_copy_standby());
}

TEST_F(LinkRankingTest, ThrottledLinkIsMeasuredByCopiesWhileItsFallbackIsPreferred) {
  LinkLimit& uplink = add_link(20ms).snapshot.uplink;
  uplink.is_lossy = uplink.is_congested = true;
  add_link(40ms).is_dependent = true;

  EXPECT_THAT(rank_ids(LinkId{0}), ElementsAre(1, 0));
  EXPECT_TRUE(has_copy_standby());
}

}  // namespace
}  // namespace roamlink::call_core
