#include "directory/base_rtt_estimator.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

/// An idle device, which proves its address every 25 s.
struct RelayProbe {
  /// Returns the base RTT, in milliseconds, after `count` proofs with the given delays.
  std::int64_t add_samples(int count, Duration uplink_delay, Duration downlink_delay) {
    for (int index = 0; index < count; ++index, now += 25s) {
      const Duration time = (now + uplink_delay).time_since_epoch();
      const auto timestamp =
          static_cast<std::uint16_t>((time + time / 1'000'000 * drift_ppm + clock_offset) / 1ms);
      const Duration rtt = uplink_delay + downlink_delay;
      estimator.add_sample(rtt, timestamp, now + rtt);
    }
    return estimator.get_rtt() / 1ms;
  }

  std::int64_t drift_ppm = 0;
  Duration clock_offset = 77s;
  TimePoint now{1000s};
  BaseRttEstimator estimator;
};

TEST(BaseRttEstimatorTest, FollowsARouteThatIsSlowerInBothDirections) {
  RelayProbe probe;
  EXPECT_EQ(probe.add_samples(100, 25ms, 25ms), 50);
  EXPECT_EQ(probe.add_samples(1, 60ms, 60ms), 50);
  EXPECT_NEAR(probe.add_samples(1, 60ms, 60ms), 120, 2);
  EXPECT_EQ(probe.add_samples(1, 25ms, 25ms), 50);
}

TEST(BaseRttEstimatorTest, TakesARiseBackWhenAQueueReplacesTheSlowerRoute) {
  RelayProbe probe;
  probe.add_samples(1, 25ms, 25ms);
  ASSERT_NEAR(probe.add_samples(3, 60ms, 60ms), 120, 2);
  EXPECT_NEAR(probe.add_samples(1, 140ms, 60ms), 120, 2);
  EXPECT_NEAR(probe.add_samples(1, 95ms, 25ms), 50, 2);
  EXPECT_NEAR(probe.add_samples(100, 95ms, 25ms), 50, 2);
}

TEST(BaseRttEstimatorTest, DividesTheExcessBetweenTheDirections) {
  RelayProbe probe;
  probe.add_samples(1, 25ms, 25ms);
  probe.add_samples(1, 105ms, 45ms);
  const DelayExcess excess = probe.estimator.get_excess().value();
  EXPECT_NEAR(excess.uplink.min / 1ms, 80, 1);
  EXPECT_NEAR(excess.downlink.max / 1ms, 20, 1);
}

TEST(BaseRttEstimatorTest, ExcessHasNoKnownDirectionAfterAClockStep) {
  RelayProbe probe;
  probe.add_samples(1, 25ms, 25ms);
  probe.drift_ppm = 1000;  // The relay's clock is 1 s further ahead.
  probe.add_samples(1, 25ms, 105ms);
  const DelayExcess excess = probe.estimator.get_excess().value();
  EXPECT_EQ(excess.uplink.min, 0ms);
  EXPECT_EQ(excess.downlink.max, 80ms);
}

TEST(BaseRttEstimatorTest, FollowsASlowerRouteAcrossAClockStep) {
  for (const Duration step : {-20'000ms, -300ms, 300ms}) {
    for (const int earlier_count : {1, 3}) {
      RelayProbe probe;
      probe.add_samples(1, 25ms, 25ms);
      probe.add_samples(earlier_count, 60ms, 60ms);
      probe.clock_offset += step;
      EXPECT_NEAR(probe.add_samples(1, 60ms, 60ms), 120, 2);
      EXPECT_EQ(probe.add_samples(1, 95ms, 25ms), 50);
    }
  }
}

TEST(BaseRttEstimatorTest, RelayThatRebootedHidesNoDirectionThatAnotherKnows) {
  RelayProbe running;
  running.add_samples(1, 25ms, 25ms);
  RelayProbe rebooted = running;
  rebooted.clock_offset += 9s;
  running.add_samples(1, 115ms, 25ms);
  rebooted.add_samples(1, 105ms, 25ms);
  const DelayExcess excess = merge_delay_excess(rebooted.estimator.get_excess().value(),
                                                running.estimator.get_excess().value());
  EXPECT_NEAR(excess.uplink.min / 1ms, 80, 1);
  EXPECT_NEAR(excess.downlink.max / 1ms, 0, 1);
}

TEST(BaseRttEstimatorTest, KeepsASlowerRouteAcrossASuspendWithASmallClockError) {
  RelayProbe probe;
  probe.add_samples(1, 25ms, 25ms);
  probe.add_samples(3, 60ms, 60ms);
  probe.estimator.handle_clock_discontinuity(probe.now);
  probe.clock_offset += 30ms;
  EXPECT_NEAR(probe.add_samples(5, 60ms, 60ms), 120, 2);
}

TEST(BaseRttEstimatorTest, QueueKeepsItsDirectionAcrossASuspendOnlyWithoutAClockError) {
  RelayProbe probe;
  probe.add_samples(1, 25ms, 25ms);
  probe.add_samples(1, 115ms, 25ms);
  const auto is_direction_known_after_suspend = [&](Duration clock_error) {
    const TimePoint resume_time = probe.now;
    probe.estimator.handle_clock_discontinuity(resume_time);
    probe.clock_offset += clock_error;
    probe.add_samples(1, 110ms, 25ms);
    return probe.estimator.get_excess().value().reference_time >= resume_time;
  };
  EXPECT_TRUE(is_direction_known_after_suspend(0ms));
  EXPECT_FALSE(is_direction_known_after_suspend(-85ms));  // It looks like a downlink queue.
  EXPECT_FALSE(is_direction_known_after_suspend(0ms));
}

TEST(BaseRttEstimatorTest, AnotherQueueAfterASuspendHasNoKnownDirection) {
  RelayProbe probe;
  probe.add_samples(1, 25ms, 25ms);
  probe.add_samples(1, 85ms, 25ms);
  const TimePoint resume_time = probe.now;
  probe.estimator.handle_clock_discontinuity(resume_time);
  probe.clock_offset += 100ms;  // The downlink's queue looks like one in the uplink.
  probe.add_samples(1, 25ms, 125ms);
  EXPECT_LT(probe.estimator.get_excess().value().reference_time, resume_time);
}

TEST(BaseRttEstimatorTest, IgnoresAQueueInOneDirection) {
  for (const std::int64_t drift_ppm : {-100, 0, 100}) {
    RelayProbe probe{drift_ppm};
    probe.add_samples(2, 25ms, 25ms);
    EXPECT_EQ(probe.add_samples(5000, 105ms, 25ms), 50) << drift_ppm;
    probe.add_samples(1, 25ms, 25ms);
    EXPECT_EQ(probe.add_samples(5000, 25ms, 105ms), 50) << drift_ppm;
  }
}

}  // namespace
}  // namespace roamlink
