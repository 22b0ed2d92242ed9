#include "path/path_selector.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

constexpr std::size_t kMaxStandbyCount = 3;
constexpr Duration kReviewInterval = 250ms;
// A loss burst of 40 ms makes a path overdue for up to this long, without a failover.
constexpr Duration kFailoverDelay = 60ms;
// An overdue path stays active this long while no other path is confirmed.
constexpr Duration kMaxOverdueDuration = 200ms;
// A longer recovery is no loss burst: a link may have moved to another network under its path.
constexpr Duration kMinInterruption = 400ms;
// A path replaces a healthy active one only if it is this much cheaper and answered this recently.
constexpr Duration kSwitchHysteresis = 10ms;
constexpr Duration kMaxAnswerAge = 5s;
// One lost check does not make a path overdue in silence, so the cheapest is checked again.
constexpr Duration kRecheckDelay = 2s;
constexpr Duration kMinDriftSwitchInterval = 60s;
// The two ends estimate the clock offset separately, so the receiver may find a frame this much
// later.
constexpr Duration kDelayLimitMargin = 3ms;
// Makes an optimistic delay comparable with a mean delay plus its jitter.
constexpr Duration kTypicalJitter = 4ms;
// For this long after a failure, unconfirmed paths in its failure domains are avoided.
constexpr Duration kFailureMemory = 10s;

// Costs, as delays.
constexpr Duration kRelayCost = 14ms;      // Server load, 16 more bytes and one more part to fail.
constexpr Duration kMixedKindCost = 12ms;  // The path fails with either of two networks.
constexpr Duration kCellularCost = 2ms;    // Per end, and again if that end is metered.
constexpr Duration kIpv6Cost = 8ms;        // 20 more bytes.
// A listener on a direct path costs the speaker's uplink a packet of its own. More than kRelayCost,
// a usual detour and the hysteresis against drift.
constexpr Duration kUnsharedCost = 100ms;
constexpr Duration kCostPerLoss = 400ms;
constexpr Duration kMaxLossCost = 60ms;
constexpr Duration kPeerChoiceBonus = 14ms;
constexpr Duration kStandbyBonus = 6ms;
constexpr Duration kFailureOverlapCost = 10ms;
constexpr Duration kStandbyOverlapCost = 40ms;
// In a recovery, for links over which the peer has just been heard. More than any overlap.
constexpr Duration kHeardBonus = 500ms;
constexpr Duration kDependentCost = 600ms;  // More than any overlap, less than being late.
// Replaces it for a standby through a crewmate: less than the overlap of one shared link.
constexpr Duration kNeighborStandbyCost = 60ms;
constexpr Duration kLateCost = 900ms;
constexpr Duration kOverdueCost = 2s;
constexpr Duration kSilentLinkCost = 4s;

// Each failover doubles the remaining penalty time of the failed links and adds the step.
constexpr Duration kPenaltyStep = 5s;
constexpr Duration kMaxPenaltyDuration = 80s;
constexpr int kPenaltyTimePerCost = 250;

bool has_mixed_kinds(const Path& path) {
  const LinkKind local_kind = path.local->config.kind;
  const LinkKind remote_kind = path.remote->link_kind;
  return local_kind != remote_kind && local_kind != LinkKind::kWired &&
         remote_kind != LinkKind::kWired;
}

Duration get_link_cost(const Path& path) {
  const LinkKind local_kind = path.local->config.kind;
  const LinkKind remote_kind = path.remote->link_kind;
  const std::array is_expensive{local_kind == LinkKind::kCellular, path.local->config.is_metered,
                                remote_kind == LinkKind::kCellular, path.remote->is_metered};
  Duration cost = std::ranges::count(is_expensive, true) * kCellularCost;
  if (path.local->candidates.is_dependent || path.remote->is_link_dependent) cost += kDependentCost;
  if (has_mixed_kinds(path)) cost += kMixedKindCost;
  if (path.is_relayed()) return cost + kRelayCost;
  return path.remote->address.get_family() == AddressFamily::kIpv6 ? cost + kIpv6Cost : cost;
}

