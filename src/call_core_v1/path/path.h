#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "base/ids.h"
#include "call_core/pair_rules.h"
#include "clock/peer_clock.h"
#include "path/detour_estimator.h"
#include "path/lease.h"
#include "path/link_budget.h"
#include "path/link_supervisor.h"
#include "path/slow_rtt_filter.h"
#include "path/unanswered_media.h"
#include "roamlink/status.h"

namespace roamlink {

/// An address of the peer, or one of its links at one relay.
struct RemoteCandidate {
  CandidateKind kind{};
  LinkId link{};
  LinkKind link_kind{};
  bool is_metered = false;
  bool is_link_dependent = false;
  bool is_link_silent = false;
  /// False for an address that was learned from a packet, a beacon or the application.
  bool is_announced = false;
  /// False until the peer names the link, which only a hint leaves open.
  bool has_known_link = true;
  SocketAddress address;  ///< Unless `kind` is kRelay.
  RelayBinding binding;   ///< If `kind` is kRelay.
  Lease relay_lease;      ///< If `kind` is kRelay. Valid from every local link.
  /// If `kind` is kRelay: the last challenge from any local link, and how many are unanswered.
  TimePoint challenge_time = kDistantPast;
  std::uint8_t unanswered_challenge_count = 0;
  UnansweredMedia address_media;  ///< Unless `kind` is kRelay. From every local link.
  /// Shared by the candidates of `link`, whose relays forward to one of its addresses. Null unless
  /// `has_known_link`.
  UnansweredMedia* link_media = nullptr;
  /// As `link_media`, but without the host addresses, and null for those. They keep answering when
  /// the public address of their NAT goes to another host.
  UnansweredMedia* public_media = nullptr;

  [[nodiscard]] TimePoint get_link_overdue_time() const {
    return std::min(link_media == nullptr ? kNever : link_media->get_end_time(),
                    public_media == nullptr ? kNever : public_media->get_end_time());
  }
};

/// A local link and a remote candidate.
struct Path {
  PathId id{};
  PathRole role = PathRole::kOther;
  PairPriority priority = PairPriority::kNormal;
  std::uint8_t unanswered_challenge_count = 0;
  /// A check is due as soon as the budget allows.
  bool is_check_requested = false;
  bool was_local_link_silent = false;
  /// The next packet without media makes the relay renew its proof of the address.
  bool requests_proof = false;
  SupervisedLink* local = nullptr;
  RemoteCandidate* remote = nullptr;

  /// The send time of the newest packet that the peer answered.
  TimePoint answered_send_time = kDistantPast;
  TimePoint first_answer_time = kNever;
  /// When the path became overdue, and the send time of the packet that went unanswered.
  /// `kNever` while the path is not overdue.
  TimePoint overdue_time = kNever;
  TimePoint overdue_send_time = kNever;
  Lease direct_lease;
  DelayEstimator estimate;
  SlowRttFilter slow_rtt;
  LinkBudget budget;  ///< Of whatever bottleneck the path crosses, usually the peer's link.
  /// The connection's. Null until the path carries a shared packet or a probe for one.
  std::shared_ptr<DetourEstimator> detour;

  /// When the checker first saw the path; `kNever` before that.
  TimePoint creation_time = kNever;
  TimePoint challenge_time = kDistantPast;
  TimePoint answered_challenge_time = kDistantPast;
  /// The oldest challenge whose response is awaited, and when it is overdue (`kNever` if none).
  TimePoint awaited_challenge_time = kDistantPast;
  TimePoint challenge_timeout = kNever;
  TimePoint peer_challenge_time = kDistantPast;
  /// When an urgent packet last arrived between the two links of this path, by any route.
  TimePoint urgent_arrival_time = kDistantPast;
  TimePoint file_time = kDistantPast;
  /// The flap penalty is proportional to the time that remains until this.
  TimePoint penalty_end_time = kDistantPast;

  [[nodiscard]] bool is_relayed() const { return remote->kind == CandidateKind::kRelay; }
  /// Precondition: `is_relayed()`.
  [[nodiscard]] RelayRoute get_relay_route() const {
    return {local->get_id(), remote->link, remote->binding.server};
  }
  [[nodiscard]] Lease& get_lease() { return is_relayed() ? remote->relay_lease : direct_lease; }
  [[nodiscard]] const Lease& get_lease() const {
    return is_relayed() ? remote->relay_lease : direct_lease;
  }
  /// Returns when media must stop if nothing more is answered.
  [[nodiscard]] TimePoint get_lease_end_time() const {
    if (is_relayed()) return remote->relay_lease.get_end_time();
    return std::min({direct_lease.get_end_time(), remote->address_media.get_end_time(),
                     remote->get_link_overdue_time()});
  }
  [[nodiscard]] bool has_lease(TimePoint now) const { return now < get_lease_end_time(); }
  /// Returns whether a relay may forward media only to an address that it has just proven.
  [[nodiscard]] bool needs_recent_proof(TimePoint now) const {
    return get_lease().needs_recent_proof() || now >= remote->get_link_overdue_time();
  }
  [[nodiscard]] bool is_overdue() const { return overdue_time != kNever; }
  [[nodiscard]] bool was_answered() const { return answered_send_time != kDistantPast; }
  [[nodiscard]] bool has_silent_link() const {
    return local->is_silent() || remote->is_link_silent;
  }
  /// Returns whether the path has a lease and nothing suggests that it has failed.
  [[nodiscard]] bool is_healthy(TimePoint now) const {
    return !is_overdue() && !has_silent_link() && has_lease(now);
  }
  [[nodiscard]] bool has_same_links(const Path& other) const {
    return local == other.local && remote->link == other.remote->link;
  }

