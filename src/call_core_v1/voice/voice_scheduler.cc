#include "voice/voice_scheduler.h"

#include <algorithm>
#include <optional>

#include "path/lease.h"

namespace roamlink {
namespace {

constexpr Duration kFrameInterval = 20ms;
// How long after its due time a receiver reports a frame as overdue.
constexpr Duration kOverdueMargin = 10ms;
// Feedback is requested this often if that lets a retransmission save every frame.
constexpr std::uint32_t kFastFeedbackPeriod = 2;
constexpr std::int64_t kMaxFeedbackPeriod = 6;
// The first standby gets this many frames to answer before a recovery tries further paths.
constexpr std::uint32_t kFanOutFrameCount = 3;
// A recovery that outlasts this many frames is more likely an outage or an overload.
constexpr std::uint32_t kFullRecoveryFrameCount = 10;
// Without room, one frame in this many is copied while the primary path is unconfirmed.
constexpr std::uint32_t kSparseCopyPeriod = 3;
// Small copies cost less, so they start at a shorter gap.
constexpr std::uint32_t kMaxSmallCopyGapFrames = 2;
// Slack for a short queue, which a full link cannot afford.
constexpr Duration kPairingMargin = 3ms;
// Above this loss ratio, a path that is too slow for a retransmission misses the on-time target.
constexpr float kMaxUnprotectedLoss = 0.03F;

/// Returns the most frames per feedback with which the lease survives the loss of one feedback.
std::uint32_t get_slow_feedback_period(Duration rtt) {
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>((kUnansweredMediaLimit - rtt) / (2 * kFrameInterval),
                               kFastFeedbackPeriod + 1, kMaxFeedbackPeriod));
}

/// Returns the frames that a failure of `primary` costs if `standby` is used only after detection.
std::int64_t predict_gap_frames(const PathSnapshot& primary, const PathSnapshot& standby,
                                Duration time_left) {
  const Duration report_time = primary.delay + kOverdueMargin + standby.delay;
  const Duration timeout = primary.reply_timeout + kFrameInterval;
  const Duration lost_time = std::min(report_time, timeout) + standby.delay - time_left;
  return (std::max(lost_time, Duration{}) + kFrameInterval - 1ns) / kFrameInterval;
}

/// The indexes of paths that have the same links.
using PathGroup = absl::InlinedVector<std::size_t, 4>;
using PathGroups = absl::InlinedVector<PathGroup, 4>;

/// Groups all of `paths` but the primary, and keeps their order.
PathGroups group_by_links(std::span<const PathSnapshot> paths) {
  PathGroups groups;
  for (std::size_t index = 1; index < paths.size(); ++index) {
    auto* const group = std::ranges::find(groups, paths[index].links, [&](const PathGroup& other) {
      return paths[other.front()].links;
    });
    (group == groups.end() ? groups.emplace_back() : *group).push_back(index);
  }
  return groups;
}

void plan_recovery(const FrameConditions& conditions, FramePlan& plan) {
  const std::uint32_t index = conditions.phase_frame_count;
  const PathSnapshot& primary = conditions.paths.front();
  const bool has_standby = conditions.standby_count > 0;
  const bool has_other_radio = has_standby && conditions.paths[1].is_independent;
  // Over the same radios, a copy guards only against a failed relay or NAT, and needs room.
  const bool has_room = has_other_radio ? !conditions.paths[1].is_full
                                        : primary.has_spare_budget && !primary.is_congested;
  const bool is_dense = has_room && index < kFullRecoveryFrameCount;
  const std::uint32_t period = is_dense ? 1 : (has_room ? 2 : kSparseCopyPeriod);
  if (index % period != 0) return;
  // One answer per path confirms it, and a second follows a burst of loss.
  const bool requests_feedback = !is_dense || index % kFastFeedbackPeriod == 0;
  plan.copies.front() = {.requests_feedback = requests_feedback, .is_urgent = true};
  // Copies over one pair of links wait for each other, so a frame has at most one on each pair.
  const PathGroups groups = group_by_links(conditions.paths);
  const bool uses_standby = has_standby && (has_other_radio || has_room);
  const std::uint32_t fan_out_index = has_other_radio ? kFanOutFrameCount : 0;
  const std::size_t turn = (std::max(index, fan_out_index) - fan_out_index) / period;
  if (uses_standby) {
    // The standby's relay may have failed too, so it alternates with the other paths of its links.
    const auto alternatives = std::span(groups.front()).subspan(1);
    // If that would leave one untried in a full recovery, the standby gets one turn per round.
    const bool alternates = 2 * alternatives.size() <= kFullRecoveryFrameCount - fan_out_index + 1;
    const std::size_t round_size = alternates ? 2 : alternatives.size() + 1;
    const std::size_t position = turn + (has_other_radio ? 1 : 0);
    const bool is_standby_turn =
        index < fan_out_index || alternatives.empty() || position % round_size == 0;
    const std::size_t alternative_turn = position - position / round_size - 1;
    plan.copies.push_back(
        {.path_index = is_standby_turn ? 1 : alternatives[alternative_turn % alternatives.size()],
         .requests_feedback = requests_feedback || !is_standby_turn,
         .is_urgent = true,
         .is_small = true});
  }
  if (index < fan_out_index) return;
  // The other pairs of links take turns, and so do the paths of each.
  const auto other_groups = std::span(groups).subspan(uses_standby ? 1 : 0);
  const std::size_t width = std::min<std::size_t>(other_groups.size(), is_dense ? 2 : 1);
  for (std::size_t slot = turn * width; slot < (turn + 1) * width; ++slot) {
    const PathGroup& group = other_groups[slot % other_groups.size()];
    const std::size_t path_index = group[slot / other_groups.size() % group.size()];
    // A copy would wait in the queue that may be the cause.
    if (conditions.paths[path_index].is_independent || !primary.is_congested)
      plan.copies.push_back({.path_index = path_index,
                             .requests_feedback = true,
                             .is_urgent = true,
                             .is_small = true});
  }
}

void plan_start(const FrameConditions& conditions, const Tuning& tuning, FramePlan& plan) {
  const std::uint32_t index = conditions.phase_frame_count;
  plan.copies.front().requests_feedback = index == 0 || conditions.frames_since_request >= 2;
  plan.copies.front().is_urgent = index == 0;
  if (conditions.standby_count == 0 || tuning.redundancy_mode == RedundancyMode::kSinglePath ||
      tuning.redundancy_mode == RedundancyMode::kRepeatPrevious) {
    return;
  }
  const PathSnapshot& standby = conditions.paths[1];
  if (!standby.has_spare_budget && index % kSparseCopyPeriod != 0) return;
  // A standby on the same radios guards only against a failed relay or NAT, so one copy tests it.
  if (!standby.is_independent && (index != kSparseCopyPeriod || conditions.paths[0].is_congested))
    return;
  // The first standby may have failed during the silence too, so the others take turns with it.
  const std::size_t other_count = conditions.standby_count - 1;
  plan.copies.push_back(
      {.path_index = index % 2 == 1 && other_count > 0 ? 2 + index / 2 % other_count : 1,
       .requests_feedback = index < 2 || index % 3 == 1,
       .is_small = true});
}

/// Returns the copy that guards a frame against the failure of the primary path, if it gets one.
std::optional<FrameCopy> plan_precaution(const FrameConditions& conditions, const Tuning& tuning,
                                         bool is_lossy) {
  if (conditions.standby_count == 0) return std::nullopt;
  const RedundancyMode mode = tuning.redundancy_mode;
  if (mode == RedundancyMode::kAlwaysDuplicate) return FrameCopy{.path_index = 1};
  const PathSnapshot& standby = conditions.paths[1];
  const PathSnapshot& primary = conditions.paths.front();
  // Against stalls, copies are no precaution: the frames need them to be on time.
  const bool has_stalls = primary.stall_delay > conditions.time_left * 2 / 3;
  const bool has_room = has_stalls ? !standby.is_full : standby.has_spare_budget;
  if (mode == RedundancyMode::kSinglePath || mode == RedundancyMode::kRepeatPrevious ||
      !standby.is_independent || !has_room) {
    return std::nullopt;
  }
  const bool is_unreliable = is_lossy || has_stalls;
  const bool is_small = conditions.has_fallback_payload && mode == RedundancyMode::kAdaptive;
  const std::int64_t max_gap_frames =
      is_small ? std::min(tuning.max_gap_frames, kMaxSmallCopyGapFrames) : tuning.max_gap_frames;
  if (!is_unreliable &&
      predict_gap_frames(primary, standby, conditions.time_left) <= max_gap_frames) {
    return std::nullopt;
  }
  if (mode == RedundancyMode::kSparseCopies && !is_lossy &&
      conditions.phase_frame_count % (tuning.max_gap_frames + 1) != 0) {
    return std::nullopt;
  }
  return FrameCopy{.path_index = 1,
                   .is_small = is_small,
                   .may_wait = mode != RedundancyMode::kSparseCopies &&
                               can_pair_frames(standby, conditions.time_left, kFrameInterval)};
}

void plan_steady(const FrameConditions& conditions, const Tuning& tuning, FramePlan& plan) {
  const PathSnapshot& primary = conditions.paths.front();
  const bool can_retransmit =
      primary.base_rtt + primary.delay + kFrameInterval < conditions.time_left;
  const bool is_lossy = !can_retransmit && primary.loss_ratio > kMaxUnprotectedLoss &&
                        tuning.redundancy_mode != RedundancyMode::kSinglePath;
  Duration rtt = primary.base_rtt;
  if (const std::optional<FrameCopy> copy = plan_precaution(conditions, tuning, is_lossy)) {
    plan.copies.push_back(*copy);
    // The same feedback keeps the standby's lease.
    rtt = std::max(rtt, conditions.paths[1].base_rtt);
  } else if (is_lossy && primary.has_spare_budget) {
    plan.repeats_previous = true;
  }
  const bool has_other_radio = conditions.standby_count > 0 && conditions.paths[1].is_independent;
  std::uint32_t period = can_retransmit && has_other_radio && primary.has_spare_budget
                             ? kFastFeedbackPeriod
                             : get_slow_feedback_period(rtt);
  // If a lost feedback suspends the lease, a standby carries the frames meanwhile.
  if (!primary.has_spare_budget && conditions.standby_count > 0 && plan.copies.size() == 1)
    period = kMaxFeedbackPeriod;
  plan.copies.front().requests_feedback = conditions.frames_since_request + 1 >= period;
}

}  // namespace

FramePlan schedule_frame(const FrameConditions& conditions, const Tuning& tuning) {
  FramePlan plan{.copies = {FrameCopy{}},
                 .repeats_previous = tuning.redundancy_mode == RedundancyMode::kRepeatPrevious};
  switch (conditions.phase) {
    case VoicePhase::kStarting:
      plan_start(conditions, tuning, plan);
      break;
    case VoicePhase::kSteady:
      plan_steady(conditions, tuning, plan);
      break;
    case VoicePhase::kRecovering:
      plan_recovery(conditions, plan);
      break;
  }
  return plan;
}

bool can_pair_frames(const PathSnapshot& path, Duration time_left, Duration interval) {
  return path.unloaded_delay + interval + (path.is_full ? Duration{} : kPairingMargin) <= time_left;
}

}  // namespace roamlink
