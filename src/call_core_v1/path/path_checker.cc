#include "path/path_checker.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/random.h"

namespace roamlink {
namespace {

// Renewals that are due this soon join one that is due now, so that the radio wakes once.
constexpr Duration kRenewalAlignment = 1500ms;
// What each unanswered challenge adds to the cost by which due checks are ordered.
constexpr Duration kRankStep = 100ms;
// A silent connection tries its relay paths one at a time: its peer is probably between networks,
// and answers on any route once it is back. This still finds another relay before a hold is
// reported.
constexpr Duration kSilentRecoverySpacing = 900ms;
constexpr Duration kAllPairsInterval = 2500ms;

// A new connection may send this many challenges outside the budget.
constexpr std::uint32_t kInitialChallengeCount = 8;

// The time from the start of a recovery to the search, if there is a path to try first.
constexpr Duration kVoiceSearchDelay = 100ms;
// The delay after each round. Even the fastest rate is far below that of the voice that it
// replaces.
constexpr std::array<Duration, 4> kVoiceSearchIntervals{45ms, 120ms, 150ms, 200ms};
constexpr Duration kCongestedSearchDelay = 200ms;
constexpr Duration kBackgroundSearchInterval = 480ms;
// A phone that has moved announces itself, usually within this time.
constexpr Duration kBackgroundSearchDelay = 2500ms;
// If both ends have lost a network, most routes lead to the peer's failed link. One addressed
// request reaches all its links, within this time from the start of a silent connection's recovery.
constexpr Duration kMaxEarlyRequestDelay = 300ms;
// A new link carries only its proofs and voice for this long, while other phones move onto it.
constexpr Duration kSettlingTime = 2500ms;
// New links postpone the search of one recovery for at most this long, so a flapping link is used.
constexpr Duration kMaxSearchPostponement = 4s;
constexpr Duration kFinalSearchAge = 22s;
// A link that was heard this recently has its NAT mappings.
constexpr Duration kMaxUnprobedSilence = 2s;
constexpr std::uint32_t kRoundsPerProbe = 3;
// A mean RTT that exceeds the base by more shows queues, although no budget may have met one yet.
constexpr Duration kMaxIdleRttExcess = 15ms;
// A path that was challenged this recently is not searched, and one challenged within the rotation
// time ranks behind the others.
constexpr Duration kMinChallengeSpacing = 40ms;
constexpr Duration kSearchRotationTime = 2s;
// In a search, a path that is overdue or whose remote link is silent ranks this much lower.
constexpr Duration kFailedPathRankCost = 300ms;
// While another link is heard, a silent one is searched in one round of this many.
constexpr std::uint32_t kSilentLinkSearchPeriod = 4;

/// Returns whether a dead relay of this device may explain the silence of a peer's binding. An
/// urgent challenge is answered through every relay.
bool may_have_lost_answer(const Path& path) {
  return path.is_relayed() &&
         (path.get_lease().has_unanswered_media() || path.remote->unanswered_challenge_count > 0);
}

}  // namespace

PathChecker::PathChecker(const PathContext& context, const PathTable& table,
                         const PathSelector& selector, ChallengeTracker& challenges,
                         StateAnnouncer& announcer, PacketSender& sender, bool follows_peer)
    : context_(context),
      table_(table),
      selector_(selector),
      challenges_(challenges),
      announcer_(announcer),
      sender_(sender),
      follows_peer_(follows_peer),
      exploration_jitter_(generate_jitter(context.random, kRenewalInterval)) {}

void PathChecker::handle_new_link(TimePoint now) {
  restart_search();
  if (selector_.is_recovering() && new_link_time_ < selector_.get_recovery_time())
    new_link_time_ = now;
  background_search_time_ =
      now + (now >= get_overdue_time() ? generate_jitter(context_.random, kBackgroundSearchInterval)
                                       : kSettlingTime);
}

TimePoint PathChecker::get_overdue_time() const {
  const TimePoint recovery_time = selector_.get_recovery_time();
  if (recovery_time == kNever) return kNever;
  const TimePoint final_time = recovery_time + kFinalSearchAge;
  return new_link_time_ < recovery_time
             ? final_time
             : std::min(final_time, new_link_time_ + kMaxSearchPostponement);
}

void PathChecker::advance(const PathDemand& demand, TimePoint now) {
  if (!demand.has_sessions) {
    plan_time_ = search_time_ = early_request_time_ = kNever;
    return;
  }
  if (now >= plan_time_) send_planned_checks(demand, now);
  advance_search(demand, now);
  if (demand.has_voice) context_.links.poll_unheard_links(now);
}

PlannedCheck PathChecker::plan_check(const CheckPolicy& policy, const Path& path) const {
  if (path.challenge_timeout != kNever) return {};
  const PlannedCheck check = policy.plan_check(path);
  const TimePoint all_pairs_time = path.challenge_time + kAllPairsInterval;
  const bool is_forced = context_.defects.checks_all_pairs && all_pairs_time < check.time;
  return is_forced ? PlannedCheck{all_pairs_time, CheckPurpose::kUrgent} : check;
}

Duration PathChecker::get_check_rank(const Path& path, TimePoint now) const {
  // Slow answers look like an overload, whose few checks must not all go to the active path.
  if (selector_.is_active_too_slow()) return path.challenge_time - now;
  // A binding is challenged from the link that is known to work.
  const Path* active = selector_.get_active();
  const bool is_preferred = path.is_relayed() ? active != nullptr && path.local == active->local
                                              : path.priority == PairPriority::kHigh;
  return selector_.get_cost(path, now) +
         (path.unanswered_challenge_count - (is_preferred ? 1 : 0)) * kRankStep;
}

ControlClass PathChecker::classify_check(const Path& path, CheckPurpose purpose,
                                         const PathDemand& demand, TimePoint now) const {
  // The connections of a group are due together, and a relay lease does not expire meanwhile.
  if (purpose == CheckPurpose::kRenewal && path.is_relayed() && demand.prefers_fan_out &&
      !demand.has_media())
    return ControlClass::kUpkeep;
  if (purpose <= CheckPurpose::kUrgent) return ControlClass::kUrgent;
  // A group's speaker explores for all its listeners at once, which a thin uplink has no room for.
  if (purpose == CheckPurpose::kExploration && demand.prefers_fan_out && demand.is_talking &&
      !selector_.is_recovering())
    return ControlClass::kExploration;
  // A link with room finds the paths of a new or talking connection at once.
  const bool is_hurried =
      demand.has_voice || (challenge_count_ < kInitialChallengeCount && !selector_.get_move());
  if (is_hurried && now >= path.get_spare_time()) return ControlClass::kUrgent;
  if (purpose == CheckPurpose::kHolePunch) {
    // Only such a pair survives the loss of a network that both ends use, so it waits for no other.
    const Path* active = selector_.get_active();
    const bool is_independent = active != nullptr && !selector_.is_recovering() &&
                                FailureDomains(path).get_overlap(FailureDomains(*active)) == 0;
    return is_independent && path.unanswered_challenge_count == 0 ? ControlClass::kUrgent
                                                                  : ControlClass::kOverdue;
  }
  return purpose == CheckPurpose::kValidation ? ControlClass::kUpkeep : ControlClass::kExploration;
}

void PathChecker::send_planned_checks(const PathDemand& demand, TimePoint now) {
  const CheckPolicy policy(table_, selector_, demand, follows_peer_,
                           demand.has_media() ? exploration_jitter_ / 4 : exploration_jitter_, now);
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
    due_paths.push_back({check.purpose, get_check_rank(path, now), &path});
  }
  std::ranges::stable_sort(due_paths, {},
                           [](const RankedPath& due) { return std::tie(due.purpose, due.cost); });

