#include "call_core/internal/challenge_schedule.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace roamlink::call_core {
namespace {

// Leaves time for three challenges before the lease ends.
constexpr Duration kRenewalInterval = 4350ms;
// A path that would replace the primary, but is suspended, is challenged this often.
constexpr Duration kAdoptionInterval = 1s;
// With a longer RTT, one response leaves no time for the first feedback while media flows
// elsewhere.
constexpr Duration kMaxSingleChallengeRtt = 120ms;
// The first `kMaxUnansweredCount` challenges are a round, with doubling intervals. These follow.
constexpr std::array<Duration, 6> kRetryDelays{700ms, 2s, 5s, 20s, 60s, kExplorationInterval};
// Bounds those delays while the connection has no other way to its peer.
constexpr Duration kMaxNeededRetryDelay = 5s;

bool has_media_within(const Path& path, Duration duration, TimePoint now) {
  return path.traffic && now - path.traffic->media_time < duration;
}

bool has_silent_far_end(const Path& path, const CheckSituation& situation) {
  const LinkCandidates* remote = situation.table.find_remote_link(path);
  return remote != nullptr && remote->is_silent;
}

bool lacks_timely_relay(const Path& path, const CheckSituation& situation) {
  return lacks_timely_backup(path, situation.table, situation.demand);
}

/// Returns whether a better pair makes the check of `path` needless for now.
bool has_better_pair(const Path& path, const CheckSituation& situation) {
  const TimePoint now = situation.now;
  // Files use all pairs of links, and without relays any of them may be the only one that works.
  const bool is_per_link_pair = situation.needs_direct_path ||
                                lacks_timely_relay(path, situation) ||
                                situation.demand.activity == Activity::kTransferring;
  // In silence, one pair on a LAN or mesh is enough, and its renewals replace the keepalives.
  const bool is_per_link = is_per_link_pair || situation.had_media;
  // A copy should share neither end with a direct primary.
  const Path* primary = situation.had_media ? situation.primary : nullptr;
  const auto is_disjoint = [primary](const Path& each) {
    return primary != nullptr && primary->kind == PathKind::kDirect && each.link != primary->link &&
           each.remote_link != primary->remote_link;
  };
  return std::ranges::any_of(situation.table.get_paths(), [&](const Path& other) {
    if (other.is_relayed() || other.is_in_doubt() || (is_disjoint(path) && !is_disjoint(other)) ||
        (is_per_link && other.link != path.link) ||
        (is_per_link_pair && other.remote_link != path.remote_link) ||
        !is_better_pair(other, path, now)) {
      return false;
    }
    if (other.has_lease(now)) return true;
    // A pair that is being checked holds back the next for one attempt, or an unlikely one for a
    // round.
    const int max_count = path.priority == PairPriority::kLow ? kMaxUnansweredCount - 1 : 1;
    return !situation.needs_direct_path && !path.has_lease(now) &&
           other.challenge_count <= max_count && !has_silent_far_end(other, situation);
  });
}

/// Returns whether media is likely to use `path`, although a relay works.
bool serves_media(const Path& path, const CheckSituation& situation) {
  if (!situation.had_media) return false;
  if (path.kind == PathKind::kLocal) return true;
  // A crowded link carries its voice through a relay, and spends nothing on direct paths.
  return situation.metrics.is_link_up(path.link) && !has_silent_far_end(path, situation) &&
         (situation.demand.activity == Activity::kTransferring ||
          situation.metrics.is_known_uncrowded(path.link, situation.now));
}

/// Returns whether the connection keeps or seeks a lease for `path`.
bool is_needed(const Path& path, const CheckSituation& situation) {
  return (situation.needs_direct_path || path.priority == PairPriority::kHigh ||
          lacks_timely_relay(path, situation) || serves_media(path, situation)) &&
         !has_better_pair(path, situation);
}

/// For a path that is otherwise not needed, but can replace a primary that is in doubt.
TimePoint get_rescue_time(const Path& path, const CheckSituation& situation) {
  const TimePoint now = situation.now;
  if (situation.doubt_time == kNever || !may_be_open(path, now) ||
      path.challenge_count >= kMaxUnansweredCount ||
      (path.has_lease(now) && situation.metrics.is_ready(path, now))) {
    return kNever;
  }
  return std::max(situation.doubt_time + kRescueDelay, path.check_time + kMinCheckInterval);
}

/// For a path with a lease that media on other paths has suspended until it answers again.
TimePoint get_resumption_time(const Path& path, const CheckSituation& situation) {
  const PathMetrics& metrics = situation.metrics;
  if (situation.demand.activity == Activity::kTransferring && !situation.relays_files) {
    // Files that have not used the path lately have chosen others.
    const bool has_files = has_media_within(path, kAdoptionInterval, situation.now);
    return path.check_time + (has_files ? kMinCheckInterval : 2 * kAdoptionInterval);
  }
  const Path* primary = situation.primary;
  if (situation.relays_files || primary == nullptr || situation.lacks_working_primary ||
      (!situation.is_timely(*primary) && situation.is_timely(path))) {
    return path.check_time + kMinCheckInterval;
  }
  // Without a timely relay, the path also takes the copies of a direct primary.
  const bool is_preferable =
      lacks_timely_relay(path, situation) ||
      metrics.get_base_delay(path) + kDecisiveDelayGain <= metrics.get_base_delay(*primary) ||
      (path.kind < primary->kind &&
       (path.kind == PathKind::kLocal || !metrics.is_contended(situation.now)));
  return is_preferable ? path.check_time + kAdoptionInterval : kNever;
}

/// For media whose feedback nobody has requested, which would suspend the lease in a pause.
TimePoint get_final_answer_time(const Path& path) {
  if (!path.has_unanswered_media() ||
      std::max(path.traffic->request_time, path.check_time) >= path.traffic->media_time) {
    return kNever;
  }
  // Files request none, and are acknowledged anyway.
  return path.traffic->media_time + kPauseDuration +
         (path.traffic->meter ? Duration{} : path.latest_rtt);
}

/// For a path with a lease and no unanswered challenge.
TimePoint get_renewal_time(const Path& path, const CheckSituation& situation) {
  if (path.is_in_doubt()) return path.check_time + kMinCheckInterval;
  const TimePoint final_time = get_final_answer_time(path);
  if (!has_media_within(path, kMediaMemory, situation.now) && !is_needed(path, situation))
    return std::min(final_time, get_rescue_time(path, situation));
  // Only an answer tells which of the leased paths has survived what has hit the primary.
  if (situation.doubt_time != kNever && path.check_time < situation.doubt_time)
    return situation.doubt_time + kRescueDelay;
  const bool is_suspended =
      situation.demand.has_media() && !situation.metrics.is_ready(path, situation.now);
  return std::min({final_time, path.lease_time + kRenewalInterval,
                   is_suspended ? get_resumption_time(path, situation) : kNever});
}

}  // namespace

