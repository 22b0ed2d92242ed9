#include "link/file_congestion_controller.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

constexpr TimePoint kStartTime{1000s};
constexpr double kFastRate = 1'000'000;

FileCongestionController make_controller(Duration rtt) {
  return {rtt, {}, {.idle_rtt = rtt}, kStartTime};
}

/// Returns a controller whose packets have met no queue up to `kFastRate`.
FileCongestionController make_fast_controller(Duration rtt) {
  FileCongestionController controller = make_controller(rtt);
  for (TimePoint now = kStartTime; now < kStartTime + 10s; now += 5ms) {
    const double rate = controller.get_target_rate();
    if (rate > kFastRate) break;
    controller.handle_sample({now - rtt, rtt / 2, rtt, 1500, rate, rate, rate}, now);
  }
  return controller;
}

double get_inherited_rate(Duration predecessor_rtt, Duration rtt, bool is_current) {
  FileCongestionController controller = make_controller(rtt);
  controller.inherit_rate(make_fast_controller(predecessor_rtt), is_current);
  return controller.get_target_rate();
}

TEST(FileCongestionControllerTest, InheritsTheCurrentRateOfASimilarRoute) {
  EXPECT_GT(get_inherited_rate(80ms, 90ms, /*is_current=*/true), kFastRate);
}

TEST(FileCongestionControllerTest, InheritsNeitherAnOutdatedRateNorThatOfALan) {
  const double initial_rate = make_controller(90ms).get_target_rate();
  EXPECT_EQ(get_inherited_rate(80ms, 90ms, /*is_current=*/false), initial_rate);
  EXPECT_EQ(get_inherited_rate(12ms, 90ms, /*is_current=*/true), initial_rate);
}

}  // namespace
}  // namespace roamlink
