#include "lab/native/link_queue.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace roamlink::lab {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart{10s};

LinkQueue make_queue(LinkConditions conditions) {
  conditions.mtu = 1500;
  LinkQueue queue(/*seed=*/1);
  queue.set_conditions(conditions);
  return queue;
}

TEST(LinkQueueTest, SpacesPacketsAtTheRateAndDropsPastTheQueueLimit) {
  auto queue = make_queue({.delay_ms = 5, .rate_mbit_s = 8, .queue_ms = 10});
  for (int index = 0; index <= 10; ++index) {
    EXPECT_EQ(queue.schedule_packet(1000, true, kStart), kStart + 6ms + index * 1ms);
  }
  EXPECT_FALSE(queue.schedule_packet(1000, true, kStart));
  EXPECT_EQ(queue.schedule_packet(1000, true, kStart + 1ms), kStart + 17ms);
}

TEST(LinkQueueTest, JitterStaysInRangeAndKeepsOrder) {
  auto queue = make_queue({.delay_ms = 5, .jitter_ms = 4});
  TimePoint previous_departure;
  Duration max_delay{};
  for (TimePoint now = kStart; now < kStart + 1s; now += 1ms) {
    const TimePoint departure = queue.schedule_packet(100, true, now).value_or(TimePoint{});
    ASSERT_GE(departure, std::max(previous_departure, now + 5ms));
    max_delay = std::max(max_delay, departure - now);
    previous_departure = departure;
  }
  EXPECT_GT(max_delay, 8ms);
  EXPECT_LE(max_delay, 9ms);
}

TEST(LinkQueueTest, LossMatchesItsRatioWithAndWithoutBursts) {
  constexpr int kPacketCount = 1'000'000;
  for (const double burst_ms : {0.0, 40.0}) {
    auto queue = make_queue({.loss_ratio = 0.02, .loss_burst_ms = burst_ms});
    int loss_count = 0;
    int run_length = 0;
    int max_run_length = 0;
    for (int index = 0; index < kPacketCount; ++index) {
      const bool is_lost = !queue.schedule_packet(100, true, kStart + index * 1ms);
      loss_count += is_lost ? 1 : 0;
      run_length = is_lost ? run_length + 1 : 0;
      max_run_length = std::max(max_run_length, run_length);
    }
    EXPECT_NEAR(loss_count, 0.02 * kPacketCount, 0.002 * kPacketCount);
    EXPECT_EQ(max_run_length >= 35, burst_ms > 0);
  }
}

TEST(LinkQueueTest, ReportsTheTimesOfRandomLossesOnce) {
  auto queue = make_queue({.loss_ratio = 0.5});
  std::vector<double> loss_times;
  for (TimePoint now = kStart; now < kStart + 20ms; now += 1ms) {
    if (!queue.schedule_packet(100, true, now)) loss_times.push_back(to_seconds(now));
  }
  const LossPeriod period = queue.take_loss_period().value_or(LossPeriod{});
  EXPECT_EQ(period.start_time, loss_times.at(0));
  EXPECT_EQ(period.end_time, loss_times.back());
  EXPECT_FALSE(queue.schedule_packet(1501, true, kStart + 1s));
  EXPECT_FALSE(queue.take_loss_period());
}

TEST(LinkQueueTest, ReplaysTracesFromTheirStartTime) {
  const std::string prefix = fmt::format("{}link_queue_{}", testing::TempDir(), getpid());
  std::ofstream(prefix + ".up") << "5\n25\n40\n";
  std::ofstream(prefix + ".delay") << "1\n0\n3\n";
  auto queue = make_queue({.delay_ms = 10,
                           .queue_ms = 1000,
                           .delivery_trace = prefix + ".up",
                           .delay_trace = prefix + ".delay",
                           .trace_start_time = to_seconds(kStart)});
  std::filesystem::remove(prefix + ".up");
  std::filesystem::remove(prefix + ".delay");
  EXPECT_EQ(queue.schedule_packet(1000, true, kStart), kStart + 5ms + 11ms);
  EXPECT_EQ(queue.schedule_packet(1000, true, kStart), kStart + 25ms + 13ms);
  EXPECT_EQ(queue.schedule_packet(1000, true, kStart + 41ms), kStart + 45ms + 10ms);
}

TEST(LinkQueueTest, UdpBlockPassesOtherProtocols) {
  auto queue = make_queue({.is_udp_blocked = true});
  EXPECT_FALSE(queue.schedule_packet(100, /*is_udp=*/true, kStart));
  EXPECT_TRUE(queue.schedule_packet(100, /*is_udp=*/false, kStart));
}

}  // namespace
}  // namespace roamlink::lab
