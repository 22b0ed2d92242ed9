#include "link/link_estimator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace roamlink {
namespace {

constexpr Duration kFrameInterval = 20ms;

/// Sends one voice packet per frame interval to an estimator.
class LinkEstimatorTest : public testing::Test {
 protected:
  bool send_packet(Duration extra_delay, bool has_voice = true) {
    send_time_ += kFrameInterval;
    now_ = std::max(now_, send_time_ + extra_delay);
    return estimator_.add_sample({send_time_, now_, extra_delay, has_voice});
  }

  /// Each packet has `queue_delay` and uniform jitter of up to `max_jitter`.
  void send_packets(Duration duration, Duration queue_delay = {}, Duration max_jitter = {}) {
    std::uniform_int_distribution<Duration::rep> jitter(0, max_jitter.count());
    for (Duration time{}; time < duration; time += kFrameInterval)
      send_packet(queue_delay + Duration(jitter(random_)));
  }

  /// Sends packets without a queue, of which one in `loss_period` is lost.
  void send_lossy_packets(Duration duration, std::size_t loss_period) {
    for (Duration time{}; time < duration; time += kFrameInterval) {
      send_packet({});
      estimator_.record_delivery(1, ++packet_count_ % loss_period == 0 ? 0 : 1, now_);
    }
  }

  void send_file_bytes(Duration duration, std::size_t size_per_frame) {
    for (Duration time{}; time < duration; time += kFrameInterval) {
      send_packet({});
      estimator_.record_file_bytes(size_per_frame, now_);
    }
  }

  void pause_for(Duration duration) { now_ = send_time_ += duration; }
  [[nodiscard]] LinkLimit get_limit() const { return estimator_.get_limit(now_); }

