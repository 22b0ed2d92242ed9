#include "voice/redundancy_policy.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr Duration kFrameInterval = 20ms;
// How long after its due time a receiver reports a frame as overdue.
constexpr Duration kOverdueMargin = 10ms;
// Feedback is requested this often if that lets a rescue save every frame, otherwise less often.
constexpr std::uint32_t kFastFeedbackPeriod = 2;
constexpr std::int64_t kMinSlowFeedbackPeriod = 3;
constexpr std::int64_t kMaxSlowFeedbackPeriod = 6;

// The active path counts as confirmed until this long after its next feedback was due.
constexpr Duration kConfirmationSlack = 120ms;
// If the first standby has not answered after this long, frames fan out over all pairs of links.
constexpr Duration kFanOutDelay = 50ms;
// Two links at each end with two bindings each give eight paths, which one copy per frame would
// take up to 320 ms to try. Without a queue, several are tried with each frame at first. In a
// crew, whose phones fail together, that raised the longest gap at the peak from 300 to 760 ms.
constexpr std::size_t kWideFanOutCount = 3;
constexpr Duration kWideFanOutDuration = 170ms;
// A recovery that outlasts this many frames is more likely an overload, which copies would worsen.
constexpr std::uint32_t kFullRecoveryFrameCount = 10;
// Above this loss ratio, a path that is too slow for a retransmission misses the on-time target.
constexpr float kMaxUnprotectedLoss = 0.03F;

/// Returns the most frames per feedback with which the lease survives the loss of one feedback.
std::uint32_t get_slow_feedback_period(const Path& path) {
  const Duration spare_time = kUnansweredMediaLimit - path.estimate.get_base_rtt();
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      spare_time / (2 * kFrameInterval), kMinSlowFeedbackPeriod, kMaxSlowFeedbackPeriod));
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

RedundancyPolicy::Choice RedundancyPolicy::choose_paths(Duration time_left, bool tolerates_queue,
                                                        TimePoint now) const {
  Choice choice{.time_left = time_left};
  const auto offer_path = [&](Path* path) {
    if (path == nullptr || !can_meet_deadline(*path, time_left, now)) return;
    if (choice.primary == nullptr) {
      choice.primary = path;
    } else {
      choice.alternatives.push_back(path);
    }
  };
  Path* active = selector_.get_active();
  offer_path(active);
  const bool is_queued = choice.primary == nullptr && active->estimate.is_congested();
  for (Path* standby : selector_.get_standbys()) {
    // The same queue delays a standby on the same radios, even if it has not been measured there.
    if (!is_queued || standby->avoids_radio_link(*active)) offer_path(standby);
  }
  if (choice.primary == nullptr && is_queued && tolerates_queue && active->has_lease(now) &&
      active->estimate.get_base_delay() <= time_left) {
    choice.primary = active;
  }
  return choice;
}

FramePlan RedundancyPolicy::plan_frame(Duration time_left, bool is_active_doubted,
                                       bool tolerates_queue, TimePoint now) {
  FramePlan plan;
  Choice choice = choose_paths(time_left, tolerates_queue, now);
  if (choice.primary == nullptr) return plan;
  const bool is_recovering = selector_.is_recovering() || is_active_doubted;
  if (!is_recovering) {
    const auto unused = std::ranges::remove_if(choice.alternatives, &Path::uses_neighbor);
    choice.alternatives.erase(unused.begin(), unused.end());
  }
  plan.copies.push_back({choice.primary});
  plan.repeats_previous = tuning_.redundancy_mode == RedundancyMode::kRepeatPrevious;

  const Duration answer_age = now - choice.primary->answered_send_time;
  if (is_recovering) {
    plan_recovery(choice, plan, now);
    ++unconfirmed_frame_count_;
  } else if (answer_age > choice.primary->estimate.get_reply_timeout() + kConfirmationSlack) {
    plan_talkspurt_start(choice, plan, now);
    ++unconfirmed_frame_count_;
  } else {
    plan_steady(choice, plan);
    unconfirmed_frame_count_ = fan_out_count_ = 0;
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
  if (selector_.is_recovering() &&
      now - selector_.get_recovery_time() >= (has_other_radio ? kFanOutDelay : 0ms)) {
    plan_fan_out(choice, plan, now);
  }
  for (FrameCopy& copy : plan.copies)
    copy.requests_feedback = copy.is_urgent = copy.renews_lease = true;
}

void RedundancyPolicy::plan_fan_out(const Choice& choice, FramePlan& plan, TimePoint now) {
  const bool is_near_congestion = choice.primary->is_near_congestion(now);
  PathSelector::Paths others = selector_.get_fallback_paths(now);
  const auto unusable = std::ranges::remove_if(others, [&](const Path* path) {
    // Over the same radios, a copy would wait in the queue that may be the cause.
    return (!path->avoids_radio_link(*choice.primary) && is_near_congestion) ||
           !can_meet_deadline(*path, choice.time_left, now) ||
           std::ranges::find(plan.copies, path, &FrameCopy::path) != plan.copies.end();
  });
  others.erase(unusable.begin(), unusable.end());
  const Duration recovery_age = now - selector_.get_recovery_time();
  const bool is_wide = !context_.is_in_group && recovery_age >= kFanOutDelay &&
                       recovery_age < kWideFanOutDuration && !is_near_congestion;
  const std::size_t copy_count = std::min(others.size(), is_wide ? kWideFanOutCount : 1);
  for (std::size_t index = 0; index < copy_count; ++index)
    plan.copies.push_back({others[fan_out_count_++ % others.size()]});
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
