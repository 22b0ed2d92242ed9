#include "path/clock_offset.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "crypto/random_sources.h"

namespace roamlink {
namespace {

/// A peer whose clock has an offset and drifts, and the local estimate of it.
struct ClockPair {
  Duration offset = -12345678ms;
  std::int64_t drift_ppm = 0;
  TimePoint now{1000s};
  ClockOffset clock{now - 200ms};
  std::uint64_t route_key = 0;

  [[nodiscard]] std::uint32_t get_peer_timestamp(TimePoint time) const {
    const Duration drift = time.time_since_epoch() / 1'000'000 * drift_ppm;
    return ClockOffset::make_timestamp(time + offset + drift) % (1 << 20);
  }

  /// Exchanges a challenge and its response. Returns how much older the response appears than it
  /// is.
  Duration exchange_packets(Duration outbound_delay, Duration inbound_delay,
                            const PathBaseline& baseline = {}) {
    const TimePoint send_time = now;
    now += outbound_delay + inbound_delay;
    const PeerTime time =
        clock.record_inbound(get_peer_timestamp(now - inbound_delay), now, route_key);
    clock.record_outbound(send_time, time, baseline);
    return now - clock.to_local_time(time) - inbound_delay;
  }

  /// Returns the age that the deadline check assumes for a packet that has taken `delay`.
  Duration measure_max_age(Duration delay) {
    const PeerTime time = clock.record_inbound(get_peer_timestamp(now - delay), now, route_key);
    return now - clock.to_local_time(time) + clock.get_deadline_margin();
  }

  /// Exchanges packets over a symmetric path for `duration`, and returns the last error.
  Duration repeat_exchange(Duration duration, Duration delay, const PathBaseline& baseline = {}) {
    const TimePoint end_time = now + duration;
    while (now + 4 * delay <= end_time) exchange_packets(delay, delay, baseline);
    return exchange_packets(delay, delay, baseline);
  }
};

TEST(ClockOffsetTest, MarginCoversDriftJitterAndAsymmetryForAnHour) {
  for (const std::int64_t drift_ppm : {-200, 0, 200}) {
    ClockPair pair{.drift_ppm = drift_ppm};
    SeededRandom random(7);
    for (int round = 0; round < 900; ++round) {
      const Duration error =
          pair.exchange_packets(30ms + random() % 4000 * 1us, 55ms + random() % 4000 * 1us);
      ASSERT_GE(error + pair.clock.get_deadline_margin(), Duration{}) << "round " << round;
      ASSERT_LE(error, 2ms);
      pair.now += 4s;
    }
  }
}

TEST(ClockOffsetTest, FrameIsLateByAtMostHalfOfTheAsymmetryBeyond30Ms) {
  for (const Duration asymmetry : {30ms, 40ms, 70ms}) {
    ClockPair pair;
    for (int round = 0; round < 20; ++round, pair.now += 4s) {
      const Duration error = pair.exchange_packets(20ms, 20ms + asymmetry);
      EXPECT_GE(error + pair.clock.get_deadline_margin(), -(asymmetry - 30ms) / 2) << round;
    }
  }
}

TEST(ClockOffsetTest, MarginIsSmallOnFastPathAndCappedOnSlowPath) {
  ClockPair fast_pair;
  ClockPair slow_pair;
  fast_pair.exchange_packets(2ms, 2ms);
  for (int round = 0; round < 5; ++round) slow_pair.exchange_packets(300ms, 300ms);
  EXPECT_LT(fast_pair.clock.get_deadline_margin(), 4ms);
  EXPECT_EQ(slow_pair.clock.get_deadline_margin(), 16ms);
}

TEST(ClockOffsetTest, QueueInOneDirectionDoesNotMoveOffset) {
  ClockPair pair;
  pair.exchange_packets(20ms, 20ms);
  for (int round = 0; round < 20; ++round) {
    EXPECT_LT(std::chrono::abs(pair.exchange_packets(20ms, 320ms)), 2ms);
  }
}

TEST(ClockOffsetTest, RoundTripWithoutAQueueRefutesASubtractedInboundQueue) {
  ClockPair pair;
  const PathBaseline baseline{.pool_delay = 55ms};
  // The outbound packet meets a queue as long as the inbound one that the peer reports later.
  pair.exchange_packets(155ms, 55ms, baseline);
  pair.clock.set_link_excess({}, LinkExcess{.forward_delay = 100ms});
  pair.measure_max_age(55ms);
  pair.now += 4s;
  pair.exchange_packets(55ms, 55ms, baseline);
  EXPECT_GE(pair.measure_max_age(55ms), 55ms);
  EXPECT_LE(pair.measure_max_age(55ms), 73ms);
}

TEST(ClockOffsetTest, OnlyTheSameLinksWithoutAQueueRefuteASubtractedQueue) {
  ClockPair pair{.route_key = 1};
  const PathBaseline baseline{.pool_delay = 55ms};
  pair.exchange_packets(155ms, 55ms, baseline);
  pair.clock.set_link_excess({}, LinkExcess{.forward_delay = 100ms});
  pair.measure_max_age(55ms);
  pair.route_key = 2;
  EXPECT_GT(pair.exchange_packets(55ms, 55ms, baseline), 40ms);
  pair.route_key = 1;
  EXPECT_GT(pair.exchange_packets(55ms, 55ms, {.pool_delay = 55ms, .lowest_rtt = 82ms}), 40ms);
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(55ms, 55ms, baseline)), 2ms);
}