bool is_better_pair(const Path& left, const Path& right, TimePoint now) {
  const auto get_rank = [now](const Path& path) {
    const bool is_working = path.has_lease(now) && !path.is_in_doubt();
    const bool is_local =
        path.priority == PairPriority::kHigh || (is_working && path.kind == PathKind::kLocal);
    return std::tuple(!is_local, !is_working, path.answer_time == kDistantPast,
                      path.priority == PairPriority::kLow, path.id);
  };
  return get_rank(left) < get_rank(right);
}

TimePoint get_challenge_time(const Path& path, const CheckSituation& situation) {
  const TimePoint now = situation.now;
  if (path.is_triggered &&
      (!situation.metrics.is_crowded(now) || situation.metrics.has_spare_capacity() ||
       path.kind == PathKind::kLocal || is_needed(path, situation))) {
    return now;
  }
  if (situation.demand.activity == Activity::kIdle) return kNever;
  if (path.challenge_count == 0 && path.has_lease(now)) return get_renewal_time(path, situation);
  const bool is_in_use = path.has_lease(now) && path.has_unanswered_media() &&
                         path.challenge_count < kMaxUnansweredCount;
  if (!is_in_use && !is_needed(path, situation)) return get_rescue_time(path, situation);
  if (path.challenge_count == 1 && path.base_rtt > kMaxSingleChallengeRtt &&
      situation.demand.has_media() && !situation.metrics.may_send_media(path, now)) {
    return path.check_time + path.base_rtt / 2;
  }
  return get_backoff_time(path, situation);
}

TimePoint get_backoff_time(const Path& path, const CheckSituation& situation) {
  const bool has_worked = path.answer_time != kDistantPast;
  // A search tries a pair that once worked whatever its backoff.
  const bool is_searched = has_worked && situation.now >= situation.search_time &&
                           path.check_time + kAdoptionInterval < situation.search_time;
  if (path.challenge_count == 0 || is_searched) return situation.now;
  if (path.challenge_count < kMaxUnansweredCount) {
    return path.check_time +
           situation.metrics.get_challenge_timeout(path) * (1 << (path.challenge_count - 1));
  }
  const std::size_t retry_count = path.challenge_count - kMaxUnansweredCount;
  const Duration delay = kRetryDelays.at(std::min(retry_count, kRetryDelays.size() - 1));
  return path.check_time + (situation.needs_direct_path && has_worked
                                ? std::min(delay, kMaxNeededRetryDelay)
                                : delay);
}

Priority select_challenge_priority(const Path& path, const CheckSituation& situation) {
  const TimePoint now = situation.now;
  // Opening two NATs takes several round trips, so it cannot wait for a talkspurt.
  if (path.challenge_count < kMaxUnansweredCount && lacks_timely_relay(path, situation))
    return situation.had_media || path.is_triggered ? Priority::kRecovery : Priority::kPreparation;
  // The backlog that rations recovery is on the way to the pool, which a LAN or mesh does not take.
  if (path.kind == PathKind::kLocal && path.answer_time != kDistantPast &&
      path.challenge_count < kMaxUnansweredCount && (situation.had_media || path.has_lease(now)))
    return Priority::kResponse;
  if (path.kind != PathKind::kLocal) {
    // Many devices that search at once fill a crowded link, and make its relays look dead.
    if (situation.is_crowded && now < situation.search_time && !may_be_open(path, now) &&
        !path.is_triggered && situation.metrics.is_link_up(path.link)) {
      return Priority::kExploration;
    }
    // The checks of all listeners of a group would fill a thin link.
    if (situation.demand.prefers_fan_out && !situation.lacks_working_primary)
      return Priority::kUpkeep;
  }
  return situation.had_media || path.is_triggered || path.has_lease(now) ? Priority::kRecovery
                                                                         : Priority::kUpkeep;
}

}  // namespace roamlink::call_core
