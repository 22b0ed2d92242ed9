#include "path/path_manager.h"

#include <algorithm>

#include "call_core/pair_rules.h"

namespace roamlink {
namespace {

// The failure of a local link is known this soon after traffic has left it.
constexpr Duration kMaxMoveDuration = 1s;
// A phone that has lost its network usually attaches to another within this time.
constexpr Duration kMaxReattachDuration = 4s;
// By then, a proof from before an address changed owner no longer counts as recent, even if it and
// the first unanswered frame waited in queues.
constexpr Duration kMinResumeDelay = 500ms;

}  // namespace

PathManager::PathManager(const PathContext& context, DeviceId peer, PacketProtector& protector,
                         CandidateExchange handshake, TimePoint now)
    : context_(context),
      table_(context.links),
      clock_(context.directory.get_clock(), handshake.send_time),
      sender_(context, peer, protector),
      selector_(table_, context.own_id > peer, now),
      challenges_(table_, clock_, context.random),
      announcer_(context, sender_, handshake.announced_version),
      checker_(context, table_, selector_, challenges_, announcer_, sender_, context.own_id > peer),
      replies_(table_, selector_, challenges_, announcer_, sender_, clock_),
      evidence_time_(now) {
  if (const TimePoint time = get_input_clock().get_discontinuity_time(); time > handshake.send_time)
    clock_.handle_local_discontinuity(time);
  table_.set_remote_candidates(std::move(handshake.peer_candidates), now);
  remove_departed_relays();
  sender_.restart_home_rotation(table_.get_remote_set());
  announcer_.handle_candidate_change(CandidateChange::kReachability, now);
}

void PathManager::handle_candidate_change(CandidateChange change, TimePoint now) {
  table_.update_pairs();
  table_.invalidate_remapped_paths(now);
  announcer_.handle_candidate_change(change, now);
  if (change != CandidateChange::kReachability) return;
  checker_.handle_new_link(now);
  sender_.restart_home_rotation(table_.get_remote_set());
  if (selector_.is_recovering() || selector_.get_active() == nullptr)
    table_.resume_route(peer_link_, now);
}

void PathManager::handle_link_event(const SupervisedLink& link) {
  table_.restart_link_checks(link);
  checker_.restart_search();
}

void PathManager::set_peer_candidates(CandidateSet set, TimePoint now) {
  if (set.version <= table_.get_remote_set().version) return;
  table_.set_remote_candidates(std::move(set), now);
  remove_departed_relays();
}

void PathManager::remove_departed_relays() {
  table_.remove_departed_relays(context_.directory.get_pool_map());
}

void PathManager::add_hint(const SocketAddress& address, SupervisedLink* link) {
  for (SupervisedLink* local : context_.links.get_links()) {
    if ((link != nullptr && link != local) || !can_reach_address(*local, address)) continue;
    Path& path = table_.ensure_direct_path(*local, address, std::nullopt);
    if (link != nullptr) path.priority = PairPriority::kHigh;
    path.is_check_requested |= path.is_overdue() && link != nullptr;
  }
  checker_.invalidate_plan();
}

Arrival PathManager::record_arrival(SupervisedLink& link,
                                    const std::optional<SocketAddress>& source,
                                    std::optional<ServerId> relay, LinkId sender_link) {
  Arrival arrival{link.get_id(), sender_link};
  table_.set_arrival(link.get_id(), sender_link, relay);
  peer_link_ = sender_link;
  if (source) arrival.direct_path = table_.ensure_direct_path(link, *source, sender_link).id;
  return arrival;
}

void PathManager::record_urgent_arrival(const Arrival& arrival, TimePoint now) {
  for (Path& path : table_.get_paths()) {
    if (arrival.has_links_of(path)) path.urgent_arrival_time = now;
  }
  if (demand_.is_talking) table_.resume_heard_link(arrival.sender_link, now);
  if (selector_.is_recovering()) selector_.invalidate_selection();
}

void PathManager::handle_answers(const RealtimePayload& payload, PeerTime send_time,
                                 TimePoint now) {
  if (payload.acknowledgement) announcer_.handle_acknowledgement(*payload.acknowledgement);
  for (const ChallengeResponse& response : payload.responses) {
    detour_prober_.handle_response(response, send_time);
    Path* path = challenges_.handle_response(response, send_time, now);
    if (path == nullptr) continue;
    sender_.record_answer(path->answered_challenge_time);
    if (response.delay == Duration{})
      sender_.record_round_trip(*path, path->estimate.get_latest_rtt(), now);
    // Checks are too sparse to show a short queue.
    if (!path->estimate.has_queue() ||
        (demand_.is_talking && path->local->overload.is_overloaded(now)))
      update_budgets(*path, now);
    evidence_time_ = now;
    selector_.record_answer(now);
    selector_.invalidate_selection();
  }
}

void PathManager::record_answer(Path& path, TimePoint send_time, TimePoint now) {
  const bool was_overdue = path.is_overdue();
  path.record_answer(send_time, now);
  sender_.record_answer(send_time);
  evidence_time_ = now;
  selector_.record_answer(now);
  if (was_overdue || selector_.is_recovering()) selector_.invalidate_selection();
}

void PathManager::record_timeout(Path& path, TimePoint send_time, TimePoint now) {
  const bool was_overdue = path.is_overdue();
  path.record_timeout(send_time, now);
  if (path.is_overdue() != was_overdue) selector_.invalidate_selection();
}

void PathManager::record_unanswered_media(Path& path, TimePoint send_time) {
  path.record_unanswered_media(send_time);
  if (path.get_lease().get_loss_check_time() != kNever) checker_.invalidate_plan();
}

void PathManager::record_late_frame(LinkId id, TimePoint now) {
  if (SupervisedLink* link = context_.links.find_link(id)) sender_.record_late_frame(*link, now);
}

void PathManager::probe_link(LinkId id, TimePoint now) {
  if (SupervisedLink* link = context_.links.find_link(id)) context_.links.probe_link(*link, now);
}

void PathManager::poll_link(LinkId id, TimePoint now) {
  if (SupervisedLink* link = context_.links.find_link(id)) context_.links.poll_link(*link, now);
}

void PathManager::request_check(Path& path, TimePoint now) {
  if (now - path.challenge_time < path.estimate.get_reply_timeout()) return;
  path.is_check_requested = true;
  checker_.invalidate_plan();
}

bool PathManager::update_selection(const PathDemand& demand, TimePoint now) {
  if (demand.has_sessions && !demand_.has_sessions) {
    // An address may have changed owner while the connection was idle and noticed nothing.
    if (selector_.has_confirmed_path_before() && now - evidence_time_ > kRecentProofAge)
      table_.require_new_proofs(now);
    if (selector_.has_confirmed_path_before() && now - evidence_time_ > kRenewalInterval) {
      selector_.restart_recovery(now);
    }
    evidence_time_ = now;
    announcer_.handle_candidate_change(CandidateChange::kReachability, now);
  }
  demand_ = demand;
  sender_.set_delay_limit(demand.delay_limit);
  sender_.set_has_voice(demand.has_voice);
  challenges_.set_fails_fast(demand.needs_path);
  if (challenges_.handle_timeouts(now)) selector_.invalidate_selection();
  if (context_.defects.skips_leases) {
    for (Path& path : table_.get_paths()) path.get_lease().grant(now, kNever, {});
  }
  if (demand.is_talking && selector_.has_failed()) resume_routes(now);
  if (!selector_.update_selection(demand, now)) return false;
  checker_.invalidate_plan();
  if (context_.tuning.starts_low) restart_budgets(now);
  return true;
}

void PathManager::resume_routes(TimePoint now) {
  const Duration failure_duration = now - selector_.get_recovery_time();
  if (failure_duration <= kMinResumeDelay || failure_duration >= kMaxReattachDuration) return;
  for (Path& path : table_.get_paths()) {
    if (!path.is_relayed() || path.has_lease(now) || path.remote->is_link_silent ||
        path.is_congested(now) || path.limits_voice(now) || path.estimate.get_rtt() > kMaxVoiceRtt)
      continue;
    path.remote->relay_lease.grant_route(/*needs_recent_proof=*/true, now);
    selector_.invalidate_selection();
  }
}

void PathManager::restart_budgets(TimePoint now) {
  Path* active = selector_.get_active();
  const std::optional<PathSelector::Move>& move = selector_.get_move();
  if (active == nullptr || !move || now - move->time > kMaxMoveDuration) return;
  active->budget.restart(move->time, now);
  // Only the loss of a local link moves the traffic of all connections.
  const bool has_lost_link =
      std::ranges::none_of(context_.links.get_links(), [&](const SupervisedLink* link) {
        return link->generation == move->local_generation && !link->is_silent();
      });
  if (has_lost_link) active->local->budget.restart(context_.links.get_loss_time(), now);
}

void PathManager::send_checks(TimePoint now) {
  replies_.advance(now);
  announcer_.advance(selector_, demand_, now);
  checker_.advance(demand_, now);
  detour_prober_.advance(selector_, demand_, now);
  const Path* active = selector_.get_active();
  const bool may_lapse = demand_.has_sessions && active != nullptr && active->has_lease(now);
  lease_end_time_ = may_lapse ? active->get_lease_end_time() : kNever;
}

TimePoint PathManager::get_next_timeout() const {
  return std::min({replies_.get_next_timeout(), selector_.get_next_timeout(),
                   challenges_.get_next_timeout(), announcer_.get_next_timeout(),
                   checker_.get_next_timeout(), detour_prober_.get_next_timeout(),
                   lease_end_time_});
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
                        .loss_ratio = path.estimate.get_loss_ratio(),
                        .packet_count = path.estimate.get_packet_count(),
                        .lost_packet_count = path.estimate.get_lost_packet_count()});
  }
  std::ranges::stable_sort(statuses, {}, &PathStatus::role);
  return statuses;
}

}  // namespace roamlink
