#include "voice/frame_sender.h"

#include <algorithm>
#include <tuple>

namespace roamlink {
namespace {

constexpr std::size_t kMaxCopyCount = 5;
// Leaves room for feedback and a challenge beside the frames.
constexpr std::size_t kMaxFrameBytesPerPacket = estimate_frame_size(kMaxFrameSize);
// For larger frames, the headers that a pair saves are not worth its delay.
constexpr std::size_t kMaxPairedFrameSize = 200;
// A pair that the link does not depend on must leave this much of the deadline for short queues.
constexpr Duration kOptionalPairMargin = 10ms;
// The receiver judges deadlines by its own clock estimate. Its objection lasts several feedbacks.
constexpr Duration kPairRefusalDuration = 500ms;
// While the link has room for more than the minimum, pairs leave slack for a delay to recur this
// late.
constexpr Duration kDelaySpikeMemory = 10s;
// A pair takes this much longer than a check on the thinnest link that has room for single frames.
constexpr Duration kMaxPairTransmissionTime = 25ms;
// The gradient of a queue needs about this long.
constexpr Duration kMinLevelDuration = 100ms;
// Longer than most pauses between talkspurts, in which a budget regains its share.
constexpr Duration kThinLinkMemory = 60s;
// On a link that limits voice, a needless recovery costs more than a slightly later one.
constexpr Duration kFullLinkTimeoutMargin = 60ms;
// The application's next frame is overdue this long after its cadence and jitter allow. This is
// shorter than the receiver's margin, so that the end of a talkspurt is not taken for a failure.
constexpr Duration kTalkspurtEndMargin = 1500us;
// `deadline_unreachable` is raised when this many consecutive frames were too slow for every path.
constexpr std::uint32_t kInfeasibleFrameLimit = 25;
// Or when the peer's margin made this many late. A margin that a round trip corrects lasts less.
constexpr std::uint32_t kRejectedFrameLimit = 100;
// The suggested deadline leaves one frame interval beyond what the path needs.
constexpr Duration kSuggestedDeadlineMargin = 20ms;

/// Returns whether the queue delay of `path` is short and level, as the transmission of a pair on
/// a thin link makes it. After a move, it is more likely the traffic of other phones.
bool has_only_transmission_delay(const Path& path, TimePoint now) {
  const DelayEstimator& estimate = path.estimate;
  return !estimate.is_queue_growing() && !estimate.is_queue_draining() &&
         estimate.get_queue_delay() < kMaxPairTransmissionTime &&
         estimate.get_queue_duration() > kMinLevelDuration &&
         now >= path.budget.get_settled_time() && now >= path.local->budget.get_settled_time();
}

/// Returns whether `path` uses a link over which the peer's frames are overdue.
bool shares_overdue_link(const Path& path, const FrameSender::PeerActivity& peer) {
  return peer.overdue_arrival && (path.local->get_id() == peer.overdue_arrival->link ||
                                  path.remote->link == peer.overdue_arrival->sender_link);
}

}  // namespace

void FrameSender::handle_feedback(const RealtimePayload& payload, PeerTime send_time,
                                  TimePoint now) {
  const bool reports_overdue_frame = payload.is_urgent && payload.frames.empty();
  needs_reevaluation_ |=
      sent_packets_.handle_feedback(*payload.feedback, reports_overdue_frame, send_time, now);
  reported_margin_ = payload.feedback->deadline_margin;
  const Path* active = paths_.get_selector().get_active();
  if (payload.feedback->lacks_pair_slack) slack_report_time_ = now;
  // Pairs shorten a queue, so they continue although it uses up their slack. An overload alone does
  // not count, because its queue may be in the other direction.
  if (payload.feedback->lacks_pair_slack && active != nullptr && !active->estimate.has_queue())
    pair_refusal_time_ = now;
  // A group's listener that stops pairing costs the uplink a stream of its own.
  if (active != nullptr && active->estimate.has_queue() && !calls_.prefers_fan_out(now)) {
    if (payload.feedback->lacks_pair_slack && has_only_transmission_delay(*active, now)) {
      pair_refusal_time_ = now + kDelaySpikeMemory;
    } else if (active->estimate.get_queue_delay() >= kMaxPairTransmissionTime &&
               pair_refusal_time_ > now) {
      pair_refusal_time_ = kDistantPast;
    }
  }
  const std::optional<ReceptionReport>& report = payload.feedback->reception;
  if (CallState* call = report ? calls_.find_call(report->call) : nullptr)
    call->stats.peer_on_time_frame_count += call->rate.handle_report(call->id, *report, events_);
}

bool FrameSender::is_queued(const Path& path, TimePoint now) const {
  return path.estimate.has_queue() || paths_.get_sender().is_overloaded(*path.local, now);
}

Duration FrameSender::get_time_left(const PendingFrame& frame, TimePoint now) const {
  return frame.deadline - now - paths_.get_clock().get_peer_margin();
}

Duration FrameSender::get_receiver_margin() const {
  return std::max(paths_.get_clock().get_peer_margin(), reported_margin_);
}

TimePoint FrameSender::get_deferral_end_time(const PendingFrame& frame) const {
  const Path* active = paths_.get_selector().get_active();
  const CallState* call = calls_.find_call(frame.call);
  if (active == nullptr || call == nullptr) return kNever;
  const Duration interval = call->send_cadence.get_interval();
  const TimePoint due_time = frame.enqueue_time + interval;
  const Duration slack = frame.deadline - get_receiver_margin() - due_time -
                         active->estimate.get_base_delay() - active->estimate.get_queue_threshold();
  // A late successor gets at most half of the slack, which jitter and a late timer need too.
  return due_time + std::min({slack, slack / 2, interval});
}

bool FrameSender::are_new_frames_deferred(TimePoint now) const {
  return std::ranges::all_of(queue_.get_frames(), [&](const PendingFrame& frame) {
    if (!frame.is_new) return true;
    const CallState* call = calls_.find_call(frame.call);
    return frame.is_deferred && call != nullptr && call->send_cadence.is_in_talkspurt() &&
           now < call->send_cadence.get_overdue_time(kTalkspurtEndMargin) &&
           now < get_deferral_end_time(frame);
  });
}

bool FrameSender::should_pair_next(const PendingFrame& frame, const CallState& call,
                                   const Path& path, TimePoint now) const {
  if (!tuning_.pairs_frames || frame.payload.size() > kMaxPairedFrameSize ||
      frame.sequence + 1 != call.next_sequence || now - pair_refusal_time_ < kPairRefusalDuration ||
      (paths_.get_selector().has_failed() && !path.limits_voice(now) && !path.is_congested(now))) {
    return false;
  }
  // A shared packet has an entry per listener, so all of them pair, and pair the same frames.
  const bool is_shared = call.member && call.member->prefers_fan_out && path.is_relayed();
  const bool needs_pairing = is_shared ? (frame.sequence + call.member->sequence_offset) % 2 == 0
                                       : call.rate.needs_pairing(path.get_share(now));
  // The speaker's link may depend on shared pairs although it has no queue.
  const bool expects_spike = !is_shared && now - slack_report_time_ < kDelaySpikeMemory &&
                             !is_near_minimum(path.get_share(now));
  if (!needs_pairing || expects_spike) return false;
  const PathSnapshot snapshot = FramePlanner::take_snapshot(path, path, now);
  // A listener that stops pairing costs the uplink a stream of its own.
  const bool continues_shared_pairs =
      is_shared && std::ranges::any_of(queue_.get_frames(), [&](const PendingFrame& other) {
        return other.call == frame.call && other.is_deferred;
      });
  // A lower bitrate relieves the link without using up the deadline.
  const bool is_optional =
      is_shared || (call.rate.is_elastic() ? !snapshot.is_full : !path.limits_voice(now));
  const Duration margin = is_optional && !continues_shared_pairs ? kOptionalPairMargin : Duration{};
  return can_pair_frames(snapshot, frame.deadline - now - get_receiver_margin() - margin,
                         call.send_cadence.get_interval());
}

void FrameSender::send_frames(const PeerActivity& peer, TimePoint now) {
  const bool sends_new_frames = !are_new_frames_deferred(now);
  if (needs_reevaluation_ || sends_new_frames) {
    queue_.drop_expired_frames(calls_, now);
    std::vector<PendingFrame>& frames = queue_.get_frames();
    Transmissions transmissions;
    for (std::size_t index = 0; index < frames.size(); ++index) {
      PendingFrame& frame = frames[index];
      if (frame.is_new ? !sends_new_frames : !needs_reevaluation_) continue;
      if (frame.packet_numbers.empty()) {
        schedule_first_copy(index, peer, transmissions, now);
      } else {
        schedule_retransmission(frame, peer, transmissions, now);
      }
    }
    needs_reevaluation_ = false;
    if (transmissions.size() > 1 && paths_.get_selector().has_failed())
      limit_group_copies(transmissions, now);
    for (const Transmission& transmission : transmissions)
      send_transmission(transmission, peer, now);
  }
  end_stopped_talkspurts(now);
}

bool FrameSender::can_share(CallId call, const Path& path) const {
  const CallState* state = calls_.find_call(call);
  return state != nullptr && state->member && state->member->prefers_fan_out && path.is_relayed();
}

void FrameSender::limit_group_copies(Transmissions& transmissions, TimePoint now) {
  const PathSelector& selector = paths_.get_selector();
  FanOutSender& fan_out = paths_.get_sender().get_context().fan_out;
  const Path& active = *selector.get_active();
  // One path may be the wrong one, which only a link without room justifies.
  if (!active.is_congested(now) && !active.limits_voice(now)) return;
  const bool is_first_copy = limit_time_ < selector.get_recovery_time();
  const auto is_of_group = [this](const Transmission& transmission) {
    const CallState* call = calls_.find_call(transmission.frames.front()->call);
    return call != nullptr && call->member && call->member->prefers_fan_out;
  };
  for (const SupervisedLink* link : paths_.get_sender().get_context().links.get_links()) {
    PathSelector::Paths paths;
    for (const Transmission& each : transmissions) {
      if (each.path->local == link && is_of_group(each) &&
          std::ranges::count(paths, each.path) == 0)
        paths.push_back(each.path);
    }
    if (paths.size() < 2 || fan_out.reserve_copies(link->get_id(), now)) continue;
    // Either the listener's relay has failed or the copying one, so a path without both goes first.
    std::ranges::stable_sort(paths, {}, [&](const Path* path) {
      const bool is_relayed = path->is_relayed();
      return std::tuple(is_relayed && fan_out.is_suspect_relay(path->get_relay_route(), now),
                        path->has_same_links(active), !is_relayed,
                        is_relayed && fan_out.is_overdue_relay(path->remote->binding.server),
                        path == &active);
    });
    const bool is_unanswered =
        now - selector.get_recovery_time() > paths.front()->estimate.get_reply_timeout();
    const Path* kept = paths[is_unanswered ? ++limited_copy_count_ % paths.size() : 0];
    // The whole pool may have failed. A large group sends one direct copy, whose answer keeps that
    // path's lease, and then gives the other relays one round trip.
    limit_time_ = now;
    const bool keeps_direct_copy =
        is_first_copy || fan_out.has_few_listeners(link->get_id()) ||
        now - selector.get_recovery_time() > active.estimate.get_base_rtt();
    const auto dropped = std::ranges::remove_if(transmissions, [&](const Transmission& each) {
      return each.path->local == link && each.path != kept && is_of_group(each) &&
             (each.path->is_relayed() || !keeps_direct_copy);
    });
    transmissions.erase(dropped.begin(), dropped.end());
    if (!keeps_direct_copy) continue;
    // In the plan, the direct standby only takes turns with the relays.
    for (Path* standby : selector.get_standbys()) {
      if (standby->local != link || standby->is_relayed()) continue;
      const Transmission original = *std::ranges::find(transmissions, kept, &Transmission::path);
      for (PendingFrame* frame : original.frames)
        add_copy(*frame, standby, original.copy, transmissions);
    }
  }
}

void FrameSender::add_copy(PendingFrame& frame, Path* path, const FrameCopy& copy,
                           Transmissions& transmissions) const {
  auto* transmission = std::ranges::find_if(transmissions, [&](const Transmission& other) {
    std::size_t size = estimate_frame_size(frame.payload.size());
    for (const PendingFrame* included : other.frames) {
      size += estimate_frame_size(included->payload.size());
    }
    const CallId other_call = other.frames.front()->call;
    return other.path == path && size <= kMaxFrameBytesPerPacket &&
           (other_call == frame.call ||
            !(can_share(other_call, *path) || can_share(frame.call, *path)));
  });
  if (transmission == transmissions.end()) {
    transmissions.push_back({path, copy, {&frame}});
    return;
  }
  transmission->copy.requests_feedback |= copy.requests_feedback;
  transmission->copy.is_urgent |= copy.is_urgent;
  transmission->copy.is_small &= copy.is_small;
  if (std::ranges::find(transmission->frames, &frame) == transmission->frames.end()) {
    transmission->frames.push_back(&frame);
  }
}

void FrameSender::add_precaution(PendingFrame& frame, PendingFrame* previous, Path* path,
                                 const FrameCopy& copy, Transmissions& transmissions,
                                 TimePoint now) {
  if (previous != nullptr && std::exchange(previous->awaits_copy, false) &&
      planner_.can_meet_deadline(*path, get_time_left(*previous, now), now)) {
    add_copy(*previous, path, copy, transmissions);
  }
  const bool has_packet =
      std::ranges::find(transmissions, path, &Transmission::path) != transmissions.end();
  // A frame that precedes a pair would wait for two more.
  frame.awaits_copy = copy.may_wait && !has_packet && !frame.precedes_pair && !frame.ends_talkspurt;
  if (!frame.awaits_copy) add_copy(frame, path, copy, transmissions);
}

void FrameSender::schedule_first_copy(std::size_t index, const PeerActivity& peer,
                                      Transmissions& transmissions, TimePoint now) {
  std::vector<PendingFrame>& frames = queue_.get_frames();
  PendingFrame& frame = frames[index];
  const bool is_new = std::exchange(frame.is_new, false);
  CallState* call = calls_.find_call(frame.call);
  const Path* active = paths_.get_selector().get_active();
  if (call == nullptr || active == nullptr) return;
  const auto [paths, plan] =
      planner_.plan_frame(get_time_left(frame, now), !frame.fallback_payload.empty(),
                          shares_overdue_link(*active, peer), call->entry.options.priority, now);
  if (plan.copies.empty()) {
    if (is_new) report_infeasible_frame(frame, now);
    return;
  }
  call->infeasible_frame_count = 0;
  if (is_new) report_rejected_frame(frame, *call, *paths.front(), now);

  PendingFrame* previous = nullptr;
  for (PendingFrame& other : std::span(frames).first(index)) {
    if (other.call == frame.call && other.is_scheduled) previous = &other;
  }
  frame.is_scheduled = true;
  frame.has_no_predecessor = previous == nullptr;
  frame.precedes_pair = should_pair_next(frame, *call, *paths.front(), now);
  call->defers_next_frame = call->sends_pairs = frame.precedes_pair;
  if (plan.repeats_previous && previous != nullptr &&
      planner_.can_meet_deadline(*paths.front(), get_time_left(*previous, now), now)) {
    add_copy(*previous, paths.front(), plan.copies.front(), transmissions);
  }
  add_copy(frame, paths.front(), plan.copies.front(), transmissions);
  const SupervisedLink& link = *paths.front()->local;
  // A copy of a large frame can overload a link at once, before its budget reacts again.
  const bool lacks_room = frame.payload.size() > kMaxPairedFrameSize &&
                          frame.fallback_payload.empty() &&
                          now - link.budget.get_decrease_time() < kThinLinkMemory;
  for (const FrameCopy& copy : std::span(plan.copies).subspan(1)) {
    if (lacks_room && !copy.is_urgent && paths[copy.path_index]->local == &link) continue;
    add_precaution(frame, previous, paths[copy.path_index], copy, transmissions, now);
  }
}

void FrameSender::report_infeasible_frame(const PendingFrame& frame, TimePoint now) {
  Path& active = *paths_.get_selector().get_active();
  if (is_queued(active, now) &&
      planner_.can_meet_deadline_unloaded(active, get_time_left(frame, now), now))
    return;
  paths_.request_check(active, now);
  if (!active.is_healthy(now) || frame.has_waited(now)) return;
  const std::uint32_t frame_count = ++calls_.find_call(frame.call)->infeasible_frame_count;
  // The peer must not take the missing frames for a failure.
  if (frame_count == 1) send_talkspurt_end(active, now);
  if (frame_count == kInfeasibleFrameLimit) suggest_deadline(frame, active);
}

void FrameSender::report_rejected_frame(const PendingFrame& frame, CallState& call,
                                        const Path& path, TimePoint now) {
  if (path.estimate.get_base_delay() + reported_margin_ <= frame.deadline - frame.enqueue_time) {
    call.rejected_frame_count = 0;
  } else if (path.is_healthy(now) && ++call.rejected_frame_count == kRejectedFrameLimit) {
    suggest_deadline(frame, path);
  }
}

void FrameSender::suggest_deadline(const PendingFrame& frame, const Path& path) {
  const Duration required_deadline = frame.enqueue_time - frame.submit_time +
                                     path.estimate.get_pessimistic_delay() + get_receiver_margin() +
                                     kSuggestedDeadlineMargin;
  events_.emplace_back(DeadlineUnreachableEvent{
      frame.call, std::chrono::ceil<std::chrono::milliseconds>(required_deadline)});
}

void FrameSender::schedule_retransmission(PendingFrame& frame, const PeerActivity& peer,
                                          Transmissions& transmissions, TimePoint now) {
  const PathSelector& selector = paths_.get_selector();
  if (frame.packet_numbers.size() >= kMaxCopyCount || selector.get_active() == nullptr) return;
  absl::InlinedVector<const Path*, kMaxCopyCount> suspect_paths;
  // A copy on one of these may only be waiting in a queue.
  absl::InlinedVector<const Path*, kMaxCopyCount> unconfirmed_paths;
  for (const std::uint64_t number : frame.packet_numbers) {
    const SentPacketLog::SentPacket* packet = sent_packets_.find_packet(number);
    if (packet == nullptr) return;
    const Path* path = paths_.get_table().find_path(packet->path);
    if (path != nullptr && path->answered_send_time < packet->send_time)
      unconfirmed_paths.push_back(path);
    if (packet->is_lost || path == nullptr) continue;
    if (path->is_healthy(now) && !shares_overdue_link(*path, peer)) return;
    suspect_paths.push_back(path);
  }
  const Duration time_left = get_time_left(frame, now);
  const auto try_path = [&](Path* path) {
    if (!planner_.can_meet_deadline(*path, time_left, now) ||
        std::ranges::find(suspect_paths, path) != suspect_paths.end()) {
      return false;
    }
    // Another copy over the same radio links would wait in the same queue, and lengthen it.
    const bool may_be_queued = std::ranges::any_of(
        unconfirmed_paths, [path](const Path* other) { return !path->avoids_radio_link(*other); });
    if ((may_be_queued && !path->estimate.is_local()) || path->estimate.has_queue()) return false;
    const bool is_urgent = path != selector.get_active() || path->is_overdue();
    add_copy(frame, path,
             {.requests_feedback = is_urgent, .is_urgent = is_urgent, .is_small = is_urgent},
             transmissions);
    return true;
  };
  Path* active = selector.get_active();
  const bool is_active_trusted = active->is_healthy(now) && !shares_overdue_link(*active, peer);
  if (is_active_trusted && try_path(active)) return;
  // A lost frame makes its path overdue, but that path may be the only one that is fast enough.
  if (!std::ranges::any_of(selector.get_standbys(), try_path)) try_path(active);
}

std::optional<std::uint64_t> FrameSender::send_payload(Path& path, RealtimePayload& payload,
                                                       TimePoint now) {
  const CallNumber number = payload.frames.front().call;
  const MemberCall* member = calls_.find_call(number)->member.get();
  if (member == nullptr || !member->prefers_fan_out || !member->cipher ||
      payload.has_full_sequences ||
      std::ranges::count(payload.frames, number, &VoiceFrame::call) != std::ssize(payload.frames)) {
    return paths_.get_sender().send_realtime(path, payload, now);
  }
  const Listener listener{member->cipher, member->sequence_offset,
                          paths_.get_selector().is_recovering()};
  return paths_.get_sender().send_shared(path, payload, listener, now);
}

void FrameSender::send_transmission(const Transmission& transmission, const PeerActivity& peer,
                                    TimePoint now) {
  const FrameCopy& copy = transmission.copy;
  Path& path = *transmission.path;
  RealtimePayload payload{.requests_feedback = copy.requests_feedback, .is_urgent = copy.is_urgent};
  for (const PendingFrame* frame : transmission.frames) {
    CallState* call = calls_.find_call(frame->call);
    if (call == nullptr) continue;
    if (!frame->packet_numbers.empty()) ++call->stats.redundant_copy_count;
    const bool is_fallback = copy.is_small && !frame->fallback_payload.empty();
    payload.frames.push_back(
        {.call = call->entry.number,
         .sequence = static_cast<std::uint16_t>(frame->sequence),
         .ends_talkspurt = frame->ends_talkspurt,
         .has_no_predecessor = frame->has_no_predecessor,
         .age = std::chrono::round<TimestampTicks>(now - frame->submit_time),
         .payload = is_fallback ? ByteView(frame->fallback_payload) : frame->payload,
         .is_fallback = is_fallback,
         .sequence_wrap_count = static_cast<std::uint32_t>(frame->sequence >> kFrameSequenceBits)});
    payload.has_full_sequences |= call->rate.needs_full_sequence(call->next_sequence);
    // The peer must not take the frames that a queue keeps back for a failure.
    payload.frames.back().ends_talkspurt |=
        !planner_.can_meet_deadline(path, get_time_left(*frame, now), now) &&
        frame == transmission.frames.back();
    payload.precedes_pair |= frame->precedes_pair && frame == transmission.frames.back();
    payload.requests_feedback |= frame->ends_talkspurt && frame->packet_numbers.empty();
  }
  if (payload.frames.empty()) return;
  paths_.get_sender().set_has_long_deadline(
      std::ranges::all_of(transmission.frames, [&](const PendingFrame* frame) {
        return get_time_left(*frame, frame->submit_time) > kDefaultFrameDeadline;
      }));
  if (arrivals_.get_unreported_count() > 0) payload.feedback = arrivals_.make_feedback(now);
  paths_.attach_renewal(path, payload, now, copy.is_urgent);
  paths_.get_announcer().send_call_list(path, payload, now);
  const std::optional<std::uint64_t> number = send_payload(path, payload, now);
  if (!number) return;

  for (PendingFrame* frame : transmission.frames) frame->packet_numbers.push_back(*number);
  const TimePoint timeout = now + path.estimate.get_reply_timeout() +
                            (path.limits_voice(now) ? kFullLinkTimeoutMargin : Duration{}) +
                            (copy.is_urgent ? Duration{} : peer.feedback_delay);
  sent_packets_.record_packet({.number = *number,
                               .path = path.id,
                               .requests_feedback = payload.requests_feedback,
                               .send_time = now,
                               .feedback_timeout = payload.requests_feedback ? timeout : kNever});
}

void FrameSender::end_stopped_talkspurts(TimePoint now) {
  bool has_stopped = false;
  bool is_talking = false;
  for (CallState& call : calls_.get_calls()) {
    if (now >= call.send_cadence.get_overdue_time(kTalkspurtEndMargin)) {
      call.send_cadence.end_talkspurt();
      has_stopped = true;
    }
    is_talking |= call.send_cadence.is_in_talkspurt();
  }
  Path* active = paths_.get_selector().get_active();
  if (has_stopped && !is_talking && active != nullptr) send_talkspurt_end(*active, now);
}

void FrameSender::send_talkspurt_end(Path& path, TimePoint now) {
  RealtimePayload payload{.ends_talkspurt = true};
  if (arrivals_.get_unreported_count() > 0) payload.feedback = arrivals_.make_feedback(now);
  paths_.get_sender().send_realtime(path, payload, now);
}

TimePoint FrameSender::get_next_timeout() const {
  TimePoint timeout = sent_packets_.get_next_timeout();
  for (const CallState& call : calls_.get_calls()) {
    timeout = std::min(timeout, call.send_cadence.get_overdue_time(kTalkspurtEndMargin));
  }
  for (const PendingFrame& frame : queue_.get_frames()) {
    if (frame.is_new && frame.is_deferred)
      timeout = std::min(timeout, get_deferral_end_time(frame));
  }
  return timeout;
}

}  // namespace roamlink
