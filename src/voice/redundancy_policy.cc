#include "voice/redundancy_policy.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr Duration kFrameInterval = 20ms;
// How long after its due time a receiver reports a frame as overdue.
constexpr Duration kOverdueMargin = 10ms;
// Feedback is requested this often if that lets a rescue save every frame, otherwise less often.
constexpr std::uint32_t kFastFeedbackPeriod = 2;

// The active path counts as confirmed until this long after its next feedback was due.
constexpr Duration kConfirmationSlack = 120ms;
// If the first standby has not answered after this long, frames fan out over all pairs of links.
constexpr Duration kFanOutDelay = 50ms;
// A recovery that outlasts this many frames is more likely an overload, which copies would worsen.
constexpr std::uint32_t kFullRecoveryFrameCount = 10;
// After a tower fails, the remaining links are full before any queue shows it. Frames are therefore
// paired for a while after a link changes, if they could then still wait this long in a queue.
constexpr Duration kDisturbanceMemory = 15s;
constexpr Duration kCongestionMemory = 5s;
constexpr Duration kPairingHeadroom = 2ms;
constexpr Duration kThinningHeadroom = 14ms;
// Above this loss ratio, a path that is too slow for a retransmission misses the on-time target.
constexpr float kMaxUnprotectedLoss = 0.03F;

/// Returns the most frames per feedback with which the lease survives the loss of one feedback.
std::uint32_t get_slow_feedback_period(const Path& path) {
  const Duration spare_time = kUnansweredMediaLimit - path.estimate.get_base_rtt();
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(spare_time / (2 * kFrameInterval), 3, 6));
}

/// Returns by how many frames a copy precedes the request for feedback, so that it arrives first
/// and the same feedback answers both. Otherwise the standby's lease could lapse in a failure.
std::uint32_t get_copy_lead(const Path& primary, const Path& standby, std::uint32_t period) {
  const Duration lag = standby.estimate.get_pessimistic_delay() - primary.estimate.get_delay();
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(lag / kFrameInterval + 1, 1, period - 1));
}

/// Returns the frames that a failure of `active` costs if `standby` is used only after detection.
std::int64_t predict_gap_frames(const Path& active, const Path& standby, Duration time_left) {
  const Duration standby_delay = standby.estimate.get_delay();
  const Duration report_time = active.estimate.get_delay() + kOverdueMargin + standby_delay;
  const Duration timeout = active.estimate.get_reply_timeout() + kFrameInterval;
  const Duration lost_time = std::min(report_time, timeout) + standby_delay - time_left;
  return (std::max(lost_time, Duration{}) + kFrameInterval - 1ns) / kFrameInterval;
}

}  // namespace

RedundancyPolicy::Choice RedundancyPolicy::choose_paths(Duration time_left, TimePoint now) const {
  Choice choice{.time_left = time_left};
  const auto offer_path = [&](Path* path) {
    if (path == nullptr || !can_meet_deadline(*path, time_left, now)) return;
    if (choice.primary == nullptr) {
      choice.primary = path;
    } else {
      choice.alternatives.push_back(path);
    }
  };
  offer_path(selector_.get_active());
  std::ranges::for_each(selector_.get_standbys(), offer_path);
  return choice;
}

bool RedundancyPolicy::should_pair_frame(Duration time_left, Duration interval,
                                         TimePoint disturbance_time, bool is_in_group,
                                         TimePoint now) const {
  const Path* active = selector_.get_active();
  if (!tuning_.pairs_frames || active == nullptr || selector_.get_recovery_time() != kNever)
    return false;
  const PathEstimate& estimate = active->estimate;
  const bool is_congested = now - active->get_congestion_time() < kCongestionMemory;
  // In a storm the headroom is being used, and single frames would only lengthen the queue.
  const bool is_disturbed = now - disturbance_time < kDisturbanceMemory;
  const Duration delay = is_congested && is_disturbed
                             ? estimate.get_current_delay() + 2ms
                             : estimate.get_pessimistic_delay() + kPairingHeadroom;
  if ((!is_congested && !is_disturbed) || estimate.is_local() || delay + interval > time_left)
    return false;
  // Outside a group, a short queue comes from files, which would take the capacity saved.
  if (!is_in_group && !is_disturbed && !estimate.is_overloaded()) return false;
  // Pairing slows the detection of a failure, which matters while a standby could take over.
  const PathSelector::Paths& standbys = selector_.get_standbys();
  // A crew that has lost a tower is exposed only where it still uses cellular links.
  const bool is_settled = is_in_group && is_disturbed && !active->uses_cellular_link();
  return standbys.empty() || !standbys.front()->avoids_radio_link(*active) ||
         estimate.is_overloaded() || is_settled;
}

bool RedundancyPolicy::should_thin_frames(Duration time_left, TimePoint disturbance_time,
                                          TimePoint now) const {
  const PathEstimate& estimate = selector_.get_active()->estimate;
  return tuning_.thins_frames && now - disturbance_time < kDisturbanceMemory &&
         !estimate.is_stale(now) && estimate.has_met_queue() &&
         estimate.get_current_delay() + kFrameInterval + kThinningHeadroom > time_left;
}

