// Whether a listener delivers late frames or drops timely ones, for each kind of pool.

#include <gtest/gtest.h>

#include "clock/call_model.h"

namespace roamlink {
namespace {

std::string get_pool_name(const testing::TestParamInfo<PoolKind>& info) {
  return std::array{"CommonServers", "Synchronized", "Unrelated", "Absent"}.at(
      to_underlying(info.param));
}

/// Holds with any servers, or none.
class DeadlineTest : public testing::TestWithParam<PoolKind> {};
/// Holds if each phone has servers.
class PoolDeadlineTest : public testing::TestWithParam<PoolKind> {};
/// Holds if the phones have measured a common clock.
class CommonClockTest : public testing::TestWithParam<PoolKind> {};

INSTANTIATE_TEST_SUITE_P(Pools, DeadlineTest,
                         testing::Values(PoolKind::kCommonServers, PoolKind::kSynchronized,
                                         PoolKind::kUnrelated, PoolKind::kAbsent),
                         get_pool_name);
INSTANTIATE_TEST_SUITE_P(Pools, PoolDeadlineTest,
                         testing::Values(PoolKind::kCommonServers, PoolKind::kSynchronized,
                                         PoolKind::kUnrelated),
                         get_pool_name);
INSTANTIATE_TEST_SUITE_P(Pools, CommonClockTest,
                         testing::Values(PoolKind::kCommonServers, PoolKind::kSynchronized),
                         get_pool_name);

constexpr std::array<std::int64_t, 3> kDriftsPpm{-100, 0, 100};

/// Returns a model whose phones drift in opposite directions, and have been idle for a minute.
std::unique_ptr<CallModel> make_idle_model(PoolKind pool_kind, Duration link_delay = 25ms,
                                           std::int64_t drift_ppm = 0) {
  auto model = std::make_unique<CallModel>(pool_kind);
  model->speaker.drift_ppm = drift_ppm;
  model->listener.drift_ppm = -drift_ppm;
  model->speaker.link_delay = model->listener.link_delay = link_delay;
  model->run_idle(60s);
  return model;
}

/// Expects that no frame is late while the speaker's queue takes frames across the deadline.
void expect_no_late_frame(CallModel& model, Duration duration = 4s) {
  model.speaker.uplink_queue = make_oscillating_queue(0ms, 150ms);
  EXPECT_EQ(model.run_call(duration).late_count, 0);
}

TEST_P(DeadlineTest, SlowPathLosesNoFrameInAnHourOfDrift) {
  for (const std::int64_t drift_ppm : kDriftsPpm) {
    const auto model = make_idle_model(GetParam(), 40ms, drift_ppm);
    model->run_call(1s);
    const FrameCounts counts = model->run_call(1h);
    EXPECT_EQ(counts.dropped_count, 0) << drift_ppm;
    EXPECT_LE(counts.round_trip_count, 1000) << drift_ppm;  // 900 need no request.
    expect_no_late_frame(*model);
  }
}

TEST_P(DeadlineTest, MarginIsSmallOnAFastPathAndBoundedOnASlowOne) {
  for (const auto& [delay, max_margin] : {std::pair{0ms, 7ms}, std::pair{150ms, 20ms}}) {
    const auto model = make_idle_model(GetParam(), delay);
    model->run_call(30s);
    EXPECT_LE(model->get_peer_clock().get_deadline_margin(), max_margin);
    EXPECT_LE(model->get_peer_clock().get_peer_margin(), 16ms);
  }
}

TEST_P(DeadlineTest, FrameIsLateByAtMostHalfOfTheAsymmetryBeyond30Ms) {
  for (const Duration asymmetry : {25ms, 40ms, 70ms}) {
    CallModel model(GetParam());
    model.speaker.link_delay = model.listener.link_delay = 10ms;
    model.speaker.uplink_queue = make_constant_queue(asymmetry);
    model.run_idle(60s);
    model.run_call(20s);
    model.speaker.uplink_queue = make_oscillating_queue(asymmetry, 150ms);
    EXPECT_LE(model.run_call(10s).max_lateness, std::max<Duration>((asymmetry - 30ms) / 2, {}));
  }
}

TEST_P(DeadlineTest, InboundQueueOfTenMinutesMakesNoFrameLate) {
  for (const std::int64_t drift_ppm : kDriftsPpm) {
    for (const QueueFunction& queue :
         {make_oscillating_queue(50ms, 120ms), make_constant_queue(70ms)}) {
      const auto model = make_idle_model(GetParam(), 20ms, drift_ppm);
      model->run_call(5s);
      model->speaker.uplink_queue = queue;
      EXPECT_EQ(model->run_call(600s).late_count, 0) << drift_ppm;
      model->speaker.remove_queues();
      EXPECT_EQ(model->run_call(5s).dropped_count, 0) << drift_ppm;
    }
  }
}

TEST_P(DeadlineTest, OutboundQueueCostsNoFrame) {
  for (const bool is_direct : {false, true}) {
    const auto model = std::make_unique<CallModel>(GetParam());
    model->is_direct = is_direct;
    model->pool_distance = 12ms;
    model->run_idle(60s);
    model->run_call(5s);
    model->listener.uplink_queue = make_constant_queue(160ms);
    EXPECT_EQ(model->run_call(30s).dropped_count, 0);
  }
}

TEST_P(DeadlineTest, QueueAfterASatellitePeriodMakesNoFrameLate) {
  const auto model = make_idle_model(GetParam(), 22ms);
  model->run_call(5s);
  model->speaker.replace_link(600ms);
  model->run_call(60s);
  model->speaker.replace_link(22ms);
  model->speaker.uplink_queue = make_oscillating_queue(55ms, 105ms);
  EXPECT_EQ(model->run_call(20s).late_count, 0);
}

TEST_P(DeadlineTest, NewLinkWithAConstantQueueMakesNoFrameLate) {
  for (const std::int64_t drift_ppm : kDriftsPpm) {
    const auto model = make_idle_model(GetParam(), 20ms, drift_ppm);
    model->run_call(5s);
    model->speaker.replace_link(20ms);
    model->speaker.uplink_queue = make_constant_queue(80ms);
    EXPECT_EQ(model->run_call(1h).late_count, 0) << drift_ppm;
  }
}

TEST_P(DeadlineTest, SlowPathLosesNoFrameAfterAFailoverDespiteDrift) {
  for (const std::int64_t drift_ppm : kDriftsPpm) {
    const auto model = make_idle_model(GetParam(), 2ms, drift_ppm);
    model->run_call(5s);
    model->speaker.replace_link(40ms);
    model->listener.replace_link(40ms);
    EXPECT_EQ(model->run_call(600s).dropped_count, 0) << drift_ppm;
  }
}

TEST_P(DeadlineTest, FasterRouteIsNoClockStep) {
  const auto model = make_idle_model(GetParam(), 38ms);
  model->run_call(5s);
  model->speaker.replace_link(2ms);
  EXPECT_EQ(model->run_call(CallModel::kFrameInterval).dropped_count, 0);
  model->speaker.replace_link(38ms);
  EXPECT_EQ(model->run_call(10s).dropped_count, 0);
}

TEST_P(DeadlineTest, RouteThatBecomesSlowerLosesNoFrame) {
  for (const std::int64_t drift_ppm : kDriftsPpm) {
    for (const bool is_link_slower : {false, true}) {
      const auto model = make_idle_model(GetParam(), 10ms, drift_ppm);
      model->run_call(4s);
      (is_link_slower ? model->speaker.link_delay : model->core_delay) += 50ms;
      EXPECT_EQ(model->run_call(1h).dropped_count, 0) << drift_ppm << " " << is_link_slower;
    }
  }
}

TEST_P(DeadlineTest, QueueThatReplacesASlowerRouteMakesNoFrameLate) {
  const auto model = make_idle_model(GetParam());
  model->run_call(3s);
  model->speaker.link_delay += 35ms;
  model->run_call(21s);
  model->speaker.link_delay -= 35ms;
  model->speaker.uplink_queue = make_constant_queue(70ms);
  EXPECT_EQ(model->run_call(600s).late_count, 0);
}

TEST_P(DeadlineTest, QueueThatChangesItsDirectionMakesNoFrameLate) {
  const auto model = make_idle_model(GetParam());
  model->run_call(1s);
  model->listener.uplink_queue = make_constant_queue(90ms);
  model->run_call(20s);
  std::swap(model->listener.uplink_queue, model->listener.downlink_queue);
  EXPECT_EQ(model->run_call(20s).late_count, 0);
}

TEST_P(DeadlineTest, DroppedFramesReplaceARoundTripThatMetAStall) {
  CallModel model(GetParam());
  model.speaker.link_delay = model.listener.link_delay = 37ms;
  model.listener.uplink_queue = make_constant_queue(255ms);
  model.run_call(CallModel::kFrameInterval);
  model.listener.remove_queues();
  model.run_call(1s);
  EXPECT_EQ(model.run_call(5s).dropped_count, 0);
}

TEST_P(DeadlineTest, FramesThatAQueueMadeLateCostAtMostTwoRoundTripsPerSecond) {
  const auto model = make_idle_model(GetParam());
  model->run_call(5s);
  model->speaker.uplink_queue = make_oscillating_queue(110ms, 260ms);
  EXPECT_LE(model->run_call(30s).round_trip_count, 60);
}

TEST_P(DeadlineTest, RecoversFromAHiddenStepWithinOneSecond) {
  for (const bool has_faster_path_before : {false, true}) {
    for (const bool is_listener : {false, true}) {
      for (const Duration step : {-5000ms, -150ms, -60ms, -25ms, 25ms, 60ms, 150ms, 5000ms}) {
        SCOPED_TRACE(testing::Message()
                     << step / 1ms << " ms, " << has_faster_path_before << ", " << is_listener);
        const auto model = make_idle_model(GetParam(), has_faster_path_before ? 2ms : 39ms);
        model->run_call(3s);
        for (ModelPhone* phone : {&model->speaker, &model->listener}) phone->replace_link(39ms);
        model->run_call(10s);
        (is_listener ? model->listener : model->speaker).offset += step;
        model->run_call(1s);
        EXPECT_EQ(model->run_call(1s).dropped_count, 0);
        expect_no_late_frame(*model, 12s);
      }
    }
  }
}

TEST_P(DeadlineTest, HiddenStepAtAChangeOfLinksMakesNoFrameLate) {
  for (const auto& [old_delay, new_delay, step] :
       {std::tuple{2ms, 35ms, 50ms}, std::tuple{27ms, 36ms, 50ms}, std::tuple{30ms, 40ms, 30ms},
        std::tuple{5ms, 26ms, 52ms}}) {
    const auto model = make_idle_model(GetParam(), old_delay);
    model->run_call(5s);
    model->speaker.offset += step;
    for (ModelPhone* phone : {&model->speaker, &model->listener}) phone->replace_link(new_delay);
    model->run_call(1s);
    SCOPED_TRACE(testing::Message() << old_delay / 1ms << " to " << new_delay / 1ms << " ms");
    expect_no_late_frame(*model, 12s);
  }
}

/// Returns a model in a call whose frames carry their submit times, with a round trip every 6 s.
std::unique_ptr<CallModel> make_sparse_call(PoolKind pool_kind, std::int64_t drift_ppm = 0) {
  auto model = make_idle_model(pool_kind, 30ms, drift_ppm);
  model->round_trip_interval = 6s;
  model->max_frame_wait = 20ms;
  model->run_call(13s);
  return model;
}

TEST_P(DeadlineTest, SubmitTimesAndRareRoundTripsCostNoFrameAndMakeNoneLate) {
  for (const std::int64_t drift_ppm : kDriftsPpm) {
    const auto model = make_sparse_call(GetParam(), drift_ppm);
    for (const Duration link_delay : {30ms, 2ms, 30ms}) {
      model->speaker.replace_link(link_delay);
      const FrameCounts counts = model->run_call(10min);
      EXPECT_EQ(counts.dropped_count, 0) << drift_ppm << " " << link_delay / 1ms;
      EXPECT_LE(counts.round_trip_count, 110) << drift_ppm;  // 100 need no request.
    }
    expect_no_late_frame(*model, 10min);
  }
}

TEST_P(DeadlineTest, RecoversFromAHiddenStepWithSubmitTimesAndRareRoundTrips) {
  for (const Duration step : {-5000ms, -150ms, -60ms, -25ms, 25ms, 60ms, 150ms, 5000ms}) {
    SCOPED_TRACE(testing::Message() << step / 1ms << " ms");
    const auto model = make_sparse_call(GetParam());
    model->speaker.offset += step;
    model->run_call(1s);
    EXPECT_EQ(model->run_call(1s).dropped_count, 0);
    expect_no_late_frame(*model, 12s);
  }
}

TEST_P(DeadlineTest, SuspendCostsOneRoundTrip) {
  for (const bool is_listener : {false, true}) {
    const auto model = make_idle_model(GetParam(), 38ms);
    model->run_call(5s);
    model->suspend_phone(is_listener ? model->listener : model->speaker, -50ms);
    EXPECT_LE(model->run_call(10s).dropped_count, 10);
  }
}

TEST_P(DeadlineTest, SuspendRevealsAStepThatAQueueHides) {
  const auto model = make_idle_model(GetParam(), 20ms);
  model->run_call(5s);
  model->suspend_phone(model->speaker, 100ms);
  model->speaker.uplink_queue = make_constant_queue(90ms);
  EXPECT_EQ(model->run_call(20s).late_count, 0);
}

TEST_P(DeadlineTest, ReferencesAtBothEndsMakeTheDeadlineExactOnAnyRoute) {
  for (const Duration uplink_excess : {0ms, 55ms, 70ms, 200ms}) {
    for (const Duration return_excess : {0ms, 110ms, 200ms}) {
      CallModel model(GetParam());
      model.speaker.link_delay = model.listener.link_delay = 22ms;
      model.speaker.reference_error = 900us;
      model.listener.reference_error = -900us;
      model.speaker.uplink_queue = make_constant_queue(uplink_excess);
      model.listener.uplink_queue = make_constant_queue(return_excess);
      const FrameCounts counts = model.run_call(30s);
      EXPECT_EQ(counts.late_count, 0);
      if (uplink_excess <= 40ms) {
        EXPECT_EQ(counts.dropped_count, 0);
      }
      EXPECT_LE(model.get_peer_clock().get_deadline_margin(), 10ms);
    }
  }
}

TEST_P(DeadlineTest, HonestReferencesMakeNoFrameLateWithAnyErrorBoundAndDelays) {
  SeededRandom random(9);
  const auto draw_duration = [&](Duration max) {
    return max * static_cast<int>(random() % 101) / 100;
  };
  for (const Duration max_error : {1ms, 10ms, 25ms, 50ms, 1000ms}) {
    for (int run = 0; run < 20; ++run) {
      CallModel model(GetParam());
      model.speaker.link_delay = model.listener.link_delay = draw_duration(25ms);
      for (ModelPhone* phone : {&model.speaker, &model.listener}) {
        phone->max_reference_error = max_error;
        phone->reference_error = draw_duration(2 * max_error) - max_error;
      }
      for (int phase = 0; phase < 6; ++phase) {
        model.speaker.uplink_queue = make_constant_queue(60ms + draw_duration(100ms));
        model.listener.uplink_queue = make_constant_queue(draw_duration(40ms));
        ASSERT_EQ(model.run_call(5s).late_count, 0)
            << max_error / 1ms << " " << run << " " << phase;
      }
    }
  }
}

TEST_P(DeadlineTest, DecreaseOfTheDelayKeepsTheReferences) {
  CallModel model(GetParam());
  model.speaker.link_delay = model.listener.link_delay = 3ms;
  model.speaker.reference_error = model.listener.reference_error = 0ms;
  for (const Duration queue : {135ms, 115ms}) {
    model.speaker.uplink_queue = make_constant_queue(queue);
    EXPECT_EQ(model.run_call(9s).late_count, 0) << queue / 1ms;
  }
  model.speaker.uplink_queue = make_constant_queue(88ms);
  model.run_call(300ms);
  EXPECT_EQ(model.run_call(5s).dropped_count, 0);
}

TEST_P(DeadlineTest, HiddenStepBesideReferencesMakesNoFrameLateAndIsNoConflict) {
  for (const Duration step : {40ms, 300ms}) {
    CallModel model(GetParam());
    model.speaker.reference_error = model.listener.reference_error = 0ms;
    model.run_call(9s);
    model.speaker.offset += step;
    model.run_call(20ms);
    model.speaker.uplink_queue = make_constant_queue(70ms);
    EXPECT_EQ(model.run_call(100ms).late_count, 0) << step / 1ms;
    EXPECT_EQ(model.listener.clock.get_reference_conflict_count(), 0U);
  }
}

TEST_P(DeadlineTest, ReferencesMakeMostOfTheMarginUsable) {
  for (const bool has_references : {false, true}) {
    CallModel model(GetParam());
    model.speaker.link_delay = model.listener.link_delay = 47ms;  // Frames take 96 to 100 ms.
    if (has_references) model.speaker.reference_error = model.listener.reference_error = 0ms;
    EXPECT_EQ(model.run_call(10s).dropped_count, has_references ? 0 : 500);
  }
}

TEST_P(DeadlineTest, ReferenceThatContradictsTheRoundTripsIsIgnoredAndCounted) {
  for (const Duration error : {-18s, 18s}) {
    const auto model = make_idle_model(GetParam());
    model->speaker.reference_error = error;
    model->listener.reference_error = 0ms;
    model->run_call(1s);
    EXPECT_EQ(model->run_call(20s).dropped_count, 0);
    expect_no_late_frame(*model);
    // Only synchronized servers show which of the two references is wrong.
    const ModelPhone& phone =
        GetParam() == PoolKind::kSynchronized ? model->speaker : model->listener;
    EXPECT_GT(phone.clock.get_reference_conflict_count(), 0U);
  }
}

TEST_P(PoolDeadlineTest, CallThatStartsBehindAQueueHasNoLateFrame) {
  for (const bool is_direct : {false, true}) {
    for (Duration queue = 85ms; queue < 200ms; queue += 15ms) {
      CallModel model(GetParam());
      model.speaker.link_delay = model.listener.link_delay = 15ms;
      model.is_direct = is_direct;
      model.pool_distance = is_direct ? 25ms : 1ms;
      model.run_idle(60s);
      model.speaker.uplink_queue = make_constant_queue(queue);
      EXPECT_EQ(model.run_call(120s).late_count, 0) << queue / 1ms << " " << is_direct;
    }
  }
}

TEST_P(PoolDeadlineTest, CallThatConnectsInADrainingQueueOfANewLinkHasNoLateFrame) {
  const auto model = make_idle_model(GetParam(), 20ms);
  model->speaker.replace_link(20ms);
  model->speaker.uplink_queue = make_constant_queue(300ms);
  EXPECT_EQ(model->run_call(20s).late_count, 0);
  model->speaker.uplink_queue = [start_time = model->get_time()](Duration time) {
    return std::max<Duration>(300ms - (time - start_time) / 10, {});
  };
  EXPECT_EQ(model->run_call(3s).late_count, 0);
  model->run_call(1s);
  EXPECT_EQ(model->run_call(1s).dropped_count, 0);
}

TEST_P(PoolDeadlineTest, MoveBetweenQueuedLinksMakesNoFrameLate) {
  const auto model = make_idle_model(GetParam());
  model->listener.downlink_queue = make_constant_queue(70ms);
  EXPECT_EQ(model->run_call(3s).late_count, 0);
  model->listener.replace_link(12ms);
  model->listener.downlink_queue = make_constant_queue(82ms);
  EXPECT_EQ(model->run_call(600s).late_count, 0);
}

TEST_P(PoolDeadlineTest, QueueThatHasDrainedCostsNoFrame) {
  const auto model = make_idle_model(GetParam(), 30ms);
  model->listener.downlink_queue = make_constant_queue(100ms);
  model->run_call(3s);
  model->listener.remove_queues();
  model->run_call(1s);
  EXPECT_EQ(model->run_call(5s).dropped_count, 0);
}

TEST_P(PoolDeadlineTest, DirectCallOutlastsThePool) {
  for (const std::int64_t drift_ppm : kDriftsPpm) {
    const auto model = make_idle_model(GetParam(), 40ms, drift_ppm);
    model->is_direct = true;
    model->run_call(5s);
    model->is_pool_reachable = false;
    EXPECT_EQ(model->run_call(20min).dropped_count, 0) << drift_ppm;
    expect_no_late_frame(*model);
  }
}

TEST_P(PoolDeadlineTest, OneWrongServerChangesNothing) {
  for (const Duration error : {-5000ms, -40ms, 40ms, 5000ms}) {
    const auto model = make_idle_model(GetParam(), 38ms);
    model->run_call(5s);
    model->server_errors[1] = error;
    EXPECT_EQ(model->run_call(30s).dropped_count, 0) << error / 1ms;
    expect_no_late_frame(*model);
  }
}

TEST_P(PoolDeadlineTest, ServersThatContradictTheConnectionAreIgnored) {
  const auto model = make_idle_model(GetParam(), 38ms);
  model->run_call(5s);
  model->server_errors = {1s, 1s, 1s};
  EXPECT_EQ(model->run_call(30s).dropped_count, 0);
  expect_no_late_frame(*model);
}

TEST_P(CommonClockTest, CallThatStartsOppositeToAQueueIsAudible) {
  for (const Duration queue : {90ms, 145ms, 400ms}) {
    for (const bool has_new_link : {false, true}) {
      const auto model = make_idle_model(GetParam());
      if (has_new_link) model->listener.replace_link(25ms);
      model->listener.uplink_queue = make_constant_queue(queue);
      EXPECT_EQ(model->run_call(60s).dropped_count, 0) << queue / 1ms << " " << has_new_link;
    }
  }
}

TEST_P(CommonClockTest, CallIsAudibleOppositeToAQueueOfTenMinutes) {
  for (const std::int64_t drift_ppm : kDriftsPpm) {
    const auto model = make_idle_model(GetParam(), 25ms, drift_ppm);
    model->run_idle(10min);
    model->listener.uplink_queue = make_constant_queue(90ms);
    model->run_idle(10min);
    EXPECT_EQ(model->run_call(10s).dropped_count, 0) << drift_ppm;
    expect_no_late_frame(*model);
  }
}

TEST_P(CommonClockTest, QueueThatNoLinkHasMeasuredMakesNoFrameLateOnADirectPath) {
  CallModel model(GetParam());
  model.is_direct = true;
  model.pool_distance = 25ms;
  model.run_idle(60s);
  model.run_idle(CallModel::kFrameInterval);
  model.speaker.uplink_queue = make_constant_queue(70ms);
  EXPECT_EQ(model.run_call(20s).late_count, 0);
}

TEST_P(CommonClockTest, RouteThatIsSlowerThanThePoolDelayLosesNoFrame) {
  const auto model = make_idle_model(GetParam(), 10ms);
  model->core_delay = 55ms;
  EXPECT_EQ(model->run_call(60s).dropped_count, 0);
}

}  // namespace
}  // namespace roamlink
