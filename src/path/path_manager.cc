#include "path/path_manager.h"

#include <algorithm>

#include "path/pair_rules.h"

namespace roamlink {
namespace {

// After this long without an answer, as after a suspend, every path needs a new challenge.
constexpr Duration kMaxLeaseSilence = 8s;
// A peer that is heard while its answers are lost, as through a dead relay, still has a path. The
// limit lets a call that works in only one direction close within 40 s.
constexpr Duration kMaxOneWayEvidence = 3s;
// A renewal rides on another packet if it would be due within this time.
constexpr Duration kRenewalLead = 700ms;
// A challenge is returned with a response if the last one on that path is older than this.
constexpr Duration kReturnChallengeAge = 2s;
constexpr Duration kUrgentReturnChallengeAge = 500ms;
// Doubted media carries a challenge if its lease would lapse this soon after the expected answer.
constexpr Duration kRescueChallengeLead = 100ms;
constexpr Duration kMinRescueChallengeAge = 30ms;
// While a route carries a talkspurt, its packets are at most this far apart.
constexpr Duration kMaxFrameSpacing = 90ms;

}  // namespace

PathManager::PathManager(const PathContext& context, DeviceId peer, PacketProtector& protector,
                         Handshake handshake, TimePoint now)
    : context_(context),
      table_(context.links),
      clock_(handshake.send_time),
      sender_(context, peer, protector),
      selector_(table_, context.own_id > peer, now),
      challenges_(table_, clock_, context.random),
      announcer_(context, sender_, handshake.announced_version),
      checker_(context, table_, selector_, challenges_, announcer_, sender_, context.own_id > peer),
      evidence_time_(now) {
  table_.set_remote_candidates(std::move(handshake.peer_candidates));
  announcer_.handle_candidate_change(CandidateChange::kReachability, now);
}

TimePoint PathManager::get_hold_start_time() const {
  return std::clamp(receive_time_, evidence_time_, evidence_time_ + kMaxOneWayEvidence);
}

void PathManager::handle_candidate_change(CandidateChange change, TimePoint now) {
  table_.update_pairs();
  table_.mark_disturbance(context_.links.get_loss_time());
  announcer_.handle_candidate_change(change, now);
  if (change == CandidateChange::kReachability) checker_.handle_new_link(now);
}

void PathManager::handle_link_event(const LocalLink& link) {
  table_.restart_link_checks(link);
  checker_.restart_search();
}

void PathManager::set_peer_candidates(CandidateSet set, TimePoint now) {
  if (set.version <= table_.get_remote_set().version) return;
  if (table_.set_remote_candidates(std::move(set))) table_.mark_disturbance(now);
}

void PathManager::add_hint(const SocketAddress& address, LocalLink* link) {
  for (LocalLink* local : context_.links.get_links()) {
    if ((link != nullptr && link != local) || !can_reach_address(*local, address)) continue;
    Path& path = table_.ensure_direct_path(*local, address, std::nullopt);
    if (link != nullptr) path.priority = PairPriority::kHigh;
    path.is_check_requested |= path.is_overdue() && link != nullptr;
  }
  checker_.invalidate_plan();
}

Arrival PathManager::record_arrival(LocalLink& link, const std::optional<SocketAddress>& source,
                                    LinkId sender_link) {
  Arrival arrival{link.get_id(), sender_link};
  table_.set_arrival_links(link.get_id(), sender_link);
  if (source) arrival.direct_path = table_.ensure_direct_path(link, *source, sender_link).id;
  return arrival;
}

void PathManager::record_frame_arrival(const Arrival& arrival, PeerTime send_time, TimePoint now) {
  if (arrival != frame_arrival_) {
    if (now - frame_arrival_time_ < kMaxFrameSpacing) return;  // A copy over a standby.
    frame_arrival_ = arrival;
    inbound_queue_ = {};
  }
  frame_arrival_time_ = now;
  if (!inbound_queue_.add_sample(now.time_since_epoch() - send_time.since_origin, now)) return;
  for (Path& path : table_.get_paths()) {
    if (arrival.has_links_of(path)) path.record_congestion(now);
  }
}

void PathManager::record_urgent_arrival(const Arrival& arrival, TimePoint now) {
  for (Path& path : table_.get_paths()) {
    if (arrival.has_links_of(path)) path.urgent_arrival_time = now;
  }
  if (selector_.get_recovery_time() != kNever) selector_.invalidate_selection();
}

void PathManager::handle_answers(const RealtimePayload& payload, PeerTime send_time,
                                 TimePoint now) {
  receive_time_ = now;
  if (payload.acknowledgement) announcer_.handle_acknowledgement(*payload.acknowledgement);
  for (const ChallengeResponse& response : payload.responses) {
    if (!challenges_.handle_response(response, send_time, now)) continue;
    evidence_time_ = now;
    are_leases_revoked_ = false;
    selector_.invalidate_selection();
  }
}

Path* PathManager::select_return_path(const Arrival& arrival, bool must_be_reverse) {
  Path* reverse = nullptr;
  if (arrival.direct_path) {
    reverse = table_.find_path(*arrival.direct_path);
  } else {
    // Replies alternate between the bindings, so that a failed relay loses only half of them.
    absl::InlinedVector<Path*, 2> paths;
    for (Path& path : table_.get_paths()) {
      if (path.is_relayed() && arrival.has_links_of(path)) {
        paths.push_back(&path);
      }
    }
    const auto get_doubt = [](const Path* path) {
      return std::pair(path->is_overdue(), path->unanswered_challenge_count > 0);
    };
    if (paths.size() == 2 && get_doubt(paths[0]) != get_doubt(paths[1])) {
      reverse = *std::ranges::min_element(paths, {}, get_doubt);
    } else if (!paths.empty()) {
      reverse = paths[return_count_++ % paths.size()];
    }
  }
  Path* active = selector_.get_active();
  const bool is_active_better = active != nullptr && selector_.get_recovery_time() == kNever &&
                                (reverse == nullptr || (reverse->is_overdue() && !must_be_reverse));
  return is_active_better ? active : reverse;
}

void PathManager::send_on_route(Path* path, LinkId link, RealtimePayload& payload, TimePoint now) {
  if (path != nullptr) {
    sender_.send_realtime(*path, payload, now);
  } else if (const LocalLink* local = context_.links.find_link(link)) {
    sender_.send_addressed_realtime(*local, payload, now);
  }
}

bool PathManager::should_challenge_back(const Path& path, const RealtimePayload& payload,
                                        TimePoint now) const {
  const Duration idle_time = now - path.challenge_time;
  const bool is_recovering = selector_.get_recovery_time() != kNever;
  if (!path.has_lease(now) || path.is_overdue() || is_recovering || payload.requests_challenge) {
    // The peer's own check may just have opened its NAT, or may have come from where it has just
    // moved to, so an earlier challenge does not count. A reply must not start an endless exchange.
    const bool is_new_route =
        payload.responses.empty() &&
        (payload.requests_challenge || (payload.challenge && !path.has_lease(now)));
    return is_new_route || path.challenge_timeout == kNever;
  }
  if (payload.is_urgent && path.is_relayed()) {
    return now - std::max(path.challenge_time, path.answered_send_time) > kUrgentReturnChallengeAge;
  }
  return payload.challenge && idle_time > kReturnChallengeAge &&
         (!path.is_relayed() || path.role == PathRole::kActive);
}

void PathManager::attach_deferred_responses(RealtimePayload& payload, TimePoint now) {
  for (const DeferredResponse& response : deferred_responses_) {
    const Duration delay =
        std::chrono::floor<std::chrono::milliseconds>(now - response.arrival_time);
    payload.responses.push_back({response.token, std::min(delay, kMaxReportedAge)});
  }
  deferred_responses_.clear();
}

void PathManager::send_reply(const Arrival& arrival, const RealtimePayload& payload,
                             RealtimePayload& reply, TimePoint now) {
  if (payload.challenge) {
    if (arrival.direct_path) table_.find_path(*arrival.direct_path)->peer_challenge_time = now;
    const bool can_defer = payload.allows_deferral && !reply.acknowledgement && !reply.feedback &&
                           deferred_responses_.size() + 1 < kMaxResponseCount;
    if (can_defer && challenges_.awaits_renewal()) {
      deferred_responses_.push_back({*payload.challenge, now});
      deferred_arrival_ = arrival;
      return;
    }
    reply.responses.push_back({*payload.challenge});
  }
  if (reply.responses.empty() && !reply.feedback && !reply.acknowledgement &&
      !payload.requests_challenge) {
    return;
  }

  Path* path = select_return_path(arrival, payload.challenge || payload.is_urgent);
  attach_deferred_responses(reply, now);
  if (path != nullptr && should_challenge_back(*path, payload, now)) {
    reply.allows_deferral = path->has_lease(now) && selector_.get_recovery_time() == kNever;
    challenges_.attach_challenge(*path, reply, now);
  } else if (path != nullptr) {
    attach_renewal(*path, reply, now);
  }
  // A reply to a reply would only repeat what the announcement just carried.
  if (demand_.has_voice || !payload.acknowledgement) announcer_.attach_state(reply, now);
  send_on_route(path, arrival.link, reply, now);
  if (path != nullptr && payload.is_urgent && payload.challenge) repeat_reply(*path, reply, now);
}

void PathManager::repeat_reply(const Path& path, const RealtimePayload& reply, TimePoint now) {
  for (Path& other : table_.get_paths()) {
    if (!path.is_relayed() || !other.is_relayed() || &other == &path || !other.has_same_links(path))
      continue;
    RealtimePayload copy{.responses = reply.responses, .feedback = reply.feedback};
    sender_.send_realtime(other, copy, now);
  }
}

void PathManager::send_return(const Arrival& arrival, RealtimePayload& payload, TimePoint now) {
  send_on_route(select_return_path(arrival, false), arrival.link, payload, now);
}

void PathManager::attach_renewal(Path& path, RealtimePayload& payload, TimePoint now,
                                 bool is_in_doubt) {
  const bool is_due = !path.is_relayed() && path.role != PathRole::kOther &&
                      now - path.challenge_time > kRenewalInterval - kRenewalLead;
  const bool may_lapse =
      is_in_doubt && now - path.challenge_time > kMinRescueChallengeAge &&
      path.get_lease().get_end_time() - now < kRescueChallengeLead + path.estimate.get_rtt();
  if (is_due || may_lapse) challenges_.attach_challenge(path, payload, now);
}

void PathManager::record_answer(Path& path, TimePoint send_time, TimePoint now) {
  const bool was_overdue = path.is_overdue();
  path.record_answer(send_time, now);
  evidence_time_ = now;
  if (was_overdue || selector_.get_recovery_time() != kNever) selector_.invalidate_selection();
}

void PathManager::record_timeout(Path& path, TimePoint send_time, TimePoint now) {
  const bool was_overdue = path.is_overdue();
  path.record_timeout(send_time, now);
  if (path.is_overdue() != was_overdue) selector_.invalidate_selection();
}

void PathManager::probe_link(LinkId id, TimePoint now) {
  if (LocalLink* link = context_.links.find_link(id)) context_.links.probe_link(*link, now);
}

void PathManager::request_check(Path& path, TimePoint now) {
  if (now - path.challenge_time < path.estimate.get_reply_timeout()) return;
  path.is_check_requested = true;
  checker_.invalidate_plan();
}

void PathManager::revoke_stale_leases(TimePoint now) {
  if (are_leases_revoked_ || now - evidence_time_ < kMaxLeaseSilence) return;
  are_leases_revoked_ = true;
  for (Path& path : table_.get_paths()) path.get_lease().revoke();
  selector_.invalidate_selection();
}

bool PathManager::update_selection(const PathDemand& demand, TimePoint now) {
  revoke_stale_leases(now);
  if (demand.has_sessions && !demand_.has_sessions) {
    if (selector_.has_confirmed_path_before() && now - evidence_time_ > kRenewalInterval) {
      selector_.restart_recovery(now);
    }
    evidence_time_ = now;
    announcer_.handle_candidate_change(CandidateChange::kReachability, now);
  }
  demand_ = demand;
  sender_.set_has_long_deadline(demand.delay_limit > kDefaultFrameDeadline);
  challenges_.set_fails_fast(demand.needs_path);
  if (challenges_.handle_timeouts(now)) selector_.invalidate_selection();
  if (context_.tuning.skips_leases) {
    for (Path& path : table_.get_paths()) path.get_lease().grant(now, kNever, {});
  }
  if (!selector_.update_selection(demand, now)) return false;
  checker_.invalidate_plan();
  // In a crew, a failover is the first sign of a tower failure, before any link is known to be
  // lost.
  if (context_.is_in_group) {
    table_.mark_disturbance(selector_.get_uplink_failover_time());
    table_.mark_disturbance(context_.links.share_disturbance(table_.get_disturbance_time()));
  }
  return true;
}

void PathManager::send_checks(TimePoint now) {
  if (!deferred_responses_.empty() &&
      (!challenges_.awaits_renewal() ||
       now >= deferred_responses_.front().arrival_time + ChallengeTracker::kMaxDeferral)) {
    RealtimePayload payload;
    attach_deferred_responses(payload, now);
    send_return(deferred_arrival_, payload, now);
  }
  announcer_.advance(selector_, demand_, now);
  checker_.advance(demand_, now);
}

TimePoint PathManager::get_next_timeout() const {
  const TimePoint deferral_timeout =
      deferred_responses_.empty()
          ? kNever
          : deferred_responses_.front().arrival_time + ChallengeTracker::kMaxDeferral;
  return std::min({deferral_timeout, selector_.get_next_timeout(), challenges_.get_next_timeout(),
                   announcer_.get_next_timeout(), checker_.get_next_timeout()});
}

std::vector<PathStatus> PathManager::get_path_statuses(TimePoint now) const {
  std::vector<PathStatus> statuses;
  for (const Path& path : table_.get_paths()) {
    const RemoteCandidate& remote = *path.remote;
    const SocketAddress address =
        path.is_relayed()
            ? context_.directory.find_relay_address(path.local->get_id(), remote.binding.server)
                  .value_or(SocketAddress{})
            : remote.address;
    statuses.push_back({.link = path.local->get_id(),
                        .link_name = path.local->config.name,
                        .remote_link = remote.link,
                        .remote = {remote.kind, address, remote.link_kind},
                        .role = path.role,
                        .has_lease = path.has_lease(now),
                        .rtt = path.estimate.get_rtt(),
                        .loss_ratio = path.estimate.get_loss_ratio()});
  }
  std::ranges::stable_sort(statuses, {}, &PathStatus::role);
  return statuses;
}

}  // namespace roamlink