FramePlan RedundancyPolicy::plan_frame(Duration time_left, bool is_active_doubted, TimePoint now) {
  FramePlan plan;
  const Choice choice = choose_paths(time_left, now);
  if (choice.primary == nullptr) return plan;
  plan.copies.push_back({choice.primary});
  plan.repeats_previous = tuning_.redundancy_mode == RedundancyMode::kRepeatPrevious;

  const Duration answer_age = now - choice.primary->answered_send_time;
  if (selector_.get_recovery_time() != kNever || is_active_doubted) {
    plan_recovery(choice, plan, now);
    ++unconfirmed_frame_count_;
  } else if (answer_age > choice.primary->estimate.get_reply_timeout() + kConfirmationSlack) {
    plan_talkspurt_start(choice, plan, now);
    ++unconfirmed_frame_count_;
  } else {
    plan_steady(choice, plan);
    unconfirmed_frame_count_ = 0;
  }
  frames_since_request_ = plan.copies.front().requests_feedback ? 0 : frames_since_request_ + 1;
  return plan;
}

void RedundancyPolicy::plan_recovery(const Choice& choice, FramePlan& plan, TimePoint now) {
  const std::uint32_t index = unconfirmed_frame_count_;
  const bool is_overloaded =
      index >= kFullRecoveryFrameCount || choice.primary->estimate.is_overloaded();
  const bool has_other_radio = !choice.alternatives.empty() &&
                               choice.alternatives.front()->avoids_radio_link(*choice.primary);
  const std::uint32_t copy_period = (is_overloaded ? 2 : 1) * (has_other_radio ? 1 : 2);
  if (index % copy_period != 0) return;
  if (!choice.alternatives.empty() && (has_other_radio || !choice.primary->is_near_congestion(now)))
    plan.copies.push_back({choice.alternatives.front()});
  const TimePoint recovery_time = selector_.get_recovery_time();
  if (has_other_radio && recovery_time != kNever && now - recovery_time >= kFanOutDelay) {
    PathSelector::Paths others = selector_.get_link_pair_paths(now);
    others.insert(others.end(), choice.alternatives.begin(), choice.alternatives.end());
    const auto unusable = std::ranges::remove_if(others, [&](const Path* path) {
      return !path->is_healthy(now) || !can_meet_deadline(*path, choice.time_left, now) ||
             std::ranges::find(plan.copies, path, &FrameCopy::path) != plan.copies.end();
    });
    others.erase(unusable.begin(), unusable.end());
    if (!others.empty()) plan.copies.push_back({others[index / copy_period % others.size()]});
  }
  for (FrameCopy& copy : plan.copies) copy.requests_feedback = copy.is_urgent = true;
}

void RedundancyPolicy::plan_talkspurt_start(const Choice& choice, FramePlan& plan, TimePoint now) {
  const std::uint32_t index = unconfirmed_frame_count_;
  FrameCopy& first_copy = plan.copies.front();
  first_copy.requests_feedback = index % 3 == 0;
  first_copy.is_urgent = index == 0;
  if (choice.alternatives.empty() || tuning_.redundancy_mode == RedundancyMode::kSinglePath ||
      tuning_.redundancy_mode == RedundancyMode::kRepeatPrevious) {
    return;
  }
  if (!choice.alternatives.front()->avoids_radio_link(*choice.primary) &&
      (index != 2 || choice.primary->is_near_congestion(now)))
    return;
  // The first standby may have failed during the silence too, so the others take turns with it.
  const std::size_t other_count = choice.alternatives.size() - 1;
  const std::size_t standby_index =
      index % 2 == 1 && other_count > 0 ? 1 + index / 2 % other_count : 0;
  plan.copies.push_back({.path = choice.alternatives[standby_index],
                         .requests_feedback = index < 2 || index % 3 == 1});
}

void RedundancyPolicy::plan_steady(const Choice& choice, FramePlan& plan) {
  const Path& primary = *choice.primary;
  Path* standby = choice.alternatives.empty() ? nullptr : choice.alternatives.front();
  const bool is_independent = standby != nullptr && standby->avoids_radio_link(primary);
  const std::int64_t gap_frames =
      standby == nullptr ? 0 : predict_gap_frames(primary, *standby, choice.time_left);
  const bool is_adaptive = tuning_.redundancy_mode == RedundancyMode::kAdaptive;
  const bool can_copy = is_adaptive && is_independent && !standby->estimate.is_overloaded();
  const bool needs_copies = can_copy && gap_frames > tuning_.max_gap_frames;

  const Duration timeout_rescue_time = primary.estimate.get_rtt() + primary.estimate.get_delay();
  const bool is_timeout_useful = timeout_rescue_time + kFrameInterval < choice.time_left;
  std::uint32_t period =
      is_timeout_useful && is_independent ? kFastFeedbackPeriod : get_slow_feedback_period(primary);
  if (needs_copies) period = tuning_.max_gap_frames + 1;
  plan.copies.front().requests_feedback = frames_since_request_ + 1 >= std::max(period, 2U);

  const bool is_copy_due =
      needs_copies &&
      (period == 1 ||
       frames_since_request_ + 1 + get_copy_lead(primary, *standby, period) == period);
  const bool is_lossy = is_adaptive && !is_timeout_useful && !primary.estimate.is_congested() &&
                        primary.estimate.get_loss_ratio() > kMaxUnprotectedLoss;
  const bool always_copies = tuning_.redundancy_mode == RedundancyMode::kAlwaysDuplicate;
  if (standby != nullptr && (is_copy_due || (is_lossy && can_copy) || always_copies)) {
    plan.copies.push_back({standby});
  } else if (is_lossy) {
    plan.repeats_previous = true;
  }
}

}  // namespace roamlink
