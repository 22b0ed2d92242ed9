#include "call_core/internal/channel_implementation.h"

#include <algorithm>
#include <bit>
#include <cassert>
#include <utility>

namespace roamlink {

using call_core::DueField;
using call_core::Priority;

namespace {

// While frames are sent, reviews are at most this far apart.
constexpr Duration kReviewInterval = 90ms;
// The estimate of a path's delay and the clock's offset can be wrong by this much together.
constexpr Duration kMinClockSlack = 20ms;
// While frames are late, a path that seems to have no more slack than this is not enough.
constexpr Duration kLateFrameSlack = 15ms;
// After the last frame, a review starts the checks that follow a talkspurt.
constexpr Duration kFinalReviewDelay = 65ms;
// This many checks carry a changed call list ahead of recovery, so that one may be lost.
constexpr std::uint8_t kSignalingCount = 2;

/// Returns a value that changes with everything about the links that the plan must follow at once.
std::uint64_t compute_signature(std::span<const call_core::LinkSnapshot> links) {
  std::uint64_t signature = 0;
  for (const call_core::LinkSnapshot& link : links) {
    signature =
        std::rotl(signature, 7) ^ (to_underlying(link.id) << 3 | to_underlying(link.state) << 1 |
                                   (link.takes_copies ? 1 : 0));
  }
  return signature;
}

/// Returns when the peer must be asked for the reception reports of `calls`, or `kNever`.
TimePoint get_report_request_time(const CallTable& calls) {
  TimePoint time = kNever;
  for (const CallState& call : calls.get_calls())
    time = std::min(time, call.rate.get_request_time());
  return time;
}

bool has_only_frames(const RealtimePayload& payload) {
  return !payload.frames.empty() && !payload.challenge && payload.responses.empty() &&
         !payload.feedback && !payload.acknowledgement && payload.call_list.empty() &&
         payload.candidate_set.empty() && payload.clock_epoch == 0;
}

}  // namespace

Channel::Implementation::Implementation(const CoreContext& context, DeviceId peer,
                                        CompletedHandshake handshake, const Sessions& sessions,
                                        TimePoint now)
    : context_(context),
      calls_(sessions.calls),
      owner_(sessions.owner),
      links_(call_core::get_link_table(context.links)),
      local_id_(handshake.local_id),
      peer_reset_token_(handshake.peer_reset_token),
      peer_serial_(handshake.peer_certificate.serial),
      review_time_(now),
      advance_time_(now),
      protector_(std::move(handshake.protector)),
      paths_(context, links_, peer, *this, now),
      clock_(context, peer, paths_, handshake, now),
      state_(context, sessions.calls, paths_, handshake),
      builder_(context,
               {sessions.peer_name, sessions.calls, sessions.frames, sessions.events, *this},
               links_, peer, paths_, protector_, *this),
      liveness_(context, peer, paths_, builder_, now),
      sender_(context, sessions, links_, paths_, builder_),
      receiver_(context, sessions, links_, paths_, builder_, clock_.get_clock()),
      files_(context, sessions, links_, paths_, builder_) {
  builder_.set_allows_frame_packets((handshake.features & kFramePacketFeature) != 0);
  paths_.set_peer_candidates(std::move(handshake.paths.peer_candidates), now);
  if (const std::optional<Route>& route = handshake.direct_route)
    paths_.add_hint(route->remote, route->link);
  if (handshake.live_relay) paths_.prefer_relay(*handshake.live_relay, now);
}

void Channel::Implementation::apply_local_changes(TimePoint now) {
  const CandidateChange change = std::exchange(local_change_, CandidateChange::kNone);
  is_review_due_ |= change != CandidateChange::kNone || updated_links_ != 0;
  if (change >= CandidateChange::kReturn || updated_links_ != 0) liveness_.expedite_attempt();
  for (; updated_links_ != 0; updated_links_ &= updated_links_ - 1)
    paths_.handle_link_update(static_cast<LinkId>(std::countr_zero(updated_links_)));
  if (change != CandidateChange::kNone) paths_.handle_local_change(now);
  if (change < CandidateChange::kReturn || !has_sessions()) return;
  // If the link has no spare budget, or the packet is lost, the next keepalive carries them.
  if (const std::optional<PathId> path = paths_.find_control_path(now))
    builder_.mark_field(DueField::kCandidates, *path, Priority::kExploration, now);
}

Channel::PacketResult Channel::Implementation::handle_packet(const IncomingPacket& packet,
                                                             TimePoint now) {
  assert(packet.header.space == PacketSpace::kRealtime);
  const std::optional<RealtimePayload> payload = decode_realtime_payload(packet.content.payload);
  std::optional<call_core::PeerState> state =
      payload ? call_core::decode_peer_state(*payload) : std::nullopt;
  if (!state || payload->frames.empty() == packet.header.has_media) return PacketResult::kMalformed;
  if (payload->closes_connection) return PacketResult::kClosesConnection;
  apply_local_changes(now);
  const std::optional<PeerTime> send_time = clock_.handle_payload(packet, *payload, now);
  if (!send_time) return PacketResult::kAccepted;

  is_review_due_ |= !has_only_frames(*payload);
  state_.handle_state(std::move(*state), now);
  if (payload->acknowledgement) {
    state_.handle_acknowledgement(*payload->acknowledgement);
    if (!state_.has_unacknowledged_calls()) builder_.record_list_acknowledgement(now);
  }
  if (payload->refuses_frame_packets) builder_.set_allows_frame_packets(false);
  const std::optional<PathId> reverse_path =
      packet.header.is_frame_packet ? std::nullopt : paths_.handle_payload(packet, *payload, now);
  if (payload->feedback) sender_.handle_feedback(*payload, now);
  receiver_.handle_payload(packet, *payload, *send_time, reverse_path, now);
  if (reverse_path && !context_.input_clock.is_request_expired())
    reply_to_payload(*payload, packet.relay, *reverse_path, now);
  return PacketResult::kAccepted;
}

void Channel::Implementation::reply_to_payload(const RealtimePayload& payload,
                                               std::optional<ServerId> relay, PathId reverse_path,
                                               TimePoint now) {
  PathId path = reverse_path;
  if (payload.challenge) {
    path = liveness_.handle_challenge(payload, relay, reverse_path, now);
    const bool is_silent = !has_voice(now) && !has_transfers_ && !is_connecting();
    builder_.mark_response(payload, path,
                           is_silent ? Priority::kSilentResponse : Priority::kResponse, now);
    if (payload.responses.empty()) reply_path_ = path;
  }
  if (!payload.call_list.empty()) {
    builder_.mark_field(DueField::kAcknowledgement, path, Priority::kResponse, now);
  } else if (!payload.candidate_set.empty()) {
    builder_.mark_field(DueField::kAcknowledgement, path, Priority::kUpkeep, now);
  }
}

void Channel::Implementation::fill_field(DueField field, const call_core::PathSnapshot& path,
                                         RealtimePayload& payload, TimePoint now) {
  switch (field) {
    case DueField::kFeedback:
      receiver_.attach_feedback(payload, now);
      // A feedback has one reception report, so that of another call may be due already.
      if (receiver_.get_next_timeout() <= now) owner_.request_advance();
      return;
    case DueField::kAcknowledgement:
      payload.acknowledgement = state_.make_acknowledgement();
      return;
    case DueField::kChallenge:
      return attach_challenge(path.id, payload, now);
    case DueField::kPathCheck: {
      const std::span<const call_core::DueCheck> checks = paths_.get_due_checks();
      const auto check = std::ranges::find_if(checks, [&](const call_core::DueCheck& each) {
        return each.path == path.id && !each.is_probe;
      });
      if (check == checks.end()) return;
      if (!check->requests_challenge) return attach_challenge(path.id, payload, now);
      payload.requests_challenge = true;
      // The peer can challenge only the addresses that it knows.
      state_.attach_candidates(payload);
      return paths_.record_challenge_request(path.id, now);
    }
    case DueField::kLivenessCheck:
      if (!liveness_.has_check()) return;
      if (signaling_count_ > 0) --signaling_count_;
      payload.requests_feedback = now >= get_report_request_time(calls_);
      attach_challenge(path.id, payload, now);
      // The peer answers a search through a relay without the candidates.
      if (liveness_.is_in_doubt() && path.kind == call_core::PathKind::kRelayed) return;
      [[fallthrough]];
    case DueField::kCandidates:
      if (may_announce_candidates(now)) state_.attach_candidates(payload);
      return;
    case DueField::kCallList:
      return state_.attach_call_list(payload);
  }
}

void Channel::Implementation::attach_challenge(PathId path, RealtimePayload& payload,
                                               TimePoint now) {
  if (!payload.challenge) payload.challenge = paths_.create_challenge(path, now);
  payload.is_urgent |= liveness_.is_in_doubt();
  state_.attach_call_list(payload);
}

void Channel::Implementation::stamp_payload(LinkId link, RealtimePayload& payload, TimePoint now) {
  payload.refuses_frame_packets = protector_.announces_frame_refusal();
  clock_.stamp_payload(link, payload, now);
}

bool Channel::Implementation::has_voice(TimePoint now) const {
  return is_talking(now) || now - receiver_.get_frame_time() < kVoiceDuration;
}

Duration Channel::Implementation::get_min_deadline() const {
  if (calls_.is_empty()) return {};
  Duration deadline = kMaxFrameDeadline;
  for (const CallState& call : calls_.get_calls())
    deadline = std::min(deadline, call.entry.options.deadline);
  return deadline;
}

void Channel::Implementation::assess_delays(TimePoint now) {
  const Duration margin = clock_.get_clock().get_peer_margin();
  const Duration max_delay = get_min_deadline() - margin;
  const auto is_timely = [max_delay](const call_core::PathSnapshot& path) {
    return is_working(path) && path.base_delay <= max_delay;
  };
  const std::optional<call_core::PathSnapshot> primary = sender_.find_primary(now);
  has_timely_calls_ =
      primary && std::ranges::any_of(calls_.get_calls(), [&](const CallState& call) {
        return primary->base_delay + margin <= call.entry.options.deadline;
      });
  has_timely_path_ = calls_.is_empty() || (primary && is_timely(*primary)) ||
                     std::ranges::any_of(paths_.get_snapshots(now), is_timely);
}

bool Channel::Implementation::needs_direct_standby(TimePoint now) const {
  const std::span<const call_core::LinkSnapshot> links = links_.get_snapshots();
  if (!calls_.is_empty() && links_.has_spare_capacity()) return true;
  if (links.empty() || !is_talking(now) || links_.is_crew_moving()) return false;
  const call_core::LinkSnapshot& link = links.front();
  return link.uplink.is_fresh && !link.uplink.is_congested && !link.downlink.is_congested &&
         now - link.move_time >= call_core::kMeasuredMoveAge;
}

bool Channel::Implementation::may_announce_candidates(TimePoint now) const {
  // Voice reaches a new link through the relays, but files name it.
  const std::span<const call_core::LinkSnapshot> links = links_.get_snapshots();
  return has_transfers_ || links.empty() || needs_direct_standby(now) || has_distant_link() ||
         !(links.front().uplink.is_congested || links.front().uplink.is_settling);
}

bool Channel::Implementation::has_distant_link() const {
  if (calls_.is_empty()) return false;
  if (paths_.has_distant_relays()) return true;
  const Duration max_delay = get_min_deadline() - clock_.get_clock().get_peer_margin();
  return std::ranges::any_of(links_.get_snapshots(), [&](const call_core::LinkSnapshot& link) {
    return link.state == call_core::LinkState::kUp && link.role <= call_core::LinkRole::kStandby &&
           2 * link.base_delay > max_delay;
  });
}

bool Channel::Implementation::needs_precise_clock(TimePoint now) const {
  const PeerClock& clock = clock_.get_clock();
  if (!clock.is_imprecise()) return false;
  const std::optional<call_core::PathSnapshot> path = sender_.find_primary(now);
  return path && !path->is_congested &&
         path->base_delay + clock.get_deadline_margin() + kMinClockSlack > get_min_deadline();
}

std::optional<Priority> Channel::Implementation::get_check_priority(TimePoint now) const {
  const bool needs_round_trip =
      !calls_.is_empty() &&
      (receiver_.needs_check() || !clock_.get_clock().is_bounded() || needs_precise_clock(now));
  if (state_.has_due_calls() || needs_round_trip) return Priority::kRecovery;
  if (now >= get_report_request_time(calls_)) return Priority::kUpkeep;
  // The candidates of a silent connection wait for its next keepalive.
  if (!state_.has_due_candidates() || !may_announce_candidates(now)) return std::nullopt;
  if (has_transfers_ || needs_direct_standby(now)) return Priority::kRecovery;
  if (has_distant_link()) return has_voice(now) ? Priority::kRecovery : Priority::kPreparation;
  return has_voice(now) ? std::optional(Priority::kUpkeep) : std::nullopt;
}

bool Channel::Implementation::is_connecting() const {
  return !liveness_.has_confirmed_path_before() ||
         std::ranges::any_of(calls_.get_calls(), &CallState::is_connecting);
}

bool Channel::Implementation::lacks_path(TimePoint now) const {
  const auto is_down = [](const call_core::LinkSnapshot& link) {
    return link.state == call_core::LinkState::kDown;
  };
  // A link is down if no relay answers on it, and a direct path may still work.
  if (!is_talking(now) && !std::ranges::all_of(links_.get_snapshots(), is_down)) return false;
  const std::optional<call_core::PathSnapshot> path = sender_.find_primary(now);
  return !path || !is_working(*path) ||
         (path->kind == call_core::PathKind::kRelayed && paths_.has_undeliverable_media());
}

call_core::Liveness::Demand Channel::Implementation::get_demand(TimePoint now) const {
  return {.has_sessions = has_sessions(),
          .needs_path = is_talking(now) || is_connecting(),
          .lacks_path = lacks_path(now),
          .is_crew_moving = links_.is_crew_moving(),
          .check = get_check_priority(now),
          .reply_path = reply_path_};
}

void Channel::Implementation::mark_due_checks(TimePoint now) {
  for (const call_core::DueCheck& check : paths_.get_due_checks()) {
    if (check.is_probe) {
      builder_.mark_probe(check.path, now, check.priority);
    } else {
      builder_.mark_field(DueField::kPathCheck, check.path, check.priority, now);
    }
  }
}

void Channel::Implementation::request_advance() {
  is_review_due_ = true;
  owner_.request_advance();
}

bool Channel::Implementation::needs_review(TimePoint now) const {
  if (is_review_due_ || has_transfers_ || now >= get_review_time()) return true;
  if (receiver_.needs_check() && !liveness_.has_check()) return true;
  return submit_time_ > review_time_ &&
         (now - review_time_ >= kReviewInterval || !liveness_.has_confirmed_path() ||
          link_signature_ != compute_signature(links_.get_snapshots()));
}

TimePoint Channel::Implementation::get_review_time() const {
  const TimePoint pause_time = submit_time_ + kFinalReviewDelay;
  const TimePoint silence_time = submit_time_ + kVoiceDuration;
  const TimePoint request_time = get_report_request_time(calls_);
  return std::min({paths_.get_next_timeout(), liveness_.get_next_timeout(),
                   request_time > review_time_ ? request_time : kNever,
                   pause_time > review_time_     ? pause_time
                   : silence_time > review_time_ ? silence_time
                                                 : kNever});
}

void Channel::Implementation::review_paths(TimePoint now) {
  review_time_ = now;
  link_signature_ = compute_signature(links_.get_snapshots());
  const call_core::Activity activity = is_talking(now)  ? call_core::Activity::kTalking
                                       : has_transfers_ ? call_core::Activity::kTransferring
                                       : has_sessions() ? call_core::Activity::kSilent
                                                        : call_core::Activity::kIdle;
  const bool needs_slack = !calls_.is_empty() && sender_.has_late_frames(now);
  paths_.set_activity(activity, get_min_deadline() - (needs_slack ? kLateFrameSlack : 0ms), now);
  paths_.set_prefers_fan_out(calls_.prefers_fan_out(now));
  paths_.advance(now);
  sender_.update_plan(clock_.get_clock().get_peer_margin(), now);
  assess_delays(now);
  liveness_.advance(get_demand(now), now);
  reply_path_.reset();
}

void Channel::Implementation::prioritize_call_list() {
  if (!state_.has_unacknowledged_calls()) signaling_count_ = 0;
  // The lists for peers that do not answer would fill the window.
  if (!state_.has_due_calls() || !(is_connecting() || liveness_.has_confirmed_path())) return;
  const bool is_emergency = std::ranges::any_of(calls_.get_calls(), [](const CallState& call) {
    return call.is_connecting() && call.entry.options.priority == CallPriority::kEmergency;
  });
  builder_.raise_priority(DueField::kLivenessCheck,
                          is_emergency ? Priority::kEmergency : Priority::kSignaling);
}

bool Channel::Implementation::advance(bool ignores_packing, TimePoint now) {
  advance_time_ = now;
  apply_local_changes(now);
  const bool has_new_calls = state_.update_call_list(now);
  if (has_new_calls) {
    liveness_.expedite_attempt();
    is_review_due_ = true;
    signaling_count_ = kSignalingCount;
  }
  receiver_.advance(now);
  builder_.drop_expired_packets(now);
  const bool is_reviewed = needs_review(now);
  if (is_reviewed) review_paths(now);
  if (signaling_count_ > 0) prioritize_call_list();
  // The frames may depend on a new deadline or key. The check that carries a list from before the
  // talkspurt may still wait for the link's budget.
  must_announce_calls_ |= has_new_calls;
  if (must_announce_calls_ && is_talking(now) && liveness_.has_confirmed_path_before()) {
    if (const auto primary = sender_.find_primary(now)) builder_.send_call_list(*primary, now);
    must_announce_calls_ = false;
  }
  builder_.release_unleased_frames(clock_.get_clock().get_peer_margin(), now);
  sender_.send_frames(ignores_packing, now);
  if (is_reviewed) mark_due_checks(now);
  is_review_due_ = false;
  return has_transfers_ && files_.poll_path_change(now);
}

TimePoint Channel::Implementation::get_next_timeout() const {
  return std::min({get_review_time(), sender_.get_next_timeout(), receiver_.get_next_timeout()});
}

}  // namespace roamlink