/// Returns the path with the lowest cost, among those for which `get_cost` returns one.
template <typename CostFunction>
Path* find_cheapest_path(const PathTable& table, const CostFunction& get_cost) {
  Path* cheapest = nullptr;
  Duration lowest_cost = Duration::max();
  for (Path& path : table.get_paths()) {
    const std::optional<Duration> cost = get_cost(path);
    if (cost && *cost < lowest_cost) {
      cheapest = &path;
      lowest_cost = *cost;
    }
  }
  return cheapest;
}

}  // namespace

template <typename Predicate>
Path* PathSelector::find_cheapest_eligible_path(TimePoint now, const Predicate& is_eligible) const {
  return find_cheapest_path(table_, [&](const Path& path) {
    return is_eligible(path) ? std::optional(get_cost(path, now)) : std::nullopt;
  });
}

Duration PathSelector::get_fan_out_cost(const Path& path) const {
  if (!demand_.prefers_fan_out) return {};
  // A short delay alone does not show a local network: access links may be that fast.
  const bool is_on_link =
      path.estimate.is_local() && (path.priority == PairPriority::kHigh ||
                                   path.remote->address.get_scope() != AddressScope::kGlobal);
  if (!path.is_relayed()) return is_on_link ? Duration{} : kUnsharedCost;
  // The local link then does not depend on the listener's, so all listeners get the same one.
  return has_mixed_kinds(path) ? -kMixedKindCost : Duration{};
}

Duration PathSelector::get_cost(const Path& path, TimePoint now) const {
  drop_removed_paths();
  const DelayEstimator& estimate = path.estimate;
  const Duration delay_without_queue = estimate.get_optimistic_delay(now) + kTypicalJitter;
  // The queue that a check met long ago says nothing about the path now.
  const Duration delay = now - estimate.get_sample_time() > kMaxAnswerAge
                             ? delay_without_queue
                             : estimate.get_delay() + estimate.get_jitter();
  const auto loss_cost =
      std::chrono::duration_cast<Duration>(kCostPerLoss * estimate.get_loss_ratio());
  Duration cost =
      delay + std::min(loss_cost, kMaxLossCost) + get_link_cost(path) + get_fan_out_cost(path);
  if (path.penalty_end_time > now) cost += (path.penalty_end_time - now) / kPenaltyTimePerCost;
  if (follows_peer_ && !path.is_relayed() && now - path.peer_challenge_time < kMaxAnswerAge) {
    cost -= kPeerChoiceBonus;
  }
  if (last_failure_ && path.answered_send_time < last_failure_->time) {
    cost += last_failure_->domains.get_overlap(FailureDomains(path)) * kFailureOverlapCost;
  }
  if (std::min(delay, delay_without_queue) > demand_.delay_limit - kDelayLimitMargin ||
      has_lost_relay(path))
    cost += kLateCost;
  if (path.urgent_arrival_time >= get_recovery_time() && active_ != nullptr &&
      !path.has_same_links(*active_))
    cost -= kHeardBonus;
  if (path.is_overdue()) cost += kOverdueCost;
  return path.has_silent_link() ? cost + kSilentLinkCost : cost;
}

PathSelector::Paths PathSelector::get_link_pair_paths(TimePoint now,
                                                      Duration (*get_bias)(const Path&,
                                                                           TimePoint)) const {
  const auto get_biased_cost = [&](const Path* path) {
    return get_cost(*path, now) - get_fan_out_cost(*path) +
           (get_bias == nullptr ? Duration{} : get_bias(*path, now));
  };
  Paths paths;
  for (Path& path : table_.get_paths()) {
    if (!path.has_lease(now)) continue;
    auto* rival =
        std::ranges::find_if(paths, [&](const Path* other) { return other->has_same_links(path); });
    if (rival == paths.end()) {
      paths.push_back(&path);
    } else if (get_biased_cost(&path) < get_biased_cost(*rival)) {
      *rival = &path;
    }
  }
  std::ranges::stable_sort(paths, {}, get_biased_cost);
  return paths;
}

