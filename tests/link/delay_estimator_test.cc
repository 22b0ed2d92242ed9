#include "link/delay_estimator.h"

#include <gtest/gtest.h>

#include <random>

namespace roamlink::test {
namespace {

/// Feeds one packet per 20 ms to an estimator. The clocks differ by an hour.
struct SimulatedPath {
  static constexpr Duration kBaseDelay = 40ms;

  /// Adds a packet that waited `queue_delay` on its way out. Its answer meets no queue.
  void add_packet(Duration queue_delay) {
    send_time += 20ms;
    const Duration delay = kBaseDelay + queue_delay;
    const Duration rtt = delay + kBaseDelay;
    now = std::max(now, send_time + rtt);
    estimate.add_sample({send_time, delay + clock_offset, rtt}, now);
  }

  /// Adds packets for `duration`. Their queue delay starts at `queue_delay` and grows by `step`.
  void add_packets(Duration duration, Duration queue_delay = {}, Duration step = {}) {
    for (; duration > Duration{}; duration -= 20ms, queue_delay += step) add_packet(queue_delay);
  }

  DelayEstimator estimate;
  Duration clock_offset = 1h;
  TimePoint send_time{1000s};
  TimePoint now;
};

TEST(DelayEstimatorTest, MeasuresAGrowingQueue) {
  SimulatedPath path;
  path.add_packets(1s);
  EXPECT_FALSE(path.estimate.has_queue());
  path.add_packets(300ms, 4ms, 4ms);
  EXPECT_TRUE(path.estimate.has_queue());
  EXPECT_NEAR(to_milliseconds(path.estimate.get_queue_delay()), 52, 1);
}

TEST(DelayEstimatorTest, JitterIsRarelyAQueue) {
  for (const int jitter_us : {8'000, 30'000}) {
    std::minstd_rand random(jitter_us);
    std::uniform_int_distribution<int> half_jitter(0, jitter_us / 2);
    SimulatedPath path;
    int queue_count = 0;
    for (int index = 0; index < 5000; ++index) {
      path.add_packet(std::chrono::microseconds(half_jitter(random) + half_jitter(random)));
      queue_count += index >= 200 && path.estimate.has_queue() ? 1 : 0;
    }
    EXPECT_LT(queue_count, 25) << jitter_us;
  }
}

TEST(DelayEstimatorTest, StallIsNoQueue) {
  SimulatedPath path;
  path.add_packets(1s);
  for (Duration wait = 200ms; wait >= 0ms; wait -= 20ms) {
    path.add_packet(wait);
    EXPECT_FALSE(path.estimate.has_queue()) << to_milliseconds(wait);
  }
}

TEST(DelayEstimatorTest, ClockStepIsNoQueue) {
  SimulatedPath path;
  path.add_packets(1s);
  path.clock_offset += 30ms;
  for (int index = 0; index < 10; ++index) {
    path.add_packet({});
    EXPECT_FALSE(path.estimate.has_queue());
  }
}

TEST(DelayEstimatorTest, ReplyTimeoutAllowsForAGrowingQueue) {
  SimulatedPath path;
  path.add_packets(1s);
  EXPECT_LT(path.estimate.get_reply_timeout(), 90ms);
  path.add_packets(200ms, 6ms, 6ms);
  // The next packet is sent a round trip after the last sample, when 42 ms more have built up.
  EXPECT_GT(path.estimate.get_reply_timeout(), 80ms + 60ms + 42ms);
}

}  // namespace
}  // namespace roamlink::test