TEST(ClockOffsetTest, LastingInboundQueueStaysSubtracted) {
  ClockPair pair;
  const PathBaseline baseline{.pool_delay = 55ms};
  pair.exchange_packets(55ms, 155ms, baseline);
  pair.clock.set_link_excess({}, LinkExcess{.forward_delay = 100ms});
  for (int round = 0; round < 20; ++round)
    EXPECT_LT(std::chrono::abs(pair.exchange_packets(55ms, 155ms, baseline)), 2ms) << round;
}

TEST(ClockOffsetTest, InboundQueueStaysSubtractedIfANewPoolDelayIncludesIt) {
  ClockPair pair;
  pair.exchange_packets(55ms, 155ms, {.pool_delay = 55ms});
  pair.clock.set_link_excess({}, LinkExcess{.forward_delay = 100ms});
  pair.measure_max_age(155ms);
  pair.clock.set_link_excess({}, {});
  for (int round = 0; round < 50; ++round) {
    pair.exchange_packets(55ms, 155ms, {.pool_delay = 105ms});
    ASSERT_GE(pair.measure_max_age(155ms), 155ms) << round;
  }
}

TEST(ClockOffsetTest, KeepsBoundsOfFastPathWhenOnlyQueuedPathRemains) {
  ClockPair pair;
  pair.exchange_packets(5ms, 5ms);
  for (int round = 0; round < 5; ++round) {
    pair.now += 4s;
    EXPECT_LT(std::chrono::abs(pair.exchange_packets(50ms, 120ms)), 2ms);
  }
}

TEST(ClockOffsetTest, DetectsStepAfterFastPathIsGone) {
  ClockPair pair;
  pair.exchange_packets(5ms, 5ms);
  pair.offset += 125ms;
  pair.exchange_packets(70ms, 70ms);
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(70ms, 70ms)), 2ms);
}

TEST(ClockOffsetTest, MarginCoversQueueThatDistortsEverySample) {
  ClockPair pair;
  const TimePoint send_time = pair.now;
  pair.now += 190ms;  // 50 ms in each direction, and an inbound queue of 90 ms.
  const PeerTime time =
      pair.clock.record_inbound(pair.get_peer_timestamp(send_time + 50ms), pair.now);
  pair.clock.record_outbound(send_time, time, {.pool_delay = 50ms});
  EXPECT_GE(pair.now - pair.clock.to_local_time(time) + pair.clock.get_deadline_margin(), 140ms);
}