  for (const RankedPath& due : due_paths) {
    // A challenge of the same binding from another link may have been sent in this loop.
    PlannedCheck check = plan_check(policy, *due.path);
    if (check.purpose == CheckPurpose::kRenewal && is_renewal_due) check.time = now;
    if (check.purpose == CheckPurpose::kExploration && due.path->is_congested(now))
      check.time = std::max(check.time, now + kCongestedSearchDelay);
    if (check.purpose != CheckPurpose::kExploration && due.path->is_relayed() &&
        !demand.has_media() && selector_.is_recovering())
      check.time = std::max(check.time, relay_challenge_time_ + kSilentRecoverySpacing);
    if (check.time <= now) {
      check.time = sender_.reserve_control(
          *due.path->local, classify_check(*due.path, check.purpose, demand, now), now);
    }
    if (check.time <= now) {
      send_challenge(*due.path, demand.needs_path && may_have_lost_answer(*due.path), now);
    } else {
      plan_time_ = std::min(plan_time_, check.time);
    }
  }
}

TimePoint PathChecker::get_search_start_time(const PathDemand& demand) const {
  const TimePoint recovery_time = selector_.get_recovery_time();
  if (recovery_time == kNever) return kNever;
  if (!demand.needs_path)
    return recovery_time +
           (demand.has_transfers ? kBackgroundSearchInterval : kBackgroundSearchDelay);
  const Path* active = selector_.get_active();
  if (active == nullptr) return recovery_time;
  // Shared packets try the paths of all listeners for a fraction of the bytes.
  const bool awaits_feedback = demand.prefers_fan_out && context_.fan_out.has_mass_recovery(
                                                             recovery_time + kVoiceSearchDelay);
  return recovery_time + kVoiceSearchDelay +
         (awaits_feedback ? active->estimate.get_base_rtt() : Duration{});
}