  /// Returns whether a crewmate forwards for either end. As a standby, such a path carries nothing
  /// before a failure, so that it costs the crewmate's uplink only its bindings.
  [[nodiscard]] bool uses_neighbor() const {
    return is_virtual_link(local->get_id()) || is_virtual_link(remote->link);
  }
  [[nodiscard]] bool uses_cellular_link() const {
    return local->config.kind == LinkKind::kCellular || remote->link_kind == LinkKind::kCellular;
  }
  /// Returns whether this path avoids a radio link of `other`. Only then does a copy on it guard
  /// against a likely failure, and add no load to the link that carries the original.
  [[nodiscard]] bool avoids_radio_link(const Path& other) const {
    return (local != other.local && other.local->config.kind != LinkKind::kWired) ||
           (remote->link != other.remote->link && other.remote->link_kind != LinkKind::kWired);
  }

  /// Returns whether a queue on a radio link of `other` may delay this path as well.
  [[nodiscard]] bool shares_radio_link(const Path& other) const {
    return (local == other.local && local->config.kind != LinkKind::kWired) ||
           (remote->link == other.remote->link && remote->link_kind != LinkKind::kWired);
  }

  /// Returns the base delay, without the hop between relays that shared packets may have added to
  /// it.
  [[nodiscard]] Duration get_route_delay() const {
    const Duration base_delay = estimate.get_base_delay();
    return std::min(base_delay, estimate.get_pool_delay().value_or(base_delay));
  }
  [[nodiscard]] PathBudgets get_budgets() {
    return {budget, estimate.is_local() ? nullptr : &local->budget};
  }
  /// Returns the lower share of the path's and the local link's budgets.
  [[nodiscard]] float get_share(TimePoint now) const {
    const float share = budget.get_share(now);
    return estimate.is_local() ? share : std::min(share, local->budget.get_share(now));
  }
  /// Returns from when both budgets have room for precautionary copies and exploration.
  [[nodiscard]] TimePoint get_spare_time() const {
    const TimePoint time = budget.get_spare_time();
    return estimate.is_local() ? time : std::max(time, local->budget.get_spare_time());
  }
  /// Returns whether a measured queue keeps voice below its maximum bitrate.
  [[nodiscard]] bool limits_voice(TimePoint now) const {
    return budget.limits_voice(now) || (local->budget.limits_voice(now) && !estimate.is_local());
  }
  /// Returns whether either budget has just met a queue.
  [[nodiscard]] bool is_congested(TimePoint now) const {
    return budget.is_congested(now) ||
           ((local->budget.is_congested(now) || local->overload.is_overloaded(now)) &&
            !estimate.is_local());
  }
  /// Returns the current queue delay if the path is congested, or 0. A queue that is draining or
  /// may be a slower route counts as 0.
  [[nodiscard]] Duration get_congestion_delay(TimePoint now) const {
    const bool is_queued = estimate.has_queue() && !estimate.is_queue_draining() &&
                           !estimate.is_delay_step() && !estimate.is_stale(now);
    return is_queued && is_congested(now) ? estimate.get_queue_delay() : Duration{};
  }

  void record_media(TimePoint now, MediaKind kind) {
    Lease& lease = get_lease();
    lease.record_media(now, kind, slow_rtt.update_rtt(estimate, now));
    if (!is_relayed()) remote->address_media.record_media(now, lease.get_limit());
    for (UnansweredMedia* media : {remote->link_media, remote->public_media}) {
      if (media != nullptr) media->record_media(now, lease.get_limit());
    }
  }
  /// Records that the peer answered a packet that was sent at `send_time`.
  void record_answer(TimePoint send_time, TimePoint now) {
    first_answer_time = std::min(first_answer_time, now);
    answered_send_time = std::max(answered_send_time, send_time);
    get_lease().record_answer(send_time, now);
    remote->address_media.record_answer(send_time);
    for (UnansweredMedia* media : {remote->link_media, remote->public_media}) {
      if (media != nullptr) media->record_answer(send_time);
    }
    if (detour) detour->record_answer(get_relay_route(), send_time);
    if (send_time >= overdue_send_time) overdue_time = overdue_send_time = kNever;
  }
  /// Records that media sent at `send_time` is lost or overdue. See `Lease::record_loss`.
  void record_unanswered_media(TimePoint send_time) {
    if (answered_send_time <= send_time) get_lease().record_loss(send_time);
  }

  /// Records that the answer to a packet that was sent at `send_time` is overdue.
  void record_timeout(TimePoint send_time, TimePoint now) {
    if (detour) detour->record_loss(get_relay_route(), send_time);
    if (send_time <= answered_send_time || is_overdue()) return;
    overdue_time = now;
    overdue_send_time = send_time;
  }
};

/// Tells `clock` and the estimate of `path` that a packet sent at `send_time` arrived at
/// `arrival_time`. `rtt` is that of its answer, if the peer did not delay it.
inline void add_delay_sample(Path& path, PeerClock& clock, const RouteBaseline& baseline,
                             TimePoint send_time, PeerTime arrival_time,
                             std::optional<Duration> rtt, TimePoint now) {
  const std::optional<Duration> delay = clock.record_outbound(send_time, arrival_time, baseline);
  if (!delay) return;
  if (path.detour)
    path.detour->add_sample(path.get_relay_route(), send_time, *delay - path.get_route_delay());
  path.estimate.add_sample(
      {send_time, arrival_time.since_origin - send_time.time_since_epoch(), *delay, rtt}, now);
}

}  // namespace roamlink
