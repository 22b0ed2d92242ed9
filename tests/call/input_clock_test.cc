#include "call/input_clock.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

constexpr TimePoint kStart(100s);

class InputClockTest : public testing::Test {
 protected:
  InputClockTest() { advance(kStart, kStart + 20ms); }

  void advance(TimePoint now, TimePoint timeout) {
    clock_.begin_advance(now);
    clock_.end_advance(timeout, now);
  }

  InputClock clock_;
};

TEST_F(InputClockTest, PunctualProcessUsesTheTrueTime) {
  advance(kStart + 21ms, kNever);
  EXPECT_EQ(clock_.get_time(kStart + 21ms), kStart + 21ms);
}

TEST_F(InputClockTest, LateAdvanceDefersTimeoutsUntilTheSocketsAreRead) {
  const TimePoint now = kStart + 500ms;
  advance(now, kStart + 20ms);
  EXPECT_EQ(clock_.get_time(now), kStart);
  EXPECT_EQ(clock_.defer_timeout(kStart + 20ms), now + InputClock::kTolerance);
  EXPECT_EQ(clock_.get_stall_duration_since(kStart + 100ms), 400ms);
  EXPECT_EQ(clock_.get_time(now + InputClock::kTolerance), now + InputClock::kTolerance);
}

TEST_F(InputClockTest, TimeFollowsTheArrivalsOfABacklog) {
  for (TimePoint now = kStart + 300ms; now < kStart + 2s; now += 1ms) {
    clock_.begin_datagram(now - 200ms, now);
    EXPECT_EQ(clock_.get_arrival_time(now), now - 200ms);
    clock_.end_datagram();
    advance(now, now);
    ASSERT_EQ(clock_.get_time(now), now - 200ms);
  }
}

TEST_F(InputClockTest, TimeAdvancesIfEveryAdvanceIsLate) {
  for (TimePoint now = kStart + 50ms; now < kStart + 1s; now += 50ms) {
    advance(now, now);
    ASSERT_EQ(clock_.get_time(now), now - 50ms);
  }
}

}  // namespace
}  // namespace roamlink