void PathChecker::advance_search(const PathDemand& demand, TimePoint now) {
  const TimePoint start_time = get_search_start_time(demand);
  if (start_time == kNever ||
      std::exchange(is_voice_search_, demand.needs_path) != demand.needs_path) {
    search_round_count_ = background_round_count_ = 0;
  }
  if (search_round_count_ == 0)
    search_time_ = std::max(start_time, demand.needs_path ? start_time : background_search_time_);
  // The proofs show whether a link has failed or its NAT mapping has changed.
  const TimePoint recovery_time = selector_.get_recovery_time();
  if (recovery_time != kNever &&
      std::exchange(probed_recovery_time_, recovery_time) != recovery_time) {
    if (!demand.needs_path) probe_links(demand.has_voice, now);
    if (demand.is_talking) prepare_failover(demand, now);
    early_request_time_ = now + generate_jitter(context_.random, kMaxEarlyRequestDelay);
  }
  if (recovery_time == kNever || demand.has_media() || demand.needs_path)
    early_request_time_ = kNever;
  if (now >= early_request_time_) send_early_request(now);
  if (now < search_time_) return;

  if (search_round_count_ == 0 || (demand.needs_path && search_round_count_ % kRoundsPerProbe == 0))
    probe_links(demand.has_voice, now);
  const bool is_congested = std::ranges::any_of(
      table_.get_paths(), [now](const Path& path) { return path.budget.is_congested(now); });
  if (demand.needs_path && is_congested && search_round_count_ == 0) {
    // The answers are probably waiting in a queue, which more checks would lengthen.
    search_time_ = now + kCongestedSearchDelay;
  } else if (demand.needs_path) {
    search_for_voice(now);
    search_time_ = now + (is_congested ? kCongestedSearchDelay : Duration{}) +
                   kVoiceSearchIntervals.at(std::min<std::size_t>(
                       search_round_count_, kVoiceSearchIntervals.size() - 1));
  } else {
    search_in_background(now);
    // Without jitter, the same connections would get the link's tokens in every round.
    search_time_ = background_search_time_ =
        now + kBackgroundSearchInterval * 3 / 4 +
        generate_jitter(context_.random, kBackgroundSearchInterval / 2);
  }
  ++search_round_count_;
}

void PathChecker::prepare_failover(const PathDemand& demand, TimePoint now) {
  context_.links.probe_spare_links(now);
  if (const Path* active = selector_.get_active()) context_.links.poll_link(*active->local, now);
  // Only a group gains from this, because its search starts a round trip later.
  if (!demand.prefers_fan_out) return;
  for (Path* path : selector_.get_standbys()) {
    // If the link becomes overdue before a copy can be answered, the relay would hold frames for
    // a proof that it has not requested yet.
    const bool will_need_proof = path->is_relayed() && !path->needs_recent_proof(now) &&
                                 path->needs_recent_proof(now + path->estimate.get_rtt());
    const bool is_delayed =
        path->estimate.get_rtt() > path->estimate.get_base_rtt() + kMaxIdleRttExcess;
    if (!will_need_proof || is_delayed || path->is_congested(now) || path->limits_voice(now))
      continue;
    path->requests_proof = true;
    send_challenge(*path, /*is_urgent=*/false, now);
  }
}

void PathChecker::probe_links(bool has_voice, TimePoint now) {
  if (!selector_.has_confirmed_path_before()) return;
  for (SupervisedLink* link : context_.links.get_links()) {
    // A standby's link may have lost its NAT mappings unnoticed, and voice cannot wait to find out.
    const bool is_unheard = has_voice && link->receive_time < selector_.get_recovery_time();
    if (is_unheard || selector_.is_suspect_link(*link)) context_.links.probe_link(*link, now);
  }
}

void PathChecker::send_early_request(TimePoint now) {
  early_request_time_ = kNever;
  // The link whose path has just failed is the least likely to work.
  SupervisedLink* selected = nullptr;
  for (SupervisedLink* link : context_.links.get_links()) {
    if (!link->reaches_pool() || link->is_silent() || is_virtual_link(link->get_id())) continue;
    if (selected == nullptr ||
        (selector_.is_suspect_link(*selected) && !selector_.is_suspect_link(*link)))
      selected = link;
  }
  if (selected == nullptr) return;
  const TimePoint time = sender_.reserve_control(*selected, ControlClass::kOverdue, now);
  if (time > now) {
    early_request_time_ = time;
  } else {
    request_challenge(*selected, now);
  }
}

