#include "clock/device_clock.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

/// One link's round trips to servers whose clocks have the same offset.
struct ServerProbe {
  TimePoint now{1000s};
  Duration offset = 77s;
  std::int64_t drift_ppm = 0;
  std::optional<Duration> max_error;
  DeviceClock clock;

  LinkDelays exchange_packets(Duration uplink_delay, Duration downlink_delay,
                              ServerId server = {}) {
    const TimePoint send_time = now;
    const Duration time = (now + uplink_delay).time_since_epoch();
    now += uplink_delay + downlink_delay;
    return clock
        .add_sample(server, 0, send_time, {time + offset + time / 1'000'000 * drift_ppm, max_error},
                    now)
        .value();
  }

  /// Has a round trip every 4 s for `duration`, and returns the last one's result.
  LinkDelays repeat_exchange(Duration duration, Duration uplink_delay, Duration downlink_delay) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 4s)
      exchange_packets(uplink_delay, downlink_delay);
    return exchange_packets(uplink_delay, downlink_delay);
  }

  [[nodiscard]] std::vector<ClockSource> list_sources() const {
    std::vector<ClockSource> sources;
    for (const DeviceClock::Offset& each : clock.get_offsets(now)) sources.push_back(each.source);
    return sources;
  }
};

void expect_near(Duration actual, Duration expected, Duration tolerance = 10ms) {
  EXPECT_NEAR(to_milliseconds(actual), to_milliseconds(expected), to_milliseconds(tolerance));
}

TEST(DeviceClockTest, FollowsARouteThatIsSlowerInBothDirections) {
  ServerProbe probe;
  probe.repeat_exchange(8s, 25ms, 25ms);
  EXPECT_EQ(probe.repeat_exchange(4s, 60ms, 60ms).base_rtt.value_or(0ms), 0ms);
  expect_near(probe.repeat_exchange(12s, 60ms, 60ms).base_rtt.value_or(0ms), 120ms);
  EXPECT_LE(probe.exchange_packets(25ms, 25ms).base_rtt.value_or(0ms), 51ms);
}

TEST(DeviceClockTest, TakesARiseBackWhenAQueueReplacesTheSlowerRoute) {
  ServerProbe probe;
  probe.repeat_exchange(8s, 25ms, 25ms);
  probe.repeat_exchange(20s, 60ms, 60ms);
  EXPECT_LE(probe.exchange_packets(95ms, 25ms).base_rtt.value_or(0ms), 51ms);
}

TEST(DeviceClockTest, SlightlySlowerRouteBehindAQueueKeepsTheOffset) {
  ServerProbe probe;
  probe.repeat_exchange(8s, 25ms, 25ms);
  probe.repeat_exchange(20s, 300ms, 37ms);
  EXPECT_LE(probe.clock.get_offsets(probe.now).at(0).estimate.likely.get_width(), 15ms);
}

TEST(DeviceClockTest, QueueInOneDirectionIsNoSlowerRoute) {
  for (const std::int64_t drift_ppm : {-200, 0, 200}) {
    ServerProbe probe{.drift_ppm = drift_ppm};
    probe.repeat_exchange(8s, 25ms, 25ms);
    EXPECT_EQ(probe.repeat_exchange(1h, 125ms, 25ms).base_rtt.value_or(0ms), 0ms) << drift_ppm;
  }
}

TEST(DeviceClockTest, DividesAQueueBetweenTheDirections) {
  ServerProbe probe;
  probe.exchange_packets(25ms, 25ms);
  const LinkDelays delays = probe.exchange_packets(105ms, 45ms);
  expect_near(delays.asymmetry.max_uplink_excess, 60ms, 1ms);
  expect_near(delays.min_downlink_queue, 20ms, 1ms);
  expect_near(delays.asymmetry.max_downlink_excess, 0ms, 1ms);
}

