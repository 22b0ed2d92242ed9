#include "platform/io/clock_monitors.h"

#include <gtest/gtest.h>

#include "platform/io/clock.h"

namespace roamlink {
namespace {

/// Returns a comparison at `time` with a clock that is `offset` ahead. The thread is preempted for
/// `delay` before or after it reads that clock.
ClockComparison make_comparison(Duration time, Duration offset, Duration delay = {},
                                bool is_delayed_before = false) {
  return {TimePoint(time), time + offset + (is_delayed_before ? delay : Duration{}),
          TimePoint(time + delay)};
}

TEST(SuspendDetectorTest, ReportsEachResumeOnce) {
  SuspendDetector detector;
  EXPECT_FALSE(detector.detect_resume(make_comparison(100s, -40s)));
  EXPECT_TRUE(detector.detect_resume(make_comparison(101s, -40s - 2ms)));
  EXPECT_FALSE(detector.detect_resume(make_comparison(102s, -40s - 2ms)));
  EXPECT_TRUE(detector.detect_resume(make_comparison(200s, -90s)));
}

TEST(SuspendDetectorTest, PreemptionIsNoResumeAndHidesNoLaterOne) {
  SuspendDetector detector;
  for (const bool is_delayed_before : {false, true})
    EXPECT_FALSE(detector.detect_resume(make_comparison(100s, -40s, 50ms, is_delayed_before)));
  EXPECT_FALSE(detector.detect_resume(make_comparison(101s, -40s)));
  EXPECT_FALSE(detector.detect_resume(make_comparison(102s, -40s, 50ms)));
  EXPECT_TRUE(detector.detect_resume(make_comparison(103s, -40s - 10ms)));
}

TEST(SuspendDetectorTest, SystemClocksShowNoResume) {
  SuspendDetector detector;
  for (int index = 0; index < 10'000; ++index)
    ASSERT_FALSE(detector.detect_resume(compare_clock(CLOCK_MONOTONIC)));
}

TEST(WallClockConverterTest, StepNeverMakesADatagramLookOlder) {
  for (const Duration step : {-1h + 0ms, -20ms, 20ms, 1h + 0ms}) {
    for (const Duration delay : {0ms, 5ms, 50ms}) {
      for (const bool is_delayed_before : {false, true}) {
        WallClockConverter converter;
        converter.update_offset(make_comparison(100s, 1000h));
        converter.update_offset(make_comparison(10'000s, 1000h + step, delay, is_delayed_before));
        // One datagram arrived before the step, and one after it.
        for (const Duration offset : {1000h + 0ns, 1000h + step}) {
          const TimePoint arrival_time(9999s);
          const std::optional<TimePoint> time =
              converter.convert_timestamp(arrival_time.time_since_epoch() + offset);
          // A step within the preemption cannot be seen.
          const Duration tolerance = delay >= step && offset == 1000h ? step : Duration{};
          EXPECT_GE(time.value_or(kNever), arrival_time - std::max(tolerance, Duration{}));
        }
      }
    }
  }
}

TEST(WallClockConverterTest, ConvertsDatagramsThatArriveAfterAStep) {
  WallClockConverter converter;
  converter.update_offset(make_comparison(100s, 1000h));
  converter.update_offset(make_comparison(101s, 999h));
  converter.update_offset(make_comparison(103s, 999h));
  EXPECT_EQ(converter.convert_timestamp(999h + 102s), TimePoint(102s));
}

}  // namespace
}  // namespace roamlink
