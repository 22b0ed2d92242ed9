#include "call_core_v2/path_checks.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace roamlink::v2 {
namespace {

// Leaves time for three challenges before the lease ends.
constexpr Duration kRenewalInterval = 4350ms;
// Talkspurts come in turns, so direct paths are kept for this long after one.
constexpr Duration kMediaMemory = 5s;
// What a receiver subtracts from a deadline for the error of its clock.
constexpr Duration kDeadlineMargin = 16ms;
// No packet for this long means that a talkspurt has ended. Packing waits for 60 ms at most.
constexpr Duration kPauseDuration = 70ms;
// By then a listener has reported the last media to its relay, if that arrived.
constexpr Duration kFinalReportDelay = 400ms;
// A relayed path that does not answer is probed after a quarter of its outage, within these bounds.
constexpr Duration kMinProbeInterval = 100ms;
constexpr Duration kMaxProbeInterval = 4s;
// On a crowded link, whose queue may be all that delays the answers.
constexpr Duration kMinCrowdedProbeInterval = 500ms;
// A direct path that would replace the primary, but is suspended, is challenged this often.
constexpr Duration kAdoptionInterval = 1s;
constexpr Duration kMaxSingleChallengeRtt = 120ms;
// One lost report makes the primary suspect for less than this.
constexpr Duration kRescueDelay = 50ms;
// Of `InjectedDefects::checks_all_pairs`.
constexpr Duration kAllPairsInterval = 2500ms;
// A NAT keeps a mapping for at least this long, so a pair that answered since needs no punching.
constexpr Duration kMinMappingLifetime = 28s;
constexpr Duration kMappingRefreshInterval = 22s;
// A round of challenges has this many, with doubling intervals. Later ones follow `kRetryDelays`.
constexpr std::uint8_t kRoundSize = kMaxUnansweredCount;
constexpr std::array<Duration, 6> kRetryDelays{700ms, 2s,  5s,
                                               20s,   60s, PathChecks::kExplorationInterval};
// Bounds those delays while the connection has no other way to its peer.
constexpr Duration kMaxNeededRetryDelay = 5s;

/// Returns a key by which the direct pairs of one link are tried. The least is the best.
auto rank_pair(const Path& path, TimePoint now) {
  const bool is_working = path.has_lease(now) && !path.is_in_doubt();
  return std::tuple(
      path.priority != PairPriority::kHigh && !(is_working && path.kind == PathKind::kLocal),
      !is_working, path.answer_time == kDistantPast, path.priority == PairPriority::kLow, path.id);
}

}  // namespace

PathChecks::Situation PathChecks::assess_situation(TimePoint now) const {
  Situation situation{.now = now,
                      .needs_direct_path = true,
                      // Without media, a connection has no recent measurement of the links.
                      .is_crowded = metrics_.is_crowded(now) ||
                                    (!demand_.has_media() && metrics_.is_contended(now)),
                      .had_media = demand_.has_media() || now - demand_.media_time < kMediaMemory,
                      .primary = demand_.primary ? table_.find_path(*demand_.primary) : nullptr};
  for (const Path& path : table_.get_paths()) {
    const PathState state = metrics_.get_state(path, now);
    situation.has_usable_path |= state == PathState::kUsable;
    situation.lacks_working_primary |= &path == situation.primary && state >= PathState::kSuspect;
    situation.relays_files |= path.is_relayed() && path.traffic &&
                              path.traffic->media_time > path.traffic->voice_time &&
                              now - path.traffic->media_time < kPauseDuration;
    if (!situation.needs_direct_path || !path.is_relayed()) continue;
    const bool may_work = path.origin == PathOrigin::kCandidate && state != PathState::kFailed &&
                          metrics_.is_link_up(path.link);
    situation.needs_direct_path = !may_work || !is_timely(path);
  }
  const auto is_in_pool = [](const LinkCandidates& link) {
    return !link.is_silent && !link.bindings.empty();
  };
  situation.needs_direct_path |=
      std::ranges::none_of(table_.get_peer_candidates().links, is_in_pool);
  if (const Path* primary = situation.primary; demand_.activity == Activity::kTalking &&
                                               primary != nullptr && primary->is_in_doubt() &&
                                               !metrics_.is_link_congested(primary->link)) {
    situation.search_time = primary->suspect_time + 2 * kRescueDelay;
    situation.needs_direct_path |= now >= situation.search_time;
  }
  return situation;
}

