#include "base/lease_rtt.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

constexpr TimePoint kStart{100s};

TEST(LeaseRttTest, LatestAnswersExtendOnlyTheLimitOfTheFramesAroundThem) {
  LeaseRtt rtt;
  rtt.add_sample(50ms, kStart);
  rtt.add_sample(600ms, kStart + 19500ms);
  EXPECT_EQ(rtt.get_limit(LimitExtension::kCurrentRtt, kStart + 19500ms), 300ms) << "one stall";
  rtt.add_sample(600ms, kStart + 20s);
  EXPECT_EQ(rtt.get_limit(LimitExtension::kCurrentRtt, kStart + 20s), 950ms);
  EXPECT_EQ(rtt.get_limit(LimitExtension::kCurrentRtt, kStart + 20400ms), 300ms);
  EXPECT_EQ(rtt.get_limit(LimitExtension::kBaseRtt, kStart + 20s), 300ms);
  EXPECT_EQ(rtt.get_limit(LimitExtension::kNone, kStart + 20s), 300ms);
  rtt.add_sample(50ms, kStart + 20100ms);
  EXPECT_EQ(rtt.get_limit(LimitExtension::kCurrentRtt, kStart + 20100ms), 300ms);
}

TEST(LeaseRttTest, BaseRttRisesAfterTenSecondsOfSlowSamplesAndFallsWithOne) {
  LeaseRtt rtt;
  rtt.add_sample(50ms, kStart);
  for (const Duration offset : {1s, 5s, 9s}) rtt.add_sample(600ms + offset / 100, kStart + offset);
  EXPECT_EQ(rtt.get_base_rtt(), 50ms);
  rtt.add_sample(700ms, kStart + 11s);
  EXPECT_EQ(rtt.get_base_rtt(), 610ms);
  EXPECT_EQ(rtt.get_limit(LimitExtension::kBaseRtt, kStart + 60s), 1520ms);
  rtt.add_sample(60ms, kStart + 12s);
  EXPECT_EQ(rtt.get_base_rtt(), 60ms);
}

TEST(LeaseRttTest, SeparateSpikesDoNotRaiseTheBaseRtt) {
  LeaseRtt rtt;
  rtt.add_sample(50ms, kStart);
  for (const Duration offset : {25s, 50s}) rtt.add_sample(600ms, kStart + offset);
  rtt.add_sample(80ms, kStart + 75s);
  rtt.add_sample(600ms, kStart + 100s);
  EXPECT_EQ(rtt.get_base_rtt(), 50ms);
}

}  // namespace
}  // namespace roamlink
