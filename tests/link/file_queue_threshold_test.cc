#include "link/file_queue_threshold.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

TEST(FileQueueThresholdTest, RisesWithNeitherAQueueNorStalls) {
  const auto measure_margin = [](const auto& get_delay) {
    FileQueueThreshold threshold;
    for (int index = 0; index < 1000; ++index)
      threshold.add_sample(TimePoint(1000s + index * 5ms), get_delay(index), 0.005);
    return threshold.get_jitter_margin();
  };
  EXPECT_LE(measure_margin([](int index) {
              return index % 200 * 500us * (index / 200 % 2 == 0 ? 1 : -1) +
                     index / 200 % 2 * 100ms;
            }),
            0.002);
  // Stalls this frequent are jitter, whose margin stays below their length.
  EXPECT_LE(measure_margin([](int index) { return (3 - index % 4) * 5ms; }), 0.015);
  EXPECT_LE(measure_margin([](int index) { return std::max(7 - index % 60, 0) * 5ms; }), 0.005);
}

}  // namespace
}  // namespace roamlink