void PathChecks::plan_checks(TimePoint now) {
  due_checks_.clear();
  timeout_ = kNever;
  if (table_.get_defects().checks_all_pairs && demand_.activity != Activity::kIdle)
    return plan_all_checks(now);
  const Situation situation = assess_situation(now);
  for (const Path& path : table_.get_paths()) {
    const TimePoint time =
        path.is_relayed() ? get_probe_time(path, situation) : get_challenge_time(path, situation);
    if (time > now) {
      timeout_ = std::min(timeout_, time);
    } else if (path.is_relayed()) {
      const bool can_wait = path.state == PathState::kFailed && situation.has_usable_path;
      due_checks_.push_back({path.id, can_wait ? Priority::kUpkeep : Priority::kRecovery, true});
    } else {
      add_challenge(path, select_priority(path, situation), now);
    }
  }
  if (situation.search_time > now) timeout_ = std::min(timeout_, situation.search_time);
  if (demand_.activity != Activity::kIdle) plan_exploration(situation);
  if (due_checks_.empty() && !situation.had_media) due_checks_.shrink_to_fit();
}

void PathChecks::plan_all_checks(TimePoint now) {
  for (const Path& path : table_.get_paths()) {
    const TimePoint time = path.is_triggered ? now : path.check_time + kAllPairsInterval;
    if (time > now) {
      timeout_ = std::min(timeout_, time);
    } else {
      due_checks_.push_back({path.id, Priority::kProof, path.is_relayed()});
    }
  }
}

Priority PathChecks::select_priority(const Path& path, const Situation& situation) const {
  const bool has_lease = path.has_lease(situation.now);
  // Opening two NATs takes several round trips, so it cannot wait for a talkspurt.
  if (path.challenge_count < kRoundSize && !metrics_.is_link_congested(path.link) &&
      lacks_timely_relay(path))
    return Priority::kRecovery;
  if (path.kind != PathKind::kLocal) {
    // Many devices that search at once fill a crowded link, and make its relays look dead.
    const bool may_be_open = situation.now - path.answer_time < kMinMappingLifetime;
    if (situation.is_crowded && situation.now < situation.search_time && !may_be_open &&
        !path.is_triggered && metrics_.is_link_up(path.link))
      return Priority::kExploration;
    // The checks of all listeners of a group would fill a thin link.
    if (demand_.prefers_fan_out && !situation.lacks_working_primary) return Priority::kUpkeep;
  }
  return situation.had_media || path.is_triggered || has_lease ? Priority::kRecovery
                                                               : Priority::kUpkeep;
}

void PathChecks::record_check(PathId path, bool is_probe, TimePoint now) {
  std::erase_if(due_checks_, [&](const DueCheck& check) {
    if (check.path != path || check.is_probe != is_probe) return false;
    if (check.priority == Priority::kExploration && !check.requests_challenge)
      exploration_time_ = now + kExplorationInterval;
    return true;
  });
}

