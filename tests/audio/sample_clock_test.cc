#include "audio/sample_clock.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1000s};
constexpr Duration kMaxLag = 70ms;

TEST(SampleClockTest, SpacesTheBlocksOfBurstsEvenly) {
  SampleClock clock(kMaxLag);
  for (int index = 0; index < 300; ++index) {
    const TimePoint burst_time = kStartTime + index / 3 * 60ms + 40ms;
    const TimePoint time = clock.date_block(20ms, burst_time);
    EXPECT_EQ(time, index < 3 ? burst_time : kStartTime + index * 20ms) << index;
  }
}

TEST(SampleClockTest, FollowsAFastAndASlowDevice) {
  for (const Duration interval : {9990us, 10010us}) {
    SampleClock clock(kMaxLag);
    for (int index = 0; index < 100'000; ++index) {
      const TimePoint now = kStartTime + index * interval;
      const Duration lag = now - clock.date_block(10ms, now);
      ASSERT_TRUE(lag >= 0ms && lag < 1ms) << index;
    }
  }
}

TEST(SampleClockTest, ReturnsToTheCurrentTimeAfterAPause) {
  for (const auto& [pause, block_count] :
       {std::pair(71ms, 1), std::pair(50ms, 2), std::pair(8ms, 24)}) {
    SampleClock clock(kMaxLag);
    clock.date_block(10ms, kStartTime);
    TimePoint time;
    for (int index = 1; index <= block_count; ++index) {
      time = clock.date_block(10ms, kStartTime + pause + index * 10ms);
    }
    EXPECT_EQ(time, kStartTime + pause + block_count * 10ms);
  }
}

}  // namespace
}  // namespace roamlink