TEST(ClockOffsetTest, MarginCoversStallOfTheFirstLocalPath) {
  ClockPair pair;
  pair.exchange_packets(6ms, 55ms);
  const Duration error = pair.exchange_packets(45ms, 45ms, {.pool_delay = 45ms});
  EXPECT_GE(error + pair.clock.get_deadline_margin(), Duration{});
}

TEST(ClockOffsetTest, KeepsBoundsWhileFramesArriveOverTheFastPath) {
  ClockPair pair;
  pair.exchange_packets(8ms, 8ms);
  const auto receive_frame = [&pair] {
    return pair.clock.record_inbound(pair.get_peer_timestamp(pair.now - 8ms), pair.now);
  };
  pair.now += 6s;
  receive_frame();
  pair.exchange_packets(73ms, 73ms, {.pool_delay = 73ms});
  EXPECT_LT(pair.now - pair.clock.to_local_time(receive_frame()), 10ms);
}

TEST(ClockOffsetTest, NewPathThatWasOnlyMeasuredInAQueueDoesNotMoveOffset) {
  ClockPair pair;
  pair.exchange_packets(60ms, 60ms);
  pair.now += 6s;
  for (int round = 0; round < 5; ++round) {
    EXPECT_LT(std::chrono::abs(pair.exchange_packets(65ms, 120ms, {.lowest_rtt = 185ms})), 2ms);
  }
}

TEST(ClockOffsetTest, NewFastPathWithSlowReturnDoesNotLookLikeAStep) {
  ClockPair pair;
  pair.exchange_packets(65ms, 60ms);
  const Duration error = pair.exchange_packets(40ms, 120ms, {.pool_delay = 120ms});
  EXPECT_GE(error + pair.clock.get_deadline_margin(), Duration{});
}

TEST(ClockOffsetTest, TrustsALongBaseDelayOnceItIsStable) {
  for (const Duration growth : {0ms, 6ms}) {
    ClockPair pair;
    for (int round = 0; round < 6; ++round)
      pair.exchange_packets(80ms, 80ms + round * growth, {.pool_delay = 82ms});
    EXPECT_EQ(pair.clock.get_deadline_margin() > 17ms, growth > 0ms);
  }
}

TEST(ClockOffsetTest, RoundTripsOverTwoDifferentPathsLeaveNoLastingError) {
  const PathBaseline baseline{.pool_delay = 70ms, .lowest_rtt = 80ms};
  ClockPair pair;
  pair.exchange_packets(70ms, 10ms, baseline);
  EXPECT_LT(std::chrono::abs(pair.repeat_exchange(4s, 70ms, baseline)), 2ms);
  pair.now += 16s;
  pair.exchange_packets(68ms, 160ms, {.pool_delay = 160ms});
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(70ms, 70ms, baseline)), 4ms);
}

TEST(ClockOffsetTest, MixedRoundTripsNeverReplaceTheBounds) {
  ClockPair pair;
  pair.exchange_packets(30ms, 30ms);
  pair.now += 16s;
  const PathBaseline baseline{.pool_delay = 65ms, .lowest_rtt = 130ms, .is_mixed = true};
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(40ms, 90ms, baseline)), 2ms);
}

TEST(ClockOffsetTest, MixedRoundTripsDoNotRaiseAnOffsetThatASymmetricOneSupports) {
  ClockPair pair;
  pair.repeat_exchange(1s, 112ms, {.pool_delay = 112ms});
  for (int round = 0; round < 20; ++round) {
    const Duration error =
        pair.exchange_packets(48ms, 112ms, {.pool_delay = 82ms, .is_mixed = true});
    EXPECT_GE(error + pair.clock.get_deadline_margin(), Duration{}) << round;
  }
}

TEST(ClockOffsetTest, RouteThatChangesDuringARoundTripDoesNotRaiseOffset) {
  ClockPair pair;
  pair.exchange_packets(60ms, 60ms);
  pair.clock.record_inbound(pair.get_peer_timestamp(pair.now - 30ms), pair.now);
  const Duration error = pair.exchange_packets(45ms, 112ms, {.pool_delay = 128ms});
  EXPECT_GE(error + pair.clock.get_deadline_margin(), Duration{});
}

