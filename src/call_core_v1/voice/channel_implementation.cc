#include "voice/channel_implementation.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "base/prefetch.h"

namespace roamlink {
namespace {

// Without a call, no path counts as too slow.
constexpr Duration kDeadlineWithoutCalls = 10 * kMaxFrameDeadline;
// A connection has voice for this long after a frame in either direction.
constexpr Duration kVoiceActivityDuration = 400ms;
// If the peer's frames stop in mid-talkspurt, it is still talking. This covers the time in which a
// phone that has lost its network usually attaches to another.
constexpr Duration kInterruptedVoiceDuration = 4s;
// A recovery that takes longer than this, plus the time for a check, is reported as a hold.
constexpr Duration kHoldReportDelay = 700ms;
// The margin of a new clock offset shrinks only as packets arrive, and a silent connection has few.
constexpr Duration kClockReviewInterval = 300ms;
constexpr std::uint8_t kClockReviewCount = 4;

/// Returns a value that is equal for packets that came over the same links and relay.
std::uint64_t make_route_key(const IncomingPacket& packet, LinkId sender_link) {
  const std::uint64_t relay = packet.relay ? std::uint64_t{to_underlying(*packet.relay)} + 1 : 0;
  return (relay * kMaxLinkCount + to_underlying(packet.link)) * kMaxLinkCount +
         to_underlying(sender_link);
}

}  // namespace

Channel::Implementation::Implementation(const PathContext& context, DeviceId peer,
                                        CompletedHandshake handshake, const Sessions& sessions,
                                        TimePoint now)
    : context_(context),
      calls_(sessions.calls),
      owner_(sessions.owner),
      local_id_(handshake.local_id),
      peer_reset_token_(handshake.peer_reset_token),
      peer_serial_(handshake.peer_certificate.serial),
      max_peer_priority_(handshake.peer_certificate.allows_emergency ? CallPriority::kEmergency
                                                                     : CallPriority::kHigh),
      clock_review_time_(now + kClockReviewInterval),
      protector_(std::move(handshake.protector)),
      paths_(context, peer, protector_, std::move(handshake.paths), now),
      frame_sender_(paths_, calls_, sessions.frames, arrivals_, sessions.events, context),
      frame_receiver_(paths_, calls_, arrivals_, sessions.events),
      file_channel_(sessions.peer_name, paths_, context.links, *this) {
  if (handshake.direct_route) {
    paths_.add_hint(handshake.direct_route->remote,
                    context.links.find_link(handshake.direct_route->link));
  }
}

void Channel::Implementation::handle_clock_discontinuity(TimePoint now) {
  paths_.get_clock().handle_local_discontinuity(now);
  paths_.get_sender().announce_clock_epoch(now);
  restart_clock_review(now);
}

PeerTime Channel::Implementation::record_timing(const RealtimePayload& payload,
                                                const IncomingPacket& packet,
                                                TimePoint arrival_time) {
  PeerClock& clock = paths_.get_clock();
  const PeerTime send_time = clock.record_inbound(payload.timestamp, arrival_time,
                                                  make_route_key(packet, payload.sender_link));
  if (!payload.clock_report.empty()) clock.record_report(payload.clock_report);
  if (payload.requests_clock_report) paths_.get_sender().request_clock_report();
  LinkAsymmetry& remote = peer_asymmetries_.at(to_underlying(payload.sender_link));
  if (!payload.responses.empty()) remote = payload.link_asymmetry;
  if (!payload.responses.empty() || payload.feedback) {
    const LinkAsymmetry& local = context_.directory.get_reachability(packet.link).asymmetry;
    paths_.set_link_excess({Duration(remote.max_uplink_excess) + local.max_downlink_excess,
                            Duration(local.max_uplink_excess) + remote.max_downlink_excess});
  }
  return send_time;
}

void Channel::Implementation::restart_clock_review(TimePoint time) {
  clock_review_count_ = 0;
  clock_review_time_ = time;
}

void Channel::Implementation::prefetch_state() const {
  prefetch_object(this);
  for (const CallState& call : calls_.get_calls()) prefetch_object(&call);
  const PathSelector& selector = paths_.get_selector();
  prefetch_object(selector.get_active());
  for (const Path* standby : selector.get_standbys()) prefetch_object(standby);
}

void Channel::Implementation::record_voice_activity(TimePoint now) {
  voice_end_time_ = std::max(voice_end_time_, now + kVoiceActivityDuration);
}

bool Channel::Implementation::admit_frame(CallState& call, CallRate::Context context,
                                          TimePoint now) {
  if (const Path* active = paths_.get_selector().get_active()) {
    active->local->voice_time = now;
    call.rate.set_links(active->local->generation, active->remote->link);
    context.congestion_delay = active->get_congestion_delay(now);
  }
  const float min_share = context_.tuning.refuses_talkspurts ? 0 : kMinimumBitrateShare;
  if (!call.rate.admit_frame(context, std::max(get_share(now), min_share), now) &&
      !paths_.request_standby(now))
    return false;
  record_voice_activity(now);
  return true;
}

float Channel::Implementation::get_share(TimePoint now) const {
  const PathSelector& selector = paths_.get_selector();
  if (selector.find_uncongested_standby(now) != nullptr) return kMinimumBitrateShare;
  if (const Path* active = selector.get_active()) return active->get_share(now);
  // A queue that is long enough to suspend every lease must still refuse talkspurts.
  const Path* last_active = selector.find_last_active();
  return std::min(kMinimumBitrateShare,
                  last_active == nullptr ? kFullShare : last_active->get_share(now));
}

bool Channel::Implementation::admit_lookup(TimePoint now) {
  // The search through the peer's home relays finds it too, so a lookup ranks as exploration.
  const auto& links = context_.links.get_links();
  const auto link = std::ranges::find_if(
      links, [](const LocalLink* each) { return each->reaches_pool() && !each->is_silent(); });
  return link != links.end() &&
         paths_.get_sender().reserve_control(**link, ControlClass::kExploration, now) <= now;
}

void Channel::Implementation::prepare_paths(TimePoint now) {
  update_selection(now);
  owner_.request_advance();
}

bool Channel::Implementation::is_talking() const {
  return std::ranges::any_of(calls_.get_calls(), [](const CallState& call) {
    return call.send_cadence.is_in_talkspurt();
  });
}

PathDemand Channel::Implementation::get_demand(TimePoint now) const {
  Duration deadline = calls_.is_empty() ? kDeadlineWithoutCalls : kMaxFrameDeadline;
  bool is_connecting = !paths_.get_selector().has_confirmed_path_before();
  for (const CallState& call : calls_.get_calls()) {
    deadline = std::min(deadline, call.entry.options.deadline);
    is_connecting |= call.is_connecting();
  }
  const Duration delay_limit = deadline - paths_.get_clock().get_peer_margin();
  return {.has_sessions = has_transfers_ || !calls_.is_empty(),
          .has_transfers = has_transfers_,
          .is_talking = is_talking(),
          .needs_path = is_talking() || is_connecting,
          .has_voice = is_connecting || now < voice_end_time_ ||
                       now - frame_receiver_.get_interruption_time() < kInterruptedVoiceDuration,
          .delay_limit = std::chrono::floor<std::chrono::milliseconds>(delay_limit),
          .prefers_fan_out = calls_.prefers_fan_out(now)};
}

Channel::PacketResult Channel::Implementation::handle_packet(const IncomingPacket& packet,
                                                             TimePoint now) {
  assert(packet.header.space == PacketSpace::kRealtime);
  const std::optional<RealtimePayload> payload = decode_realtime_payload(packet.content.payload);
  if (!payload || payload->frames.empty() == packet.header.has_media)
    return PacketResult::kMalformed;
  std::optional<CandidateSet> candidates;
  std::optional<CallList> call_list;
  if (!payload->candidate_set.empty()) candidates = decode_candidate_set(payload->candidate_set);
  if (!payload->call_list.empty()) call_list = decode_call_list(payload->call_list);
  if (payload->candidate_set.empty() == candidates.has_value() ||
      payload->call_list.empty() == call_list.has_value()) {
    return PacketResult::kMalformed;
  }
  if (payload->closes_connection) return PacketResult::kClosesConnection;

  SupervisedLink& link = *find_link(packet.link);
  const TimePoint arrival_time = paths_.get_input_clock().get_arrival_time(now);
  if (payload->clock_epoch > peer_clock_epoch_) {
    peer_clock_epoch_ = payload->clock_epoch;
    paths_.get_clock().handle_peer_discontinuity();
    restart_clock_review(now + kClockReviewInterval);
  }
  // Its timestamp precedes a discontinuity, so the packet counts as lost.
  if (packet.content.packet_number + 1 < peer_clock_epoch_) return PacketResult::kAccepted;
  const PeerTime send_time = record_timing(*payload, packet, arrival_time);
  RealtimePayload reply;
  if (candidates) paths_.set_peer_candidates(std::move(*candidates), now);
  if (call_list) {
    for (CallEntry& entry : call_list->calls)
      entry.options.priority = std::min(entry.options.priority, max_peer_priority_);
    calls_.handle_peer_list(*call_list, now);
    announce_calls(now);
  }
  if (payload->acknowledgement)
    calls_.handle_acknowledgement(payload->acknowledgement->call_version);
  if (candidates || call_list) {
    reply.acknowledgement = {paths_.get_table().get_remote_set().version,
                             calls_.get_peer_version()};
  }
  if (!payload->frames.empty()) {
    record_voice_activity(now);
    link.voice_time = now;
  }
  const Arrival arrival =
      paths_.record_arrival(link, packet.source, packet.relay, payload->sender_link);
  arrivals_.record_packet(packet.content.packet_number, !payload->frames.empty(), arrival,
                          arrival_time);
  if (payload->is_urgent) paths_.record_urgent_arrival(arrival, now);
  paths_.handle_answers(*payload, send_time, arrival_time);
  if (payload->feedback) frame_sender_.handle_feedback(*payload, send_time, arrival_time);
  update_selection(now);
  frame_receiver_.handle_payload(*payload, arrival, send_time, reply, now);
  paths_.send_reply(arrival, *payload, reply, now);
  return PacketResult::kAccepted;
}

void Channel::Implementation::announce_calls(TimePoint now) {
  if (const std::optional<CallList> list = calls_.poll_changed_list()) {
    paths_.get_announcer().set_call_list(*list, now);
  }
  paths_.get_announcer().set_call_list_withheld(
      calls_.has_expiring_offer(paths_.get_selector().get_answer_time(), now), now);
}

void Channel::Implementation::update_selection(TimePoint now) {
  if (!paths_.update_selection(get_demand(now), paths_.get_input_clock().get_time(now))) return;
  has_new_selection_ = true;
  frame_sender_.request_reevaluation();
}

void Channel::Implementation::send_frames(TimePoint now) {
  update_selection(now);
  frame_sender_.send_frames(frame_receiver_.get_peer_activity(), now);
}

bool Channel::Implementation::advance(TimePoint now) {
  announce_calls(now);
  frame_sender_.handle_timeouts(paths_.get_input_clock().get_time(now));
  update_selection(now);
  if (frame_receiver_.advance(now)) {
    frame_sender_.request_reevaluation();
    update_selection(now);
  }
  frame_sender_.send_frames(frame_receiver_.get_peer_activity(), now);
  if (now >= clock_review_time_) review_clock_margin(now);
  paths_.send_checks(now);
  return std::exchange(has_new_selection_, false) && has_transfers_ &&
         file_channel_.poll_path_change(now);
}

void Channel::Implementation::review_clock_margin(TimePoint now) {
  clock_review_time_ =
      ++clock_review_count_ < kClockReviewCount ? now + kClockReviewInterval : kNever;
  Path* active = paths_.get_selector().get_active();
  if (active == nullptr) return;
  const PeerClock& clock = paths_.get_clock();
  if (!clock.is_bounded() && !calls_.is_empty()) paths_.request_check(*active, now);
  if (now < active->get_spare_time()) return;
  const Duration excess_margin = clock.get_deadline_margin() - clock.get_peer_margin();
  const Duration delay_limit = get_demand(now).delay_limit;
  const auto is_excluded = [&](const Path* path) {
    const Duration delay = path->estimate.get_base_delay();
    return delay <= delay_limit && delay + excess_margin > delay_limit;
  };
  if (is_excluded(active) || std::ranges::any_of(paths_.get_selector().get_standbys(), is_excluded))
    paths_.request_check(*active, now);
}

bool Channel::Implementation::has_timely_calls() const {
  const Path* active = paths_.get_selector().get_active();
  return active != nullptr && std::ranges::any_of(calls_.get_calls(), [&](const CallState& call) {
           return active->estimate.get_base_delay() + paths_.get_clock().get_peer_margin() <=
                  call.entry.options.deadline;
         });
}

bool Channel::Implementation::has_timely_standby(TimePoint now) const {
  const Duration delay_limit = get_demand(now).delay_limit;
  return std::ranges::any_of(paths_.get_selector().get_standbys(), [&](const Path* path) {
    return path->estimate.get_base_delay() <= delay_limit;
  });
}

bool Channel::Implementation::lacks_usable_path(TimePoint now) const {
  // A gateway forwards no file bytes on a metered link.
  const auto carries_files = [now](const Path& path) {
    const bool is_refused =
        (is_gateway_link(path.local->get_id()) && path.local->config.is_metered) ||
        (is_gateway_link(path.remote->link) && path.remote->is_metered);
    return path.is_healthy(now) && !is_refused;
  };
  const PathTable& table = paths_.get_table();
  const bool is_too_slow = paths_.get_selector().is_active_too_slow() && !has_timely_standby(now);
  const bool blocks_files = has_transfers_ && has_confirmed_path() &&
                            std::ranges::none_of(table.get_paths(), carries_files);
  return (is_too_slow || blocks_files) &&
         std::ranges::count(table.get_remote_set().links, LinkKind::kMesh, &LinkCandidates::kind) >
             0;
}

bool Channel::Implementation::has_lost_mesh_path(TimePoint now) const {
  const PathSelector& selector = paths_.get_selector();
  if (has_confirmed_path() || now >= voice_end_time_ || has_timely_standby(now)) return false;
  const TimePoint recovery_time = selector.get_recovery_time();
  return std::ranges::any_of(paths_.get_table().get_paths(), [&](const Path& path) {
    return path.local->config.kind == LinkKind::kMesh && !path.is_relayed() &&
           path.was_answered() && path.is_overdue() &&
           (&path == selector.get_active() || path.overdue_time >= recovery_time);
  });
}

TimePoint Channel::Implementation::get_hold_time() const {
  const PathSelector& selector = paths_.get_selector();
  if (has_confirmed_path()) return kNever;
  const Path* active = selector.get_active();
  const Duration rtt = active == nullptr ? Duration{} : active->estimate.get_base_rtt();
  return selector.get_recovery_time() + kHoldReportDelay + 2 * rtt +
         paths_.get_input_clock().get_stall_duration_since(selector.get_recovery_time());
}

TimePoint Channel::Implementation::get_next_timeout() const {
  return std::min({paths_.get_next_timeout(), frame_sender_.get_next_timeout(),
                   frame_receiver_.get_next_timeout(), clock_review_time_});
}

void Channel::Implementation::send_close(TimePoint now) {
  update_selection(now);
  RealtimePayload payload{.closes_connection = true};
  PathSelector::Paths paths = paths_.get_selector().get_standbys();
  if (Path* active = paths_.get_selector().get_active()) paths.insert(paths.begin(), active);
  for (Path* path : paths) paths_.get_sender().send_realtime(*path, payload, now);
  if (!paths.empty()) return;
  for (const SupervisedLink* link : context_.links.get_links()) {
    paths_.get_sender().send_addressed_realtime(*link, payload, now);
  }
}

}  // namespace roamlink
