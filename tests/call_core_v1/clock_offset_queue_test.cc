#include <gtest/gtest.h>

#include <functional>

#include "crypto/random_sources.h"
#include "path/clock_offset.h"

namespace roamlink {
namespace {

constexpr Duration kDeadline = 110ms;
constexpr Duration kFrameInterval = 20ms;

/// The one-way delays of a path, as functions of the time since a phase started.
struct Route {
  std::function<Duration(Duration)> get_outbound_delay;
  std::function<Duration(Duration)> get_inbound_delay;
  std::optional<Duration> pool_delay;
  bool has_common_relay = true;
  std::optional<LinkExcess> link_excess;  ///< Measured at every round trip.
  bool is_direct = false;
};

std::function<Duration(Duration)> make_constant(Duration delay) {
  return [delay](Duration) { return delay; };
}

/// Returns a delay that rises and falls between `low` and `high` by 100 ms per second.
std::function<Duration(Duration)> make_oscillation(Duration low, Duration high) {
  return [=](Duration time) {
    const Duration range = high - low;
    return low + std::chrono::abs(time / 10 % (2 * range) - range);
  };
}

struct FrameCounts {
  int late_count = 0;  ///< Delivered after the deadline.
  int dropped_count = 0;
  int round_trip_count = 0;
};

/// A silent receiver. It has a round trip every 4 s, and whenever the clock offset needs one.
class Listener {
 public:
  explicit Listener(std::int64_t drift_ppm = 0) : drift_ppm_(drift_ppm) {}

  void step_peer_clock(Duration step) { offset_ += step; }
  void change_path() { lowest_rtt_.reset(); }

  FrameCounts receive_frames(Duration duration, const Route& route) {
    FrameCounts counts;
    for (Duration time{}; time < duration; time += kFrameInterval, now_ += kFrameInterval) {
      const Duration delay = route.get_inbound_delay(time) + draw_jitter();
      const Duration rtt = delay + route.get_outbound_delay(time) + draw_jitter();
      const PeerTime send_time = clock_.record_inbound(get_timestamp(now_ - delay), now_);
      if (now_ >= std::min(request_time_ + rtt, round_trip_time_ + 4s)) {
        clock_.set_link_excess(std::nullopt, route.link_excess);
        clock_.record_outbound(
            now_ - rtt, send_time,
            {route.pool_delay, lowest_rtt_, false, !route.has_common_relay, route.is_direct});
        lowest_rtt_ = std::min(lowest_rtt_.value_or(rtt), rtt);
        round_trip_time_ = now_;
        request_time_ = now_ + 1h;
        ++counts.round_trip_count;
      }
      const Duration slack =
          clock_.to_local_time(send_time) + kDeadline - clock_.get_deadline_margin() - now_;
      counts.late_count += slack >= Duration{} && delay > kDeadline ? 1 : 0;
      counts.dropped_count += slack < Duration{} ? 1 : 0;
      if (clock_.needs_round_trip(slack)) request_time_ = std::min(request_time_, now_);
    }
    return counts;
  }

 private:
  Duration draw_jitter() { return random_() % 4000 * 1us; }
  [[nodiscard]] std::uint32_t get_timestamp(TimePoint time) const {
    const Duration drift = time.time_since_epoch() / 1'000'000 * drift_ppm_;
    return ClockOffset::make_timestamp(time + offset_ + drift) % (1 << 20);
  }