TEST(ClockOffsetTest, MarginCoversWhatOnlyLooksLikeAStepOrAsymmetry) {
  const auto expect_covered = [](ClockPair& pair, Duration error) {
    EXPECT_GE(error + pair.clock.get_deadline_margin(), Duration{});
  };
  ClockPair stalled_pair;
  expect_covered(stalled_pair, stalled_pair.exchange_packets(9ms, 66ms));

  ClockPair mixed_pair;
  mixed_pair.exchange_packets(92ms, 92ms);
  expect_covered(mixed_pair, mixed_pair.exchange_packets(45ms, 92ms, {.is_mixed = true}));

  ClockPair rerouted_pair;
  const PathBaseline baseline{.pool_delay = 82ms, .lowest_rtt = 160ms};
  rerouted_pair.exchange_packets(80ms, 80ms, baseline);
  rerouted_pair.exchange_packets(54ms, 110ms, baseline);
  expect_covered(rerouted_pair, rerouted_pair.exchange_packets(110ms, 110ms, baseline));
}

TEST(ClockOffsetTest, ForgetsSmallStepWithinHalfAMinute) {
  ClockPair pair;
  pair.exchange_packets(60ms, 60ms);
  pair.offset += 28ms;
  for (int round = 0; round < 300; ++round) pair.exchange_packets(60ms, 60ms);
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(60ms, 60ms)), 5ms);
}

TEST(ClockOffsetTest, RecoversFromClockStepWithin800Ms) {
  for (const Duration step : {Duration(-5s), Duration(-35ms), Duration(35ms), Duration(5s)}) {
    ClockPair pair;
    pair.exchange_packets(20ms, 20ms);
    pair.offset += step;
    EXPECT_LT(std::chrono::abs(pair.repeat_exchange(800ms, 20ms)), 2ms);
  }
}

TEST(ClockOffsetTest, IgnoresReportWhoseAgeIncludesAStep) {
  ClockPair pair;
  pair.exchange_packets(60ms, 60ms);
  const TimePoint send_time = pair.now;
  pair.now += 130ms;
  pair.offset += 150ms;
  const PeerTime report_time =
      pair.clock.record_inbound(pair.get_peer_timestamp(pair.now - 60ms), pair.now);
  EXPECT_EQ(pair.clock.record_outbound(send_time, report_time - 160ms), std::nullopt);
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(60ms, 60ms)), 5ms);
}

TEST(ClockOffsetTest, NoFrameIsTimelyBetweenAProvenStepAndTheNextRoundTrip) {
  ClockPair pair;
  pair.exchange_packets(20ms, 20ms);
  pair.offset += 1s;
  const PeerTime time =
      pair.clock.record_inbound(pair.get_peer_timestamp(pair.now - 280ms), pair.now);
  EXPECT_FALSE(pair.clock.is_bounded());
  EXPECT_GE(pair.now - pair.clock.to_local_time(time) + pair.clock.get_deadline_margin(), 280ms);
  EXPECT_EQ(pair.clock.get_peer_margin(), 16ms);
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(20ms, 20ms, {.pool_delay = 20ms})), 2ms);
  EXPECT_LT(pair.clock.get_deadline_margin(), 17ms);
}

TEST(ClockOffsetTest, DiscontinuityRevealsAStepThatAQueueHides) {
  const PathBaseline baseline{.pool_delay = 40ms, .lowest_rtt = 80ms};
  for (const bool is_local : {false, true}) {
    ClockPair pair;
    pair.repeat_exchange(1s, 40ms, baseline);
    pair.offset += 100ms;
    is_local ? pair.clock.handle_local_discontinuity(pair.now)
             : pair.clock.handle_peer_discontinuity();
    EXPECT_FALSE(pair.clock.is_bounded());
    const Duration error = pair.exchange_packets(40ms, 140ms, baseline);
    EXPECT_GE(error + pair.clock.get_deadline_margin(), Duration{});
    EXPECT_LT(std::chrono::abs(pair.exchange_packets(40ms, 40ms, baseline)), 2ms);
    EXPECT_LT(pair.clock.get_deadline_margin(), 17ms);
  }
}

