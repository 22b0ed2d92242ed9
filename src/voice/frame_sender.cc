#include "voice/frame_sender.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr std::size_t kMaxCopyCount = 5;
// Leaves room for feedback and a challenge beside the frames.
constexpr std::size_t kMaxFrameBytesPerPacket = estimate_frame_size(kMaxFrameSize);
// The application's next frame is overdue this long after its cadence and jitter allow. This is
// shorter than the receiver's margin, so that the end of a talkspurt is not taken for a failure.
constexpr Duration kTalkspurtEndMargin = 1500us;
// `deadline_unreachable` is raised when this many consecutive frames were too slow for every path.
constexpr std::uint32_t kInfeasibleFrameLimit = 25;
// The suggested deadline leaves one frame interval beyond what the path needs.
constexpr Duration kSuggestedDeadlineMargin = 20ms;

/// Returns whether `path` uses a link over which the peer's frames are overdue.
bool shares_overdue_link(const Path& path, const FrameSender::PeerActivity& peer) {
  return peer.overdue_arrival && (path.local->get_id() == peer.overdue_arrival->link ||
                                  path.remote->link == peer.overdue_arrival->sender_link);
}

}  // namespace

void FrameSender::handle_feedback(const RealtimePayload& payload, PeerTime send_time,
                                  TimePoint now) {
  const bool reports_overdue_frame = payload.is_urgent && payload.frames.empty();
  needs_review_ |=
      sent_packets_.handle_feedback(*payload.feedback, reports_overdue_frame, send_time, now);
}

Duration FrameSender::get_time_left(const PendingFrame& frame, TimePoint now) const {
  return frame.deadline - now - paths_.get_clock().get_deadline_margin();
}

bool FrameSender::defer_newest_frame(TimePoint now) {
  const std::vector<PendingFrame>& frames = queue_.get_frames();
  const PendingFrame& frame = frames.back();
  const CallState* call = calls_.find_call(frame.call);
  const bool has_partner = frames.size() > 1 && frames[frames.size() - 2].is_new;
  if (has_partner || call == nullptr || call->skip_count > 0 ||
      !call->send_cadence.is_in_talkspurt() || now >= pairing_timeout_)
    return false;
  if (pairing_timeout_ != kNever) return true;
  const Duration interval = call->send_cadence.get_interval() + kTalkspurtEndMargin;
  if (!overload_.should_pair_frame(get_time_left(frame, now), interval, now)) return false;
  pairing_timeout_ = now + interval;
  return true;
}

void FrameSender::send_frames(const PeerActivity& peer, TimePoint now) {
  std::vector<PendingFrame>& frames = queue_.get_frames();
  const bool has_new_frame = !frames.empty() && frames.back().is_new;
  const bool defers_frame = has_new_frame && defer_newest_frame(now);
  if (!defers_frame) pairing_timeout_ = kNever;
  if (needs_review_ || (has_new_frame && !defers_frame)) {
    queue_.drop_expired_frames(calls_, now);
    Transmissions transmissions;
    for (std::size_t index = 0; index < frames.size(); ++index) {
      PendingFrame& frame = frames[index];
      if (frame.is_new ? defers_frame : !needs_review_) continue;
      if (frame.packet_numbers.empty()) {
        schedule_first_copy(index, peer, transmissions, now);
      } else {
        schedule_rescue(frame, peer, transmissions, now);
      }
    }
    needs_review_ = false;
    for (const Transmission& transmission : transmissions)
      send_transmission(transmission, peer, now);
  }
  end_stopped_talkspurts(now);
}