TimePoint PathChecks::get_probe_time(const Path& path, const Situation& situation) const {
  const PathTraffic* traffic = path.traffic.get();
  const TimePoint request_time =
      std::max(path.check_time, traffic != nullptr ? traffic->request_time : kDistantPast);
  // The probes of the group have shown that already, for all listeners.
  if (path.state != PathState::kFailed &&
      metrics_.get_state(path, situation.now) == PathState::kFailed)
    return kNever;
  if (path.is_in_doubt()) {
    // The final report may have been lost.
    if (!demand_.has_media() && traffic != nullptr &&
        request_time < traffic->media_time + 2 * kFinalReportDelay && !situation.is_crowded &&
        metrics_.is_link_up(path.link))
      return request_time + kFinalReportDelay / 2;
    // The link's own proofs find out when it returns.
    if (!demand_.has_media() ||
        (situation.has_usable_path &&
         (!metrics_.is_link_up(path.link) || metrics_.has_relay_failed(path, situation.now))))
      return kNever;
    const Duration outage = std::max(request_time - path.suspect_time, Duration{});
    // Beside a path that works, a crowded link needs one standby relay and no more.
    if (situation.is_crowded && situation.has_usable_path &&
        metrics_.find_relayed_path(path.link, situation.now) != &path) {
      return kNever;
    }
    // The primary's frames find the end of an outage sooner than any probe.
    const bool can_wait = situation.is_crowded || path.state == PathState::kFailed;
    return request_time + std::clamp(outage / 4,
                                     can_wait ? kMinCrowdedProbeInterval : kMinProbeInterval,
                                     kMaxProbeInterval);
  }
  if (situation.search_time != kNever && request_time < situation.primary->suspect_time &&
      metrics_.is_link_up(path.link)) {
    return situation.primary->suspect_time + kRescueDelay;
  }
  // Only a relay's reports measure an uplink, also while its media is direct.
  const Path* primary = situation.primary;
  if (demand_.activity == Activity::kTalking && primary != nullptr &&
      primary->kind == PathKind::kDirect && primary->link == path.link &&
      metrics_.find_relayed_path(path.link, situation.now) == &path) {
    return request_time + kMaxRequestInterval;
  }
  if (demand_.activity == Activity::kTransferring &&
      has_unmeasured_files(path, request_time, situation.now))
    return request_time + kMaxRequestInterval;
  // The report says that the last media was answered, so that the next needs no handover.
  if (traffic != nullptr && (&path == primary || !metrics_.is_link_congested(path.link)) &&
      request_time < traffic->media_time + kFinalReportDelay) {
    return traffic->media_time + kFinalReportDelay;
  }
  return kNever;
}

bool PathChecks::has_unmeasured_files(const Path& relayed, TimePoint request_time,
                                      TimePoint now) const {
  const auto has_new_media = [&](const Path& path) {
    return path.kind == PathKind::kDirect && path.link == relayed.link && path.traffic &&
           path.traffic->media_time > request_time && now - path.traffic->media_time < kMediaMemory;
  };
  return metrics_.has_device_calls() && std::ranges::any_of(table_.get_paths(), has_new_media) &&
         metrics_.find_relayed_path(relayed.link, now) == &relayed;
}

TimePoint PathChecks::get_challenge_time(const Path& path, const Situation& situation) const {
  if (path.is_triggered && (!metrics_.is_crowded(situation.now) || path.kind == PathKind::kLocal ||
                            is_needed(path, situation)))
    return situation.now;
  if (demand_.activity == Activity::kIdle) return kNever;
  if (path.challenge_count == 0 && path.has_lease(situation.now))
    return get_renewal_time(path, situation);
  const bool is_in_round = path.challenge_count > 0 && path.challenge_count < kRoundSize;
  const bool is_in_use = path.has_lease(situation.now) && path.has_unanswered_media();
  if (!(is_in_round && is_in_use) && !is_needed(path, situation))
    return get_rescue_time(path, situation);
  // While media flows elsewhere, one response leaves a slow path no time for its first feedback.
  if (path.challenge_count == 1 && path.base_rtt > kMaxSingleChallengeRtt && demand_.has_media() &&
      !metrics_.may_send_media(path, situation.now)) {
    return path.check_time + path.base_rtt / 2;
  }
  return get_retry_time(path, situation);
}

