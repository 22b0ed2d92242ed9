#include "call_core/internal/path_set.h"

#include <algorithm>
#include <tuple>

#include "base/random.h"
#include "base/thread_object.h"

namespace roamlink::call_core {
namespace {

// Feedback on a direct path should arrive this long, and a quarter of its RTT, before the limit for
// unanswered media.
constexpr Duration kFeedbackLead = 100ms;
// The first session of an idle connection needs new proofs if its last answer is older.
constexpr Duration kMaxRecentAnswerAge = 150ms;
// A relayed path must be validated again after this long without a packet.
constexpr Duration kValidationLifetime = 400ms;
// A suspect path fails after this long without an answer.
constexpr Duration kMaxSuspectDuration = 300ms;
// A direct path keeps its estimates over the pauses of a conversation.
constexpr Duration kMeterLifetime = 10s;
// A direct path that is suspect for longer than a burst of loss may have a new NAT mapping.
constexpr Duration kPeerOverdueAge = 80ms;
constexpr Duration kStepTolerance = 8ms;
// The interval of keepalives, and a few attempts.
constexpr Duration kSilentDoubtDuration = 10s;
// A response carries a challenge of its own if the lease is this old, so that three packets renew
// both directions.
constexpr Duration kSharedRenewalAge = 3s;

PathTraffic& ensure_traffic(Path& path) {
  if (!path.traffic) path.traffic = std::make_unique<PathTraffic>();
  return *path.traffic;
}

void record_rtt(Path& path, Duration rtt, bool restarts, TimePoint now) {
  path.lease_rtt.add_sample(rtt, now);
  path.latest_rtt = std::max(rtt, Duration{1});
  path.base_rtt = restarts ? path.latest_rtt : std::min(path.base_rtt, path.latest_rtt);
}

void record_fate(Path& path, bool has_arrived, TimePoint now) {
  ++path.packet_count;
  if (!has_arrived) ++path.lost_packet_count;
  if (path.traffic && path.traffic->meter) path.traffic->meter->record_delivery(has_arrived, now);
}

/// Returns a key by which paths are chosen for packets without media. The least is the best.
auto rank_control_path(const PathSnapshot& path) {
  const bool may_work = path.kind == PathKind::kRelayed || path.may_send_media;
  return std::tuple(path.state == PathState::kFailed || !may_work,
                    path.state == PathState::kSuspect, path.is_relay_in_doubt, path.cost);
}

/// Reports load the downlink of `link`. They are rarer while that settles, and rarer still
/// if it has a backlog and no standby could take the frames.
Duration get_primary_request_interval(std::span<const LinkSnapshot> links, LinkId link) {
  const auto own = std::ranges::find(links, link, &LinkSnapshot::id);
  // A gateway limits its neighbors by these reports.
  if (own == links.end() || own->is_forwarding) return kPrimaryRequestInterval;
  const bool is_congested = own->uplink.is_congested || own->downlink.is_congested;
  if (!is_congested && !own->downlink.is_settling) return kPrimaryRequestInterval;
  const bool has_standby = std::ranges::any_of(links, [link](const LinkSnapshot& other) {
    return other.id != link && other.role == LinkRole::kStandby && other.state == LinkState::kUp;
  });
  return has_standby || !is_congested || own->backlog < kMaxHarmlessBacklog / 2
             ? 2 * kPrimaryRequestInterval
             : kMaxRequestInterval;
}

}  // namespace

PathSet::PathSet(const CoreContext& context, LinkTable& links, DeviceId peer, Channel::Owner& owner,
                 TimePoint now)
    : context_(context),
      links_(links),
      owner_(owner),
      table_(context, links, peer),
      metrics_(context, links, table_),
      checks_(table_, metrics_, demand_,
              now + generate_jitter(context.random, kExplorationInterval)) {
  table_.update_paths();
}

void PathSet::set_peer_candidates(CandidateSet set, TimePoint /*now*/) {
  if (set.version > table_.get_peer_candidates().version)
    table_.set_peer_candidates(std::move(set));
}

void PathSet::add_hint(const SocketAddress& address, std::optional<LinkId> link) {
  if (link && context_.links.find_link(*link) == nullptr) link.reset();
  for (const LocalLink* local : context_.links.get_links()) {
    if (link.value_or(local->get_id()) != local->get_id() || !can_reach_address(*local, address))
      continue;
    Path& path = table_.learn_address(*local, address, std::nullopt);
    // A beacon has just shown that the pair works in one direction.
    if (link && path.kind == PathKind::kLocal) path.priority = PairPriority::kHigh;
    path.is_triggered |=
        link && path.state == PathState::kFailed && demand_.activity != Activity::kIdle;
  }
}

void PathSet::set_activity(Activity activity, Duration min_deadline, TimePoint now) {
  if (demand_.has_media()) demand_.media_time = now;
  // An address may have changed owner while the connection was idle and noticed nothing.
  if (demand_.activity == Activity::kIdle && activity != Activity::kIdle &&
      answer_time_ != kDistantPast && now - answer_time_ > kMaxRecentAnswerAge) {
    for (Path& path : table_.get_paths()) path.lease_time = kDistantPast;
    ledger_.suspend_links(now - kMaxRecentAnswerAge, now);
    demand_.suspension_time = now;
  }
  if (activity != Activity::kTalking) undeliverable_time_ = kDistantPast;
  demand_.activity = activity;
  demand_.min_deadline = min_deadline;
}

void PathSet::restart_level(PathId id, bool expects_shortage, TimePoint now) {
  Path* path = table_.find_path(id);
  if (path == nullptr || path->is_relayed()) return;
  PathTraffic& traffic = ensure_traffic(*path);
  traffic.send_time = now;
  if (!traffic.meter) traffic.meter = std::make_unique<DirectMeter>();
  traffic.meter->restart_level(expects_shortage, now);
}

void PathSet::set_primary(std::optional<PathId> path) {
  if (path) demand_.primary = path;
}

void PathSet::handle_local_change(TimePoint /*now*/) { table_.update_paths(); }

void PathSet::handle_link_update(LinkId link) {
  table_.update_paths();
  table_.retry_link(link);
}

void PathSet::handle_link_removal(LinkId link) { table_.remove_link(link); }

void PathSet::mark_failed(Path& path, TimePoint now) {
  path.state = PathState::kFailed;
  path.suspect_time = std::min(path.suspect_time, now);
  if (!path.is_relayed()) return;
  // The relay is at fault if it is silent on all links, while this link receives.
  const bool has_answered = std::ranges::any_of(table_.get_paths(), [&](const Path& other) {
    return other.far_end == path.far_end && other.answer_time >= path.suspect_time;
  });
  if (!has_answered && links_.get_monitor(path.link).get_evidence_time() > path.suspect_time)
    links_.record_relay_failure(path.get_relay(), now);
}

bool PathSet::has_other_relay(const Path& path, TimePoint now) const {
  // Unlike the listener's reports, its candidates exclude the route of the relay in use.
  const auto is_timely = [&](const Path& other) {
    return std::ranges::any_of(get_peer_candidates().links, [&](const LinkCandidates& link) {
      const auto* binding =
          std::ranges::find(link.bindings, other.get_relay(), &RelayBinding::server);
      return !link.is_silent && binding != link.bindings.end() &&
             demand_.is_timely(metrics_.get_relay_delay(other) + link.pool_delay +
                               binding->extra_delay);
    });
  };
  return std::ranges::any_of(table_.get_paths(), [&](const Path& other) {
    return other.is_relayed() && other.link == path.link && other.far_end != path.far_end &&
           !other.is_in_doubt() && !metrics_.has_relay_failed(other, now) && is_timely(other);
  });
}

void PathSet::try_other_relay(TimePoint now) {
  const Path* primary = demand_.primary ? table_.find_path(*demand_.primary) : nullptr;
  if (primary == nullptr || !primary->is_relayed() || primary->state != PathState::kUsable ||
      metrics_.is_link_congested(primary->link) || metrics_.is_crew_moving() ||
      !has_other_relay(*primary, now) || !trials_.try_start_trial(now)) {
    return;
  }
  for (Path& path : table_.get_paths()) {
    path.avoidance_end_time = kDistantPast;
    if (path.far_end != primary->far_end) continue;
    path.avoidance_end_time = now + RelayTrials::kAvoidanceDuration;
    // As for a relay that cannot deliver, the frames stay until another has answered.
    path.mark_suspect(now);
    path.answer_time = now;
  }
}

void PathSet::handle_flow_report(const FlowReport& report, TimePoint now) {
  const auto paths = table_.get_paths();
  const auto path = std::ranges::find_if(paths, [&](const Path& other) {
    return other.traffic && other.traffic->flow && other.traffic->flow->get_hop() == report.hop;
  });
  if (path == paths.end()) return;
  RelayFlow& flow = *path->traffic->flow;
  const std::optional<RelayFlow::Answer> answer = flow.handle_report(report, now);
  if (!answer) return;
  links_.get_leases().record_answer(path->link, answer->fan_out_relay.value_or(path->get_relay()),
                                    answer->send_time, now);
  context_.directory.record_flow_report(path->link, answer->send_time);
  if (answer->fan_out_relay) {
    links_.get_group_sender()
        .get_router(path->link)
        .record_report({*answer->fan_out_relay, path->get_relay()}, answer->send_time, now);
  } else {
    links_.get_monitor(path->link)
        .handle_flow_report(path->get_relay(), report, demand_.activity == Activity::kTalking,
                            answer->sent_count, answer->received_count,
                            context_.input_clock.get_arrival_time(now));
  }
  if (report.listener) metrics_.set_peer_status(*report.listener, path->get_relay(), now);
  ledger_.record_report(path->get_relay(), report, answer->send_time);
  path->traffic->awaits_listener =
      report.unanswered.unanswered_age > Duration{} &&
      answer->send_time - report.unanswered.unanswered_age <= path->traffic->media_time;
  // Every other relay would need a proof too, and would start to wait for it later.
  const bool awaits_proof = answer->send_time < path->traffic->proof_end_time;
  if (answer->has_media && !report.is_undeliverable) undeliverable_time_ = kDistantPast;
  if (answer->has_media && report.is_undeliverable && !awaits_proof && path->id == demand_.primary)
    undeliverable_time_ = now;
  if (report.listener && answer->has_media && path->id == demand_.primary) {
    const Duration delay = metrics_.get_base_delay(*path) + report.listener->queue_delay;
    if (!demand_.is_timely(delay) && trials_.record_late_frames(now)) try_other_relay(now);
  }
  const bool is_avoided = now < path->avoidance_end_time && has_other_relay(*path, now);
  if ((report.is_undeliverable && !awaits_proof) || metrics_.is_listener_overdue(*path, report) ||
      is_avoided) {
    // In a pause, no later report would show that the relay has got its proof.
    if (demand_.has_media()) path->mark_suspect(now);
    path->answer_time = now;
  } else {
    path->mark_usable(now);
    path->challenge_count = 0;
    if (!report.is_undeliverable) relay_answer_time_ = now;
  }
  owner_.request_advance();
}

std::optional<PathId> PathSet::handle_payload(const IncomingPacket& packet,
                                              const RealtimePayload& payload, TimePoint now) {
  std::optional<PathId> direct_path;
  if (packet.source && !packet.header.is_frame_packet && !packet.header.is_shared) {
    direct_path = table_
                      .learn_address(*context_.links.find_link(packet.link), *packet.source,
                                     payload.sender_link)
                      .id;
  }
  for (const ChallengeResponse& response : payload.responses)
    handle_response(response, payload.timestamp, now);
  if (payload.feedback) handle_feedback(payload, direct_path, now);
  if (payload.requests_challenge && !packet.source) trigger_challenges(payload.sender_link, now);
  if (!direct_path) return find_reply_path(packet.link, now);

  if (payload.challenge) {
    Path& path = *table_.find_path(*direct_path);
    if (path.has_lease(now)) {
      path.is_triggered |= now - path.lease_time > kSharedRenewalAge && payload.responses.empty() &&
                           (demand_.has_media() || path.kind == PathKind::kLocal);
    } else {
      // The peer's NAT may have dropped the earlier challenges, and is open now.
      path.is_triggered |= path.challenge_count > 0 || path.answer_time == kDistantPast;
    }
  }
  return direct_path;
}

void PathSet::trigger_challenges(LinkId remote_link, TimePoint now) {
  for (Path& path : table_.get_paths()) {
    path.is_triggered |= path.remote_link == remote_link && path.is_public &&
                         (!path.has_lease(now) || path.is_in_doubt()) &&
                         metrics_.is_link_up(path.link) &&
                         now - path.check_time > metrics_.get_base_delay(path);
  }
}

void PathSet::handle_response(const ChallengeResponse& response, std::uint32_t timestamp,
                              TimePoint now) {
  const std::optional<SentChallenge> taken = challenges_.take_challenge(response.token, now);
  if (!taken) return;
  const SentChallenge& challenge = *taken;
  answer_time_ = now;
  Path* path = table_.find_path(challenge.path);
  if (path == nullptr) return;
  path->challenge_count = 0;
  if (path->is_relayed()) return path->mark_usable(now);

  const Duration rtt =
      context_.input_clock.get_arrival_time(now) - challenge.send_time - response.delay;
  const bool starts_lease = !path->has_lease(now) || path->base_rtt == Duration{};
  // One response may have met a delay spike, whereas the pool delays have many samples.
  if (const Duration estimate = metrics_.estimate_direct_rtt(*path);
      starts_lease && estimate > path->lease_rtt.get_base_rtt()) {
    path->lease_rtt.set_base_rtt(estimate);
  }
  record_rtt(*path, rtt, starts_lease, now);
  table_.record_direct_gain(*path);
  path->baseline.add_sample(challenge.send_time, timestamp, response.delay, now);
  path->lease_time = std::max(path->lease_time, challenge.send_time);
  path->is_triggered = false;
  clear_media(path->get_address(), challenge.send_time);
  record_delivery(*path, challenge.send_time, now);
}

void PathSet::clear_media(const SocketAddress& address, TimePoint send_time) {
  for (Path& path : table_.get_paths()) {
    if (!path.is_relayed() && path.get_address() == address)
      path.unanswered.record_answer(send_time);
  }
}

void PathSet::record_delivery(Path& path, TimePoint send_time, TimePoint now) {
  answer_time_ = now;
  ledger_.record_answer(path.get_address(), send_time);
  // Only a challenge's response ends a suspension.
  if (!path.has_lease(now) || now >= path.get_suspension_time()) return;
  clear_media(path.get_address(), send_time);
  if (path.traffic && send_time >= path.traffic->unanswered_request_time) {
    const TimePoint request_time = path.traffic->request_time;
    path.traffic->unanswered_request_time = request_time > send_time ? request_time : kNever;
  }
  if (send_time >= path.check_time) path.challenge_count = 0;
  path.mark_usable(now);
}

void PathSet::record_direct_arrival(Path& path, const PacketLog::Entry& entry,
                                    std::uint32_t timestamp, bool is_round_trip, TimePoint now) {
  record_fate(path, /*has_arrived=*/true, now);
  const bool has_sample = entry.age && path.traffic && path.traffic->meter;
  const TimePoint arrival_time = context_.input_clock.get_arrival_time(now);
  // The age is rounded down, so this is an upper bound.
  if (has_sample && is_round_trip)
    record_rtt(path, arrival_time - entry.send_time - *entry.age, /*restarts=*/false, now);
  record_delivery(path, entry.send_time, now);
  if (!has_sample) return;
  path.traffic->meter->add_sample(
      entry.send_time, arrival_time - *entry.age,
      path.baseline.add_sample(entry.send_time, timestamp, *entry.age, now));
}

void PathSet::handle_feedback(const RealtimePayload& payload, std::optional<PathId> arrival_path,
                              TimePoint now) {
  const Feedback& feedback = *payload.feedback;
  if (feedback.link_status)
    metrics_.set_peer_status(feedback.link_status->downlink, std::nullopt, now);
  if (feedback.reception && trials_.record_reception(*feedback.reception, now))
    try_other_relay(now);
  if (feedback.packing_slack == Duration{} && trials_.record_late_frames(now)) try_other_relay(now);
  const std::span<PacketLog::Entry> entries = packets_.apply_feedback(feedback);
  for (const PacketLog::Entry& entry : entries) {
    if (entry.fate != PacketLog::Fate::kArrived) continue;
    answer_time_ = now;
    Path* path = table_.find_path(entry.path);
    if (path == nullptr) continue;
    if (path->is_relayed()) {
      record_fate(*path, /*has_arrived=*/true, now);
    } else if (!entry.is_copied) {
      record_direct_arrival(*path, entry, payload.timestamp, path->id == arrival_path, now);
    }
  }
  for (PacketLog::Entry& entry : entries) {
    Path* path = table_.find_path(entry.path);
    // Feedback that says that a frame is overdue also tells of the packets after the last arrival.
    const bool is_absent = entry.fate == PacketLog::Fate::kMissing ||
                           (entry.fate == PacketLog::Fate::kUnknown && payload.is_urgent);
    if (!is_absent || path == nullptr ||
        now - entry.send_time < metrics_.get_request_timeout(*path, now)) {
      continue;
    }
    if (entry.fate == PacketLog::Fate::kMissing) {
      entry.fate = PacketLog::Fate::kSettled;
      record_fate(*path, /*has_arrived=*/false, now);
    }
    if (payload.is_urgent && !path->is_relayed() &&
        entry.send_time >= path->unanswered.get_first_time()) {
      path->mark_suspect(now);
    }
  }
}

void PathSet::record_answer(PathId id, TimePoint send_time, TimePoint now) {
  answer_time_ = now;
  Path* path = table_.find_path(id);
  if (path == nullptr || path->is_relayed()) return;
  // This includes the file's queue and the peer's wait, so it can only lower the base RTT.
  if (now - send_time < path->lease_rtt.get_base_rtt())
    path->lease_rtt.add_sample(now - send_time, now);
  record_delivery(*path, send_time, now);
}

void PathSet::record_timeout(PathId id, TimePoint now) {
  if (Path* path = table_.find_path(id)) path->mark_suspect(now);
  owner_.request_advance();
}

bool PathSet::may_send_media(PathId id, TimePoint now) const {
  const Path* path = table_.find_path(id);
  return path != nullptr && metrics_.may_send_media(*path, now);
}

bool PathSet::needs_report(PathId id, bool is_primary, TimePoint now) const {
  const Path* path = table_.find_path(id);
  if (path == nullptr) return false;
  if (!path->traffic || (path->is_relayed() && links_.get_leases().needs_report(
                                                   path->link, path->get_first_relay(), now))) {
    return true;
  }
  Duration interval = kMaxRequestInterval;
  // A relay that cannot deliver resumes by itself, so frequent reports would not shorten the gap.
  const bool is_answered = path->is_relayed() && path->answer_time >= path->suspect_time;
  if (path->state != PathState::kUsable && !is_answered) {
    interval = kPrimaryRequestInterval;
  } else if (!path->is_relayed()) {
    // Waiting for the next packet of several frames would leave no time to repeat a lost request.
    const Duration packing_delay =
        std::max<Duration>(now - path->traffic->send_time - kPrimaryRequestInterval / 2, {});
    interval =
        std::min(interval, kUnansweredMediaLimit - kFeedbackLead - path->latest_rtt * 5 / 4) -
        packing_delay / 2;
  } else if (is_primary) {
    interval = get_primary_request_interval(links_.get_snapshots(), path->link);
  }
  return is_request_due(interval, now - path->traffic->request_time);
}

std::optional<FlowHeader> PathSet::prepare_flow(PathId id, FlowOptions options, TimePoint now,
                                                std::optional<ServerId> fan_out_relay) {
  Path* path = table_.find_path(id);
  if (path == nullptr || !path->is_relayed()) return std::nullopt;
  if (!path->traffic) {
    const std::optional<HopId> hop = links_.open_hop(path->link, path->get_relay(), *this);
    if (!hop) return std::nullopt;
    ensure_traffic(*path).flow.emplace(*hop);
    path->traffic->send_time = now;
  }
  const RelayFlow& flow = *path->traffic->flow;
  // A direct primary always has media in flight. Its standby learns of that when it is needed.
  const Path* primary = demand_.primary ? table_.find_path(*demand_.primary) : nullptr;
  const bool is_deferred = primary != nullptr && demand_.activity == Activity::kTalking &&
                           !primary->is_relayed() && primary->state == PathState::kUsable &&
                           metrics_.may_send_media(*primary, now);
  const TimePoint known_time = is_deferred ? flow.get_echo_time() : flow.get_handover_time();
  const std::optional<Handover> handover = ledger_.make_handover(
      path->get_relay(), flow.may_be_forgotten(now) ? kDistantPast : known_time,
      now + metrics_.get_uplink_delay(*path), is_deferred ? &primary->get_address() : nullptr,
      metrics_.get_relay_delay(*path));
  if (handover && !path->is_in_doubt() && now - path->traffic->request_time > kMaxRequestInterval)
    path->traffic->proof_end_time = now + metrics_.get_listener_timeout(*path);
  path->traffic->next_packet = {
      .options = options, .is_complete = !is_deferred, .fan_out_relay = fan_out_relay};
  return FlowHeader{flow.get_hop(), handover ? std::nullopt : flow.find_id(options, now), handover};
}

bool PathSet::is_peer_overdue(TimePoint now) const {
  return std::ranges::any_of(challenges_.get_challenges(), [&](const SentChallenge& challenge) {
    const Path* path = table_.find_path(challenge.path);
    return challenge.send_time > answer_time_ && path != nullptr &&
           (path->is_relayed() || (path->kind == PathKind::kDirect && may_be_open(*path, now))) &&
           now - challenge.send_time > metrics_.get_challenge_timeout(*path);
  });
}

ChallengeToken PathSet::create_challenge(PathId id, TimePoint now) {
  // A silent connection asks only at first, since its peer may be gone for long.
  if (is_peer_overdue(now) && (demand_.has_media() || now - answer_time_ < kSilentDoubtDuration))
    links_.verify_mappings(now);
  const auto token = generate_random<ChallengeToken>(context_.random);
  challenges_.add_challenge({id, now, token});
  checks_.record_check(id, /*is_probe=*/false, now);
  if (Path* path = table_.find_path(id)) {
    if (path->challenge_count < UINT8_MAX) ++path->challenge_count;
    if (!path->is_relayed()) {
      path->check_time = now;
      path->is_triggered = false;
      if (path->state == PathState::kUnvalidated) path->state = PathState::kValidating;
    }
  }
  owner_.request_advance();
  return token;
}

void PathSet::record_media(Path& path, bool is_voice, TimePoint now) {
  PathTraffic& traffic = *path.traffic;
  traffic.media_time = now;
  if (is_voice) traffic.voice_time = now;
  LimitExtension extension = LimitExtension::kBaseRtt;
  if (is_voice)
    extension = has_long_deadline_ ? LimitExtension::kCurrentRtt : LimitExtension::kNone;
  for (Path& other : table_.get_paths()) {
    const bool has_other_link =
        path.remote_link && other.remote_link && other.remote_link != path.remote_link;
    if (!other.is_relayed() && !has_other_link) other.unanswered.record_media(now, extension);
  }
  if (path.is_relayed()) {
    links_.get_leases().record_media(path.link, path.get_first_relay(), extension, now);
    // The relay selects the links, so the media may have gone to any of them.
    const Duration relay_delay = metrics_.get_relay_delay(path);
    // Only the relays know a longer limit, and apply it to the age in a handover.
    const Duration limit =
        extension == LimitExtension::kNone ? kUnansweredMediaLimit : kLeaseDuration;
    for (const LinkCandidates& link : table_.get_peer_candidates().links)
      ledger_.record_media(link.id, path.far_end, now, relay_delay, limit);
    return;
  }
  if (is_voice && !traffic.meter) traffic.meter = std::make_unique<DirectMeter>();
  if (path.remote_link) {
    ledger_.record_media(*path.remote_link, path.far_end, now, {},
                         path.lease_rtt.get_limit(extension, now));
  }
}

void PathSet::record_packet(PathId id, std::optional<std::uint64_t> realtime_number, bool has_media,
                            bool requests_report, TimePoint now) {
  Path* path = table_.find_path(id);
  if (path == nullptr || !(has_media || requests_report)) return;
  if (path->is_relayed() && !path->traffic) return;
  PathTraffic& traffic = ensure_traffic(*path);
  traffic.send_time = now;
  if (realtime_number) packets_.record_packet(*realtime_number, id, now);
  if (has_media) record_media(*path, realtime_number.has_value(), now);
  if (traffic.flow) {
    traffic.next_packet.has_media = has_media;
    traffic.next_packet.requests_report = requests_report;
    traffic.flow->record_packet(traffic.next_packet, now);
  }
  if (!requests_report) return;
  traffic.request_time = now;
  if (path->is_relayed()) {
    path->check_time = links_.find_link(path->link)->request_time = now;
    links_.get_leases().record_request(path->link, path->get_first_relay(), now);
    if (path->state == PathState::kUnvalidated) path->state = PathState::kValidating;
    checks_.record_check(id, /*is_probe=*/true, now);
  } else if (realtime_number) {
    traffic.unanswered_request_time = std::min(traffic.unanswered_request_time, now);
  }
  // The packet is built after `advance`, so its timeout is not yet scheduled.
  const TimePoint overdue_time = get_overdue_time(*path, now);
  if (overdue_time >= timeout_) return;
  timeout_ = overdue_time;
  owner_.request_advance();
}

std::optional<TimePoint> PathSet::find_send_time(std::uint64_t realtime_number) const {
  return packets_.find_send_time(realtime_number);
}

TimePoint PathSet::get_overdue_time(const Path& path, TimePoint now) const {
  if (path.is_in_doubt()) return kNever;
  if (const std::optional<FanOutRoute> route = path.find_unanswered_fan_out()) {
    return links_.get_group_sender().get_router(path.link).get_overdue_time(
        *route, path.traffic->flow->get_unanswered_time(), now);
  }
  TimePoint time = kNever;
  if (path.traffic) {
    const TimePoint request_time = path.traffic->flow ? path.traffic->flow->get_unanswered_time()
                                                      : path.traffic->unanswered_request_time;
    // An answer to an earlier request shows that the path is slow, and has not failed.
    if (request_time != kNever) {
      time = std::max(request_time + metrics_.get_request_timeout(path, now),
                      path.answer_time + kPrimaryRequestInterval / 2);
    }
  }
  if (path.is_relayed() || path.state != PathState::kUsable) return time;
  if (path.challenge_count > 0)
    time = std::min(time, path.check_time + metrics_.get_challenge_timeout(path));
  return path.has_unanswered_media() ? std::min(time, path.get_suspension_time()) : time;
}

TimePoint PathSet::advance_path(Path& path, TimePoint input_time, TimePoint now) {
  TimePoint timeout = kNever;
  const auto has_passed = [&](TimePoint time) {
    if (time > input_time) timeout = std::min(timeout, time);
    return time <= input_time;
  };
  if (has_passed(get_overdue_time(path, now))) {
    path.mark_suspect(now);
    if (path.is_relayed()) {
      const TimePoint send_time = path.traffic->flow->get_unanswered_time();
      links_.get_monitor(path.link).record_timeout(send_time);
      // On a congested link, a queue is the likely cause, which probes would lengthen.
      if (!metrics_.is_link_congested(path.link))
        context_.directory.record_flow_timeout(path.link, send_time, now);
    }
    if (const std::optional<FanOutRoute> route = path.find_unanswered_fan_out())
      links_.get_group_sender().get_router(path.link).record_timeout(*route, now);
  }
  if (path.state == PathState::kSuspect && path.kind == PathKind::kDirect &&
      path.has_unanswered_media() && has_passed(path.suspect_time + kPeerOverdueAge))
    links_.verify_mappings(now);
  if (path.state == PathState::kSuspect && has_passed(path.suspect_time + kMaxSuspectDuration))
    mark_failed(path, now);
  if (!path.is_relayed() && path.challenge_count >= kMaxUnansweredCount &&
      has_passed(path.check_time + metrics_.get_challenge_timeout(path))) {
    mark_failed(path, now);
    path.lease_time = kDistantPast;
  }
  if (path.state == PathState::kUsable) {
    const TimePoint use_time =
        std::max(path.answer_time, path.traffic ? path.traffic->send_time : kDistantPast);
    if (has_passed(path.is_relayed() ? use_time + kValidationLifetime
                                     : path.lease_time + kLeaseDuration)) {
      path.state = PathState::kUnvalidated;
    }
  }
  if (path.traffic && has_passed(path.traffic->send_time +
                                 (path.is_relayed() ? RelayFlow::kLifetime : kMeterLifetime))) {
    table_.release_traffic(path);
    if (path.is_relayed() && path.state == PathState::kValidating)
      path.state = PathState::kUnvalidated;
  }
  return timeout;
}

void PathSet::request_leases(TimePoint now) {
  using enum FirstHopLeases::Need;
  if (demand_.activity == Activity::kIdle || links_.get_snapshots().empty()) return;
  const Path* best = demand_.has_media()
                         ? nullptr
                         : metrics_.find_relayed_path(links_.get_snapshots().front().id, now);
  for (const Path& path : table_.get_paths()) {
    if (!path.is_relayed()) continue;
    const auto silent_need = &path == best || path.id == demand_.primary ? kPrimary : kSpare;
    links_.get_leases().record_need(path.get_relay(), demand_.has_media() ? kActive : silent_need,
                                    now);
  }
}

void PathSet::advance(TimePoint now) {
  const TimePoint input_time = context_.input_clock.get_time(now);
  timeout_ = kNever;
  bool has_traffic = false;
  for (Path& path : table_.get_paths()) {
    timeout_ = std::min(timeout_, advance_path(path, input_time, now));
    has_traffic |= path.traffic != nullptr;
  }
  if (!has_traffic) packets_.clear_packets();
  // A peer that no longer receives can still renew a relay's proof with its last cookie, so only
  // media that some answer has followed expires.
  ledger_.remove_expired_records(std::min(now, answer_time_ + kLeaseDuration));
  challenges_.remove_expired_challenges(now);
  request_leases(now);
  checks_.plan_checks(now);
  timeout_ = std::min(timeout_, checks_.get_next_timeout());
}

TimePoint PathSet::get_next_timeout() const { return timeout_; }

std::span<const PathSnapshot> PathSet::get_snapshots(TimePoint now) {
  auto& snapshots = get_thread_object<std::vector<PathSnapshot>>();
  snapshots.clear();
  for (const Path& path : table_.get_paths())
    snapshots.push_back(metrics_.make_snapshot(path, now));
  std::ranges::sort(snapshots, {},
                    [](const PathSnapshot& path) { return std::pair(path.cost, path.id); });
  return snapshots;
}

std::optional<PathSnapshot> PathSet::find_snapshot(PathId id, TimePoint now) const {
  const Path* path = table_.find_path(id);
  return path == nullptr ? std::nullopt : std::optional(metrics_.make_snapshot(*path, now));
}

std::optional<PathId> PathSet::find_control_path(TimePoint now) const {
  std::optional<PathSnapshot> best;
  for (const Path& path : table_.get_paths()) {
    if (path.id == demand_.primary && metrics_.get_state(path, now) == PathState::kUsable)
      return path.id;
    const PathSnapshot snapshot = metrics_.make_snapshot(path, now);
    if (!best || rank_control_path(snapshot) < rank_control_path(*best)) best = snapshot;
  }
  return best ? std::optional(best->id) : std::nullopt;
}

bool PathSet::has_distant_relays() const {
  return std::ranges::any_of(table_.get_paths(), [this](const Path& path) {
    return !path.is_relayed() && metrics_.is_link_up(path.link) &&
           lacks_timely_backup(path, table_, demand_);
  });
}

std::optional<PathId> PathSet::find_reply_path(LinkId link, TimePoint now) const {
  const Path* path = metrics_.find_relayed_path(link, now);
  if (path != nullptr && !path->is_in_doubt()) return path->id;
  // The link may only receive.
  const Path* primary = demand_.primary ? table_.find_path(*demand_.primary) : nullptr;
  if (primary != nullptr && primary->state == PathState::kUsable) return primary->id;
  return path != nullptr ? path->id : find_control_path(now);
}

std::optional<PathId> PathSet::find_reverse_path(const IncomingPacket& packet) const {
  const Path* path = packet.source ? table_.find_direct_path(packet.link, *packet.source) : nullptr;
  return path == nullptr ? std::nullopt : std::optional(path->id);
}

std::optional<PathId> PathSet::find_return_path(const IncomingPacket& packet, TimePoint now) const {
  if (!packet.relay) return find_reverse_path(packet);
  for (const Path& path : table_.get_paths()) {
    if (path.is_relayed() && path.link == packet.link && path.get_relay() == *packet.relay)
      return path.id;
  }
  return find_reply_path(packet.link, now);
}

std::vector<PathStatus> PathSet::get_statuses(TimePoint now) const {
  const std::optional<PathId> active = find_control_path(now);
  std::vector<PathStatus> statuses;
  for (const Path& path : table_.get_paths())
    statuses.push_back(metrics_.make_status(path, path.id == active, now));
  std::ranges::stable_sort(statuses, {}, &PathStatus::role);
  return statuses;
}

}  // namespace roamlink::call_core
