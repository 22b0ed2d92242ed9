#include "path/path_estimate.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

/// Returns an estimate that had a delay of 40 ms and an RTT of 140 ms, and then `delay` and `rtt`.
PathEstimate make_changed_estimate(Duration delay, Duration rtt) {
  PathEstimate estimate;
  TimePoint now{1000s};
  for (int index = 0; index < 10; ++index, now += 100ms) {
    estimate.add_rtt_sample(index < 5 ? 140ms : rtt, now);
    estimate.add_delay_sample(index < 5 ? 40ms : delay, now);
  }
  return estimate;
}

TEST(PathEstimateTest, LongerDelayAndRoundTripAreAQueue) {
  EXPECT_TRUE(make_changed_estimate(70ms, 170ms).is_congested());
}

TEST(PathEstimateTest, CorrectedClockOffsetIsNotAQueue) {
  EXPECT_FALSE(make_changed_estimate(70ms, 140ms).is_congested());
}

}  // namespace
}  // namespace roamlink
