#include "call_core/internal/link_table.h"

#include <algorithm>

#include "call_core/internal/link_ranking.h"
#include "call_core/link_description.h"
#include "crypto/hop_authentication.h"

namespace roamlink::call_core {
namespace {

// A frame may be submitted between two advances, so a snapshot with a measured queue is renewed.
constexpr Duration kMaxSnapshotAge = 200ms;
// A hold leaves 2 s to find a link that returns after the longest outage.
constexpr Duration kMinSearchInterval = 700ms;
// The devices of a failed link have moved within this time.
constexpr Duration kCrowdMemory = 10s;
// On a nearly full link, a queue of this length appears within one round trip. Taken for the
// failure of their relays, it would make all speakers send copies and probes at once.
constexpr Duration kFullLinkAnswerMargin = 30ms;
// Behind a longer queue, a frame from a cellular speaker misses the default deadline.
constexpr Duration kMaxTimelyQueueDelay = 50ms;
// The relays of one zone are about this far apart.
constexpr Duration kZoneRttTolerance = 4ms;
// The IP bytes of a bind request and its response.
constexpr std::size_t kProofSize = 140;
// Devices that fail over together build a queue before any report can show it. Taking that for the
// failure of a relay would make each of them send its frames twice.
constexpr Duration kTakeoverQueueDelay = 60ms;
constexpr Duration kTakeoverDuration = 300ms;

}  // namespace

const LinkSnapshot* LinkTable::find_snapshot(LinkId link) const {
  const auto snapshot = std::ranges::find(snapshots_, link, &LinkSnapshot::id);
  return snapshot == snapshots_.end() ? nullptr : &*snapshot;
}

DownlinkStatus LinkTable::get_downlink_status() const {
  if (snapshots_.empty()) return {};
  const LinkSnapshot& preferred = snapshots_.front();
  // A standby that is contended takes no copies, and leaves a direct path without protection.
  const bool is_contended = std::ranges::any_of(snapshots_, [&](const LinkSnapshot& link) {
    if (link.id == preferred.id) return link.downlink.is_contended;
    return link.role == LinkRole::kStandby && !link.takes_copies &&
           (link.uplink.is_contended || link.downlink.is_contended);
  });
  return {.level = preferred.downlink.level,
          .queue_delay = preferred.downlink.queue_delay,
          .base_delay = preferred.base_delay,
          .is_congested = preferred.downlink.is_congested,
          .has_copy_standby = selection_.has_copy_standby,
          .is_contended = is_contended};
}

void LinkTable::remove_source(PacketSource& source) {
  for (MonitoredLink* link : links_) link->egress.remove_source(source);
}

void LinkTable::add_link(LinkId id, const LinkConfig& config, bool has_sessions, TimePoint now) {
  // A new link often replaces one that has failed silently.
  for (MonitoredLink* link : links_) {
    if (!is_gateway_link(link->get_id())) link->monitor.request_verification(now);
  }
  std::unique_ptr<MonitoredLink>& slot = slots_.at(to_underlying(id));
  slot = std::make_unique<MonitoredLink>(id, config, sink_);
  links_.insert(links_.begin(), slot.get());
  local_links_.insert(local_links_.begin(), slot.get());
  // The budgets start full.
  slot->egress.set_connection_count(connection_count_, kDistantPast);
  if (has_sessions) handle_move(id, now);
  // The first bind requests carry this rank. Until they are answered, the ranking prefers others.
  context_.directory.set_link_rank(
      id, to_underlying(links_.size() > 1 ? LinkRole::kStandby : LinkRole::kPreferred));
  context_.directory.add_link(id, config, now);
  update_ranking(now);
}

void LinkTable::update_link(LinkId id, const LinkConfig& config, TimePoint now) {
  MonitoredLink& link = *find_link(id);
  link.config = config;
  context_.directory.add_link(id, config, now);
  link.monitor.request_verification(now);
}

void LinkTable::remove_link(LinkId id, TimePoint now) {
  if (!find_link(id)->monitor.get_health().has_failed()) handle_link_failure(*find_link(id), now);
  groups_.remove_link(id);
  leases_.remove_link(id);
  std::erase(links_, find_link(id));
  std::erase(local_links_, find_link(id));
  slots_.at(to_underlying(id)).reset();
  context_.directory.remove_link(id, now);
  update_ranking(now);
}

void LinkTable::set_connection_count(std::size_t connection_count, TimePoint now) {
  connection_count_ = connection_count;
  for (MonitoredLink* link : links_) link->egress.set_connection_count(connection_count, now);
}

void LinkTable::record_reception(LinkId id, TimePoint now) {
  MonitoredLink& link = *find_link(id);
  link.receive_time = now;
  link.monitor.record_reception(context_.input_clock.get_arrival_time(now));
}

void LinkTable::handle_flow_report(LinkId link, ServerId relay, ByteView datagram, TimePoint now) {
  const SymmetricKey* key = context_.directory.find_forwarding_key();
  const std::optional<FlowReport> report =
      key != nullptr ? open_flow_report(datagram, *key, now) : std::nullopt;
  // A home passes on the reports of the relays to which it has copied a fan-out request.
  const bool is_home =
      std::ranges::count(find_link(link)->candidates.bindings, relay, &RelayBinding::server) > 0;
  FlowObserver* observer =
      report ? hops_.find_observer(report->hop, link, is_home ? std::nullopt : std::optional(relay))
             : nullptr;
  if (observer == nullptr) return;
  record_reception(link, now);
  failures_.record_answer(relay);
  observer->handle_flow_report(*report, now);
}

void LinkTable::handle_trailer(LinkId id, ServerId relay, const HopTrailer& trailer,
                               RelayStream::Content content, TimePoint now) {
  const TimePoint arrival_time = context_.input_clock.get_arrival_time(now);
  LinkMonitor& monitor = get_monitor(id);
  LinkMonitor& preferred = get_monitor(selection_.preferred_link);
  // A relay starts voice on two links. If the preferred link has failed in the silence, this shows
  // it before a report makes the relay use that link alone.
  const bool is_start = content == RelayStream::Content::kVoice && &monitor != &preferred &&
                        !monitor.has_active_stream(relay, arrival_time);
  record_reception(id, now);
  monitor.handle_trailer(relay, trailer, content, arrival_time);
  if (is_start && !preferred.has_active_stream(relay, arrival_time))
    preferred.expect_packet(monitor.get_evidence_time());
}

void LinkTable::update_ranking(TimePoint now) {
  absl::InlinedVector<RankedLink, 4> ranking;
  const bool has_late_frames = now - late_time_ < kLateFrameMemory;
  if (!snapshots_.empty()) {
    const LinkLimit& downlink = snapshots_.front().downlink;
    if (has_calls_ && downlink.is_fresh &&
        (downlink.level < 0 || downlink.queue_delay > kMaxTimelyQueueDelay)) {
      slow_downlink_time_ = now;
    }
  }
  const bool needs_speed = has_late_frames || now - slow_downlink_time_ < kLateFrameMemory;
  for (MonitoredLink* link : links_) {
    const LinkReachability& reachability = context_.directory.get_reachability(link->get_id());
    ranking.push_back({.snapshot = link->monitor.get_snapshot(now),
                       .has_bindings = !reachability.bindings.empty() &&
                                       !is_unrouted_bridge(link->config, reachability),
                       .has_reached_pool = link->monitor.has_reached_pool(),
                       .is_dependent = link->config.is_tunnel || link->config.is_relay_only,
                       .is_metered = link->config.is_metered && !has_late_frames,
                       .has_late_frames = has_late_frames,
                       .needs_speed = needs_speed});
    if (needs_speed && link->config.is_metered) ranking.back().snapshot.cost -= kMeteredCost;
  }
  rank_links(ranking, incumbent_);

  if (!ranking.empty() && ranking.front().snapshot.state == LinkState::kUp &&
      (snapshots_.empty() || snapshots_.front().state != LinkState::kUp ||
       snapshots_.front().id != ranking.front().snapshot.id)) {
    leases_.restart_backoff(now);
  }
  snapshots_.clear();
  snapshot_expiry_time_ = kNever;
  Selection selection;
  for (const RankedLink& link : ranking) {
    const LinkSnapshot& snapshot = snapshots_.emplace_back(link.snapshot);
    get_monitor(snapshot.id).set_role(snapshot.role, snapshot.takes_copies);
    context_.directory.set_link_rank(snapshot.id, to_underlying(snapshot.role));
    context_.directory.set_link_queue_delay(snapshot.id, snapshot.backlog);
    if (snapshot.role == LinkRole::kPreferred) selection.preferred_link = snapshot.id;
    if (snapshot.role <= LinkRole::kStandby) selection.standby_link = snapshot.id;
    selection.has_copy_standby |= snapshot.role == LinkRole::kStandby && snapshot.takes_copies;
    if (snapshot.uplink.is_fresh || snapshot.downlink.is_fresh)
      snapshot_expiry_time_ = now + kMaxSnapshotAge;
  }
  if (std::exchange(selection_, selection) != selection) {
    for (MonitoredLink* link : links_) {
      if (link->monitor.get_health().get_state() == LinkState::kUp)
        link->monitor.request_reports(now);
    }
  }
  update_incumbent(now);
}

void LinkTable::update_incumbent(TimePoint now) {
  if (snapshots_.empty() || incumbent_ == selection_.preferred_link) return;
  const MonitoredLink* incumbent = incumbent_ ? find_link(*incumbent_) : nullptr;
  const LinkHealth* health = incumbent != nullptr ? &incumbent->monitor.get_health() : nullptr;
  if (health != nullptr && health->get_state() != LinkState::kUp && !health->has_failed()) return;
  const bool is_failover = incumbent_ && (health == nullptr || health->has_failed());
  incumbent_ = selection_.preferred_link;
  if (!is_failover) return;
  failover_time_ = now;
  handle_move(*incumbent_, now);
  snapshots_.front() = get_monitor(*incumbent_).get_snapshot(now);
}

void LinkTable::handle_link_failure(const MonitoredLink& link, TimePoint now) {
  if (!is_in_crew() || !link.monitor.has_reached_pool()) return;
  const std::optional<Crowd> crowd = link.monitor.describe_crowd(now);
  if (crowd && !is_virtual_link(link.get_id())) {
    crowd_ = *crowd;
    crowd_time_ = now;
  }
  // `update_incumbent` handles the failure of the preferred link.
  if (link.get_id() == selection_.preferred_link) return;
  get_monitor(selection_.preferred_link).handle_standby_failure(now);
  announce_crowd(selection_.preferred_link, now);
}

void LinkTable::handle_move(LinkId id, TimePoint now) {
  get_monitor(id).handle_move(has_calls_, now);
  announce_crowd(id, now);
}

void LinkTable::announce_crowd(LinkId link, TimePoint now) {
  if (now - crowd_time_ < kCrowdMemory && !is_virtual_link(link))
    get_monitor(link).expect_crowd(crowd_, now);
}

bool LinkTable::holds_reports(const MonitoredLink& link) const {
  return link.get_id() != selection_.preferred_link &&
         find_link(selection_.preferred_link)->monitor.get_health().awaits_packet();
}

std::optional<LinkId> LinkTable::find_other_link(LinkId id) const {
  const LinkId other =
      id == selection_.preferred_link ? selection_.standby_link : selection_.preferred_link;
  if (other == id || find_link(other)->monitor.get_health().get_state() == LinkState::kDown)
    return std::nullopt;
  return other;
}

void LinkTable::send_reports(MonitoredLink& link, TimePoint now) {
  const LinkId id = link.get_id();
  const std::optional<LinkId> standby = find_other_link(id);
  const bool has_standby = standby && !get_monitor(*standby).get_health().has_failed();
  while (const std::optional<DueReport> due = link.monitor.poll_report(has_standby, now)) {
    LinkReport report{.echo = due->echo,
                      .echo_age = due->echo_age,
                      .status = get_downlink_status(),
                      .preferred_link = selection_.preferred_link,
                      .standby_link = selection_.standby_link,
                      .is_overdue = due->is_overdue && standby};
    report.status.base_delay = get_monitor(selection_.preferred_link).get_home_rtt(due->relay) / 2;
    const std::optional<LinkId> other = due->uses_other_link ? standby : std::nullopt;
    if (other) context_.directory.send_link_report(id, *other, due->relay, report);
    // The relay ignores a second report of the same age, and this one may show a new NAT mapping.
    if (other) report.echo_age += 1ms;
    if (due->uses_own_link || !other)
      context_.directory.send_link_report(id, id, due->relay, report);
  }
}

void LinkTable::send_proofs(MonitoredLink& link, TimePoint now) {
  const std::optional<LinkId> other = find_other_link(link.get_id());
  const bool is_only_link = !other || find_link(*other)->monitor.get_health().has_timeout();
  const ProofNeed need =
      link.monitor.poll_proof_need(is_only_link, context_.input_clock.get_time(now));
  if (need != ProofNeed::kNone && need != ProofNeed::kNewMapping &&
      link.monitor.get_backlog(now) > kMaxHarmlessBacklog) {
    const std::size_t size = kProofSize * (need == ProofNeed::kOneRelay ? 1 : kHomeServerCount);
    if (!link.egress.try_consume(Priority::kRecovery, size, now)) return;
  }
  switch (need) {
    case ProofNeed::kNone:
      return;
    case ProofNeed::kOneRelay:
      return context_.directory.poll_relay(link.get_id(), now);
    case ProofNeed::kAllRelays:
    case ProofNeed::kNewMapping:
      return context_.directory.refresh_bindings(link.get_id(), now);
  }
}

void LinkTable::send_probe(LinkId link, ServerId relay, RelayFlow& flow, TimePoint now) {
  leases_.record_request(link, relay, now);
  DirectoryClient& directory = context_.directory;
  const std::optional<SocketAddress> address = directory.find_relay_address(link, relay);
  const SymmetricKey* key = directory.find_forwarding_key();
  if (!address || key == nullptr) return;
  DatagramBuffer buffer;
  const ByteView probe = seal_long_flow_packet({.listener = context_.own_id,
                                                .sender_serial = directory.get_serial(),
                                                .hop = flow.get_hop(),
                                                .fields = {.requests_report = true},
                                                .traffic_class = TrafficClass::kCheck,
                                                .sender_link = link},
                                               *key, buffer, now);
  get_egress(link).send_datagram({{link, *address}, TrafficClass::kCheck, probe}, Priority::kVoice,
                                 now);
  flow.record_packet({.requests_report = true}, now);
}

void LinkTable::verify_mappings(TimePoint now) {
  for (MonitoredLink* link : links_) link->monitor.verify_mapping(now);
}

bool LinkTable::has_outage_since(TimePoint time) const {
  return std::ranges::all_of(links_, [time](const MonitoredLink* link) {
    return link->is_silent() || link->return_time > time;
  });
}

void LinkTable::search_homes(TimePoint now) {
  if (now - search_time_ < kMinSearchInterval) return;
  search_time_ = now;
  for (const MonitoredLink* link : links_) {
    if (link->is_silent()) context_.directory.refresh_bindings(link->get_id(), now);
  }
}

void LinkTable::advance(bool has_calls, TimePoint now) {
  has_calls_ = has_calls;
  if (const TimePoint time = context_.input_clock.get_discontinuity_time();
      std::exchange(discontinuity_time_, time) != time) {
    for (MonitoredLink* link : links_) link->monitor.restart_baselines();
  }
  advance_time_ = now;
  for (MonitoredLink* link : links_) {
    TimePoint other_send_time = kDistantPast;
    for (const MonitoredLink* other : links_) {
      // A link without servers hears other peers, at other times.
      if (other != link && other->monitor.has_reached_pool())
        other_send_time = std::max(other_send_time, other->monitor.get_evidence_time());
    }
    link->monitor.set_in_crew(is_in_crew(), now);
    link->monitor.handle_reachability(context_.directory.get_reachability(link->get_id()));
    const bool had_failed = link->monitor.get_health().has_failed();
    link->monitor.advance(other_send_time, context_.input_clock.get_time(now));
    if (!had_failed && link->monitor.get_health().has_failed()) handle_link_failure(*link, now);
  }
  update_ranking(now);
  for (MonitoredLink* link : links_) {
    if (!holds_reports(*link)) send_reports(*link, now);
    send_proofs(*link, now);
  }
}

Duration LinkTable::get_base_rtt(LinkId link, ServerId relay) const {
  const MonitoredLink& local = *find_link(link);
  const std::optional<Duration> rtt = local.monitor.find_measured_rtt(relay);
  // Behind the queue of a crew, all samples of a flow may include it.
  const LinkSnapshot* snapshot = find_snapshot(link);
  if (rtt && (!is_in_crew() || snapshot == nullptr || snapshot->backlog <= kZoneRttTolerance))
    return *rtt;
  const auto& homes = local.candidates.bindings;
  const auto* home = std::ranges::find(homes, relay, &RelayBinding::server);
  if (home == homes.end()) {
    home = std::ranges::find_if(homes, [&](const RelayBinding& each) {
      return context_.directory.get_pool_map().shares_zone(each.server, relay);
    });
  }
  const Duration home_rtt = local.monitor.get_home_rtt(home == homes.end() ? relay : home->server);
  return rtt ? std::min(*rtt, home_rtt + kZoneRttTolerance) : home_rtt;
}

bool LinkTable::is_zone_in_doubt(LinkId link, ServerId relay, TimePoint now) const {
  const LinkReachability& reachability = context_.directory.get_reachability(link);
  const auto shares_zone = [&](ServerId other) {
    return context_.directory.get_pool_map().shares_zone(other, relay);
  };
  return std::ranges::any_of(reachability.silent_homes, shares_zone) ||
         std::ranges::any_of(failures_.list_failed_relays(now), shares_zone);
}

bool LinkTable::is_taking_over(LinkId link) const {
  if (link != selection_.preferred_link) return false;
  // The incumbent changes only once it has failed.
  return (incumbent_ && incumbent_ != link) || advance_time_ - failover_time_ < kTakeoverDuration;
}

Duration LinkTable::get_answer_delay(LinkId link) const {
  const LinkSnapshot* snapshot = find_snapshot(link);
  if (snapshot == nullptr) return kAnswerMargin;
  const float ceiling = std::min(snapshot->uplink.ceiling, snapshot->downlink.ceiling);
  // A queue that has recently been this long may grow as much again within a round trip.
  return std::max({snapshot->uplink.queue_delay + snapshot->downlink.queue_delay,
                   2 * snapshot->backlog,
                   is_taking_over(link) ? kTakeoverQueueDelay : Duration{}}) +
         snapshot->uplink.threshold + snapshot->downlink.threshold + kAnswerMargin +
         std::chrono::duration_cast<Duration>((1 - ceiling) * kFullLinkAnswerMargin);
}

void LinkTable::flush_packets(TimePoint now) {
  groups_.flush_packets(now);
  leases_.flush_packets(now);
  for (const LinkSnapshot& snapshot : snapshots_) {
    LinkEgress& egress = get_egress(snapshot.id);
    egress.pause_upkeep(context_.input_clock.get_backlog_end_time());
    egress.flush_packets(now);
  }
}

TimePoint LinkTable::get_next_timeout() const {
  TimePoint timeout =
      std::min({snapshot_expiry_time_, groups_.get_next_timeout(), leases_.get_next_timeout()});
  for (const MonitoredLink* link : links_) {
    timeout = std::min({timeout, link->monitor.get_next_timeout(), link->egress.get_next_timeout(),
                        holds_reports(*link) ? kNever : link->monitor.get_report_time()});
  }
  return timeout;
}

}  // namespace roamlink::call_core