void FrameSender::add_copy(PendingFrame& frame, const FrameCopy& copy,
                           Transmissions& transmissions) {
  auto* transmission = std::ranges::find_if(transmissions, [&](const Transmission& other) {
    std::size_t size = estimate_frame_size(frame.payload.size());
    for (const PendingFrame* included : other.frames) {
      size += estimate_frame_size(included->payload.size());
    }
    return other.copy.path == copy.path && size <= kMaxFrameBytesPerPacket;
  });
  if (transmission == transmissions.end()) {
    transmissions.push_back({copy, {&frame}});
    return;
  }
  transmission->copy.requests_feedback |= copy.requests_feedback;
  transmission->copy.is_urgent |= copy.is_urgent;
  transmission->copy.renews_lease |= copy.renews_lease;
  if (std::ranges::find(transmission->frames, &frame) == transmission->frames.end()) {
    transmission->frames.push_back(&frame);
  }
}

void FrameSender::schedule_first_copy(std::size_t index, const PeerActivity& peer,
                                      Transmissions& transmissions, TimePoint now) {
  std::vector<PendingFrame>& frames = queue_.get_frames();
  PendingFrame& frame = frames[index];
  const bool is_new = std::exchange(frame.is_new, false);
  CallState* call = calls_.find_call(frame.call);
  const Path* active = paths_.get_selector().get_active();
  if (call == nullptr || active == nullptr || frame.is_skipped) return;
  if (is_new && call->skip_count > 0) {
    --call->skip_count;
    frame.is_skipped = true;
    policy_.record_skipped_frame();
    return;
  }
  const FramePlan plan =
      policy_.plan_frame(get_time_left(frame, now), shares_overdue_link(*active, peer),
                         is_new && overload_.is_shedding_allowed(now), now);
  if (plan.copies.empty()) {
    if (is_new) report_infeasible_frame(frame, now);
    return;
  }
  call->infeasible_frame_count = 0;

  PendingFrame* previous = nullptr;
  for (PendingFrame& other : std::span(frames).first(index)) {
    if (other.call == frame.call && other.is_scheduled) previous = &other;
  }
  frame.is_scheduled = true;
  frame.has_no_predecessor = previous == nullptr || previous->precedes_skip;
  if (index + 1 == frames.size() && !frame.ends_talkspurt && plan.copies.front().path == active)
    call->skip_count = overload_.get_skip_count(frame.sequence, get_time_left(frame, now), now);
  frame.precedes_skip = call->skip_count > 0;
  const FrameCopy& first_copy = plan.copies.front();
  if (plan.repeats_previous && previous != nullptr &&
      RedundancyPolicy::can_meet_deadline(*first_copy.path, get_time_left(*previous, now), now)) {
    add_copy(*previous, first_copy, transmissions);
  }
  for (const FrameCopy& copy : plan.copies) add_copy(frame, copy, transmissions);
}

void FrameSender::report_infeasible_frame(const PendingFrame& frame, TimePoint now) {
  Path& active = *paths_.get_selector().get_active();
  paths_.request_check(active, now);
  if (!active.is_healthy(now) || frame.submit_time + kMinFrameDeadline / 2 < now) return;
  const std::uint32_t frame_count = ++calls_.find_call(frame.call)->infeasible_frame_count;
  // The peer must not take the missing frames for a failure.
  if (frame_count == 1) send_talkspurt_end(active, now);
  if (frame_count != kInfeasibleFrameLimit) return;
  const Duration required_deadline = active.estimate.get_pessimistic_delay() +
                                     paths_.get_clock().get_deadline_margin() +
                                     kSuggestedDeadlineMargin;
  events_.emplace_back(DeadlineUnreachableEvent{
      frame.call, std::chrono::ceil<std::chrono::milliseconds>(required_deadline)});
}

