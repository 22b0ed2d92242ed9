#include "path/link_budget.h"

#include <gtest/gtest.h>

#include <array>
#include <span>

#include "call_core_v1/simulated_path.h"
#include "path/overload_detector.h"

namespace roamlink::test {
namespace {

TEST(LinkBudgetTest, QueueLowersTheShareOncePerRoundTrip) {
  SimulatedPath path;
  path.add_packets(1s);
  EXPECT_EQ(path.get_share(), kFullShare);
  path.add_packets(100ms, 4ms, 2ms);
  EXPECT_NEAR(path.get_share(), 0.78, 0.01);
  EXPECT_LE(path.budget.get_spare_time(), path.now);
  path.add_packets(400ms, 14ms, 2ms);
  EXPECT_TRUE(path.budget.limits_voice(path.now));
  EXPECT_GT(path.budget.get_spare_time(), path.now + 5s);
}

TEST(LinkBudgetTest, ReturnsToTheMaximumBitrateWithinFiveSeconds) {
  SimulatedPath path;
  path.add_packets(1s);
  path.add_packets(600ms, 2ms, 2ms);
  path.add_packets(200ms, 60ms, -6ms);
  EXPECT_LT(allocate_bitrate(path.get_share(), 8000, 32000), 9000U);
  path.add_packets(4800ms);
  EXPECT_EQ(allocate_bitrate(path.get_share(), 8000, 32000), 32000U);
}

TEST(LinkBudgetTest, RestartsOncePerMove) {
  SimulatedPath path;
  path.add_packets(1s);
  const TimePoint move_time = path.now;
  path.budget.restart(move_time, path.now);
  EXPECT_EQ(path.get_share(), kMinimumBitrateShare);
  EXPECT_FALSE(path.budget.limits_voice(path.now));
  path.add_packets(4500ms);
  path.budget.restart(move_time, path.now);
  EXPECT_GE(path.get_share(), kMaximumBitrateShare);
}

TEST(LinkBudgetTest, SlowerRouteUndoesItsReduction) {
  SimulatedPath path;
  path.add_packets(1s);
  path.add_packets(1s, 20ms);
  EXPECT_LT(path.get_share(), kMaximumBitrateShare);
  EXPECT_EQ(get_admission_ratio(path.get_share()), 1);
  path.add_packets(500ms, 20ms);
  EXPECT_EQ(path.get_share(), kFullShare);
}

TEST(LinkBudgetTest, JitterOnASlowerRouteRefusesNothing) {
  SimulatedPath path;
  path.add_packets(1s);
  path.budget.restart(path.now, path.now);
  for (int index = 0; index < 20; ++index) {
    path.add_packets(100ms, 35ms + index % 3 * 4500us);
    ASSERT_EQ(get_admission_ratio(path.get_share()), 1) << "interval " << index;
  }
}

TEST(LinkBudgetTest, RefusesOnlyForAQueueThatKeepsGrowingAtTheMinimumBitrate) {
  SimulatedPath path;
  path.add_packets(1s);
  path.add_packets(400ms, 3ms, 3ms);
  EXPECT_EQ(get_admission_ratio(path.get_share()), 1);
  path.add_packets(1s, 63ms, 3ms);
  EXPECT_LT(get_admission_ratio(path.get_share()), 0.5);
}

TEST(LinkBudgetTest, OnePeersQueueSparesTheOtherPeers) {
  LocalBudget local_budget;
  SimulatedPath slow_path{.peer = DeviceId{1}, .local_budget = &local_budget};
  SimulatedPath other_path{.peer = DeviceId{2}, .local_budget = &local_budget};
  for (int index = 0; index < 100; ++index) {
    other_path.add_packet({});
    slow_path.add_packet(std::max(index - 50, 0) * 2ms);
  }
  EXPECT_LE(slow_path.get_share(), kMinimumBitrateShare * 1.05);
  EXPECT_EQ(other_path.get_share(), kFullShare);
}

TEST(LinkBudgetTest, QueueToEveryTalkingPeerLimitsTheNextTalkspurt) {
  LocalBudget local_budget;
  SimulatedPath path{.local_budget = &local_budget};
  path.add_packets(1s);
  path.add_packets(500ms, 2ms, 2ms);
  LinkBudget silent_budget;
  EXPECT_LT((PathBudgets{silent_budget, &local_budget}.get_share(path.now + 1s)), 0.5);
}

TEST(LinkBudgetTest, QueueToOnePeerStopsLimitingAPeerThatMeetsNone) {
  LocalBudget local_budget;
  SimulatedPath slow_path{.peer = DeviceId{1}, .local_budget = &local_budget};
  SimulatedPath other_path{.peer = DeviceId{2}, .local_budget = &local_budget};
  slow_path.add_packets(1s);
  for (int talkspurt = 0; talkspurt < 3; ++talkspurt) {
    slow_path.add_packets(500ms, 2ms, 2ms);
    slow_path.add_packets(500ms, 50ms, -2ms);
    other_path.send_time = other_path.now = slow_path.now;
    EXPECT_EQ(other_path.get_share() == kFullShare, talkspurt > 0);
    other_path.add_packets(100ms);
    EXPECT_EQ(other_path.get_share(), kFullShare);
    slow_path.send_time = other_path.now + 300ms;
  }
}

TEST(LinkBudgetTest, OneCheckOfASilentPeerDoesNotRestoreTheShareOfTheLink) {
  LocalBudget local_budget;
  SimulatedPath talking_path{.peer = DeviceId{1}, .local_budget = &local_budget};
  SimulatedPath silent_path{.peer = DeviceId{2}, .local_budget = &local_budget};
  talking_path.add_packets(1s);
  talking_path.add_packets(500ms, 2ms, 2ms);
  talking_path.add_packets(500ms, 50ms, -2ms);
  silent_path.send_time = silent_path.now = talking_path.now;
  silent_path.add_packet({});
  EXPECT_FALSE(local_budget.is_slow_peer(talking_path.peer, silent_path.now));
  EXPECT_LT(silent_path.get_share(), 0.5);
}

TEST(LinkBudgetTest, RefusesShortTalkspurtsToSeveralPeersBehindOneQueue) {
  LocalBudget local_budget;
  std::array<SimulatedPath, 6> paths;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    paths[index].peer = DeviceId{index + 1};
    paths[index].local_budget = &local_budget;
    paths[index].add_packets(1s);
  }
  TimePoint time = paths[0].now;
  for (SimulatedPath& path : std::span(paths).first(5)) {
    path.send_time = time;
    path.add_packets(1s, 200ms);
    time = path.send_time + 250ms;
  }
  paths[5].now = time;
  EXPECT_LT(get_admission_ratio(paths[5].get_share()), 0.5);
}

/// Returns the admission ratio after 4 s in a full queue that drops one packet in `loss_period`.
float measure_admission_in_full_queue(Duration queue_delay, int loss_period, Duration delay_limit) {
  SimulatedPath path{.delay_limit = delay_limit};
  path.add_packets(1s);
  for (int index = 1; index <= 200; ++index) {
    if (index % loss_period == 0) path.estimate.add_loss_sample(true);
    path.add_packet(queue_delay);
  }
  return get_admission_ratio(path.get_share());
}

TEST(LinkBudgetTest, RefusesForAFullQueueThatALongDeadlineTolerates) {
  EXPECT_LT(measure_admission_in_full_queue(300ms, 20, 584ms), 0.5);
}

TEST(LinkBudgetTest, RefusesForAShortQueueOnlyIfItDropsManyPackets) {
  EXPECT_LT(measure_admission_in_full_queue(25ms, 2, 94ms), 0.5);
  EXPECT_EQ(measure_admission_in_full_queue(25ms, 20, 94ms), 1);
}

/// Returns the mean share over 20 s in which packets are lost with `get_loss_ratio(share)`.
template <typename LossFunction>
float measure_mean_share(const LossFunction& get_loss_ratio) {
  constexpr int kPacketCount = 1000;
  SimulatedPath path;
  float loss_credit = 0;
  float share_sum = 0;
  for (int index = 0; index < kPacketCount; ++index) {
    share_sum += path.get_share();
    loss_credit += get_loss_ratio(path.get_share());
    if (loss_credit < 1) {
      path.add_packet({});
      continue;
    }
    loss_credit -= 1;
    path.send_time += 20ms;
    path.estimate.add_loss_sample(true);
  }
  return share_sum / kPacketCount;
}

TEST(LinkBudgetTest, YieldsToAPolicerButNotToRandomLoss) {
  EXPECT_LT(measure_mean_share([](float share) { return std::max(1 - 0.55F / share, 0.F); }), 0.65);
  EXPECT_GT(measure_mean_share([](float /*share*/) { return 0.2F; }), 0.9);
}

TEST(OverloadDetectorTest, ReportsTheOutboundQueueUntilItMayHaveDrained) {
  const TimePoint start{10s};
  OverloadDetector detector;
  detector.record_round_trip({}, 300ms, start, 200ms);
  EXPECT_EQ(detector.get_queue_delay(start), 0ms);
  detector.record_round_trip({}, 300ms, start + 100ms, 200ms);
  EXPECT_EQ(detector.get_queue_delay(start + 150ms), 150ms);
  EXPECT_EQ(detector.get_queue_delay(start + 400ms), 0ms);
  detector.record_round_trip({}, 300ms, start + 400ms, 0ms);
  EXPECT_EQ(detector.get_queue_delay(start + 400ms), 0ms);
}

TEST(OverloadDetectorTest, NeedsTwoSeparateLateAnswersAndEndsWithATimelyOne) {
  OverloadDetector detector;
  const TimePoint start_time{100s};
  detector.record_round_trip(DeviceId{1}, 200ms, start_time);
  detector.record_round_trip(DeviceId{1}, 180ms, start_time + 1ms);
  EXPECT_FALSE(detector.is_overloaded(start_time + 1ms));
  detector.record_round_trip(DeviceId{1}, 200ms, start_time + 100ms);
  EXPECT_TRUE(detector.is_overloaded(start_time + 1s));
  EXPECT_FALSE(detector.is_overloaded(start_time + 4s));
  detector.record_round_trip(DeviceId{1}, 5ms, start_time + 200ms);
  EXPECT_FALSE(detector.is_overloaded(start_time + 200ms));
}

}  // namespace
}  // namespace roamlink::test