PathSelector::Paths PathSelector::get_fallback_paths(TimePoint now) const {
  drop_removed_paths();
  Paths paths;
  for (Path& path : table_.get_paths()) {
    const bool has_just_failed = path.is_overdue() && path.overdue_time >= get_recovery_time();
    if (&path != active_ && path.has_lease(now) && !path.has_silent_link() && !has_just_failed)
      paths.push_back(&path);
  }
  const auto get_rank = [&](const Path* path) {
    const int overlap =
        active_ == nullptr ? 0 : FailureDomains(*path).get_overlap(FailureDomains(*active_));
    return get_cost(*path, now) - (path->is_overdue() ? kOverdueCost - kStandbyOverlapCost : 0ms) +
           overlap * kStandbyOverlapCost;
  };
  std::ranges::stable_sort(paths, {}, get_rank);
  // The likeliest pair of links gets a second path at once, in case a relay has failed too.
  auto* const distinct_begin = paths.begin() + (paths.empty() ? 0 : 1);
  auto* distinct_end = distinct_begin;
  for (auto* path = distinct_begin; path != paths.end(); ++path) {
    const auto has_same_links = [&](const Path* other) { return other->has_same_links(**path); };
    if (std::none_of(distinct_begin, distinct_end, has_same_links))
      std::rotate(distinct_end++, path, path + 1);
  }
  return paths;
}

void PathSelector::resolve_paths() const {
  resolved_revision_ = table_.get_revision();
  if (active_ != nullptr) active_ = table_.find_path(active_id_);
  standbys_.clear();
  for (const PathId id : standby_ids_) {
    Path* standby = table_.find_path(id);
    if (standby != nullptr && active_ != nullptr) standbys_.push_back(standby);
  }
}

bool PathSelector::is_selection_current(const PathDemand& demand, TimePoint now) const {
  if (table_revision_ != table_.get_revision() || now >= std::min(review_time_, failover_time_) ||
      demand != demand_) {
    return false;
  }
  if (active_ == nullptr) return true;
  return active_->has_lease(now) && active_->is_healthy(now) == was_active_healthy_ &&
         std::ranges::all_of(standbys_, [now](const Path* path) { return path->is_healthy(now); });
}

bool PathSelector::update_selection(const PathDemand& demand, TimePoint now) {
  if (is_selection_current(demand, now)) return false;
  // The costs have changed, not drifted.
  if (demand.prefers_fan_out != demand_.prefers_fan_out) improvement_time_ = kDistantPast;
  if (demand.is_talking && !demand_.is_talking) talk_time_ = now;
  demand_ = demand;
  table_revision_ = table_.get_revision();
  review_time_ = now + kReviewInterval;
  failover_time_ = kNever;
  if (last_failure_ && now - last_failure_->time > kFailureMemory) last_failure_.reset();
  drop_removed_paths();
  select_active(now);
  is_standby_requested_ = false;
  was_active_healthy_ = active_ != nullptr && active_->is_healthy(now);
  select_standbys(now);
  return true;
}

bool PathSelector::is_suspect_link(const SupervisedLink& link) const {
  return std::ranges::any_of(table_.get_paths(), [&](const Path& path) {
    return path.local == &link && path.is_overdue() && path.was_answered() &&
           path.overdue_time >= get_recovery_time();
  });
}

void PathSelector::restart_recovery(TimePoint now) {
  recovery_ = Recovery{now, now};
  invalidate_selection();
}

void PathSelector::select_active(TimePoint now) {
  if (!recovery_ && (active_ == nullptr || !active_->is_healthy(now))) {
    const bool is_overdue = active_ != nullptr && active_->is_overdue();
    // In silence, a path whose renewal is not due yet needs no further confirmation.
    const TimePoint failure_time = is_overdue ? active_->overdue_send_time : now;
    recovery_ = Recovery{now, demand_.has_voice ? failure_time : now - kMaxAnswerAge};
  }
  if (recovery_) {
    recover_active(now);
  } else {
    improve_active(now);
  }
}