TimePoint PathChecks::get_renewal_time(const Path& path, const Situation& situation) const {
  if (path.is_in_doubt()) return path.check_time + kMinProbeInterval;
  TimePoint time = kNever;
  // Media whose feedback nobody has requested would suspend the lease in a pause.
  if (path.has_unanswered_media() &&
      std::max(path.traffic->request_time, path.check_time) < path.traffic->media_time) {
    time = path.traffic->media_time + kPauseDuration +
           (path.traffic->meter ? Duration{} : path.latest_rtt);
  }
  const bool is_in_use = path.traffic && situation.now - path.traffic->media_time < kMediaMemory;
  if (!is_in_use && !is_needed(path, situation))
    return std::min(time, get_rescue_time(path, situation));
  // Only an answer tells which of the leased paths has survived what has hit the primary.
  if (const Path* primary = situation.primary; demand_.activity == Activity::kTalking &&
                                               primary != nullptr && primary->is_in_doubt() &&
                                               path.check_time < primary->suspect_time) {
    return primary->suspect_time + kRescueDelay;
  }
  // Media on other paths suspends this one until it answers again.
  if (demand_.has_media() && !metrics_.is_ready(path, situation.now)) {
    const Path* primary = situation.primary;
    if (demand_.activity == Activity::kTransferring && !situation.relays_files) {
      // Files that have not used the path lately have chosen others.
      const bool has_files =
          path.traffic && situation.now - path.traffic->media_time < kAdoptionInterval;
      time =
          std::min(time, path.check_time + (has_files ? kMinProbeInterval : 2 * kAdoptionInterval));
    } else if (situation.relays_files || primary == nullptr || situation.lacks_working_primary ||
               (!is_timely(*primary) && is_timely(path))) {
      time = std::min(time, path.check_time + kMinProbeInterval);
    } else if (is_preferable(path, *primary, situation.now)) {
      time = std::min(time, path.check_time + kAdoptionInterval);
    }
  }
  return std::min(time, path.lease_time + kRenewalInterval);
}

bool PathChecks::is_timely(const Path& path) const {
  return demand_.min_deadline == Duration{} ||
         metrics_.get_base_delay(path) + kDeadlineMargin <= demand_.min_deadline;
}

bool PathChecks::is_preferable(const Path& direct, const Path& primary, TimePoint now) const {
  return metrics_.get_base_delay(direct) + kDecisiveDelayGain <= metrics_.get_base_delay(primary) ||
         (direct.kind < primary.kind &&
          (direct.kind == PathKind::kLocal || !metrics_.is_contended(now)));
}

TimePoint PathChecks::get_rescue_time(const Path& path, const Situation& situation) const {
  const Path* primary = situation.primary;
  if (demand_.activity != Activity::kTalking || primary == nullptr || !primary->is_in_doubt() ||
      situation.now - path.answer_time > kMinMappingLifetime ||
      path.challenge_count >= kRoundSize ||
      (path.has_lease(situation.now) && metrics_.is_ready(path, situation.now))) {
    return kNever;
  }
  return std::max(primary->suspect_time + kRescueDelay, path.check_time + kMinProbeInterval);
}

TimePoint PathChecks::get_retry_time(const Path& path, const Situation& situation) const {
  if (path.challenge_count == 0) return situation.now;
  // A search tries a pair that once worked whatever its backoff.
  if (situation.now >= situation.search_time && path.answer_time != kDistantPast &&
      path.check_time + kAdoptionInterval < situation.search_time)
    return situation.now;
  if (path.challenge_count < kRoundSize)
    return path.check_time +
           metrics_.get_challenge_timeout(path) * (1 << (path.challenge_count - 1));
  const std::size_t retry_count = path.challenge_count - kRoundSize;
  const Duration delay = kRetryDelays.at(std::min(retry_count, kRetryDelays.size() - 1));
  const bool is_vital = situation.needs_direct_path && path.answer_time != kDistantPast;
  return path.check_time + (is_vital ? std::min(delay, kMaxNeededRetryDelay) : delay);
}

bool PathChecks::lacks_timely_relay(const Path& path) const {
  const std::optional<Duration> delay = table_.find_relayed_delay(path);
  return delay && demand_.min_deadline != Duration{} &&
         *delay + kDeadlineMargin > demand_.min_deadline;
}

bool PathChecks::is_needed(const Path& path, const Situation& situation) const {
  if (situation.needs_direct_path || lacks_timely_relay(path))
    return !has_better_pair(path, situation);
  const LinkCandidates* remote = table_.find_remote_link(path);
  if (path.priority != PairPriority::kHigh && path.kind != PathKind::kLocal) {
    if (!situation.had_media || !metrics_.is_link_up(path.link) || (remote && remote->is_silent))
      return false;
    // A crowded link carries its voice through a relay, and spends nothing on direct paths.
    if (!metrics_.is_known_uncrowded(path.link, situation.now) &&
        demand_.activity != Activity::kTransferring)
      return false;
  } else if (path.priority != PairPriority::kHigh && !situation.had_media) {
    return false;
  }
  return !has_better_pair(path, situation);
}

