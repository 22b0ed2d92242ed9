#include "voice/voice_scheduler.h"

#include <gtest/gtest.h>

#include <bit>
#include <vector>

namespace roamlink {
namespace {

PathSnapshot make_path(Duration delay, bool is_independent = false) {
  return {.delay = delay,
          .unloaded_delay = delay + 2ms,
          .base_rtt = 2 * delay,
          .reply_timeout = 2 * delay + 8ms,
          .is_independent = is_independent};
}

/// Plans a frame for a primary path and one standby, followed by any paths for a recovery.
FramePlan plan_frame(const std::vector<PathSnapshot>& paths, FrameConditions conditions = {},
                     const Tuning& tuning = {}) {
  conditions.time_left = 94ms;
  conditions.paths = paths;
  conditions.standby_count = std::min<std::size_t>(paths.size() - 1, 1);
  return schedule_frame(conditions, tuning);
}

TEST(VoiceSchedulerTest, FastPathsNeedNoCopy) {
  EXPECT_EQ(plan_frame({make_path(10ms), make_path(30ms, true)}).copies.size(), 1);
}

TEST(VoiceSchedulerTest, SlowPathsCopyTheFallbackPayloadInPairs) {
  const std::vector paths{make_path(60ms), make_path(60ms, true)};
  const FramePlan plan = plan_frame(paths, {.has_fallback_payload = true});
  ASSERT_EQ(plan.copies.size(), 2);
  EXPECT_FALSE(plan.copies[0].is_small);
  EXPECT_EQ(plan.copies[1].path_index, 1);
  EXPECT_TRUE(plan.copies[1].is_small);
  EXPECT_TRUE(plan.copies[1].may_wait);
  EXPECT_FALSE(plan_frame(paths).copies.at(1).is_small);
}

TEST(VoiceSchedulerTest, CopyDoesNotWaitOnAStandbyWithoutSlack) {
  EXPECT_FALSE(plan_frame({make_path(60ms), make_path(80ms, true)}).copies.at(1).may_wait);
}

TEST(VoiceSchedulerTest, PrecautionNeedsAnIndependentStandbyWithSpareBudget) {
  EXPECT_EQ(plan_frame({make_path(60ms), make_path(60ms)}).copies.size(), 1);
  PathSnapshot standby = make_path(60ms, true);
  standby.has_spare_budget = false;
  EXPECT_EQ(plan_frame({make_path(60ms), standby}).copies.size(), 1);
}

TEST(VoiceSchedulerTest, StallsAreCopiedUnlessTheStandbyIsFull) {
  PathSnapshot primary = make_path(20ms);
  primary.stall_delay = 150ms;
  PathSnapshot standby = make_path(20ms, true);
  standby.has_spare_budget = false;
  EXPECT_EQ(plan_frame({primary, standby}).copies.size(), 2);
  standby.is_full = true;
  EXPECT_EQ(plan_frame({primary, standby}).copies.size(), 1);
}

TEST(VoiceSchedulerTest, LossyLonePathRepeatsFramesOnlyFromSpareBudget) {
  PathSnapshot path = make_path(60ms);
  path.loss_ratio = 0.1F;
  EXPECT_TRUE(plan_frame({path}).repeats_previous);
  path.has_spare_budget = false;
  EXPECT_FALSE(plan_frame({path}).repeats_previous);
}

TEST(VoiceSchedulerTest, FeedbackKeepsTheLeaseOfTheSlowerPath) {
  const FrameConditions conditions{.frames_since_request = 2};
  EXPECT_FALSE(plan_frame({make_path(50ms)}, conditions).copies[0].requests_feedback);
  EXPECT_TRUE(
      plan_frame({make_path(50ms), make_path(80ms, true)}, conditions).copies[0].requests_feedback);
}

TEST(VoiceSchedulerTest, RecoveryTriesEveryPathWithinTenFrames) {
  // Each bit of `boundaries` starts another pair of links, so this covers all sizes of their
  // groups.
  for (unsigned boundaries = 0; boundaries < 128; ++boundaries) {
    std::vector paths(8, make_path(60ms, true));
    for (std::size_t index = 0; index < paths.size(); ++index)
      paths[index].links.first = static_cast<LinkId>(std::popcount(boundaries >> index));
    std::vector<int> copy_counts(paths.size());
    for (std::uint32_t index = 0; index < 10; ++index) {
      for (const FrameCopy& copy :
           plan_frame(paths, {.phase = VoicePhase::kRecovering, .phase_frame_count = index})
               .copies) {
        ++copy_counts.at(copy.path_index);
      }
    }
    EXPECT_GE(std::ranges::min(copy_counts), 1) << "boundaries " << boundaries;
  }
}

TEST(VoiceSchedulerTest, RecoveryRotatesOneCopyOverThePathsOfOnePairOfLinks) {
  for (const bool is_independent : {false, true}) {
    const std::vector paths(4, make_path(60ms, is_independent));
    std::vector<int> copy_counts(paths.size());
    for (std::uint32_t index = 0; index < 6; ++index) {
      const FramePlan plan =
          plan_frame(paths, {.phase = VoicePhase::kRecovering, .phase_frame_count = index});
      ASSERT_EQ(plan.copies.size(), 2);
      ++copy_counts.at(plan.copies[1].path_index);
    }
    EXPECT_GE(std::min({copy_counts[1], copy_counts[2], copy_counts[3]}), 1);
  }
}

TEST(VoiceSchedulerTest, RecoveryAddsNoCopyToACongestedLink) {
  std::vector paths(4, make_path(60ms));
  paths[0].is_congested = true;
  paths[0].has_spare_budget = false;
  for (std::uint32_t index = 0; index < 20; ++index) {
    EXPECT_EQ(plan_frame(paths, {.phase = VoicePhase::kRecovering, .phase_frame_count = index})
                  .copies.size(),
              1);
  }
}

}  // namespace
}  // namespace roamlink