TEST(ClockOffsetTest, QueuedRoundTripDoesNotReplaceTheEstimateFromBeforeADiscontinuity) {
  ClockPair pair;
  pair.repeat_exchange(1s, 40ms);
  pair.clock.handle_peer_discontinuity();
  const Duration error = pair.exchange_packets(20ms, 120ms, {.pool_delay = 70ms});
  EXPECT_GE(error + pair.clock.get_deadline_margin(), Duration{});
}

TEST(ClockOffsetTest, IgnoresRoundTripThatSpansALocalDiscontinuity) {
  ClockPair pair;
  pair.exchange_packets(40ms, 40ms);
  const TimePoint send_time = pair.now;
  pair.now += 10ms;
  pair.clock.handle_local_discontinuity(pair.now);
  const PeerTime time = pair.clock.record_inbound(pair.get_peer_timestamp(pair.now), pair.now);
  EXPECT_EQ(pair.clock.record_outbound(send_time, time), std::nullopt);
  EXPECT_FALSE(pair.clock.is_bounded());
}

TEST(ClockOffsetTest, MarginCoversStepThatASlowerPathPartlyHides) {
  ClockPair pair;
  pair.exchange_packets(55ms, 55ms, {.pool_delay = 55ms});
  pair.offset += 50ms;
  const Duration error =
      pair.exchange_packets(73ms, 85ms, {.pool_delay = 73ms, .lowest_rtt = 146ms});
  EXPECT_GE(error + pair.clock.get_deadline_margin(), Duration{});
}

TEST(ClockOffsetTest, SuspectedStepNeedsARoundTripWithABaseline) {
  ClockPair pair;
  pair.exchange_packets(12ms, 12ms, {.pool_delay = 12ms});
  pair.offset += 52ms;
  pair.exchange_packets(52ms, 52ms);
  EXPECT_TRUE(pair.clock.needs_round_trip(50ms));
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(52ms, 52ms, {.lowest_rtt = 104ms})), 2ms);
  EXPECT_FALSE(pair.clock.needs_round_trip(50ms));
}

TEST(ClockOffsetTest, PoolDelayRevealsStepOnAPathWithoutAnRtt) {
  ClockPair pair;
  pair.exchange_packets(60ms, 60ms, {.pool_delay = 60ms});
  pair.offset += 30ms;
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(90ms, 90ms, {.pool_delay = 92ms})), 2ms);
}

TEST(ClockOffsetTest, QueuedRoundTripAfterAFasterPacketDoesNotRaiseOffset) {
  const PathBaseline baseline{.lowest_rtt = 120ms};
  ClockPair pair;
  pair.exchange_packets(60ms, 60ms, baseline);
  pair.clock.record_inbound(pair.get_peer_timestamp(pair.now - 10ms), pair.now);
  EXPECT_GE(pair.exchange_packets(60ms, 180ms, baseline), Duration{});
  EXPECT_LT(std::chrono::abs(pair.repeat_exchange(1s, 60ms, baseline)), 2ms);
}

TEST(ClockOffsetTest, CopyOverAFasterRouteIsAStepOnlyIfTheUsualRouteAgrees) {
  for (const Duration step : {0ms, 20ms}) {
    ClockPair pair;
    pair.repeat_exchange(4s, 75ms, {.pool_delay = 75ms});
    pair.offset += step;
    pair.clock.record_inbound(pair.get_peer_timestamp(pair.now - 37ms), pair.now, /*route_key=*/1);
    pair.now += 20ms;
    const PeerTime time =
        pair.clock.record_inbound(pair.get_peer_timestamp(pair.now - 75ms), pair.now);
    const Duration max_age =
        pair.now - pair.clock.to_local_time(time) + pair.clock.get_deadline_margin();
    EXPECT_GE(max_age, 90ms);
    EXPECT_EQ(max_age < 94ms, step == 0ms);
  }
}