bool PathChecks::has_better_pair(const Path& path, const Situation& situation) const {
  // Files use all pairs of links, and without relays any of them may be the only one that works.
  const bool is_per_link_pair = situation.needs_direct_path || lacks_timely_relay(path) ||
                                demand_.activity == Activity::kTransferring;
  // In silence, one pair on a LAN or mesh is enough, and its renewals replace the keepalives.
  const bool is_per_link = is_per_link_pair || situation.had_media;
  const auto rank = rank_pair(path, situation.now);
  return std::ranges::any_of(table_.get_paths(), [&](const Path& other) {
    if (other.is_relayed() || (is_per_link && other.link != path.link) || other.is_in_doubt() ||
        (is_per_link_pair && other.remote_link != path.remote_link)) {
      return false;
    }
    if (other.has_lease(situation.now)) return rank_pair(other, situation.now) < rank;
    // A pair that is still being checked holds back only those that are unlikely to work.
    const LinkCandidates* remote = table_.find_remote_link(other);
    return !situation.needs_direct_path && !path.has_lease(situation.now) &&
           other.challenge_count < kRoundSize && !(remote && remote->is_silent) &&
           (path.priority == PairPriority::kLow || other.challenge_count <= 1) &&
           rank_pair(other, situation.now) < rank;
  });
}

void PathChecks::add_challenge(const Path& path, Priority priority, TimePoint now) {
  due_checks_.push_back({path.id, priority});
  const bool may_be_open =
      path.challenge_count == 0 && now - path.answer_time < kMinMappingLifetime;
  if (path.is_triggered || may_be_open || !path.is_public || path.kind == PathKind::kLocal) return;
  // The peer's challenge opens its NAT or firewall for the next one from here.
  const Path* relayed = metrics_.find_relayed_path(path.link, now);
  const auto is_same_request = [relayed](const DueCheck& check) {
    return check.path == relayed->id && check.requests_challenge;
  };
  if (relayed != nullptr && std::ranges::none_of(due_checks_, is_same_request))
    due_checks_.push_back({.path = relayed->id, .priority = priority, .requests_challenge = true});
}

void PathChecks::add_spare_check(const Path& path, TimePoint time, Priority priority,
                                 TimePoint now) {
  if (time > now) {
    timeout_ = std::min(timeout_, time);
    return;
  }
  if (std::ranges::count(due_checks_, path.id, &DueCheck::path) == 0)
    add_challenge(path, priority, now);
}

void PathChecks::plan_exploration(const Situation& situation) {
  const TimePoint now = situation.now;
  const Path* open = nullptr;     // Has answered last.
  const Path* untried = nullptr;  // The best with challenges left in its first round.
  const Path* oldest = nullptr;
  for (const Path& path : table_.get_paths()) {
    if (path.is_relayed() || !metrics_.is_link_up(path.link)) continue;
    if (oldest == nullptr || path.check_time < oldest->check_time) oldest = &path;
    if (path.challenge_count >= kRoundSize) continue;
    if (now - path.answer_time < kMinMappingLifetime) {
      if (open == nullptr || path.answer_time > open->answer_time) open = &path;
    } else if (path.priority != PairPriority::kLow &&
               (untried == nullptr || rank_pair(path, now) < rank_pair(*untried, now))) {
      untried = &path;
    }
  }
  // One pair stays open through its NATs, since without the pool none could be opened.
  if (open != nullptr) {
    add_spare_check(*open,
                    open->challenge_count == 0 ? open->answer_time + kMappingRefreshInterval
                                               : get_retry_time(*open, situation),
                    Priority::kUpkeep, now);
  } else if (untried != nullptr && !situation.is_crowded) {
    add_spare_check(*untried, get_retry_time(*untried, situation), Priority::kExploration, now);
  }
  if (oldest == nullptr || oldest->check_time + kExplorationInterval > now)
    exploration_time_ = std::max(
        exploration_time_, (oldest == nullptr ? now : oldest->check_time) + kExplorationInterval);
  if (oldest != nullptr) add_spare_check(*oldest, exploration_time_, Priority::kExploration, now);
}

}  // namespace roamlink::v2