TEST(DeviceClockTest, LongQueueOnTheWayBackCancelsNoUplinkQueue) {
  ServerProbe probe;
  probe.repeat_exchange(8s, 25ms, 25ms);
  expect_near(probe.exchange_packets(85ms, 85ms).asymmetry.max_uplink_excess, 60ms, 2ms);
}

TEST(DeviceClockTest, QueueHasNoKnownDirectionAfterAStepOrASuspend) {
  for (const bool is_suspend : {false, true}) {
    ServerProbe probe;
    probe.repeat_exchange(8s, 25ms, 25ms);
    probe.offset += is_suspend ? 100ms : 9s;
    if (is_suspend) probe.clock.handle_discontinuity(probe.now);
    const LinkDelays delays = probe.exchange_packets(25ms, 125ms);
    expect_near(delays.asymmetry.max_uplink_excess, 100ms, 1ms);
    expect_near(delays.asymmetry.max_downlink_excess, 100ms, 1ms);
    expect_near(delays.min_downlink_queue, 0ms, 1ms);
  }
}

TEST(DeviceClockTest, KeepsASlowerRouteAcrossAStepOrASuspend) {
  for (const bool is_suspend : {false, true}) {
    ServerProbe probe;
    probe.repeat_exchange(8s, 25ms, 25ms);
    probe.repeat_exchange(20s, 60ms, 60ms);
    probe.offset += is_suspend ? 30ms : 9s;
    if (is_suspend) probe.clock.handle_discontinuity(probe.now);
    expect_near(probe.repeat_exchange(20s, 60ms, 60ms).base_rtt.value_or(0ms), 120ms);
  }
}

TEST(DeviceClockTest, IgnoresARoundTripThatSpansADiscontinuity) {
  DeviceClock clock;
  clock.handle_discontinuity(TimePoint(10s));
  EXPECT_EQ(clock.add_sample({}, 0, TimePoint(9s), {5s}, TimePoint(11s)), std::nullopt);
  EXPECT_TRUE(clock.get_offsets(TimePoint(11s)).empty());
}

TEST(DeviceClockTest, PoolTimeNeedsTwoServersWithErrorBounds) {
  ServerProbe probe{.max_error = 1ms};
  probe.exchange_packets(25ms, 25ms, ServerId{1});
  EXPECT_EQ(probe.list_sources(), std::vector{make_clock_source(ServerId{1})});
  probe.exchange_packets(25ms, 25ms, ServerId{2});
  EXPECT_EQ(probe.list_sources(), std::vector{ClockSource::kPool});
  probe.max_error.reset();
  probe.exchange_packets(25ms, 25ms, ServerId{3});
  EXPECT_EQ(probe.list_sources(),
            (std::vector{ClockSource::kPool, make_clock_source(ServerId{3})}));
}

TEST(DeviceClockTest, RefusesAReferenceThatSynchronizedServersContradict) {
  ServerProbe probe{.max_error = 1ms};
  for (const ServerId server : {ServerId{1}, ServerId{2}})
    probe.exchange_packets(25ms, 25ms, server);
  const Duration utc_time = probe.now.time_since_epoch() + probe.offset;
  EXPECT_TRUE(probe.clock.set_reference(utc_time + 20ms, 2ms, probe.now));
  EXPECT_EQ(probe.clock.get_reference_error(probe.now + 10s), 3ms);
  EXPECT_FALSE(probe.clock.set_reference(utc_time + 40ms, 2ms, probe.now));
  EXPECT_EQ(probe.clock.get_reference_error(probe.now), std::nullopt);
  EXPECT_EQ(probe.clock.get_reference_conflict_count(), 1U);
}

TEST(DeviceClockTest, SuspendDiscardsTheReference) {
  DeviceClock clock;
  ASSERT_TRUE(clock.set_reference(5s, 1ms, TimePoint(10s)));
  clock.handle_discontinuity(TimePoint(11s));
  EXPECT_EQ(clock.get_reference_error(TimePoint(11s)), std::nullopt);
}

}  // namespace
}  // namespace roamlink
