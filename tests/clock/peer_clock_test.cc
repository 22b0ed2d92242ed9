#include "clock/peer_clock.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

/// A connection without servers to a peer whose clock has an offset.
struct ClockPair {
  Duration offset = -12345678ms;
  TimePoint now{1000s};
  std::uint64_t inbound_route = 0;
  DeviceClock device;
  Duration min_delay{};
  PeerClock clock{device, now - 200ms};

  PeerTime receive_packet(Duration delay) {
    return clock.record_inbound(
        PeerClock::make_timestamp(now - delay + offset) % (1 << kTimestampBits), now, inbound_route,
        min_delay);
  }

  /// Exchanges a challenge and its response. Returns how much older the response appears than it
  /// is.
  Duration exchange_packets(Duration outbound_delay, Duration inbound_delay,
                            const RouteBaseline& baseline = {}) {
    const TimePoint send_time = now;
    now += outbound_delay + inbound_delay;
    inbound_route = 2 * baseline.route + (baseline.is_mixed ? 1 : 0);
    const PeerTime time = receive_packet(inbound_delay);
    clock.record_outbound(send_time, time, baseline);
    return now - clock.to_local_time(time) - inbound_delay;
  }

  /// Returns the age that the deadline check assumes for a packet that has taken `delay`.
  Duration measure_max_age(Duration delay) {
    const PeerTime time = receive_packet(delay);
    return now - clock.to_local_time(time) + clock.get_deadline_margin();
  }
};

TEST(PeerClockTest, HandshakeBoundsTheAgeBeforeTheFirstRoundTrip) {
  ClockPair pair;
  EXPECT_GE(pair.measure_max_age(20ms), 200ms);
  EXPECT_TRUE(pair.clock.needs_round_trip(10ms));
}

TEST(PeerClockTest, DriftIsCriticalOnceItMayExceedTheSlack) {
  ClockPair pair;
  pair.exchange_packets(80ms, 80ms);
  pair.now += 5s;
  pair.receive_packet(80ms);
  EXPECT_FALSE(pair.clock.is_drift_critical(2ms));
  pair.now += 10s;
  pair.receive_packet(80ms);
  EXPECT_TRUE(pair.clock.is_drift_critical(2ms));
  EXPECT_FALSE(pair.clock.is_drift_critical(20ms));
}

TEST(PeerClockTest, QueueThatDistortsEveryRoundTripIsNoBaseDelay) {
  for (const RouteBaseline& baseline :
       {RouteBaseline{.max_base_delay = 50ms}, RouteBaseline{.max_inbound_excess = 90ms}}) {
    ClockPair pair;
    for (int round = 0; round < 50; ++round, pair.now += 1s) {
      pair.exchange_packets(50ms, 140ms, baseline);
      ASSERT_GE(pair.measure_max_age(140ms), 140ms) << round;
    }
  }
}

/// Runs a call between two sites whose ends send over different paths, so that only every 25th
/// round trip is symmetric. The links' RTTs to their relays explain 13 ms of each direction.
void run_distant_call(ClockPair& pair, Duration duration, Duration inbound_delay,
                      Duration mixed_inbound_delay, Duration reported_queue = {}) {
  const TimePoint end_time = pair.now + duration;
  for (int round = 0; pair.now < end_time; ++round) {
    const bool is_mixed = round % 25 > 1;
    pair.exchange_packets(70ms, is_mixed ? mixed_inbound_delay : inbound_delay,
                          {.max_base_delay = 13ms,
                           .may_be_longer = true,
                           .max_inbound_excess = reported_queue,
                           .is_mixed = is_mixed});
  }
}

TEST(PeerClockTest, MixedRoundTripsConfirmTheDistanceBetweenSites) {
  ClockPair pair;
  run_distant_call(pair, 5s, 70ms, 72ms);
  EXPECT_LT(pair.measure_max_age(72ms), 110ms);
  EXPECT_GE(pair.measure_max_age(111ms), 111ms);
}

TEST(PeerClockTest, LaterQueueKeepsTheConfirmedDistanceBetweenSites) {
  ClockPair pair;
  run_distant_call(pair, 10s, 70ms, 72ms);
  run_distant_call(pair, 4s, 70ms, 72ms, 15ms);
  EXPECT_LT(pair.measure_max_age(72ms), 110ms);
}

