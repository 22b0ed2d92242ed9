#include "link/shortage_meter.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

class ShortageMeterTest : public testing::Test {
 protected:
  void add_samples(Duration duration, Duration excess) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;)
      meter_.add_sample(excess, now_ += 20ms);
  }
  [[nodiscard]] float get_depth() const { return meter_.get_depth(now_); }

  ShortageMeter meter_{800ms};
  TimePoint now_{100s};
};

TEST_F(ShortageMeterTest, RareOrShortQueuesDoNotSaturate) {
  for (int count = 0; count < 20; ++count) {
    add_samples(3s, 0ms);
    add_samples(500ms, 100ms);
    ASSERT_EQ(get_depth(), 0);
  }
  add_samples(10s, 14ms);
  EXPECT_FALSE(meter_.is_saturated(now_));
}

TEST_F(ShortageMeterTest, ConstantModerateDelayDoesNotSaturate) {
  add_samples(10s, 30ms);
  EXPECT_FALSE(meter_.is_saturated(now_));
  add_samples(100ms, 35ms);
  EXPECT_TRUE(meter_.is_saturated(now_));
}

TEST_F(ShortageMeterTest, SaturatedLinkReactsToTheNextQueueAtOnce) {
  add_samples(2s, 100ms);
  EXPECT_EQ(get_depth(), 1);
  add_samples(3s, 0ms);
  EXPECT_EQ(get_depth(), 0);

  EXPECT_TRUE(meter_.add_sample(10ms, now_));
  EXPECT_FLOAT_EQ(get_depth(), 0.4F);
  add_samples(10s, 0ms);
  EXPECT_FALSE(meter_.is_saturated(now_));
}

TEST_F(ShortageMeterTest, SaturationOutlastsTheLongestRefusal) {
  while (!meter_.is_saturated(now_)) add_samples(20ms, 100ms);

  EXPECT_TRUE(meter_.is_saturated(now_ + 8s));
}

TEST_F(ShortageMeterTest, DrainingQueueIsNoShortage) {
  add_samples(2s, 200ms);
  for (Duration excess = 190ms; excess > 30ms; excess -= 6ms) add_samples(20ms, excess);

  EXPECT_EQ(get_depth(), 0);
}

}  // namespace
}  // namespace roamlink
