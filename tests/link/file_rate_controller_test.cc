#include "link/file_rate_controller.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace roamlink {
namespace {

constexpr double kTrickleRate = 1000;
constexpr double kYieldingRate = 250;

/// Acknowledges one packet per 10 ms, with the queue delay that the test chooses.
class FileRateControllerTest : public testing::Test {
 protected:
  static constexpr Duration kRtt = 80ms;
  static constexpr Duration kQueueDelay = 4ms;

  void add_packet(Duration queue_delay) {
    now_ += 10ms;
    const TimePoint send_time = now_ - kRtt - queue_delay;
    estimate_.add_sample({send_time, queue_delay, kRtt / 2 + queue_delay, kRtt + queue_delay},
                         now_);
    controller_.handle_sample({.send_time = send_time,
                               .transit_time = queue_delay,
                               .packet_size = 1500,
                               .send_rate = get_rate(),
                               .delivery_rate = get_rate()},
                              estimate_, now_);
  }

  void add_packets(Duration duration, Duration queue_delay = {}) {
    for (; duration > Duration{}; duration -= 10ms) add_packet(queue_delay);
  }

  /// Lets the rate grow to `rate`, and then adds a short queue. Returns the time that this took.
  Duration add_queue_at(double rate) {
    const TimePoint start_time = now_;
    while (get_rate() < rate && now_ - start_time < 60s) add_packet({});
    add_packets(100ms, kQueueDelay);
    add_packets(100ms);
    return now_ - start_time;
  }

  /// Lets the controller find a link of its own with `rate`.
  void find_capacity(double rate) {
    for (int count = 0; count < 4; ++count) add_queue_at(rate);
  }

  [[nodiscard]] double get_rate() const { return controller_.get_pacing_rate(now_); }

  TimePoint now_{1000s};
  DelayEstimator estimate_;
  FileRateController controller_{kRtt, {}};
};

TEST_F(FileRateControllerTest, KeepsGrowingThroughAQueueWithinTheExtraDelay) {
  const auto measure_growth = [this](Duration extra_queue_delay) {
    estimate_ = {};
    controller_ = FileRateController(kRtt, extra_queue_delay);
    add_packets(1s);
    const double rate = get_rate();
    for (Duration delay = 1ms; delay <= 30ms; delay += 1ms) add_packet(delay);
    return get_rate() / rate;
  };
  EXPECT_LT(measure_growth({}), 1);
  EXPECT_GT(measure_growth(50ms), 1);
}

TEST_F(FileRateControllerTest, StartsAtTheRateOfOneCallAndReachesTenMegabitsWithinThreeSeconds) {
  EXPECT_LE(get_rate(), 12'500);
  add_packets(3s);
  EXPECT_GE(get_rate(), 1'250'000);
}

TEST_F(FileRateControllerTest, StaysNearTheRateAtWhichItsOwnQueueReturns) {
  find_capacity(100'000);
  EXPECT_GE(get_rate(), 90'000);
  EXPECT_LT(get_rate(), 100'000);
  EXPECT_LE(add_queue_at(100'000), 3s);
}

TEST_F(FileRateControllerTest, LeavesHeadroomForSecondsAfterQueueOfOtherTraffic) {
  add_queue_at(100'000);
  add_queue_at(130'000);
  add_queue_at(160'000);
  EXPECT_LE(get_rate(), 85'000);
  add_packets(8s);
  EXPECT_LE(get_rate(), 120'000);
  add_packets(15s);
  EXPECT_GE(get_rate(), 160'000);
}

TEST_F(FileRateControllerTest, CutsToATenthAtOnceOnALongQueue) {
  find_capacity(100'000);
  for (const Duration delay : {5ms, 10ms, 15ms, 20ms, 25ms}) add_packet(delay);
  EXPECT_LE(get_rate(), 10'000);
}

TEST_F(FileRateControllerTest, UndoesTheDecreaseForAStall) {
  find_capacity(100'000);
  const double rate = get_rate();
  for (const Duration delay : {9ms, 8ms, 7ms}) add_packet(delay);
  EXPECT_LT(get_rate(), rate / 2);
  add_packet({});
  EXPECT_GE(get_rate(), rate);
}

TEST_F(FileRateControllerTest, UndoesDecreasesThatDoNotShortenTheDelay) {
  find_capacity(100'000);
  add_packets(600ms, kQueueDelay);
  EXPECT_GE(get_rate(), 85'000);
}

TEST_F(FileRateControllerTest, PausesOnceForAMoveAndResumesAboveHalf) {
  find_capacity(100'000);
  const TimePoint move_time = now_;
  controller_.handle_move(move_time);
  EXPECT_EQ(get_rate(), kTrickleRate);
  add_packets(1s);
  const double rate = get_rate();
  EXPECT_GE(rate, 50'000);
  EXPECT_LE(rate, 70'000);
  controller_.handle_move(move_time);
  EXPECT_EQ(get_rate(), rate);
}

TEST_F(FileRateControllerTest, SendsATrickleWhileVoiceIsLimited) {
  find_capacity(1'000'000);
  for (int count = 0; count < 30; ++count) {
    controller_.yield_to_voice(now_);
    add_packets(100ms);
    ASSERT_EQ(get_rate(), kYieldingRate);
  }
  add_packets(1s);
  EXPECT_GE(get_rate(), 500'000);
}

TEST(ThinLinkTest, SenderDoesNotCompeteWithItsOwnQueue) {
  constexpr double kCapacity = 4000;
  constexpr std::size_t kPacketSize = 400;
  constexpr Duration kRtt = 300ms;
  const auto get_interval = [](double rate) {
    return static_cast<int>(1e6 * kPacketSize / rate) * 1us;
  };
  FileRateController controller(kRtt, {});
  DelayEstimator estimate;
  std::deque<FileSample> samples;
  TimePoint idle_time{1000s};
  Duration total_delay{};
  int packet_count = 0;
  for (TimePoint now = idle_time; now < TimePoint(1060s); ++packet_count) {
    for (; !samples.empty() && samples[0].send_time + samples[0].transit_time + kRtt <= now;
         samples.pop_front()) {
      const Duration delay = samples[0].transit_time;
      estimate.add_sample({samples[0].send_time, delay, kRtt / 2 + delay, kRtt + delay}, now);
      controller.handle_sample(samples[0], estimate, now);
    }
    const double rate = controller.get_pacing_rate(now);
    const Duration queue_delay = std::max(idle_time - now, Duration{});
    if (queue_delay < 1s) {
      samples.push_back({now, queue_delay, kPacketSize, rate, std::min(rate, kCapacity)});
      idle_time = now + queue_delay + get_interval(kCapacity);
    } else {
      controller.handle_packet_result(now, /*is_lost=*/true, now + kRtt + queue_delay);
    }
    total_delay += queue_delay;
    now += get_interval(rate);
  }
  EXPECT_LE(total_delay / packet_count / 1ms, 150);
}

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