TEST(PeerClockTest, InitialQueueThatIsReportedLateIsNoDistanceBetweenSites) {
  ClockPair pair;
  run_distant_call(pair, 4s, 170ms, 172ms);
  for (int second = 0; second < 30; ++second) {
    run_distant_call(pair, 1s, 170ms, 172ms, 40ms);
    ASSERT_GE(pair.measure_max_age(172ms), 172ms) << second;
  }
}

TEST(PeerClockTest, MixedRoundTripsDoNotConfirmASlowerSymmetricRoute) {
  ClockPair pair;
  run_distant_call(pair, 15s, 190ms, 72ms);
  EXPECT_GE(pair.measure_max_age(111ms), 111ms);
}

TEST(PeerClockTest, RoundTripsWithQueuesInOppositeDirectionsGiveTheOffset) {
  ClockPair pair;
  pair.exchange_packets(155ms, 55ms);
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(55ms, 155ms)), 2ms);
  EXPECT_LT(pair.clock.get_deadline_margin(), 17ms);
}

TEST(PeerClockTest, RouteThatWasOnlyMeasuredInAQueueDoesNotMoveTheOffset) {
  for (const auto& [outbound_delay, inbound_delay] :
       {std::pair{65ms, 120ms}, std::pair{130ms, 50ms}, std::pair{33ms, 261ms}}) {
    ClockPair pair;
    for (int round = 0; round < 2; ++round) pair.exchange_packets(60ms, 60ms);
    for (int round = 0; round < 5; ++round, pair.now += 1s) {
      EXPECT_LT(
          std::chrono::abs(pair.exchange_packets(outbound_delay, inbound_delay, {.route = 1})),
          2ms);
    }
  }
}

TEST(PeerClockTest, MixedRoundTripsDoNotMoveAnOffsetThatASymmetricOneSupports) {
  for (const auto& [outbound_delay, inbound_delay] :
       {std::pair{10ms, 92ms}, std::pair{92ms, 10ms}}) {
    ClockPair pair;
    for (int round = 0; round < 12; ++round) pair.exchange_packets(92ms, 92ms);
    for (int round = 0; round < 20; ++round) {
      pair.exchange_packets(outbound_delay, inbound_delay, {.is_mixed = true});
      EXPECT_GE(pair.measure_max_age(92ms), 92ms) << round;
      EXPECT_LE(pair.measure_max_age(92ms), 110ms) << round;
    }
  }
}

TEST(PeerClockTest, StallOfTheFirstLocalPathMakesNoFrameLate) {
  ClockPair pair;
  pair.exchange_packets(6ms, 55ms);
  for (int round = 0; round < 2; ++round)
    pair.exchange_packets(45ms, 45ms, {.route = 1, .max_base_delay = 45ms});
  EXPECT_GE(pair.measure_max_age(45ms), 45ms);
}

TEST(PeerClockTest, DrainingQueueMakesNoFrameLateBeforeTheNextRoundTrip) {
  ClockPair pair;
  pair.exchange_packets(35ms, 335ms, {.max_base_delay = 35ms});
  pair.exchange_packets(115ms, 345ms, {.route = 1, .max_base_delay = 195ms});
  for (Duration delay = 325ms; delay > 110ms; delay -= 10ms, pair.now += 20ms)
    EXPECT_GT(pair.measure_max_age(delay), 110ms);
}

TEST(PeerClockTest, FallOfTheInboundDelayIsNoStep) {
  ClockPair pair;
  for (int round = 0; round < 5; ++round) pair.exchange_packets(70ms, 70ms);
  pair.exchange_packets(70ms, 20ms, {.route = 1, .max_base_delay = 45ms});
  EXPECT_LT(pair.measure_max_age(20ms), 65ms);
}

TEST(PeerClockTest, QueueThatChangesItsDirectionOnASlowerRouteIsNoStep) {
  ClockPair pair;
  for (int round = 0; round < 3; ++round) pair.exchange_packets(37ms, 37ms);
  for (int round = 0; round < 3; ++round) pair.exchange_packets(80ms, 52ms, {.route = 1});
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(52ms, 80ms, {.route = 1})), 2ms);
}

TEST(PeerClockTest, WorstCaseDriftNeedsNoRoundTrip) {
  ClockPair pair;
  pair.exchange_packets(75ms, 75ms);
  for (int round = 0; round < 5; ++round) {
    pair.now += 4s;
    pair.receive_packet(75ms);
    EXPECT_FALSE(pair.clock.needs_round_trip(10ms)) << round;
  }
}