void FrameSender::schedule_rescue(PendingFrame& frame, const PeerActivity& peer,
                                  Transmissions& transmissions, TimePoint now) {
  const PathSelector& selector = paths_.get_selector();
  if (frame.packet_numbers.size() >= kMaxCopyCount || selector.get_active() == nullptr) return;
  absl::InlinedVector<const Path*, kMaxCopyCount> suspect_paths;
  const Path* unconfirmed_path = nullptr;  // A copy on it may only be waiting in a queue.
  for (const std::uint64_t number : frame.packet_numbers) {
    const SentPacketLog::SentPacket* packet = sent_packets_.find_packet(number);
    if (packet == nullptr) return;
    const Path* path = paths_.get_table().find_path(packet->path);
    if (path != nullptr && path->answered_send_time < packet->send_time) unconfirmed_path = path;
    if (packet->is_lost || path == nullptr) continue;
    if (path->is_healthy(now) && !shares_overdue_link(*path, peer)) return;
    suspect_paths.push_back(path);
  }
  const Duration time_left = get_time_left(frame, now);
  const auto try_path = [&](Path* path) {
    if (!RedundancyPolicy::can_meet_deadline(*path, time_left, now) ||
        std::ranges::find(suspect_paths, path) != suspect_paths.end()) {
      return false;
    }
    // Another copy over the same radio links would wait in the same queue, and lengthen it.
    const bool may_be_queued =
        unconfirmed_path != nullptr && !path->avoids_radio_link(*unconfirmed_path);
    if ((may_be_queued && !path->estimate.is_local()) || path->estimate.is_overloaded())
      return false;
    const bool is_urgent = path != selector.get_active() || path->is_overdue();
    add_copy(frame,
             {.path = path,
              .requests_feedback = is_urgent,
              .is_urgent = is_urgent,
              .renews_lease = is_urgent},
             transmissions);
    return true;
  };
  Path* active = selector.get_active();
  const bool is_active_trusted = active->is_healthy(now) && !shares_overdue_link(*active, peer);
  if (is_active_trusted && try_path(active)) return;
  // A lost frame makes its path overdue, but that path may be the only one that is fast enough.
  if (!std::ranges::any_of(selector.get_standbys(), try_path)) try_path(active);
}

void FrameSender::send_transmission(const Transmission& transmission, const PeerActivity& peer,
                                    TimePoint now) {
  const FrameCopy& copy = transmission.copy;
  RealtimePayload payload{.requests_feedback = copy.requests_feedback, .is_urgent = copy.is_urgent};
  for (const PendingFrame* frame : transmission.frames) {
    CallState* call = calls_.find_call(frame->call);
    if (call == nullptr) continue;
    if (!frame->packet_numbers.empty()) ++call->stats.redundant_copy_count;
    payload.frames.push_back({.call = call->entry.number,
                              .sequence = static_cast<std::uint16_t>(frame->sequence),
                              .ends_talkspurt = frame->ends_talkspurt || frame->precedes_skip,
                              .has_no_predecessor = frame->has_no_predecessor,
                              .age = std::chrono::round<TimestampTicks>(now - frame->submit_time),
                              .payload = frame->payload});
    payload.requests_feedback |= frame->ends_talkspurt && frame->packet_numbers.empty();
  }
  if (payload.frames.empty()) return;
  if (arrivals_.get_unreported_count() > 0) payload.feedback = arrivals_.make_feedback(now);
  paths_.attach_renewal(*copy.path, payload, now, copy.renews_lease);
  paths_.get_announcer().attach_call_list(payload);
  const std::optional<std::uint64_t> number =
      paths_.get_sender().send_realtime(*copy.path, payload, now);
  if (!number) return;

  for (PendingFrame* frame : transmission.frames) frame->packet_numbers.push_back(*number);
  TimePoint timeout = now + copy.path->estimate.get_reply_timeout();
  if (!copy.is_urgent) {
    timeout += overload_.get_feedback_allowance(now) + (peer.is_talking ? kFeedbackRideDelay : 0ms);
  }
  sent_packets_.record_packet({.number = *number,
                               .path = copy.path->id,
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
  TimePoint timeout = std::min(sent_packets_.get_next_timeout(), pairing_timeout_);
  for (const CallState& call : calls_.get_calls()) {
    timeout = std::min(timeout, call.send_cadence.get_overdue_time(kTalkspurtEndMargin));
  }
  return timeout;
}

}  // namespace roamlink
