#include "link/policer_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace roamlink {
namespace {

TEST(PolicerDetectorTest, IgnoresRandomLossAndBurstsButNotLossThatRises) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): The test must repeat.
  PolicerDetector detector;
  const auto count_detections = [&](int packet_count, unsigned loss_percent) {
    int detection_count = 0;
    for (int index = 0; index < packet_count; ++index)
      detection_count += detector.add_packet(random() % 100 < loss_percent) ? 1 : 0;
    return detection_count;
  };
  EXPECT_EQ(count_detections(5000, 1), 0);
  EXPECT_EQ(count_detections(30, 100), 0);
  EXPECT_GE(count_detections(60, 20), 1);
}

}  // namespace
}  // namespace roamlink
