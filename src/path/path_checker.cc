#include "path/path_checker.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace roamlink {
namespace {

// The bytes that one check costs its link: the challenge and its share of the replies.
constexpr double kCheckCost = 120;
// Renewals that are due this soon join one that is due now, so that the radio wakes once.
constexpr Duration kRenewalAlignment = 1500ms;
constexpr Duration kAllPairsInterval = 2500ms;

// The time from the start of a recovery to the search, if there is a path to try first.
constexpr Duration kVoiceSearchDelay = 50ms;
constexpr Duration kSilentSearchDelay = 500ms;
// The delay after each round of a search for voice. The last is also that of a silent connection.
constexpr std::array<Duration, 5> kSearchIntervals{45ms, 110ms, 150ms, 250ms, 450ms};
constexpr std::uint32_t kRoundsPerProbe = 5;
// A path that was challenged this recently is not searched, and one challenged within the rotation
// time ranks behind the others.
constexpr Duration kMinChallengeSpacing = 40ms;
constexpr Duration kSearchRotationTime = 2s;

}  // namespace

void PathChecker::advance(const PathDemand& demand, TimePoint now) {
  if (!demand.has_sessions) {
    plan_time_ = search_time_ = kNever;
    return;
  }
  if (now >= plan_time_) send_planned_checks(demand, now);
  advance_search(demand, now);
}

PlannedCheck PathChecker::plan_check(const CheckPolicy& policy, const Path& path) const {
  if (path.challenge_timeout != kNever) return {};
  const PlannedCheck check = policy.plan_check(path);
  const TimePoint all_pairs_time = path.challenge_time + kAllPairsInterval;
  const bool is_forced = context_.tuning.checks_all_pairs && all_pairs_time < check.time;
  return is_forced ? PlannedCheck{all_pairs_time, CheckPurpose::kUrgent} : check;
}

void PathChecker::send_planned_checks(const PathDemand& demand, TimePoint now) {
  const CheckPolicy policy(table_, selector_, demand, follows_peer_, now);
  struct RankedPath {
    CheckPurpose purpose;
    Duration cost;
    Path* path;
  };
  absl::InlinedVector<RankedPath, 16> due_paths;
  bool is_renewal_due = false;
  plan_time_ = kNever;
  for (Path& path : table_.get_paths()) {
    path.creation_time = std::min(path.creation_time, now);
    const PlannedCheck check = plan_check(policy, path);
    const bool is_renewal = check.purpose == CheckPurpose::kRenewal;
    is_renewal_due |= is_renewal && check.time <= now;
    if (check.time > now + (is_renewal ? kRenewalAlignment : Duration{})) {
      plan_time_ = std::min(plan_time_, check.time);
      continue;
    }
    const Duration rank = path.unanswered_challenge_count * 100ms +
                          (path.priority == PairPriority::kHigh ? -100ms : 0ms);
    due_paths.push_back({check.purpose, selector_.get_cost(path, now) + rank, &path});
  }
  std::ranges::stable_sort(due_paths, {},
                           [](const RankedPath& due) { return std::tie(due.purpose, due.cost); });

  for (const RankedPath& due : due_paths) {
    // A challenge of the same binding from another link may have been sent in this loop.
    PlannedCheck check = plan_check(policy, *due.path);
    if (check.purpose == CheckPurpose::kRenewal && is_renewal_due) check.time = now;
    TokenBucket& budget = due.path->local->check_budget;
    if (check.time <= now && check.purpose >= CheckPurpose::kValidation &&
        !budget.try_consume(kCheckCost, now)) {
      // Exploration waits for a fuller bucket, so that validations of other connections pass it.
      const double reserve = check.purpose == CheckPurpose::kExploration ? 2 : 1;
      check.time = budget.get_available_time(reserve * kCheckCost, now);
    }
    if (check.time <= now) {
      send_challenge(*due.path, false, now);
    } else {
      plan_time_ = std::min(plan_time_, check.time);
    }
  }
}

TimePoint PathChecker::get_search_start_time(const PathDemand& demand) const {
  const TimePoint recovery_time = selector_.get_recovery_time();
  const Path* active = selector_.get_active();
  if (recovery_time == kNever || active == nullptr) return recovery_time;
  if (demand.has_voice) return recovery_time + kVoiceSearchDelay;
  return active->is_overdue() ? recovery_time : recovery_time + kSilentSearchDelay;
}

void PathChecker::advance_search(const PathDemand& demand, TimePoint now) {
  const TimePoint start_time = get_search_start_time(demand);
  if (start_time == kNever) search_round_count_ = 0;
  if (search_round_count_ == 0) search_time_ = start_time;
  if (now < search_time_) return;

  const auto& links = context_.links.get_links();
  const bool has_heard_link = !std::ranges::all_of(links, &LocalLink::is_silent);
  for (LocalLink* link : links) {
    if (!link->is_silent() || !has_heard_link || search_round_count_ % 2 == 1) {
      search_link(*link, demand, now);
    }
  }
  const std::size_t last_index = kSearchIntervals.size() - 1;
  const std::size_t index = std::min<std::size_t>(search_round_count_++, last_index);
  search_time_ = now + kSearchIntervals.at(demand.has_voice ? index : last_index);
}

void PathChecker::search_link(LocalLink& link, const PathDemand& demand, TimePoint now) {
  // The proof shows whether the link has failed or its NAT mapping has changed.
  const bool is_probe_due = search_round_count_ % kRoundsPerProbe == 0;
  if (is_probe_due && selector_.has_confirmed_path_before()) context_.links.probe_link(link, now);
  if (Path* path = select_search_path(link, false, now)) send_challenge(*path, true, now);
  Path* relay_path = select_search_path(link, true, now);
  const bool is_first_round = search_round_count_ == 0;
  if (relay_path != nullptr && (is_first_round || demand.has_voice)) {
    send_challenge(*relay_path, true, now);
  }
  if (link.reaches_pool() && (search_round_count_ > (demand.has_voice ? 1 : 0) ||
                              (relay_path == nullptr && selector_.has_confirmed_path_before()))) {
    RealtimePayload payload{.requests_challenge = true};
    announcer_.attach_state(payload, now);
    sender_.send_addressed_realtime(link, payload, now);
  }
}

Path* PathChecker::select_search_path(const LocalLink& link, bool is_relayed, TimePoint now) const {
  Path* selected = nullptr;
  Duration lowest_rank = Duration::max();
  for (Path& path : table_.get_paths()) {
    const Duration idle_time = now - path.challenge_time;
    const bool is_promising = is_relayed || path.was_answered() || !link.reaches_pool() ||
                              path.priority == PairPriority::kHigh;
    if (path.local != &link || path.is_relayed() != is_relayed || !is_promising ||
        idle_time < kMinChallengeSpacing) {
      continue;
    }
    Duration rank =
        path.estimate.get_delay() + std::max(kSearchRotationTime - idle_time, Duration{});
    if (path.remote->is_link_silent || path.is_overdue()) rank += 300ms;
    if (rank < lowest_rank) {
      selected = &path;
      lowest_rank = rank;
    }
  }
  return selected;
}

void PathChecker::send_challenge(Path& path, bool is_urgent, TimePoint now) {
  RealtimePayload payload{.is_urgent = is_urgent};
  challenges_.attach_challenge(path, payload, now);
  // An unproven direct path would probably lose the state.
  if (path.is_relayed() || path.was_answered() || !path.local->reaches_pool()) {
    announcer_.attach_state(payload, now);
  }
  sender_.send_realtime(path, payload, now);
}

}  // namespace roamlink
