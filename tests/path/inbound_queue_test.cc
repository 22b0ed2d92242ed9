#include <gtest/gtest.h>

#include "path/inbound_queue_detector.h"

namespace roamlink {
namespace {

/// Adds `count` samples, 20 ms apart, that alternate between `low` and `high`. Returns how many
/// showed a queue.
int count_queued_samples(InboundQueueDetector& detector, TimePoint& now, int count, Duration low,
                         Duration high) {
  int queued_count = 0;
  for (int index = 0; index < count; ++index)
    queued_count += detector.add_sample(1h + (index % 2 == 0 ? low : high), now += 20ms) ? 1 : 0;
  return queued_count;
}

TEST(InboundQueueDetectorTest, ReportsAQueueFromItsSecondSample) {
  InboundQueueDetector detector;
  TimePoint now{100s};
  EXPECT_EQ(count_queued_samples(detector, now, 50, 60ms, 62ms), 0);
  EXPECT_EQ(count_queued_samples(detector, now, 5, 80ms, 80ms), 4);
}

TEST(InboundQueueDetectorTest, IgnoresJitterAndForgetsASlowerRoute) {
  InboundQueueDetector detector;
  TimePoint now{100s};
  EXPECT_EQ(count_queued_samples(detector, now, 50, 60ms, 90ms), 0);
  count_queued_samples(detector, now, 250, 100ms, 100ms);
  EXPECT_EQ(count_queued_samples(detector, now, 50, 100ms, 100ms), 0);
}

}  // namespace
}  // namespace roamlink