void PathSelector::recover_active(TimePoint now) {
  const auto is_confirmed = [&](const Path& path) {
    return path.is_healthy(now) && path.was_answered() &&
           path.answered_send_time >= recovery_->failure_time;
  };
  if (active_ != nullptr && is_confirmed(*active_)) {
    end_recovery(now);
    return;
  }
  Path* confirmed = find_cheapest_eligible_path(now, is_confirmed);
  // A route survives a move, so a silent connection leaves its check to the next renewal.
  if (confirmed == nullptr && !demand_.has_media() && now - answer_time_ < kMaxAnswerAge) {
    confirmed = find_cheapest_eligible_path(
        now, [now](const Path& path) { return path.is_relayed() && path.is_healthy(now); });
    inherited_answer_time_ = answer_time_;
  }
  if (active_ != nullptr && active_->has_lease(now) && !active_->has_silent_link()) {
    if (!active_->is_overdue() && confirmed == nullptr) return;
    const TimePoint failover_time =
        active_->is_overdue()
            ? active_->overdue_time + (confirmed != nullptr ? kFailoverDelay : kMaxOverdueDuration)
            : now;
    if (now < failover_time) {
      failover_time_ = failover_time;
      return;
    }
  }
  if (confirmed != nullptr) {
    switch_active(confirmed, now);
    end_recovery(now);
    return;
  }
  if (active_ != nullptr && active_->is_overdue() && active_->was_answered()) {
    last_failure_.emplace(*active_);
  }
  const auto has_lease = [now](const Path& path) { return path.has_lease(now); };
  switch_active(find_cheapest_eligible_path(now, has_lease), now);
}

void PathSelector::end_recovery(TimePoint now) {
  const bool was_interrupted =
      now - get_recovery_time() -
          table_.get_input_clock().get_stall_duration_since(get_recovery_time()) >
      kMinInterruption;
  if (was_interrupted && has_confirmed_path_before() && get_move_time() < now)
    move_ = Move{now, active_->local->generation};
  recovery_.reset();
}

Path* PathSelector::find_uncongested_standby(TimePoint now) const {
  const Path* active = get_active();
  const bool is_needed =
      is_standby_requested_ || (active != nullptr && active->get_share(now) < kMinimumBitrateShare);
  return is_needed ? find_available_standby(now) : nullptr;
}

bool PathSelector::request_standby(TimePoint now) {
  is_standby_requested_ = find_available_standby(now) != nullptr;
  if (is_standby_requested_) invalidate_selection();
  return is_standby_requested_;
}

Path* PathSelector::find_available_standby(TimePoint now) const {
  const Path* active = get_active();
  if (active == nullptr) return nullptr;
  const auto* standby = std::ranges::find_if(standbys_, [&](const Path* path) {
    return path->is_healthy(now) && path->avoids_radio_link(*active) && !path->uses_neighbor() &&
           path->get_share(now) >= kMinimumBitrateShare && now >= path->budget.get_spare_time() &&
           now >= path->local->budget.get_settled_time() &&
           path->estimate.get_optimistic_delay(now) <= demand_.delay_limit;
  });
  return standby == standbys_.end() ? nullptr : *standby;
}

