#include "call_core/internal/path_checks.h"

#include <algorithm>

#include "call_core/internal/probe_schedule.h"

namespace roamlink::call_core {
namespace {

// Leaves time for a round of challenges within `kMinMappingLifetime`.
constexpr Duration kMappingRefreshInterval = 22s;
// Of `InjectedDefects::checks_all_pairs`.
constexpr Duration kAllPairsInterval = 2500ms;

/// The direct paths that are worth a spare check. Each may be null.
struct SparePairs {
  const Path* open = nullptr;     ///< Has answered last.
  const Path* untried = nullptr;  ///< The best with challenges left in its first round.
  const Path* oldest = nullptr;   ///< Was checked longest ago.
};

SparePairs select_spare_pairs(const CheckSituation& situation) {
  SparePairs pairs;
  for (const Path& path : situation.table.get_paths()) {
    if (path.is_relayed() || !situation.metrics.is_link_up(path.link)) continue;
    if (pairs.oldest == nullptr || path.check_time < pairs.oldest->check_time) pairs.oldest = &path;
    if (path.challenge_count >= kMaxUnansweredCount) continue;
    if (may_be_open(path, situation.now)) {
      if (pairs.open == nullptr || path.answer_time > pairs.open->answer_time) pairs.open = &path;
    } else if (path.priority != PairPriority::kLow &&
               (pairs.untried == nullptr || is_better_pair(path, *pairs.untried, situation.now))) {
      pairs.untried = &path;
    }
  }
  return pairs;
}

}  // namespace

bool PathChecks::await_time(TimePoint time, TimePoint now) {
  if (time > now) timeout_ = std::min(timeout_, time);
  return time <= now;
}

void PathChecks::plan_checks(TimePoint now) {
  due_checks_.clear();
  timeout_ = kNever;
  if (table_.get_defects().checks_all_pairs && demand_.activity != Activity::kIdle)
    return plan_all_checks(now);
  const CheckSituation situation = assess_situation(table_, metrics_, demand_, now);
  for (const Path& path : table_.get_paths()) {
    if (!path.is_relayed()) {
      if (await_time(get_challenge_time(path, situation), now))
        add_challenge(path, select_challenge_priority(path, situation), now);
    } else if (await_time(get_probe_time(path, situation), now)) {
      due_checks_.push_back({path.id, select_probe_priority(path, situation), true});
    }
  }
  await_time(situation.search_time, now);
  if (demand_.activity != Activity::kIdle) plan_spare_checks(situation);
  if (due_checks_.empty() && !situation.had_media) due_checks_.shrink_to_fit();
}

void PathChecks::plan_all_checks(TimePoint now) {
  for (const Path& path : table_.get_paths()) {
    if (path.is_triggered || await_time(path.check_time + kAllPairsInterval, now))
      due_checks_.push_back({path.id, Priority::kProof, path.is_relayed()});
  }
}

void PathChecks::plan_spare_checks(const CheckSituation& situation) {
  const TimePoint now = situation.now;
  const auto add_check = [&](const Path& path, TimePoint time, Priority priority) {
    if (await_time(time, now) && std::ranges::count(due_checks_, path.id, &DueCheck::path) == 0)
      add_challenge(path, priority, now);
  };
  const auto [open, untried, oldest] = select_spare_pairs(situation);
  // One pair stays open through its NATs, since without the pool none could be opened.
  if (open != nullptr) {
    add_check(*open,
              open->challenge_count == 0 ? open->answer_time + kMappingRefreshInterval
                                         : get_backoff_time(*open, situation),
              Priority::kUpkeep);
  } else if (untried != nullptr && metrics_.has_spare_capacity()) {
    add_check(*untried, get_backoff_time(*untried, situation), Priority::kRecovery);
  } else if (untried != nullptr && !situation.is_crowded) {
    add_check(*untried, get_backoff_time(*untried, situation), Priority::kExploration);
  }
  const TimePoint earliest_time =
      (oldest != nullptr ? oldest->check_time : now) + kExplorationInterval;
  if (earliest_time > now) exploration_time_ = std::max(exploration_time_, earliest_time);
  if (oldest != nullptr) add_check(*oldest, exploration_time_, Priority::kExploration);
}

void PathChecks::add_challenge(const Path& path, Priority priority, TimePoint now) {
  due_checks_.push_back({path.id, priority});
  const bool has_direct_path = std::ranges::any_of(table_.get_paths(), [&](const Path& other) {
    return !other.is_relayed() && other.link == path.link && &other != &path &&
           other.answer_time > path.answer_time;
  });
  if (path.is_triggered || !path.is_public || path.kind == PathKind::kLocal ||
      (may_be_open(path, now) && (path.challenge_count == 0 || has_direct_path))) {
    return;
  }
  // The peer's challenge opens its NAT or firewall for the next one from here.
  const Path* relayed = metrics_.find_relayed_path(path.link, now);
  const auto is_same_request = [relayed](const DueCheck& check) {
    return check.path == relayed->id && check.requests_challenge;
  };
  if (relayed != nullptr && std::ranges::none_of(due_checks_, is_same_request))
    due_checks_.push_back({.path = relayed->id, .priority = priority, .requests_challenge = true});
}

void PathChecks::record_check(PathId path, bool is_probe, TimePoint now) {
  std::erase_if(due_checks_, [&](const DueCheck& check) {
    if (check.path != path || check.is_probe != is_probe) return false;
    if (check.priority == Priority::kExploration && !check.requests_challenge)
      exploration_time_ = now + kExplorationInterval;
    return true;
  });
}

}  // namespace roamlink::call_core