  LinkEstimator estimator_;
  TimePoint send_time_{100s};
  TimePoint now_ = send_time_;
  std::size_t packet_count_ = 0;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(LinkEstimatorTest, NewRouteKeepsTheJitter) {
  send_packets(5s, {}, 30ms);
  const Duration threshold = get_limit().threshold;
  ASSERT_GT(threshold, 15ms);
  estimator_.restart_route();
  EXPECT_EQ(get_limit().threshold, threshold);
  EXPECT_FALSE(get_limit().is_congested);
}

TEST_F(LinkEstimatorTest, StartsLowUnlessKnownToBeUncontended) {
  estimator_.set_expects_contention(true);
  EXPECT_EQ(get_limit().level, 0);
  send_packets(5100ms);
  pause_for(1s);
  EXPECT_EQ(get_limit().level, 1);
  send_packets(1s);
  send_packets(100ms, 6ms);
  pause_for(30s);
  EXPECT_FLOAT_EQ(get_limit().level, 0.7F);
  pause_for(31s);
  EXPECT_EQ(get_limit().level, 1);
}

TEST_F(LinkEstimatorTest, RisesWithinASecondOfAMoveButKeepsPairsWhileSettling) {
  estimator_.restart_level(now_);
  send_packet({});
  EXPECT_EQ(get_limit().level, 0);
  send_packets(1040ms, {}, 4ms);
  EXPECT_FLOAT_EQ(get_limit().level, 0.9F);
  EXPECT_TRUE(get_limit().is_settling);
  send_packets(4200ms, {}, 4ms);
  EXPECT_EQ(get_limit().level, 1);
}

TEST_F(LinkEstimatorTest, TakesJitterForNoQueue) {
  send_packets(60s, {}, 4ms);
  EXPECT_EQ(get_limit().level, 1);
  EXPECT_FALSE(get_limit().is_congested);
}

TEST_F(LinkEstimatorTest, RaisesThresholdWithJitter) {
  send_packets(10s, {}, 15ms);
  EXPECT_GT(get_limit().threshold, 12ms);
  EXPECT_LT(get_limit().threshold, 20ms);
}

TEST_F(LinkEstimatorTest, IgnoresOneDelayedPacket) {
  send_packets(2s);
  send_packet(15ms);
  send_packets(100ms);
  EXPECT_EQ(get_limit().level, 1);
  EXPECT_FALSE(get_limit().is_congested);
}

TEST_F(LinkEstimatorTest, DecreasesMoreForALongerQueue) {
  send_packets(2s);
  const LinkEstimator idle = estimator_;
  std::vector<float> levels;
  for (const Duration queue_delay : {6ms, 10ms, 20ms}) {
    estimator_ = idle;
    send_time_ = now_ = TimePoint(102s);
    send_packets(60ms, queue_delay);
    EXPECT_TRUE(get_limit().is_congested);
    EXPECT_EQ(get_limit().queue_delay, queue_delay);
    levels.push_back(get_limit().level);
  }
  EXPECT_LT(levels[0], 1);
  EXPECT_LT(levels[1], levels[0]);
  EXPECT_EQ(levels[2], 0);
}

TEST_F(LinkEstimatorTest, DecreasesNoFurtherWhileTheQueueDrains) {
  send_packets(2s);
  send_packets(60ms, 9ms);
  const float level = get_limit().level;
  send_packets(300ms, 8ms);
  EXPECT_EQ(get_limit().level, level);
}

TEST_F(LinkEstimatorTest, RisesSlowlyWhileCongested) {
  estimator_.set_expects_contention(true);
  send_packets(2s);
  send_packets(100ms, 20ms);
  send_packets(3s);
  EXPECT_GT(get_limit().level, 0);
  EXPECT_LT(get_limit().level, 0.4);
  EXPECT_TRUE(get_limit().is_full());
  send_packets(20s);
  EXPECT_EQ(get_limit().level, 1);
}

TEST_F(LinkEstimatorTest, OneQueueOfAnyLengthRestrictsNothingOnceItHasEnded) {
  send_packets(2s);
  for (Duration delay = 2ms; delay < 300ms; delay += 2ms) send_packet(delay);
  ASSERT_EQ(get_limit().level, kMinLevel);
  for (Duration delay = 300ms; delay >= 0ms; delay -= 15ms) send_packet(delay);
  EXPECT_FALSE(get_limit().is_congested);
  EXPECT_FALSE(get_limit().is_contended);
  EXPECT_FALSE(get_limit().is_saturated);
  send_packets(1100ms);
  EXPECT_EQ(get_limit().level, 1);
}

TEST_F(LinkEstimatorTest, RepeatedQueuesAreContentionUntilEightSecondsPassWithoutOne) {
  for (int count = 0; count < 2; ++count) {
    send_packets(2s);
    ASSERT_FALSE(get_limit().is_contended);
    send_packets(400ms, 20ms);
  }
  send_packets(7s);
  EXPECT_TRUE(get_limit().is_congested);
  send_packets(1100ms);
  EXPECT_FALSE(get_limit().is_congested);
  EXPECT_FALSE(get_limit().is_contended);
  EXPECT_EQ(get_limit().file_bytes_per_s, std::nullopt);
}

TEST_F(LinkEstimatorTest, DelayedBurstIsNoQueue) {
  estimator_.set_expects_contention(true);
  send_packets(2s);
  send_time_ += kFrameInterval;
  now_ = send_time_ + 15ms;
  for (Duration offset{}; offset < 5ms; offset += 1ms)
    estimator_.add_sample({send_time_ + offset, now_, 15ms - offset, /*has_voice=*/true});
  EXPECT_EQ(get_limit().level, 1);
  EXPECT_FALSE(get_limit().is_contended);
}

TEST_F(LinkEstimatorTest, FilesRegainHalfOfTheirRateASecondAfterAQueue) {
  estimator_.set_expects_contention(true);
  send_file_bytes(2s, 20'000);
  send_packets(1s, 50ms);
  ASSERT_LT(get_limit().file_bytes_per_s.value_or(0), 1000);
  send_packets(1100ms);
  EXPECT_NEAR(get_limit().file_bytes_per_s.value_or(0), 400'000, 100'000);
}

TEST_F(LinkEstimatorTest, CeilingOutlastsAPauseAndRecoversInALongSilence) {
  estimator_.set_expects_contention(true);
  send_packets(2s);
  send_packets(100ms, 20ms);
  pause_for(5s);
  EXPECT_TRUE(get_limit().is_full());
  EXPECT_FLOAT_EQ(get_limit().level, 0.7F * get_limit().ceiling);
  pause_for(25s);
  EXPECT_FALSE(get_limit().is_full());
}

TEST_F(LinkEstimatorTest, CrowdOfAFullLinkKeepsTheNextOneLow) {
  estimator_.restart_level(now_);
  estimator_.expect_crowd(0.5, /*is_saturated=*/false, now_);
  send_packets(2s);
  EXPECT_LT(get_limit().level, 0.3);
  EXPECT_TRUE(get_limit().is_congested);
  send_packets(10s);
  EXPECT_EQ(get_limit().level, 1);
}

TEST_F(LinkEstimatorTest, CrowdOfALinkWithRoomDoesNotSlowTheNextOne) {
  estimator_.restart_level(now_);
  estimator_.expect_crowd(0.9, /*is_saturated=*/false, now_);
  send_packets(1s);
  EXPECT_FLOAT_EQ(get_limit().level, 0.9F);
}

TEST_F(LinkEstimatorTest, LongCongestionEndsAtATimeThatDependsOnTheLocalClock) {
  for (const Duration phase : {0us, 900us}) {
    estimator_ = LinkEstimator();
    estimator_.set_expects_contention(true);
    pause_for(phase);
    send_packets(2s);
    send_packets(100ms, 50ms);
    pause_for(13s);
    EXPECT_TRUE(get_limit().is_congested);
    pause_for(2s);
    EXPECT_EQ(get_limit().is_congested, phase == 0us);
  }
}

TEST_F(LinkEstimatorTest, LongCongestionUnderTrafficWithDelayedPacketsEndsAtTheSameTime) {
  // Delayed packets keep the link contended, and are no queue.
  const auto send_with_spikes = [this](int second_count) {
    for (int second = 0; second < second_count; ++second) {
      for (const Duration interval : {860ms, 100ms}) {
        send_packets(interval);
        send_packet(10ms);
      }
    }
  };
  for (const Duration phase : {0us, 900us}) {
    estimator_ = LinkEstimator();
    estimator_.set_expects_contention(true);
    pause_for(phase);
    send_packets(2s);
    send_packets(100ms, 50ms);
    send_with_spikes(13);
    EXPECT_TRUE(get_limit().is_congested);
    send_with_spikes(2);
    EXPECT_EQ(get_limit().is_congested, phase == 0us);
  }
}

TEST_F(LinkEstimatorTest, StandingQueueThatOverflowsIsAShortage) {
  send_packets(2s);
  for (Duration delay = 10ms; delay < 60ms; delay += 10ms) send_packet(delay);
  send_packets(200ms, 60ms);
  EXPECT_EQ(get_limit().level, 0);
  for (int index = 0; index < 100; ++index) {
    send_packet(60ms);
    estimator_.record_delivery(1, index % 5 == 0 ? 0 : 1, now_);
  }
  EXPECT_EQ(get_limit().level, kMinLevel);
}

TEST_F(LinkEstimatorTest, HasShortageOnlyIfTheQueueOutlastsLevelZero) {
  send_packets(2s);
  for (Duration delay = 10ms; delay < 60ms; delay += 10ms) send_packet(delay);
  send_packets(200ms, 60ms);
  EXPECT_EQ(get_limit().level, 0);
  for (Duration delay = 60ms; delay < 160ms; delay += 1ms) send_packet(delay);
  EXPECT_EQ(get_limit().level, kMinLevel);
  send_packets(1500ms);
  EXPECT_GE(get_limit().level, 0);
}

TEST_F(LinkEstimatorTest, ConstantDelayAfterAStepIsNoShortage) {
  send_packets(2s);
  send_packets(2s, 60ms);
  EXPECT_EQ(get_limit().level, 0);
  for (Duration delay = 60ms; delay < 120ms; delay += 1ms) send_packet(delay);
  EXPECT_EQ(get_limit().level, kMinLevel);
}

TEST_F(LinkEstimatorTest, ShowsNeitherQueueNorShortageWhenStale) {
  estimator_.set_expects_contention(true);
  send_packets(2s, 60ms);
  pause_for(600ms);
  EXPECT_FALSE(get_limit().is_fresh);
  EXPECT_EQ(get_limit().queue_delay, Duration{});
  EXPECT_EQ(get_limit().level, 0);
  EXPECT_TRUE(get_limit().is_congested);
}

TEST_F(LinkEstimatorTest, RestartsAfterAMove) {
  send_packets(2s);
  estimator_.restart_level(now_);
  EXPECT_EQ(get_limit().level, 0);
  EXPECT_EQ(get_limit().file_bytes_per_s, 250);
}

TEST_F(LinkEstimatorTest, TakesAStallForNoQueue) {
  send_packets(2s);
  for (Duration delay = 200ms; delay > Duration{}; delay -= kFrameInterval) send_packet(delay);
  send_packets(40ms);
  EXPECT_EQ(get_limit().level, 1);
  EXPECT_FALSE(get_limit().is_congested);
  EXPECT_NEAR(to_milliseconds(get_limit().stall_delay), 200, 2);
  pause_for(10s);
  EXPECT_NEAR(to_milliseconds(get_limit().stall_delay), 100, 2);
}

TEST_F(LinkEstimatorTest, TakesPersistentLossForAPolicer) {
  send_packets(2s);
  send_lossy_packets(1200ms, 4);
  EXPECT_LT(get_limit().level, 0.7);
  EXPECT_TRUE(get_limit().is_congested);
}

TEST_F(LinkEstimatorTest, RecoversFromLossThatALowRateDoesNotEnd) {
  float min_level = 1;
  for (int second = 0; second < 14; ++second) {
    send_lossy_packets(1s, 4);
    min_level = std::min(min_level, get_limit().level);
  }
  EXPECT_GE(min_level, 0);
  EXPECT_EQ(get_limit().level, 1);
  EXPECT_NEAR(get_limit().loss_ratio, 0.25, 0.03);
}

TEST_F(LinkEstimatorTest, StaysLossyThroughSilenceUntilVoicePassesWithoutLoss) {
  send_lossy_packets(1100ms, 2);
  EXPECT_FALSE(get_limit().is_lossy);
  send_lossy_packets(600ms, 2);
  EXPECT_TRUE(get_limit().is_lossy);

  send_time_ += 60s;
  send_lossy_packets(600ms, 1000);
  EXPECT_TRUE(get_limit().is_lossy);
  send_lossy_packets(1100ms, 1000);
  EXPECT_FALSE(get_limit().is_lossy);
}

TEST(LossMeterTest, DoesNotCallOverflowingQueueOrLossWithoutVoiceLossy) {
  for (const LossMeter::Conditions& conditions :
       {LossMeter::Conditions{.has_voice = true, .queue_delay = 200ms}, LossMeter::Conditions{}}) {
    LossMeter meter;
    TimePoint now{100s};
    for (; now < TimePoint{105s}; now += 20ms) meter.record_delivery(2, 1, conditions, now);
    EXPECT_FALSE(meter.is_lossy(now));
  }
}

TEST_F(LinkEstimatorTest, IgnoresLowLoss) {
  send_lossy_packets(10s, 25);
  EXPECT_EQ(get_limit().level, 1);
}

TEST_F(LinkEstimatorTest, LimitsFilesOnRepeatedlyDelayedPackets) {
  estimator_.set_expects_contention(true);
  send_file_bytes(2s, 2000);
  EXPECT_EQ(get_limit().file_bytes_per_s, std::nullopt);
  EXPECT_FALSE(send_packet(10ms));
  send_file_bytes(100ms, 2000);
  EXPECT_TRUE(send_packet(10ms));
  const double limit = get_limit().file_bytes_per_s.value_or(0);
  EXPECT_NEAR(limit, 0.5 * 100'000, 10'000);
  send_file_bytes(1s, 1400);
  EXPECT_GT(get_limit().file_bytes_per_s, limit);
  send_file_bytes(60s, 1400);
  EXPECT_EQ(get_limit().file_bytes_per_s, std::nullopt);
}

TEST_F(LinkEstimatorTest, TakesAnOutlierEachSecondForNoContention) {
  estimator_.set_expects_contention(true);
  for (int second = 0; second < 10; ++second) {
    send_packets(1s);
    send_packet(10ms);
  }
  EXPECT_FALSE(get_limit().is_contended);
  EXPECT_EQ(get_limit().file_bytes_per_s, std::nullopt);
}

TEST_F(LinkEstimatorTest, LeavesFilesTheRateOfACallUnlessThereIsAQueue) {
  estimator_.set_expects_contention(true);
  for (int index = 0; index < 20; ++index) {
    send_packets(200ms);
    send_packet(10ms);
  }
  EXPECT_EQ(get_limit().file_bytes_per_s, 8000);
  send_packets(1s, 20ms);
  EXPECT_EQ(get_limit().file_bytes_per_s, 250);
}

TEST(TransitBaselineTest, RemovesOffsetAndDriftButNotAQueue) {
  for (const int drift_ppm : {-200, 0, 200}) {
    TransitBaseline baseline;
    Duration elapsed{};
    const auto add_sample = [&](Duration queue_delay) {
      elapsed += kFrameInterval;
      return baseline.add_sample(-5s + elapsed * drift_ppm / 1'000'000 + queue_delay, {},
                                 TimePoint(elapsed));
    };
    while (elapsed < 600s) ASSERT_LT(add_sample({}), 100us) << drift_ppm;
    while (elapsed < 605s) ASSERT_GT(add_sample(20ms), 17ms) << drift_ppm;
  }
}

TEST(TransitBaselineTest, StartsBelowAKnownQueue) {
  TransitBaseline baseline;
  EXPECT_EQ(baseline.add_sample(80ms, 30ms, TimePoint(1s)), 30ms);
  EXPECT_EQ(baseline.add_sample(45ms, 30ms, TimePoint(1s)), 0ms);
}

TEST(TransitBaselineTest, AcceptsALongerRouteAfterARestartOrAPause) {
  TransitBaseline baseline;
  baseline.add_sample(20ms, {}, TimePoint(1s));
  baseline.restart_baseline();
  EXPECT_EQ(baseline.add_sample(50ms, {}, TimePoint(2s)), 0ms);
  EXPECT_EQ(baseline.add_sample(90ms, {}, TimePoint(13s)), 0ms);
}

}  // namespace
}  // namespace roamlink