void PathSelector::improve_active(TimePoint now) {
  if (Path* standby = find_uncongested_standby(now)) {
    congested_id_ = active_id_;
    switch_active(standby, now);
    return;
  }
  const Path* congested = congested_id_ ? table_.find_path(*congested_id_) : nullptr;
  Path* cheapest = find_cheapest_eligible_path(now, [&](const Path& path) {
    // Without voice on them, the queue of these links is no longer measured.
    if (congested != nullptr && now < congested->budget.get_spare_time() && &path != active_ &&
        path.has_same_links(*congested)) {
      return false;
    }
    // A path over the same radios has the same queue, even if it has not been measured there.
    // A listener that joins the shared packet shortens it, though.
    const bool shares_queue = &path != active_ && active_->estimate.has_queue() &&
                              get_fan_out_cost(*active_) != kUnsharedCost &&
                              !path.avoids_radio_link(*active_) && path.is_relayed();
    return path.is_healthy(now) && !shares_queue;
  });
  // Paths that were compared at the last change differ by drift, unless they differ a lot.
  // A relay that answered first when a LAN returned only stands in for the direct path there.
  const bool ends_detour = active_->is_relayed() && !cheapest->is_relayed() &&
                           cheapest->has_same_links(*active_) && cheapest->estimate.is_local() &&
                           cheapest->penalty_end_time > cheapest->first_answer_time;
  const bool is_drift = !ends_detour && now - improvement_time_ < kMinDriftSwitchInterval &&
                        cheapest->first_answer_time < improvement_time_;
  const Duration hysteresis = is_drift ? kMaxLossCost : kSwitchHysteresis;
  if (get_cost(*cheapest, now) + hysteresis >= get_cost(*active_, now)) return;
  // Beside a crewmate's path, even the untried paths of the link that has just failed are cheap.
  // So are a group's relays beside a direct path, although the whole pool may have failed.
  const bool may_have_failed =
      (active_->uses_neighbor() || get_fan_out_cost(*active_) == kUnsharedCost) &&
      cheapest->answered_send_time < get_failover_time();
  if (now - cheapest->answered_send_time < kMaxAnswerAge && !may_have_failed) {
    switch_active(cheapest, now);
    improvement_time_ = now;
  } else if (cheapest->unanswered_challenge_count == 0 ||
             (cheapest->challenge_timeout == kNever &&
              now - cheapest->challenge_time > kRecheckDelay)) {
    cheapest->is_check_requested = true;
  }
}

void PathSelector::switch_active(Path* path, TimePoint now) {
  const bool has_failed =
      active_ != nullptr && active_ != path && active_->is_overdue() && active_->was_answered();
  if (has_failed) {
    last_failure_.emplace(*active_);
    improvement_time_ = kDistantPast;
    const Duration remaining = std::max(active_->penalty_end_time - now, Duration{});
    const TimePoint end_time = now + std::min(2 * remaining + kPenaltyStep, kMaxPenaltyDuration);
    const bool have_links_failed = path == nullptr || !path->has_same_links(*active_);
    for (Path& other : table_.get_paths()) {
      if (&other == active_ || (have_links_failed && other.has_same_links(*active_))) {
        other.penalty_end_time = end_time;
      }
    }
  }
  if (path != nullptr && active_ != nullptr && path->has_same_links(*active_))
    path->budget = active_->budget;
  active_ = path;
  if (path == nullptr) return;
  active_id_ = path->id;
  const std::pair links(path->local->generation, path->remote->link);
  const auto previous_links = std::exchange(active_links_, links);
  if (recovery_ && has_confirmed_path_before() && previous_links && previous_links != links)
    move_ = Move{now, previous_links->first};
}

bool PathSelector::is_near_delay_limit(Duration delay) const {
  return delay + kTypicalJitter > demand_.delay_limit - kDelayLimitMargin;
}

bool PathSelector::has_lost_relay(const Path& path) const {
  const TimePoint loss_time = table_.get_pool_loss_time();
  return path.is_relayed() && loss_time != kNever && path.answered_send_time < loss_time;
}

bool PathSelector::replaces_slow_relays(const Path& path) const {
  if (path.is_relayed() || path.uses_neighbor() ||
      (path.was_answered() && is_near_delay_limit(path.get_route_delay())))
    return false;
  bool has_relay = false;
  for (const Path& other : table_.get_paths()) {
    if (!other.is_relayed() || !other.has_same_links(path)) continue;
    if (!has_lost_relay(other) && !is_near_delay_limit(other.get_route_delay())) return false;
    has_relay = true;
  }
  return has_relay;
}