TEST(PeerClockTest, FindsAStepThatExceedsTheRiseOfTheDelay) {
  for (const Duration step : {80ms, 125ms}) {
    ClockPair pair;
    pair.exchange_packets(5ms, 5ms);
    pair.offset += step;
    for (int round = 0; round < 3; ++round)
      pair.exchange_packets(70ms, 70ms, {.route = 1, .max_base_delay = 70ms});
    EXPECT_GE(pair.measure_max_age(70ms), 70ms);
  }
}

/// Returns a connection with one round trip of 130 ms, which confirms no route.
std::unique_ptr<ClockPair> make_measured_pair() {
  auto pair = std::make_unique<ClockPair>();
  pair->exchange_packets(65ms, 65ms, {.max_base_delay = 65ms});
  return pair;
}

TEST(PeerClockTest, StepThatContradictsNoRoundTripMakesNoFrameLateBehindAnOutboundQueue) {
  for (Duration step = 20ms; step < 130ms; step += 10ms) {
    const auto pair = make_measured_pair();
    pair->offset += step;
    for (int round = 0; round < 5; ++round, pair->now += 1s) {
      EXPECT_GE(pair->measure_max_age(65ms), 65ms) << step / 1ms << " " << round;
      pair->exchange_packets(400ms, 65ms, {.max_base_delay = 65ms});
    }
    pair->exchange_packets(65ms, 65ms, {.max_base_delay = 65ms});
    EXPECT_LE(pair->measure_max_age(65ms), 90ms) << step / 1ms;
  }
}

TEST(PeerClockTest, StepThatARiseOfTheDelayPartlyHidesMakesNoFrameLate) {
  const auto pair = make_measured_pair();
  pair->offset += 120ms;
  EXPECT_GE(pair->measure_max_age(135ms), 135ms);
  EXPECT_TRUE(pair->clock.needs_round_trip(10ms));
  pair->exchange_packets(65ms, 135ms, {.max_base_delay = 65ms});
  EXPECT_GE(pair->measure_max_age(135ms), 135ms);
}

TEST(PeerClockTest, StepAtAChangeOfRoutesMakesNoFrameLateBeforeTheFirstRoundTrip) {
  const auto pair = make_measured_pair();
  pair->offset += 45ms;
  pair->inbound_route = 7;
  EXPECT_GE(pair->measure_max_age(65ms), 65ms);
  EXPECT_TRUE(pair->clock.is_bounded());
}

TEST(PeerClockTest, FastPacketOfARouteWithoutAnswersCostsFramesOnlyUntilARoundTrip) {
  const auto pair = make_measured_pair();
  pair->inbound_route = 7;
  pair->receive_packet(10ms);
  pair->exchange_packets(65ms, 65ms, {.max_base_delay = 65ms});
  pair->inbound_route = 7;
  EXPECT_LE(pair->measure_max_age(65ms), 110ms);
}

TEST(PeerClockTest, ShortReportedQueueGivesNoDirectionToALongerOne) {
  ClockPair pair;
  pair.exchange_packets(
      61ms, 98ms, {.max_base_delay = 72ms, .may_be_shorter = false, .max_outbound_excess = 13ms});
  EXPECT_GE(pair.measure_max_age(98ms), 98ms);
}

TEST(PeerClockTest, QueueThatMovesToTheInboundDirectionMakesNoFrameLate) {
  ClockPair pair;
  const RouteBaseline baseline{
      .max_base_delay = 50ms, .may_be_shorter = false, .max_outbound_excess = 200ms};
  pair.receive_packet(80ms);
  pair.exchange_packets(234ms, 88ms, baseline);
  pair.exchange_packets(196ms, 106ms, baseline);
  EXPECT_GE(pair.measure_max_age(112ms), 112ms);
}

TEST(PeerClockTest, OneRoundTripThatMatchesAReportedQueueMakesNoFrameLate) {
  ClockPair pair;
  const RouteBaseline baseline{
      .max_base_delay = 49ms, .may_be_shorter = false, .max_outbound_excess = 84ms};
  pair.exchange_packets(98ms, 89ms, baseline);
  EXPECT_GE(pair.measure_max_age(112ms), 112ms);
}