  std::int64_t drift_ppm_;
  Duration offset_ = 7654321ms;
  SeededRandom random_{3};
  TimePoint now_{1000s};
  TimePoint request_time_ = now_ + 1h;
  TimePoint round_trip_time_ = now_ - 4s;
  std::optional<Duration> lowest_rtt_;
  ClockOffset clock_{now_ - 1s};
};

Route make_symmetric_route(Duration delay, std::optional<Duration> pool_delay) {
  return {make_constant(delay), make_constant(delay), pool_delay};
}

TEST(ClockOffsetQueueTest, InboundQueueOfTenMinutesMakesNoFrameLate) {
  for (const std::int64_t drift_ppm : {-200, 0, 200}) {
    Listener listener(drift_ppm);
    listener.receive_frames(5s, make_symmetric_route(40ms, 42ms));
    const Route route{make_constant(40ms), make_oscillation(90ms, 160ms), 42ms};
    EXPECT_EQ(listener.receive_frames(600s, route).late_count, 0) << drift_ppm;
    EXPECT_EQ(listener.receive_frames(5s, make_symmetric_route(40ms, 42ms)).dropped_count, 0);
  }
}

TEST(ClockOffsetQueueTest, CallThatConnectsInAStandingQueueHasNoLateFrame) {
  // The second link came up during the overload, and measured the pool through it.
  for (const Duration pool_delay : {42ms, 240ms}) {
    Listener listener;
    const Route full{make_constant(40ms), make_constant(340ms), pool_delay};
    const Route draining{make_constant(40ms), [](Duration time) { return 340ms - time / 10; },
                         pool_delay};
    EXPECT_EQ(listener.receive_frames(60s, full).late_count, 0);
    EXPECT_EQ(listener.receive_frames(3s, draining).late_count, 0);
    EXPECT_EQ(listener.receive_frames(1s, make_symmetric_route(40ms, pool_delay)).dropped_count, 0);
  }
}

TEST(ClockOffsetQueueTest, QueueThatNeverEmptiesMakesNoFrameLate) {
  Listener listener;
  const Route route{make_constant(35ms), make_oscillation(95ms, 200ms), 37ms};
  EXPECT_EQ(listener.receive_frames(120s, route).late_count, 0);
}

TEST(ClockOffsetQueueTest, QueueThatAlsoInflatesTheNewLinksPoolDelayMakesNoFrameLate) {
  Listener listener;
  listener.receive_frames(5s, {make_constant(340ms), make_constant(340ms), 40ms});
  listener.change_path();
  const Route route{make_constant(38ms), make_oscillation(92ms, 150ms), 88ms};
  EXPECT_EQ(listener.receive_frames(4s, route).late_count, 0);
}

TEST(ClockOffsetQueueTest, QueueAfterASatellitePeriodMakesNoFrameLate) {
  Listener listener;
  listener.receive_frames(300s, make_symmetric_route(600ms, 600ms));
  listener.change_path();
  const Route route{make_constant(45ms), make_oscillation(100ms, 150ms), 47ms};
  EXPECT_EQ(listener.receive_frames(20s, route).late_count, 0);
}

TEST(ClockOffsetQueueTest, ConstantQueueOnANewLinkDoesNotReplaceAGoodEstimate) {
  Listener listener;
  listener.receive_frames(5s, make_symmetric_route(40ms, 42ms));
  listener.change_path();
  const Route route{make_constant(40ms), make_constant(120ms), 82ms};
  EXPECT_EQ(listener.receive_frames(3s, route).late_count, 0);
}

TEST(ClockOffsetQueueTest, SlowPathLosesNoFrameAfterAFailoverDespiteDrift) {
  for (const std::int64_t drift_ppm : {-200, 0, 200}) {
    Listener listener(drift_ppm);
    listener.receive_frames(5s, make_symmetric_route(5ms, 45ms));
    listener.change_path();
    const FrameCounts counts = listener.receive_frames(600s, make_symmetric_route(82ms, 84ms));
    EXPECT_EQ(counts.dropped_count, 0) << drift_ppm;
    // The listener has 150 round trips without any request.
    EXPECT_LE(counts.round_trip_count, 200) << drift_ppm;
  }
}

TEST(ClockOffsetQueueTest, ConstantQueueThatThePoolDelayLacksMakesNoFrameLate) {
  for (const std::int64_t drift_ppm : {-200, 0, 200}) {
    for (const Duration idle_duration : {0s, 5s}) {
      Listener listener(drift_ppm);
      listener.receive_frames(idle_duration, make_symmetric_route(51ms, 53ms));
      const Route route{make_constant(51ms), make_constant(115ms), 53ms};
      EXPECT_EQ(listener.receive_frames(3600s, route).late_count, 0) << drift_ppm;
    }
  }
}

TEST(ClockOffsetQueueTest, RouteThatIsSlowerThanItsPoolDelayIsTrustedWithinSeconds) {
  Listener listener;
  const Route route{make_constant(70ms), make_constant(70ms), 20ms, /*has_common_relay=*/false};
  listener.receive_frames(4s, route);
  EXPECT_EQ(listener.receive_frames(60s, route).dropped_count, 0);
}

TEST(ClockOffsetQueueTest, QueueThatALinkMeasuresMakesNoFrameLateWithoutACommonRelay) {
  Listener listener;
  const Route route{make_constant(20ms), make_constant(120ms), 20ms, /*has_common_relay=*/false,
                    LinkExcess{.forward_delay = 100ms}};
  EXPECT_EQ(listener.receive_frames(600s, route).late_count, 0);
}

/// Returns a direct route of 30 ms with an inbound `queue`, between links 80 ms apart through the
/// pool.
Route make_direct_route(Duration queue, std::optional<LinkExcess> link_excess) {
  return {make_constant(30ms), make_constant(30ms + queue), 80ms, /*has_common_relay=*/true,
          link_excess,         /*is_direct=*/true};
}

TEST(ClockOffsetQueueTest, CallThatStartsBehindAQueueOnADirectPathHasNoLateFrame) {
  for (Duration queue = 85ms; queue < 200ms; queue += 5ms) {
    Listener listener;
    const Route route = make_direct_route(queue, LinkExcess{.forward_delay = queue});
    EXPECT_EQ(listener.receive_frames(120s, route).late_count, 0) << queue / 1ms;
  }
}

TEST(ClockOffsetQueueTest, QueueThatBeginsOnADirectPathMakesNoFrameLate) {
  for (Duration queue = 85ms; queue < 200ms; queue += 5ms) {
    Listener listener;
    listener.receive_frames(5s, make_direct_route(0ms, std::nullopt));
    // The link measures the queue with its next proof.
    EXPECT_EQ(listener.receive_frames(4s, make_direct_route(queue, std::nullopt)).late_count, 0)
        << queue / 1ms;
    const Route route = make_direct_route(queue, LinkExcess{.forward_delay = queue});
    for (int index = 0; index < 2; ++index, listener.change_path())
      EXPECT_EQ(listener.receive_frames(300s, route).late_count, 0) << queue / 1ms;
  }
}

TEST(ClockOffsetQueueTest, QueueThatHasDrainedCostsNoFrameOnADirectPath) {
  Listener listener;
  Route route = make_direct_route(150ms, LinkExcess{.forward_delay = 100ms});
  route.get_outbound_delay = make_constant(80ms);
  listener.receive_frames(3s, route);
  route.get_inbound_delay = make_constant(80ms);
  route.link_excess->age = 1h;
  listener.receive_frames(1s, route);
  EXPECT_EQ(listener.receive_frames(3s, route).dropped_count, 0);
}

TEST(ClockOffsetQueueTest, CallThatStartsOppositeToAQueueIsAudibleWithinASecond) {
  for (const Duration queue : {90ms, 145ms, 400ms}) {
    Listener listener;
    const Route route{make_constant(50ms + queue), make_constant(50ms), 52ms,
                      /*has_common_relay=*/true, LinkExcess{.reverse_delay = queue}};
    listener.receive_frames(1s, route);
    EXPECT_EQ(listener.receive_frames(60s, route).dropped_count, 0) << queue / 1ms;
    // The queue changes its direction before the links measure again.
    const Route reversed{make_constant(50ms), make_constant(50ms + queue), 52ms,
                         /*has_common_relay=*/true, LinkExcess{.reverse_delay = queue, .age = 1h}};
    EXPECT_EQ(listener.receive_frames(10s, reversed).late_count, 0) << queue / 1ms;
  }
}

TEST(ClockOffsetQueueTest, AnswersThroughAMoreDistantRelayMakeNoFrameLateAtOnce) {
  Listener listener;
  listener.receive_frames(2s, make_symmetric_route(12ms, 65ms));
  listener.change_path();
  listener.receive_frames(1s, make_symmetric_route(70ms, 72ms));
  listener.change_path();
  Route route{make_constant(45ms), make_constant(89ms), 69ms, /*has_common_relay=*/false};
  listener.receive_frames(1s, route);
  route.get_inbound_delay = make_constant(110ms);
  EXPECT_EQ(listener.receive_frames(300ms, route).late_count, 0);
}

/// Records a round trip between equal clocks that ends at `now`. Returns the longest delay after
/// which a frame is then delivered.
Duration record_round_trip(ClockOffset& clock, TimePoint now, Duration outbound_delay,
                           Duration inbound_delay, const PathBaseline& baseline) {
  const TimePoint answer_time = now - inbound_delay;
  const PeerTime time = clock.record_inbound(ClockOffset::make_timestamp(answer_time), now);
  clock.record_outbound(answer_time - outbound_delay, time, baseline);
  return clock.to_local_time(time) + kDeadline - clock.get_deadline_margin() - answer_time;
}

TEST(ClockOffsetQueueTest, AnswersThroughAMoreDistantRelayNeverMakeAFrameLate) {
  ClockOffset clock(TimePoint(9s));
  const PathBaseline baseline{.pool_delay = 71ms,
                              .may_exceed_pool_delay = true,
                              .return_pool_delay = 87ms,
                              .max_return_detour = 32ms};
  for (TimePoint now(10s); now < TimePoint(70s); now += 100ms)
    ASSERT_LE(record_round_trip(clock, now, 51ms, 91ms, baseline), kDeadline);
}

TEST(ClockOffsetQueueTest, OutboundQueueOnARelayPathIsNoClockStep) {
  for (const Duration queue : {50ms, 110ms}) {
    for (const Duration inbound_delay : {40ms, 90ms}) {
      ClockOffset clock(TimePoint(9s));
      TimePoint now(10s);
      for (; now < TimePoint(12s); now += 100ms)
        record_round_trip(clock, now, 40ms, 40ms, {.pool_delay = 90ms, .is_direct = true});
      const PathBaseline baseline{.pool_delay = 90ms,
                                  .lowest_rtt = 90ms + queue + inbound_delay,
                                  .has_shorter_return = inbound_delay < 90ms};
      EXPECT_GE(record_round_trip(clock, now, 90ms + queue, inbound_delay, baseline), 90ms);
    }
  }
}

TEST(ClockOffsetQueueTest, QueueThatNoDirectAnswerHasMetLowersNoOffset) {
  ClockOffset clock(TimePoint(9s));
  const PathBaseline baseline{.pool_delay = 62ms, .is_direct = true};
  record_round_trip(clock, TimePoint(10s), 60ms, 60ms, baseline);
  clock.set_link_excess(std::nullopt, LinkExcess{.forward_delay = 300ms});
  EXPECT_GE(record_round_trip(clock, TimePoint(11s), 60ms, 60ms, baseline), 90ms);
}

TEST(ClockOffsetQueueTest, QueueOnOtherLinksLowersNoOffset) {
  ClockOffset clock(TimePoint(9s));
  record_round_trip(clock, TimePoint(10s), 70ms, 70ms, {.pool_delay = 90ms, .is_direct = true});
  const TimePoint time(11s);
  const PeerTime answer_time =
      clock.record_inbound(ClockOffset::make_timestamp(time), time + 160ms, /*route_key=*/0x111);
  clock.set_link_excess(std::nullopt, LinkExcess{.forward_delay = 80ms});
  clock.record_outbound(time - 80ms, answer_time, {.pool_delay = 80ms});
  EXPECT_LE(clock.get_deadline_margin(), 20ms);
}

TEST(ClockOffsetQueueTest, EqualExcessInBothDirectionsCostsNoFrameOnADirectPath) {
  Listener listener;
  Route route = make_direct_route(40ms, LinkExcess{80ms, 80ms});
  route.get_outbound_delay = route.get_inbound_delay;
  listener.receive_frames(1s, route);
  EXPECT_EQ(listener.receive_frames(10s, route).dropped_count, 0);
}

TEST(ClockOffsetQueueTest, DelayThatALinkHasGainedIsTrustedWithinASecond) {
  for (const Duration inbound_excess : {0ms, 33ms}) {
    Listener listener;
    const Route route{make_constant(84ms), make_constant(51ms + inbound_excess), 53ms,
                      /*has_common_relay=*/true, LinkExcess{inbound_excess, 33ms}};
    listener.receive_frames(1s, route);
    EXPECT_EQ(listener.receive_frames(10s, route).dropped_count, 0);
  }
}

TEST(ClockOffsetQueueTest, OutdatedLinkExcessMakesNoFrameLate) {
  // The link measured 35 ms more in both directions before the inbound queue took its place.
  Listener listener;
  const Route moved{make_constant(51ms), make_constant(121ms), 53ms, /*has_common_relay=*/true,
                    LinkExcess{35ms, 35ms, /*age=*/1h}};
  EXPECT_EQ(listener.receive_frames(10s, moved).late_count, 0);
  // It measured 70 ms in both directions, and the outbound queue has drained since.
  Listener other_listener;
  const Route drained{make_constant(51ms), make_constant(121ms), 53ms, /*has_common_relay=*/true,
                      LinkExcess{70ms, 70ms}};
  EXPECT_EQ(other_listener.receive_frames(10s, drained).late_count, 0);
}

TEST(ClockOffsetQueueTest, QueueThatReplacesASlowerRouteMakesNoFrameLate) {
  Listener listener;
  listener.receive_frames(3s, make_symmetric_route(51ms, 53ms));
  listener.receive_frames(21s, make_symmetric_route(86ms, 88ms));
  const Route route{make_constant(51ms), make_constant(121ms), 88ms};
  EXPECT_EQ(listener.receive_frames(30s, route).late_count, 0);
}

TEST(ClockOffsetQueueTest, RouteThatBecomesSlowerThanItsPoolDelayLosesNoFrame) {
  for (const std::int64_t drift_ppm : {-200, 0, 200}) {
    Listener listener(drift_ppm);
    listener.receive_frames(4s, make_symmetric_route(20ms, 20ms));
    // The worst drift costs up to 25 ms more of margin.
    const Duration delay = drift_ppm < 0 ? 60ms : 70ms;
    EXPECT_EQ(listener.receive_frames(3600s, make_symmetric_route(delay, 20ms)).dropped_count, 0)
        << drift_ppm;
  }
}

TEST(ClockOffsetQueueTest, DroppedFramesReplaceARoundTripThatMetAStall) {
  Listener listener;
  listener.receive_frames(kFrameInterval, {make_constant(330ms), make_constant(75ms), 100ms});
  listener.receive_frames(700ms, make_symmetric_route(75ms, 100ms));
  EXPECT_EQ(listener.receive_frames(5s, make_symmetric_route(75ms, 100ms)).dropped_count, 0);
}

TEST(ClockOffsetQueueTest, FramesThatAQueueMadeLateCostAtMostTwoRoundTripsPerSecond) {
  Listener listener;
  listener.receive_frames(5s, make_symmetric_route(40ms, 42ms));
  const Route route{make_constant(40ms), make_oscillation(150ms, 300ms), 42ms};
  EXPECT_LE(listener.receive_frames(30s, route).round_trip_count, 60);
}

TEST(ClockOffsetQueueTest, RecoversFromAStepWithinOneSecond) {
  for (const bool has_faster_path_before : {false, true}) {
    for (const Duration step : {-5000ms, -150ms, -60ms, -25ms, 25ms, 60ms, 150ms, 5000ms}) {
      SCOPED_TRACE(testing::Message() << step / 1ms << " ms, " << has_faster_path_before);
      Listener listener;
      if (has_faster_path_before) listener.receive_frames(3s, make_symmetric_route(5ms, 45ms));
      listener.change_path();
      const Route route = make_symmetric_route(80ms, 82ms);
      listener.receive_frames(6s, route);
      listener.step_peer_clock(step);
      listener.receive_frames(1s, route);
      EXPECT_EQ(listener.receive_frames(1s, route).dropped_count, 0);
      const Route queued{make_constant(80ms), make_oscillation(80ms, 180ms), 82ms};
      EXPECT_EQ(listener.receive_frames(2s, queued).late_count, 0);
    }
  }
}

}  // namespace
}  // namespace roamlink