TEST(ClockOffsetTest, AsymmetricRoundTripOnOtherLinksIsNoStep) {
  ClockPair pair;
  pair.repeat_exchange(4s, 50ms, {.pool_delay = 50ms});
  pair.route_key = 1;
  pair.now -= 150ms;  // The challenge leaves before the last answer on the first links arrives.
  pair.exchange_packets(130ms, 50ms, {.pool_delay = 90ms});
  pair.route_key = 0;
  EXPECT_LT(pair.measure_max_age(50ms), 80ms);
}

TEST(ClockOffsetTest, UnchangedOutboundDelayRefutesAStep) {
  ClockPair pair;
  pair.repeat_exchange(4s, 70ms, {.pool_delay = 70ms});
  pair.exchange_packets(70ms, 20ms, {.pool_delay = 20ms});
  // Expected to fail (sim-9): the trusted offset stays lowered by the fall of the inbound delay.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(pair.measure_max_age(20ms), 65ms), "measure_max_age");
}

TEST(ClockOffsetTest, DrainingQueueThatOnePoolDelayIncludesMakesNoFrameLate) {
  ClockPair pair;
  pair.exchange_packets(35ms, 335ms, {.pool_delay = 35ms});
  pair.exchange_packets(115ms, 345ms, {.pool_delay = 195ms});
  for (Duration delay = 325ms; delay >= 135ms; delay -= 10ms)
    pair.exchange_packets(35ms, delay, {.pool_delay = 35ms});
  EXPECT_GE(pair.measure_max_age(135ms), 135ms);
}

TEST(ClockOffsetTest, WorstCaseDriftIsNotTakenForAStep) {
  ClockPair pair;
  pair.repeat_exchange(4s, 75ms, {.pool_delay = 75ms});
  for (int round = 0; round < 15; ++round) {
    pair.now += 4s;
    pair.clock.record_inbound(pair.get_peer_timestamp(pair.now - 75ms), pair.now);
    EXPECT_FALSE(pair.clock.needs_round_trip(10ms)) << round;
  }
}

TEST(ClockOffsetTest, FindsStepThatTheLossOfAFastPathHides) {
  // Only a forward step of the peer's clock makes frames late, so the other may take longer.
  for (const auto& [step, duration] : {std::pair{-50ms, 6s}, std::pair{50ms, 0s}}) {
    ClockPair pair;
    pair.exchange_packets(5ms, 5ms);
    pair.offset += step;
    const PathBaseline baseline{.pool_delay = 70ms, .lowest_rtt = 140ms};
    EXPECT_LT(std::chrono::abs(pair.repeat_exchange(duration, 70ms, baseline)), 2ms);
  }
}

TEST(ClockOffsetTest, StalledAnswerOnAFasterPathDoesNotMakeFramesLookYounger) {
  ClockPair pair;
  for (int round = 0; round < 5; ++round, pair.now += 4s) pair.exchange_packets(88ms, 88ms);
  const Duration error =
      pair.exchange_packets(33ms, 261ms, {.pool_delay = 36ms, .lowest_rtt = 66ms});
  EXPECT_GE(error + pair.clock.get_deadline_margin(), 13ms);
}

TEST(ClockOffsetTest, BoundsThatIncludeARadioWakeUpNeedARoundTrip) {
  const PathBaseline baseline{.pool_delay = 243ms, .lowest_rtt = 105ms};
  ClockPair pair;
  pair.exchange_packets(430ms, 53ms, baseline);
  EXPECT_TRUE(pair.clock.needs_round_trip(-100ms));
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(53ms, 53ms, baseline)), 2ms);
  EXPECT_FALSE(pair.clock.needs_round_trip(10ms));
}

}  // namespace
}  // namespace roamlink