TEST(PeerClockTest, LastingQueuesThatDrainInTurnMakeNoFrameLate) {
  ClockPair pair;
  const RouteBaseline slow{.route = 1, .max_base_delay = 165ms, .max_inbound_excess = 50ms};
  const RouteBaseline fast{.route = 2, .max_base_delay = 46ms, .max_inbound_excess = 296ms};
  pair.exchange_packets(46ms, 340ms, fast);
  for (int round = 0; round < 25; ++round) {
    pair.exchange_packets(340ms, 340ms, slow);
    pair.exchange_packets(340ms, 340ms, fast);
  }
  for (Duration delay = 340ms; delay > 100ms; delay -= 20ms) {
    pair.exchange_packets(46ms, delay, fast);
    EXPECT_GE(pair.measure_max_age(delay), delay) << delay / 1ms;
  }
}

TEST(PeerClockTest, StepThatOneRouteShowsLimitsEveryRouteUntilARoundTrip) {
  ClockPair pair;
  pair.exchange_packets(40ms, 40ms, {.route = 1});
  pair.exchange_packets(65ms, 65ms, {.route = 2});
  pair.offset += 35ms;
  pair.measure_max_age(65ms);
  pair.inbound_route = 2;
  EXPECT_GE(pair.measure_max_age(115ms), 115ms);
  for (int round = 0; round < 3; ++round) pair.exchange_packets(40ms, 40ms, {.route = 1});
  EXPECT_LE(pair.measure_max_age(40ms), 60ms);
}

TEST(PeerClockTest, PacketThatBeatsTheLinksOfANewRouteNeedsARoundTrip) {
  for (const Duration step : {0ms, 70ms}) {
    ClockPair pair;
    pair.exchange_packets(27ms, 27ms);
    pair.offset += step;
    pair.inbound_route = 7;
    pair.min_delay = 65ms;
    pair.receive_packet(85ms);
    EXPECT_EQ(pair.clock.is_bounded(), step == 0ms);
  }
}

TEST(PeerClockTest, OutboundQueueInTheFirstRoundTripIsNoDelayOfADirectPath) {
  ClockPair pair;
  const RouteBaseline relayed{.route = 1, .max_base_delay = 78ms, .may_be_shorter = false};
  pair.exchange_packets(78ms, 78ms, relayed);
  pair.exchange_packets(187ms, 51ms, {.max_base_delay = 78ms, .max_outbound_excess = 136ms});
  EXPECT_LE(pair.measure_max_age(51ms), 85ms);
}

TEST(PeerClockTest, SmallStepOnALanMakesNoFrameLate) {
  ClockPair pair;
  pair.exchange_packets(8ms, 8ms);
  pair.offset += 12ms;
  EXPECT_GE(pair.measure_max_age(8ms), 8ms);
}

TEST(PeerClockTest, IgnoresAReportWhoseAgeIncludesAStep) {
  ClockPair pair;
  pair.exchange_packets(60ms, 60ms);
  const TimePoint send_time = pair.now;
  pair.now += 130ms;
  pair.offset += 150ms;
  EXPECT_EQ(pair.clock.record_outbound(send_time, pair.receive_packet(60ms) - 160ms), std::nullopt);
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(60ms, 60ms)), 5ms);
}

TEST(PeerClockTest, NoFrameIsTimelyBetweenAProvenStepAndTheNextRoundTrip) {
  ClockPair pair;
  pair.exchange_packets(20ms, 20ms);
  pair.offset += 1s;
  EXPECT_GE(pair.measure_max_age(280ms), 280ms);
  EXPECT_FALSE(pair.clock.is_bounded());
  EXPECT_EQ(pair.clock.get_peer_margin(), 16ms);
  EXPECT_LT(std::chrono::abs(pair.exchange_packets(20ms, 20ms)), 2ms);
  EXPECT_LT(pair.clock.get_deadline_margin(), 17ms);
}

TEST(PeerClockTest, IgnoresARoundTripThatSpansALocalDiscontinuity) {
  ClockPair pair;
  pair.exchange_packets(40ms, 40ms);
  const TimePoint send_time = pair.now;
  pair.now += 10ms;
  pair.clock.handle_local_discontinuity(pair.now);
  EXPECT_EQ(pair.clock.record_outbound(send_time, pair.receive_packet(0ms)), std::nullopt);
  EXPECT_FALSE(pair.clock.is_bounded());
}

}  // namespace
}  // namespace roamlink