bool PathSelector::may_have_slow_relays() const {
  return std::ranges::any_of(table_.get_paths(), [this](const Path& path) {
    // The peer may not have announced the delay of a new link, which may be as far from the pool.
    return path.is_relayed() && !path.uses_neighbor() &&
           (is_near_delay_limit(2 * path.local->candidates.pool_delay) ||
            (path.remote->binding.extra_delay == Duration{} &&
             is_near_delay_limit(path.get_route_delay())));
  });
}

bool PathSelector::has_independent_standby() const {
  return !get_standbys().empty() && !standbys_.front()->uses_neighbor() &&
         standbys_.front()->avoids_radio_link(*active_);
}

std::optional<Duration> PathSelector::get_standby_cost(const Path& path, TimePoint now) const {
  if (&path == active_ || !path.is_healthy(now) ||
      std::ranges::find(standbys_, &path) != standbys_.end()) {
    return std::nullopt;
  }
  const FailureDomains domains(path);
  const int active_overlap = domains.get_overlap(FailureDomains(*active_));
  int standby_overlap = 0;
  FailureDomains uncovered(*active_);  // What would take down every path selected so far.
  for (const Path* standby : standbys_) {
    uncovered = uncovered.intersect(FailureDomains(*standby));
    standby_overlap += domains.get_overlap(FailureDomains(*standby));
  }
  // A direct lease costs renewals, so a further direct standby must be independent, and between
  // links that no relay serves in time.
  const auto is_substitute = [&](const Path& other) {
    return other.is_relayed() && other.has_same_links(path) && other.is_healthy(now) &&
           get_cost(other, now) < demand_.delay_limit + kRelayCost;
  };
  const auto has_same_links = [&](const Path* other) { return other->has_same_links(path); };
  const bool is_only_timely_path = replaces_slow_relays(path) && !has_same_links(active_) &&
                                   std::ranges::none_of(standbys_, has_same_links);
  // Voice on a relay must survive a failure of the whole pool. A group's member renews a direct
  // lease for each listener only while it talks.
  const bool needs_direct_standby =
      demand_.prefers_fan_out ? get_fan_out_cost(path) == kUnsharedCost && demand_.is_talking
                              : !path.is_relayed() && demand_.has_voice;
  const bool replaces_pool = needs_direct_standby && active_->is_relayed() &&
                             std::ranges::all_of(standbys_, &Path::is_relayed);
  if (!path.is_relayed() && !replaces_pool && !is_only_timely_path &&
      (path.has_same_links(*active_) ||
       (!standbys_.empty() && (active_overlap + standby_overlap > 0 ||
                               std::ranges::any_of(table_.get_paths(), is_substitute))))) {
    return std::nullopt;
  }
  Duration cost = get_cost(path, now);
  if (path.role != PathRole::kOther) cost -= kStandbyBonus;
  // Copies go through relays while any works, so it only takes the last place.
  if (replaces_pool && standbys_.size() + 1 == kMaxStandbyCount) cost -= kDependentCost;
  if (path.uses_neighbor()) cost -= kDependentCost - kNeighborStandbyCost;
  return cost + domains.get_overlap(uncovered) * kStandbyOverlapCost +
         (3 * active_overlap + standby_overlap) * kStandbyOverlapCost / 8;
}

void PathSelector::select_standbys(TimePoint now) {
  standbys_.clear();
  standby_ids_.clear();
  while (active_ != nullptr && standbys_.size() < kMaxStandbyCount) {
    Path* standby =
        find_cheapest_path(table_, [&](const Path& path) { return get_standby_cost(path, now); });
    if (standby == nullptr) break;
    standbys_.push_back(standby);
    standby_ids_.push_back(standby->id);
  }
  for (Path& path : table_.get_paths()) path.role = PathRole::kOther;
  for (Path* standby : standbys_) standby->role = PathRole::kStandby;
  if (active_ != nullptr) active_->role = PathRole::kActive;
}

}  // namespace roamlink
