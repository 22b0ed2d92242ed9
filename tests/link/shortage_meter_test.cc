#include "link/shortage_meter.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

class ShortageMeterTest : public testing::Test {
 protected:
  void add_samples(Duration duration, Duration excess, bool has_loss = true) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;)
      meter_.add_sample(excess, has_loss, now_ += 20ms);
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
  add_samples(100ms, 45ms);
  EXPECT_TRUE(meter_.is_saturated(now_));
}

TEST_F(ShortageMeterTest, SaturatesAtAChangeOf12MsOrWithLossAtAnExcessOf40Ms) {
  const auto is_saturated_by = [this](Duration excess, Duration change, bool has_loss) {
    meter_ = ShortageMeter(800ms);
    add_samples(10s, excess, has_loss);
    add_samples(100ms, excess + change, has_loss);
    return meter_.is_saturated(now_);
  };
  for (const bool has_loss : {false, true}) {
    EXPECT_FALSE(is_saturated_by(20ms, 11ms, has_loss));
    EXPECT_TRUE(is_saturated_by(20ms, 13ms, has_loss));
    EXPECT_FALSE(is_saturated_by(39ms, 0ms, has_loss));
    EXPECT_EQ(is_saturated_by(40ms, 0ms, has_loss), has_loss);
  }
}

TEST_F(ShortageMeterTest, LongDelayWithoutLossSaturatesOnlyIfItChangesQuickly) {
  add_samples(5s, 150ms, /*has_loss=*/false);
  Duration excess = 150ms;
  for (; excess < 200ms; excess += 9ms) add_samples(1s, excess, /*has_loss=*/false);
  EXPECT_FALSE(meter_.is_saturated(now_));
  for (; excess < 230ms; excess += 1ms) add_samples(20ms, excess, /*has_loss=*/false);
  EXPECT_TRUE(meter_.is_saturated(now_));
}

TEST_F(ShortageMeterTest, SaturatedLinkReactsToTheNextQueueAtOnce) {
  add_samples(2s, 100ms);
  EXPECT_EQ(get_depth(), 1);
  add_samples(3s, 0ms);
  EXPECT_EQ(get_depth(), 0);

  EXPECT_TRUE(meter_.add_sample(10ms, /*has_loss=*/true, now_));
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
