#include "path/check_policy.h"

#include <algorithm>
#include <array>

namespace roamlink {
namespace {

// The end that follows its peer renews this much later, so that the peer's exchange serves both.
constexpr Duration kFollowerDelay = 150ms;
// While this device talks, a standby that carries no copies is checked this often.
constexpr Duration kTalkingStandbyInterval = 1500ms;
// Exploration waits for spare capacity, but a link that never has any must find direct paths too.
constexpr Duration kMaxExplorationDelay = 20s;
constexpr Duration kRelayRecoveryTime = 400ms;
constexpr Duration kIdleExplorationInterval = 120s;
// A direct path that once worked is tried this often while a relay stands in for it.
constexpr Duration kRelayReplacementInterval = 10s;

// A direct path with a silent link is tried at most this often.
constexpr Duration kSilentLinkRetryInterval = 10s;
constexpr Duration kMinRenewalSpacing = 200ms;
// The bounds on the interval at which a failed path is tried again.
constexpr Duration kMinTalkingRetryInterval = 500ms;
constexpr Duration kMinSilentRetryInterval = 3s;
constexpr Duration kMaxRetryInterval = 30s;

// The delay after each number of unanswered challenges. The first attempts punch holes in
// NATs. The delays have no jitter, so that both ends keep trying at about the same times.
constexpr std::array<Duration, 6> kExplorationBackoff{0ms, 700ms, 5s, 20s, 60s, 120s};
constexpr std::array<Duration, 6> kValidationBackoff{200ms, 200ms, 400ms, 1s, 3s, 8s};

template <std::size_t Size>
Duration get_backoff(const std::array<Duration, Size>& delays, std::size_t attempt_count) {
  return delays.at(std::min(attempt_count, Size - 1));
}

/// Returns when a path that has stopped answering is tried again: after a quarter of its outage.
TimePoint plan_retry(const Path& path, const PathDemand& demand) {
  const TimePoint failure_time = path.was_answered() ? path.answered_send_time : path.overdue_time;
  const Duration outage = path.challenge_time - std::min(failure_time, path.challenge_time);
  const Duration min_interval =
      demand.is_talking ? kMinTalkingRetryInterval : kMinSilentRetryInterval;
  return path.challenge_time + std::clamp(outage / 4, min_interval, kMaxRetryInterval);
}

}  // namespace

PlannedCheck CheckPolicy::plan_check(const Path& path) const {
  if (path.is_check_requested) {
    return {now_, demand_.needs_path ? CheckPurpose::kUrgent : CheckPurpose::kValidation};
  }
  const bool is_selected =
      path.role != PathRole::kOther || now_ - path.file_time < kFileUseDuration;
  if (is_selected && path.has_lease(now_) && path.unanswered_challenge_count < 3) {
    return plan_selected_check(path);
  }
  if (path.is_relayed()) return plan_relay_check(path);
  // Opening two NATs takes several round trips, so it cannot wait for a failure.
  if (selector_.replaces_slow_relays(path)) {
    const bool is_first_attempt = path.unanswered_challenge_count < 2 && !has_failed_link(path);
    const CheckPurpose first_purpose =
        demand_.has_voice ? CheckPurpose::kUrgent : CheckPurpose::kHolePunch;
    const TimePoint pool_loss_time = table_.get_pool_loss_time();
    if (pool_loss_time != kNever && path.challenge_time + kRenewalInterval < pool_loss_time)
      return {now_, first_purpose};
    return {plan_exploration(path), is_first_attempt ? first_purpose : CheckPurpose::kExploration};
  }
  // A group's member would check for all its listeners at once, which fills a thin uplink, so it
  // waits for a failure.
  if ((!demand_.prefers_fan_out || selector_.is_recovering()) && may_replace_pool(path))
    return {plan_exploration(path), CheckPurpose::kUrgent};
  const CheckPurpose purpose =
      path.unanswered_challenge_count < 2 && selector_.get_active() == nullptr
          ? escalate_purpose(CheckPurpose::kExploration)
          : CheckPurpose::kExploration;
  const bool is_local = path.priority == PairPriority::kHigh || !path.local->reaches_pool();
  return {is_local ? plan_exploration(path) : defer_exploration(path, plan_exploration(path)),
          purpose};
}

bool CheckPolicy::has_failed_link(const Path& path) const {
  return path.has_silent_link() && table_.get_pool_loss_time() == kNever;
}

bool CheckPolicy::may_replace_pool(const Path& path) const {
  if (const Path* active = selector_.get_active();
      active != nullptr && !path.has_same_links(*active))
    return false;
  return demand_.has_voice && path.unanswered_challenge_count < 2 && !path.is_congested(now_) &&
         !path.limits_voice(now_) &&
         std::ranges::none_of(table_.get_paths(), [this](const Path& other) {
           return !other.is_relayed() && other.is_healthy(now_);
         });
}

TimePoint CheckPolicy::defer_exploration(const Path& path, TimePoint time) const {
  if (time == kNever || selector_.is_active_too_slow()) return time;
  const Path* active = selector_.get_active();
  if (!selector_.has_confirmed_path_before() && path.unanswered_challenge_count == 0 &&
      path.get_spare_time() <= now_)
    return time;
  // A relay normally ends a recovery within a few round trips, and sooner than a new direct path.
  if (demand_.has_media() && selector_.is_recovering())
    return std::max(time, selector_.get_recovery_time() + kRelayRecoveryTime);
  TimePoint spare_time = path.get_spare_time();
  if (active != nullptr) {
    if (demand_.has_voice && active->estimate.get_base_rtt() > 2 * demand_.delay_limit) return time;
    spare_time = std::max(spare_time, active->get_spare_time());
  }
  const TimePoint latest_time = std::max(time, path.creation_time) + kMaxExplorationDelay;
  return std::max(time, std::min(spare_time, latest_time) + exploration_jitter_);
}

CheckPurpose CheckPolicy::escalate_purpose(CheckPurpose purpose) const {
  // Copies from a link that has just failed may have suspended the leases of all other relays.
  const Path* active = selector_.get_active();
  const auto has_active_relay = [active](const Path* standby) {
    return standby->is_relayed() && active->is_relayed() &&
           standby->remote->binding.server == active->remote->binding.server;
  };
  const bool lacks_redundancy = selector_.is_recovering() || selector_.is_active_too_slow() ||
                                std::ranges::all_of(selector_.get_standbys(), has_active_relay);
  return demand_.needs_path && lacks_redundancy ? CheckPurpose::kUrgent : purpose;
}

PlannedCheck CheckPolicy::plan_selected_check(const Path& path) const {
  const bool is_active = path.role == PathRole::kActive;
  const TimePoint recovery_time = selector_.get_recovery_time();
  const bool needs_confirmation = is_active && recovery_time != kNever && !demand_.is_talking &&
                                  path.challenge_time < recovery_time;
  if (path.unanswered_challenge_count > 0 || needs_confirmation) {
    // The check of a relay path can wait for the budget, unless the unanswered end of a talkspurt
    // is about to suspend its lease.
    const bool may_lapse =
        needs_confirmation && demand_.has_voice && path.get_lease_end_time() != kNever;
    const bool can_wait = path.is_relayed() && !demand_.needs_path && !may_lapse;
    return {now_, can_wait ? CheckPurpose::kValidation : CheckPurpose::kUrgent};
  }

  const Duration interval = kRenewalInterval + (follows_peer_ ? kFollowerDelay : Duration{});
  PlannedCheck check{kNever, CheckPurpose::kRenewal};
  if (!path.is_relayed()) {
    check.time = path.answered_challenge_time + interval;
  } else if (is_active) {
    check.time =
        std::max(path.answered_send_time, selector_.get_inherited_answer_time()) + interval;
  }
  // No frame leaves on a path that is too slow, so only checks show that a standby has recovered.
  if (selector_.is_active_too_slow() && path.role == PathRole::kStandby &&
      !path.has_same_links(*selector_.get_active())) {
    const TimePoint time = path.challenge_time + kTalkingStandbyInterval;
    if (time < check.time) check = {time, CheckPurpose::kUrgent};
  } else if (demand_.is_talking && selector_.has_independent_standby() &&
             &path == selector_.get_standbys().front()) {
    const TimePoint time =
        std::max(path.answered_send_time + kTalkingStandbyInterval, path.get_spare_time());
    if (time < check.time) check = {time, CheckPurpose::kUrgent};
  }
  check.time = std::max(check.time, path.challenge_time + kMinRenewalSpacing);
  // After a talkspurt, only a challenge keeps lost copies from suspending the lease.
  const TimePoint loss_check_time = path.get_lease().get_loss_check_time();
  if (is_active && path.challenge_time < loss_check_time && loss_check_time < check.time)
    check = {loss_check_time, CheckPurpose::kUrgent};
  return check;
}

PlannedCheck CheckPolicy::plan_relay_check(const Path& path) const {
  if (path.has_silent_link()) return {};
  if (path.has_lease(now_))
    return {path.is_overdue() ? defer_exploration(path, plan_retry(path, demand_)) : kNever};
  // The search for voice challenges suspended leases, one per link and round. The slower search of
  // other connections is too late for a transfer or the next talkspurt.
  if (selector_.is_recovering() && demand_.needs_path) return {};
  const RemoteCandidate& binding = *path.remote;
  const bool is_spare = std::ranges::any_of(table_.get_paths(), [&](const Path& other) {
    return other.is_relayed() && other.remote->link == binding.link &&
           (other.has_lease(now_) || other.challenge_timeout != kNever);
  });
  const Duration backoff = get_backoff(kValidationBackoff, binding.unanswered_challenge_count);
  const TimePoint time = binding.challenge_time +
                         (demand_.needs_path || selector_.is_recovering() ? backoff : 4 * backoff);
  if (is_spare && selector_.is_recovering()) return {};
  if (is_spare)
    return {demand_.is_talking ? time : defer_exploration(path, time),
            escalate_purpose(CheckPurpose::kExploration)};
  return {time, escalate_purpose(CheckPurpose::kValidation)};
}

TimePoint CheckPolicy::plan_exploration(const Path& path) const {
  const std::size_t attempt_count = path.unanswered_challenge_count;
  if (has_failed_link(path)) {
    return path.was_answered()
               ? std::max(plan_retry(path, demand_), path.challenge_time + kSilentLinkRetryInterval)
               : kNever;
  }
  bool has_direct_sibling = false;
  bool has_relay_substitute = selector_.replaces_slow_relays(path);
  for (const Path& other : table_.get_paths()) {
    if (&other == &path || !other.has_same_links(path)) continue;
    has_direct_sibling |= !other.is_relayed() && other.is_healthy(now_);
    has_relay_substitute |=
        other.is_relayed() && other.role != PathRole::kOther &&
        (other.role == PathRole::kActive || &other == selector_.get_standbys().front());
  }
  const bool is_preferred =
      path.priority == PairPriority::kHigh ||
      (!has_direct_sibling &&
       (path.priority == PairPriority::kNormal || has_relay_substitute || demand_.has_transfers));
  if (!path.was_answered()) {
    if (is_preferred) return path.challenge_time + get_backoff(kExplorationBackoff, attempt_count);
    return std::max(path.challenge_time, path.creation_time) + kIdleExplorationInterval;
  }
  if (has_direct_sibling) return path.challenge_time + kIdleExplorationInterval;
  if (attempt_count > 0 || path.is_overdue() || path.get_lease().has_unanswered_media() ||
      (path.get_lease().is_valid(now_) && !path.has_lease(now_))) {
    return plan_retry(path, demand_);
  }
  // A group's speaker keeps a direct standby. The jitter spreads the checks of its listeners.
  if (demand_.prefers_fan_out && demand_.is_talking && has_relay_substitute &&
      !path.has_lease(now_))
    return selector_.get_talk_time() + exploration_jitter_ / 4;
  const bool is_needed =
      has_relay_substitute || demand_.has_transfers || selector_.get_standbys().empty();
  return path.challenge_time + (is_needed ? kRelayReplacementInterval : kIdleExplorationInterval);
}

}  // namespace roamlink
