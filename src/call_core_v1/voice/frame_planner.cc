#include "voice/frame_planner.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

// A path counts as confirmed until its next feedback is due, which is at most this much later.
constexpr Duration kMaxFeedbackInterval = 140ms;
// A queue that makes frames late is probed at twice the excess delay, so that the probes and their
// answers do not sustain it. At most one frame in three, and often enough to keep the estimate.
constexpr Duration kMinProbeInterval = 50ms;
constexpr Duration kMaxProbeInterval = 250ms;

}  // namespace

PathSnapshot FramePlanner::take_snapshot(const Path& path, const Path& primary, TimePoint now) {
  const DelayEstimator& estimate = path.estimate;
  return {.delay = estimate.get_delay(),
          .unloaded_delay = estimate.get_base_delay() + estimate.get_queue_threshold(),
          .stall_delay = estimate.get_stall_delay(),
          .base_rtt = estimate.get_base_rtt(),
          .reply_timeout = estimate.get_reply_timeout(),
          .loss_ratio = estimate.get_loss_ratio(),
          .has_spare_budget = now >= path.get_spare_time(),
          .is_independent = path.avoids_radio_link(primary),
          .is_congested = path.is_congested(now),
          .is_full = path.limits_voice(now) && is_near_minimum(path.get_share(now)),
          .links = {path.local->get_id(), path.remote->link}};
}

Duration FramePlanner::predict_delay(const Path& path, TimePoint now) const {
  const Duration delay = path.estimate.get_optimistic_delay(now);
  // A single sample cannot tell a queue from a radio stall, which has ended by now.
  if (path.estimate.is_current(now) && !path.estimate.has_sample_series() &&
      !sender_.is_overloaded(*path.local, now))
    return std::min(delay, path.estimate.get_base_delay());
  if (path.estimate.is_current(now) || path.estimate.is_local()) return delay;
  // An overload makes a connection change paths, and each new one has the queue of its links.
  const Path* active = selector_.get_active();
  const bool has_active_links = active != nullptr && path.has_same_links(*active);
  return delay +
         std::max(path.local->overload.get_queue_delay(now),
                  has_active_links ? sender_.get_overload().get_queue_delay(now) : Duration{});
}

bool FramePlanner::can_meet_deadline_unloaded(const Path& path, Duration time_left,
                                              TimePoint now) const {
  // A path that was first measured in an overload has the queue in its base delay.
  const Duration delay = sender_.is_overloaded(*path.local, now) ? path.get_route_delay()
                                                                 : path.estimate.get_base_delay();
  return path.has_lease(now) && delay <= time_left;
}

PathSelector::Paths FramePlanner::select_paths(Duration time_left, bool is_recovering,
                                               CallPriority priority, TimePoint now) const {
  PathSelector::Paths paths;
  Path* active = selector_.get_active();
  if (can_meet_deadline(*active, time_left, now)) paths.push_back(active);
  const bool is_queued = paths.empty() && can_meet_deadline_unloaded(*active, time_left, now);
  for (Path* standby : selector_.get_standbys()) {
    // The same queue delays a standby on the same radios, even if it has not been measured there.
    const bool shares_queue =
        is_queued && standby->shares_radio_link(*active) && standby->estimate.is_stale(now);
    const bool is_spared = standby->uses_neighbor() && !is_recovering && !paths.empty();
    if (!shares_queue && !is_spared && can_meet_deadline(*standby, time_left, now))
      paths.push_back(standby);
  }
  if (!paths.empty() || !is_queued) return paths;
  // A frame that a queue will make late only lengthens it. A few still go, to show its end.
  // An emergency call keeps the shortest interval, so that it resumes before the others.
  const Duration probe_interval = std::clamp(2 * (predict_delay(*active, now) - time_left),
                                             kMinProbeInterval, kMaxProbeInterval);
  if (now - send_time_ >=
      (priority == CallPriority::kEmergency ? kMinProbeInterval : probe_interval))
    paths.push_back(active);
  return paths;
}

FramePlanner::Result FramePlanner::plan_frame(Duration time_left, bool has_fallback_payload,
                                              bool is_active_suspect, CallPriority priority,
                                              TimePoint now) {
  const bool is_recovering = selector_.has_failed() || is_active_suspect;
  Result result{.paths = select_paths(time_left, is_recovering, priority, now)};
  PathSelector::Paths& paths = result.paths;
  if (paths.empty()) {
    ++frames_since_request_;
    return result;
  }
  send_time_ = now;
  const Path& primary = *paths.front();
  const bool is_confirmed = now - primary.answered_send_time <=
                            primary.estimate.get_reply_timeout() + kMaxFeedbackInterval;
  const VoicePhase confirmed_phase = is_confirmed ? VoicePhase::kSteady : VoicePhase::kStarting;
  const VoicePhase phase = is_recovering ? VoicePhase::kRecovering : confirmed_phase;
  if (std::exchange(phase_, phase) != phase) phase_frame_count_ = 0;

  if (phase != VoicePhase::kStarting && paths.size() > 2) paths.resize(2);
  const std::size_t standby_count = paths.size() - 1;
  if (selector_.has_failed()) {
    for (Path* path : selector_.get_fallback_paths(now)) {
      if (can_meet_deadline(*path, time_left, now) && std::ranges::find(paths, path) == paths.end())
        paths.push_back(path);
    }
  }
  absl::InlinedVector<PathSnapshot, 4> snapshots;
  for (const Path* path : paths) snapshots.push_back(take_snapshot(*path, primary, now));
  result.plan = schedule_frame({.phase = phase,
                                .phase_frame_count = phase_frame_count_++,
                                .frames_since_request = frames_since_request_,
                                .time_left = time_left,
                                .has_fallback_payload = has_fallback_payload,
                                .paths = snapshots,
                                .standby_count = standby_count},
                               tuning_);
  frames_since_request_ = result.plan.copies[0].requests_feedback ? 0 : frames_since_request_ + 1;
  return result;
}

}  // namespace roamlink