void PathChecker::search_for_voice(TimePoint now) {
  const auto& links = context_.links.get_links();
  const bool has_heard_link = !std::ranges::all_of(links, &SupervisedLink::is_silent);
  for (SupervisedLink* link : links) {
    if (link->is_silent() && has_heard_link && search_round_count_ % kSilentLinkSearchPeriod != 1)
      continue;
    if (search_round_count_ % 2 == 1 && link->reaches_pool() &&
        sender_.reserve_control(*link, ControlClass::kUrgent, now) <= now) {
      request_challenge(*link, now);
    }
    // Later rounds alternate, because the peer has probably lost all its links and will announce
    // itself.
    if (search_round_count_ > 1 && search_round_count_ % 2 == 1 && link->reaches_pool()) continue;
    for (const bool is_relayed : {true, false}) {
      Path* path = select_search_path(*link, is_relayed, now);
      if (path != nullptr && sender_.reserve_control(*link, ControlClass::kUrgent, now) <= now)
        send_challenge(*path, /*is_urgent=*/true, now);
    }
  }
}

void PathChecker::search_in_background(TimePoint now) {
  const ControlClass control_class =
      now >= get_overdue_time() ? ControlClass::kOverdue : ControlClass::kUpkeep;
  const bool is_final = now - selector_.get_recovery_time() > kFinalSearchAge;
  const bool prefers_direct = background_round_count_ % 2 == 1;
  bool has_sent = false;
  for (SupervisedLink* link : context_.links.get_links()) {
    // The NAT mappings of a link that returns this late have expired, and its proofs have backed
    // off.
    if (is_final && now - link->receive_time > kMaxUnprobedSilence &&
        now - link->probe_time > kMaxUnprobedSilence / 2 && selector_.is_suspect_link(*link))
      context_.links.probe_link(*link, now);
    Path* path = select_search_path(*link, /*is_relayed=*/false, now);
    if ((path == nullptr && !link->reaches_pool()) ||
        sender_.reserve_control(*link, control_class, now, PacketSender::Retry::kNone) > now)
      continue;
    has_sent = true;
    const bool tries_direct = path != nullptr && (prefers_direct || !link->reaches_pool());
    // Late in the hold, every relay must be tried before the connection closes. A direct path,
    // whose NAT mappings have probably expired, then needs a second token.
    const bool tries_relay = link->reaches_pool() && (!tries_direct || is_final);
    if (tries_relay) request_challenge(*link, now);
    if (tries_direct &&
        (!tries_relay ||
         sender_.reserve_control(*link, control_class, now, PacketSender::Retry::kNone) <= now))
      send_challenge(*path, /*is_urgent=*/false, now);
  }
  background_round_count_ += has_sent ? 1 : 0;
}

void PathChecker::request_challenge(const SupervisedLink& link, TimePoint now) {
  if (!link.reaches_pool()) return;
  RealtimePayload payload{.requests_challenge = true};
  announcer_.attach_all_state(payload, now);
  sender_.send_addressed_realtime(link, payload, now);
}

Path* PathChecker::select_search_path(const SupervisedLink& link, bool is_relayed,
                                      TimePoint now) const {
  Path* selected = nullptr;
  Duration lowest_rank = Duration::max();
  for (Path& path : table_.get_paths()) {
    const Duration idle_time = now - path.challenge_time;
    const bool may_succeed = is_relayed || path.was_answered() || !link.reaches_pool() ||
                             link.is_silent() || path.priority == PairPriority::kHigh;
    if (path.local != &link || path.is_relayed() != is_relayed || !may_succeed ||
        idle_time < kMinChallengeSpacing) {
      continue;
    }
    Duration rank =
        path.estimate.get_delay() + std::max(kSearchRotationTime - idle_time, Duration{});
    if (path.remote->is_link_silent || path.is_overdue()) rank += kFailedPathRankCost;
    if (rank < lowest_rank) {
      selected = &path;
      lowest_rank = rank;
    }
  }
  return selected;
}

void PathChecker::send_challenge(Path& path, bool is_urgent, TimePoint now) {
  RealtimePayload payload{.is_urgent = is_urgent};
  ++challenge_count_;
  if (path.is_relayed()) relay_challenge_time_ = now;
  challenges_.attach_challenge(path, payload, now);
  // An unproven direct path would probably lose the state.
  // A routine check leaves the candidates until the link has room.
  const bool is_routine = !is_urgent && !selector_.is_recovering();
  if (is_routine && now < path.local->budget.get_settled_time()) {
    announcer_.attach_call_list(payload);
  } else if (path.is_relayed() || path.was_answered() || !path.local->reaches_pool()) {
    announcer_.attach_state(payload, now);
  }
  sender_.send_realtime(path, payload, now);
}

}  // namespace roamlink
