#include "call_core/internal/path_metrics.h"

#include <algorithm>
#include <tuple>

#include "call_core/ip_overhead.h"
#include "call_core/local_links.h"

namespace roamlink::call_core {
namespace {

// The assumed one-way delay to the pool of a link that has not measured it.
constexpr Duration kDefaultPoolDelay = 28ms;
// The longest that a downlink status can report.
constexpr Duration kSaturatedBaseDelay = 255ms;
// Above UDP: a short flow packet, and a full packet with one frame.
constexpr std::size_t kRelayedHeaderSize = 28;
constexpr std::size_t kDirectHeaderSize = 30;
// A response may also wait for the peer's egress.
constexpr Duration kResponseMargin = 20ms;
// A direct path is offered only if feedback can arrive in time for this much of its media.
constexpr Duration kMinMediaDuration = 40ms;

// Other devices that move with this one have reached the link by then.
constexpr Duration kCrowdedMoveAge = 3s;

// This much voice shows whether other devices compete for a link.
constexpr Duration kMinVoiceDuration = 1s;

// How long each part of the peer's status is valid. A listener repeats it at least once a second.
constexpr Duration kPeerQueueLifetime = 400ms;
constexpr Duration kPeerLevelLifetime = 1500ms;
constexpr Duration kPeerFlagLifetime = 20s;

// Terms of the cost, beyond those of the local link.
constexpr Duration kIpv6Penalty = 1ms;
constexpr Duration kSwitchPenalty = 10ms;
constexpr Duration kMeteredPenalty = 30ms;
constexpr Duration kDoubtPenalty = 50ms;  // Per sign that the far end does not answer.
constexpr Duration kLastResortPenalty = 200ms;

Duration get_pool_delay(const LinkCandidates* link) {
  return link == nullptr || link->pool_delay == Duration{} ? kDefaultPoolDelay : link->pool_delay;
}

LinkLimit get_path_limit(const Path& path, TimePoint now) {
  if (path.traffic && path.traffic->meter) return path.traffic->meter->get_limit(now);
  return {.level = 1};
}

void apply_limit(const LinkLimit& limit, PathSnapshot& snapshot) {
  snapshot.level = std::min(snapshot.level, limit.level);
  snapshot.loss_ratio = std::max(snapshot.loss_ratio, limit.loss_ratio);
  snapshot.queue_delay = std::max(snapshot.queue_delay, limit.queue_delay);
  snapshot.jitter = std::max(snapshot.jitter, limit.jitter);
  snapshot.is_congested |= limit.is_congested;
}

}  // namespace

void PathMetrics::set_peer_status(const DownlinkStatus& status, std::optional<ServerId> relay,
                                  TimePoint now) {
  const DownlinkStatus previous = get_peer_status(now);
  const Duration base_delay = peer_status_.base_delay;
  peer_status_ = status;
  if (relay) {
    reporting_relay_ = *relay;
    reported_version_ = table_.get_peer_candidates().version;
  } else {
    peer_status_.base_delay = base_delay;
    // Only a relay has the round trips that tell a queue from a step of the listener's clock.
    peer_status_.queue_delay = std::min(status.queue_delay, previous.queue_delay);
  }
  peer_status_time_ = now;
}

DownlinkStatus PathMetrics::get_peer_status(TimePoint now) const {
  const Duration age = now - peer_status_time_;
  DownlinkStatus status = age > kPeerFlagLifetime ? DownlinkStatus{} : peer_status_;
  if (age > kPeerQueueLifetime) status.queue_delay = {};
  if (age > kPeerLevelLifetime)
    status.level = peer_status_.level < 1 || is_peer_contended(now) ? 0 : 1;
  return status;
}

bool PathMetrics::is_contended(TimePoint now) const {
  return is_peer_contended(now) ||
         std::ranges::any_of(links_.get_snapshots(), [](const LinkSnapshot& link) {
           return link.role <= LinkRole::kStandby &&
                  (link.uplink.is_contended || link.downlink.is_contended);
         });
}

bool PathMetrics::is_crowded(TimePoint now) const {
  return get_peer_status(now).is_congested || links_.is_crew_moving() ||
         std::ranges::any_of(links_.get_snapshots(), [now](const LinkSnapshot& link) {
           return link.role <= LinkRole::kStandby && link.state == LinkState::kUp &&
                  (link.uplink.is_congested || link.downlink.is_congested ||
                   now - link.move_time <
                       (link.uplink.is_fresh ? kMeasuredMoveAge : kCrowdedMoveAge));
         });
}

bool PathMetrics::is_known_uncrowded(LinkId link, TimePoint now) const {
  const LinkSnapshot* snapshot = links_.find_snapshot(link);
  // The peer's level is below 1 while its link settles.
  if (links_.is_in_crew() && get_peer_status(now).level < 1) return false;
  return snapshot != nullptr && !is_crowded(now) &&
         snapshot->uplink.voice_duration + snapshot->downlink.voice_duration >= kMinVoiceDuration;
}

bool PathMetrics::is_link_up(LinkId link) const {
  const LinkSnapshot* snapshot = links_.find_snapshot(link);
  return snapshot != nullptr && snapshot->state == LinkState::kUp;
}

bool PathMetrics::is_link_congested(LinkId link) const {
  const LinkSnapshot* snapshot = links_.find_snapshot(link);
  return snapshot != nullptr && (snapshot->uplink.is_congested || snapshot->downlink.is_congested);
}

PathState PathMetrics::get_state(const Path& path, TimePoint now) const {
  if (path.is_in_doubt()) return path.state;
  // A link is down if no relay answers on it, which says nothing about a path with a lease.
  const LinkSnapshot* link = links_.find_snapshot(path.link);
  const LinkState link_state = link == nullptr ? LinkState::kUp : link->state;
  const bool is_affected = path.is_relayed()
                               ? link_state != LinkState::kUp
                               : link_state == LinkState::kSuspect &&
                                     path.kind == PathKind::kDirect && path.has_lease(now);
  return is_affected ? PathState::kSuspect : path.state;
}

bool PathMetrics::may_send_media(const Path& path, TimePoint now) const {
  return path.is_relayed() || context_.defects.skips_leases ||
         (path.has_lease(now) && now < path.get_suspension_time());
}

bool PathMetrics::is_ready(const Path& path, TimePoint now) const {
  const bool awaits_answer = path.has_unanswered_media() || path.check_time > path.lease_time;
  if (awaits_answer || path.unanswered.is_empty()) return may_send_media(path, now);
  return may_send_media(path, now + path.base_rtt + kMinMediaDuration);
}

Duration PathMetrics::get_uplink_delay(const Path& path) const {
  const LinkSnapshot* link = links_.find_snapshot(path.link);
  // The estimator knows only the queue that recent flows have met.
  const LinkReachability& proofs = context_.directory.get_reachability(path.link);
  return get_relay_delay(path) +
         std::max(link == nullptr ? Duration{} : link->uplink.queue_delay + link->uplink.threshold,
                  proofs.queueing_delay - proofs.min_downlink_queue);
}

const LinkCandidates* PathMetrics::find_listener_link(ServerId relay) const {
  const auto get_rank = [relay](const LinkCandidates& link) {
    return std::tuple(std::ranges::count(link.bindings, relay, &RelayBinding::server) == 0,
                      link.is_silent, link.is_dependent, get_pool_delay(&link));
  };
  const auto& links = table_.get_peer_candidates().links;
  return links.empty() ? nullptr : &*std::ranges::min_element(links, {}, get_rank);
}

Duration PathMetrics::get_listener_delay(ServerId relay) const {
  const LinkCandidates* link = find_listener_link(relay);
  if (link == nullptr) return kDefaultPoolDelay;
  const auto get_extra_delay = [link](ServerId server) -> Duration {
    const auto* binding = std::ranges::find(link->bindings, server, &RelayBinding::server);
    return binding == link->bindings.end() ? Duration{} : binding->extra_delay;
  };
  // The listener's report names the link that it uses, which need not be its fastest. If it is
  // older than the candidates, a lower delay is that of a link that has failed since. If it is
  // newer, the candidates' delay was measured behind a queue.
  const Duration reported_delay = peer_status_.base_delay - get_extra_delay(reporting_relay_);
  const bool is_newer = reported_delay > Duration{} &&
                        peer_status_.base_delay < kSaturatedBaseDelay &&
                        reported_version_ == table_.get_peer_candidates().version;
  return (is_newer ? reported_delay : std::max(reported_delay, get_pool_delay(link))) +
         get_extra_delay(relay);
}

std::optional<SocketAddress> PathMetrics::find_address(const Path& path) const {
  if (path.is_relayed()) return context_.directory.find_relay_address(path.link, path.get_relay());
  return path.get_address();
}

const Path* PathMetrics::find_relayed_path(LinkId link, TimePoint now) const {
  const Path* best = nullptr;
  std::tuple<bool, bool, Duration, bool> best_rank;
  for (const Path& path : table_.get_paths()) {
    if (!path.is_relayed() || path.link != link) continue;
    // An open flow stays in use unless another relay is clearly nearer.
    const Duration cost = get_base_delay(path) + get_penalty(path, now) +
                          (path.traffic ? Duration{} : kSwitchPenalty);
    const std::tuple rank(path.is_in_doubt(), is_relay_in_doubt(path, now), cost,
                          path.state != PathState::kUsable);
    if (best != nullptr && rank >= best_rank) continue;
    best = &path;
    best_rank = rank;
  }
  return best;
}

PathStatus PathMetrics::make_status(const Path& path, bool is_active, TimePoint now) const {
  const PathSnapshot snapshot = make_snapshot(path, now);
  const LocalLink& local = *context_.links.find_link(path.link);
  const LinkCandidates* remote =
      path.is_relayed() ? find_listener_link(path.get_relay()) : table_.find_remote_link(path);
  const SocketAddress address = find_address(path).value_or(SocketAddress{});
  const bool is_host =
      !path.is_public || !path.remote_link ||
      (remote != nullptr && std::ranges::count(remote->host_addresses, address) > 0);
  const CandidateKind direct_kind = is_host ? CandidateKind::kHost : CandidateKind::kReflexive;
  const bool is_standby = path.is_relayed() ? find_relayed_path(path.link, now) == &path &&
                                                  snapshot.state < PathState::kSuspect
                                            : snapshot.state == PathState::kUsable;
  const PathRole other_role = is_standby ? PathRole::kStandby : PathRole::kOther;
  return {.link = path.link,
          .link_name = local.config.name,
          .remote_link = remote != nullptr ? remote->id : path.remote_link.value_or(LinkId{}),
          .remote = {path.is_relayed() ? CandidateKind::kRelay : direct_kind, address,
                     remote != nullptr ? remote->kind : local.config.kind},
          .role = is_active ? PathRole::kActive : other_role,
          .has_lease = may_send_media(path, now) && !snapshot.is_speculative,
          .rtt = 2 * snapshot.base_delay + snapshot.queue_delay,
          .loss_ratio = snapshot.loss_ratio,
          .packet_count = path.packet_count,
          .lost_packet_count = path.lost_packet_count};
}

Duration PathMetrics::get_base_delay(const Path& path) const {
  if (path.is_relayed()) {
    return get_relay_delay(path) + get_listener_delay(path.get_relay());
  }
  if (path.traffic && path.traffic->meter)
    return path.base_rtt / 2 + path.traffic->meter->get_route_delay();
  if (path.base_rtt != Duration{}) return path.base_rtt / 2;
  return get_pool_delay(&context_.links.find_link(path.link)->candidates) +
         get_pool_delay(table_.find_remote_link(path));
}

Duration PathMetrics::estimate_direct_rtt(const Path& path) const {
  const Duration local_delay = context_.links.find_link(path.link)->candidates.pool_delay;
  const LinkCandidates* remote = table_.find_remote_link(path);
  const bool is_known = path.kind == PathKind::kDirect && local_delay != Duration{} &&
                        remote != nullptr && remote->pool_delay != Duration{};
  return is_known ? 2 * (local_delay + remote->pool_delay) : Duration{};
}

Duration PathMetrics::get_listener_timeout(const Path& path) const {
  // Covers jitter, and a listener that waits for its preferred link before it reports.
  constexpr Duration kMargin = 30ms;
  return 2 * get_listener_delay(path.get_relay()) + kMargin;
}

bool PathMetrics::is_listener_overdue(const Path& path, const FlowReport& report) const {
  return !report.listener && path.traffic->voice_time == path.traffic->media_time &&
         report.unanswered.unanswered_age > get_listener_timeout(path);
}

void PathMetrics::prefer_relay(ServerId relay, TimePoint now) {
  // By then the first frames have chosen their path.
  constexpr Duration kPreferenceDuration = 200ms;
  preferred_relay_ = relay;
  preference_end_time_ = now + kPreferenceDuration;
}

bool PathMetrics::is_relay_in_doubt(const Path& path, TimePoint now) const {
  return has_relay_failed(path, now) || (path.state != PathState::kUsable &&
                                         links_.is_zone_in_doubt(path.link, path.get_relay(), now));
}

Duration PathMetrics::get_penalty(const Path& path, TimePoint now) const {
  if (path.is_relayed()) {
    const int doubt_count = std::min<int>(path.challenge_count, kMaxUnansweredCount) / 2 +
                            (path.origin == PathOrigin::kUnlisted ? 1 : 0) +
                            (is_relay_in_doubt(path, now) ? 1 : 0);
    const bool is_unverified = now < preference_end_time_ && path.get_relay() != preferred_relay_;
    return doubt_count * kDoubtPenalty + (is_unverified ? kDoubtPenalty / 2 : Duration{});
  }
  Duration penalty =
      path.get_address().get_family() == AddressFamily::kIpv6 ? kIpv6Penalty : Duration{};
  if (const LinkCandidates* remote = table_.find_remote_link(path)) {
    if (remote->is_metered) penalty += kMeteredPenalty;
    if (remote->is_dependent) penalty += kLastResortPenalty;
  }
  return penalty;
}

PathSnapshot PathMetrics::make_snapshot(const Path& path, TimePoint now) const {
  const LocalLink& local = *context_.links.find_link(path.link);
  const LinkSnapshot* found_link = links_.find_snapshot(path.link);
  const LinkSnapshot link = found_link != nullptr ? *found_link : LinkSnapshot{};
  const LinkCandidates* remote = table_.find_remote_link(path);
  const DownlinkStatus peer = get_peer_status(now);
  PathSnapshot snapshot{.id = path.id,
                        .kind = path.kind,
                        .state = get_state(path, now),
                        .link = path.link,
                        .far_end = path.far_end,
                        .remote_link = path.remote_link,
                        .has_remote_standby = peer.has_copy_standby,
                        .is_metered = local.config.is_metered || (remote && remote->is_metered),
                        .level = 1,
                        .base_delay = get_base_delay(path),
                        .suspect_time = path.suspect_time,
                        .answer_time = path.answer_time};
  if (snapshot.state == PathState::kSuspect && path.suspect_time == kNever)
    snapshot.suspect_time = now;

  snapshot.may_send_media = is_ready(path, now);

  if (path.kind != PathKind::kLocal) {
    apply_limit(link.uplink, snapshot);
    snapshot.shares_gateway_uplink = link.is_forwarding;
    snapshot.is_congested |= peer.is_congested;
    snapshot.has_full_link = link.is_full();
    snapshot.has_backlog = link.backlog > kMaxHarmlessBacklog;
    snapshot.is_contended = is_contended(now);
  }
  if (path.is_relayed()) {
    snapshot.is_speculative =
        local.candidates.pool_delay == Duration{} && path.answer_time == kDistantPast;
    snapshot.is_relay_in_doubt = is_relay_in_doubt(path, now);
    snapshot.level = std::min(snapshot.level, peer.level);
    snapshot.queue_delay += peer.queue_delay;
    // The listener does not report its jitter, which is assumed to be the same.
    snapshot.jitter *= 2;
  } else {
    const LinkLimit limit = get_path_limit(path, now);
    apply_limit(limit, snapshot);
    // The path crosses the link, whose probes are rarer than the peer's feedback.
    if (limit.is_fresh && limit.voice_time > link.uplink.voice_time)
      snapshot.queue_delay = limit.queue_delay;
    snapshot.has_shortage =
        path.traffic && path.traffic->meter && path.traffic->meter->has_shortage();
  }

  const std::optional<SocketAddress> address = find_address(path);
  const bool is_ipv6 = address && address->get_family() == AddressFamily::kIpv6;
  snapshot.header_size = (is_ipv6 ? kIpv6UdpHeaderSize : kIpv4UdpHeaderSize) +
                         (path.is_relayed() ? kRelayedHeaderSize : kDirectHeaderSize);
  // The link's cost has its own queue and jitter.
  const Duration own_queue = path.kind == PathKind::kLocal ? Duration{} : link.uplink.queue_delay;
  snapshot.cost = snapshot.base_delay + (link.cost - link.base_delay) +
                  (snapshot.queue_delay - own_queue) + get_penalty(path, now);
  return snapshot;
}

Duration PathMetrics::get_request_timeout(const Path& path, TimePoint now) const {
  if (path.is_relayed()) return links_.get_report_timeout(path.link, path.get_relay());
  // Only the latest RTT shows a queue on the way back from the peer.
  const LinkLimit limit = get_path_limit(path, now);
  const Duration extra_delay = std::max(limit.queue_delay, path.latest_rtt - path.base_rtt);
  return path.base_rtt + std::max(links_.get_answer_delay(path.link),
                                  extra_delay + 2 * limit.threshold + kAnswerMargin);
}

Duration PathMetrics::get_challenge_timeout(const Path& path) const {
  const bool is_measured = path.base_rtt != Duration{};
  const Duration rtt = is_measured ? path.latest_rtt : 2 * get_base_delay(path);
  return rtt + rtt / 4 + kResponseMargin;
}

}  // namespace roamlink::call_core
