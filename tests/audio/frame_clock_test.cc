#include "audio_io/frame_clock.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

using namespace std::chrono_literals;

TEST(FrameClockTest, SkipsTheFramesOfAStallOnlyWithAMaximumLag) {
  const TimePoint start_time = std::chrono::steady_clock::now() - 5s;
  FrameClock clock;
  clock.set_start_time(start_time);
  EXPECT_EQ(clock.wait_for_frame_end(), start_time + kFrameDuration);
  const Duration elapsed = clock.wait_for_frame_end(60ms) - start_time;
  EXPECT_GE(elapsed, 5s);
  EXPECT_EQ(elapsed % kFrameDuration, 0ms);
}

}  // namespace
}  // namespace roamlink
