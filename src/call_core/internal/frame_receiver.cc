#include "call_core/internal/frame_receiver.h"

#include <algorithm>
#include <utility>

namespace roamlink::call_core {
namespace {

constexpr Duration kReceptionInterval = 1s;
// Direct frames are answered within this time even if the request for feedback was lost.
constexpr Duration kMaxDirectFeedbackDelay = 200ms;
// A held frame is released one frame interval before it expires, as its predecessor does.
constexpr Duration kReleaseLead = 20ms;
// How late a frame may be before it is reported. Only that report reveals the failure of a direct
// path, whereas a relay fails over by itself.
constexpr Duration kDirectOverdueMargin = 8ms;
constexpr Duration kRelayedOverdueMargin = 40ms;
// Frames resume within this time if a path remains.
constexpr Duration kMaxFailoverDuration = 300ms;
constexpr std::size_t kMaxPackedFrameCount = 3;
// Three samples for the estimator of a direct path, between those of its relayed copies.
constexpr std::size_t kDirectArrivalCount = 6;
// This many consecutive late packets are more than jitter.
constexpr int kLatePacketCount = 2;
// Too little for packing, but no sign of late frames.
constexpr Duration kMinTimelySlack = 15ms;
// About a round trip, after which the speaker has applied the previous report.
constexpr Duration kMinPackingReportInterval = 200ms;
// Direct frames that are overdue for longer than a burst of loss may go to a former NAT mapping.
constexpr Duration kMappingCheckDelay = 60ms;
// No more can arrive within the slack of the default deadline.
constexpr std::size_t kMaxRejectedFrameCount = 4;
// Between two challenges of a clock without bounds, while frames arrive.
constexpr Duration kMinClockCheckInterval = 80ms;
// A clock may step unnoticed while no frame arrives for this long.
constexpr Duration kMinUncheckedGap = 500ms;
// The backlog that ends an outage arrives within this time. Its oldest packet comes first, and only
// the newest shows whether the clock has stepped.
constexpr Duration kBacklogDuration = 5ms;
// Drift lowers the offset by less between two packets.
constexpr Duration kMaxIgnoredDecrease = 1ms;
// A deadline margin that exceeds the usual one by less is not worth its bytes.
constexpr Duration kMinReportedMarginExcess = 3ms;

Duration get_reported_margin(const PeerClock& clock) {
  const Duration margin = std::min(clock.get_deadline_margin(), kMaxFrameDeadline);
  if (margin <= clock.get_peer_margin() + kMinReportedMarginExcess) return {};
  return std::chrono::ceil<std::chrono::milliseconds>(margin);
}

}  // namespace

FrameReceiver::FrameReceiver(const CoreContext& context, const Channel::Sessions& sessions,
                             LinkTable& links, PathSet& paths, PacketBuilder& builder,
                             const PeerClock& clock)
    : input_clock_(context.input_clock),
      calls_(sessions.calls),
      events_(sessions.events),
      links_(links),
      paths_(paths),
      builder_(builder),
      clock_(clock) {}

void FrameReceiver::record_number(std::uint64_t number, LinkId link) {
  constexpr std::uint64_t kBitCount = 32;
  if (number >= number_limit_) {
    const std::uint64_t shift = number + 1 - std::exchange(number_limit_, number + 1);
    received_bits_ = shift < kBitCount ? received_bits_ << shift : 0;
    largest_number_link_ = link;
  }
  if (const std::uint64_t bit = number_limit_ - 1 - number; bit < kBitCount)
    received_bits_ |= 1U << bit;
}

ReorderBuffer::Timing FrameReceiver::compute_timing(const CallState& call,
                                                    PeerTime submit_time) const {
  ReorderBuffer::Timing timing{.submit_time = clock_.to_local_time(submit_time)};
  timing.expiry_time =
      timing.submit_time + call.entry.options.deadline - clock_.get_deadline_margin();
  timing.hold_time = timing.expiry_time - kReleaseLead;
  return timing;
}

const CallState* FrameReceiver::insert_frame(const VoiceFrame& frame,
                                             const RealtimePayload& payload, PeerTime send_time,
                                             Duration link_lead, TimePoint now) {
  CallState* call = calls_.find_call(frame.call);
  if (call == nullptr) return nullptr;
  call->is_accepted = true;
  const ReorderBuffer::Timing timing = compute_timing(*call, send_time - frame.age);
  call->reorder_buffer.set_min_release_time(backlog_end_time_);
  const ReorderBuffer::Outcome outcome =
      call->reorder_buffer.insert_frame(frame, payload.has_full_sequences, timing, now);
  if (outcome == ReorderBuffer::Outcome::kBehind) return nullptr;

  call->receive_cadence.record_frame(outcome == ReorderBuffer::Outcome::kNext, now, frame.age);
  if (frame.ends_talkspurt) call->receive_cadence.end_talkspurt();
  const Duration slack = timing.expiry_time - (input_clock_.get_arrival_time(now) - frame.age);
  // The clock's margin and the playout's are both counted back from the deadline.
  const Duration playout_lead = std::max(
      call->reorder_buffer.get_playout_margin() - clock_.get_deadline_margin(), Duration{});
  // A copy on a faster standby can end at any time.
  min_slack_ = std::min(min_slack_, std::max(slack - link_lead - playout_lead,
                                             std::min<Duration>(slack, kMinTimelySlack)));
  is_late_ = slack < 1ms;
  // The speaker packs by the reported slack, which is outdated after a change of paths.
  if (!is_late_ && frame.age > Duration{} && slack - playout_lead < frame.age &&
      now >= packing_report_time_) {
    // The speaker ignores the slack while a link is congested.
    packing_report_time_ =
        now + (links_.get_downlink_status().is_congested ? kReceptionInterval
                                                         : kMinPackingReportInterval);
    feedback_time_ = now;
  }
  if (clock_.needs_round_trip(timing.expiry_time - now) || clock_.is_drift_critical(slack))
    check_time_ = now;
  if (now > timing.expiry_time && needs_check()) {
    if (rejected_frames_.size() == kMaxRejectedFrameCount)
      rejected_frames_.erase(rejected_frames_.begin());
    rejected_frames_.push_back({frame, Bytes(frame.payload.begin(), frame.payload.end()),
                                send_time - frame.age, now, payload.has_full_sequences});
  }
  feedback_time_ = std::min(feedback_time_, get_report_time(*call));
  return call;
}

void FrameReceiver::count_late_packets(TimePoint now) {
  late_packet_count_ = is_late_ ? std::min(late_packet_count_ + 1, 2 * kLatePacketCount + 1) : 0;
  if (late_packet_count_ == 0 || late_packet_count_ % kLatePacketCount != 0) return;
  const LinkSnapshot* link = links_.find_snapshot(frame_link_);
  if (link == nullptr || link->downlink.is_congested || !clock_.is_bounded()) return;
  // The speaker needs two reports.
  feedback_time_ = now;
  if (is_frame_relayed_) links_.record_late_frames(now);
}

void FrameReceiver::expect_next_packet(const CallState& call, const RealtimePayload& payload,
                                       TimePoint now) {
  const Cadence& cadence = call.receive_cadence;
  frame_time_ = now;
  state_ = cadence.is_in_talkspurt() ? State::kListening : State::kSilent;
  const std::size_t frame_count = payload.precedes_pair ? kMaxPackedFrameCount
                                  : is_frame_relayed_   ? payload.frames.size()
                                                        : 1;
  const Duration packing_delay = static_cast<int>(frame_count - 1) * cadence.get_interval();
  state_timeout_ = cadence.get_overdue_time(
      packing_delay + (is_frame_relayed_ ? kRelayedOverdueMargin : kDirectOverdueMargin));
}

void FrameReceiver::shorten_deadlines() {
  const TimePoint origin = clock_.to_local_time({}) - clock_.get_deadline_margin();
  const Duration decrease = std::exchange(expiry_origin_, origin) - origin;
  if (decrease <= kMaxIgnoredDecrease) return;
  for (CallState& call : calls_.get_calls()) call.reorder_buffer.shorten_deadline(decrease);
}

void FrameReceiver::retry_rejected_frames(TimePoint now) {
  for (RejectedFrame& rejected : std::exchange(rejected_frames_, {})) {
    CallState* call = calls_.find_call(rejected.frame.call);
    if (call == nullptr) continue;
    const ReorderBuffer::Timing timing = compute_timing(*call, rejected.submit_time);
    // A clock has stepped since the frame's arrival if that seems to precede its submission.
    if (timing.submit_time > rejected.arrival_time) continue;
    rejected.frame.payload = rejected.payload;
    call->reorder_buffer.retry_frame(rejected.frame, rejected.has_full_sequence, timing, now);
  }
}

void FrameReceiver::handle_payload(const IncomingPacket& packet, const RealtimePayload& payload,
                                   PeerTime send_time, std::optional<PathId> reverse_path,
                                   TimePoint now) {
  record_number(packet.content.packet_number, packet.link);
  shorten_deadlines();
  if (!payload.responses.empty()) retry_rejected_frames(now);
  if (payload.frames.empty()) {
    if (!payload.requests_feedback) return;
    // Every call then counts as unreported, even one that has never had a frame.
    for (CallState& call : calls_.get_calls()) call.report_time = kDistantPast - kReceptionInterval;
    return mark_feedback(reverse_path, now);
  }
  if (now - std::exchange(packet_time_, now) > kMinUncheckedGap &&
      !payload.frames.front().has_no_predecessor) {
    backlog_end_time_ = now + kBacklogDuration;
  }
  const CallState* newest_call = nullptr;
  const LinkSnapshot* link = links_.find_snapshot(packet.link);
  const Duration link_lead =
      packet.relay && link != nullptr
          ? std::max(links_.get_snapshots().front().base_delay - link->base_delay, Duration{})
          : Duration{};
  for (const VoiceFrame& frame : payload.frames) {
    if (const CallState* call = insert_frame(frame, payload, send_time, link_lead, now))
      newest_call = call;
  }
  if (newest_call != nullptr) {
    frame_link_ = packet.link;
    is_frame_relayed_ = packet.relay.has_value();
    expect_next_packet(*newest_call, payload, now);
    count_late_packets(now);
  }
  // No frame is delivered before a round trip, and the route of these frames is known to work.
  if (!clock_.is_bounded() && now >= clock_check_time_) {
    clock_check_time_ = now + kMinClockCheckInterval;
    if (const std::optional<PathId> path = paths_.find_return_path(packet, now))
      builder_.mark_field(DueField::kChallenge, *path, Priority::kVoice, now);
  }
  if (packet.source) {
    direct_path_ = reverse_path;
    feedback_time_ = std::min(feedback_time_, now + kMaxDirectFeedbackDelay);
  }
  if (arrivals_.size() >= (direct_path_ ? kDirectArrivalCount : 1))
    arrivals_.erase(arrivals_.begin());
  arrivals_.push_back({packet.content.packet_number, input_clock_.get_arrival_time(now)});
  if (payload.requests_feedback && !input_clock_.is_request_expired())
    mark_feedback(reverse_path, now);
}

TimePoint FrameReceiver::get_report_time(const CallState& call) const {
  const Cadence& cadence = call.receive_cadence;
  if (!cadence.is_in_talkspurt()) return cadence.get_frame_time();
  const bool saves_bytes =
      is_frame_relayed_ && (links_.is_crew_moving() || links_.get_downlink_status().is_congested);
  return std::max(call.report_time + (saves_bytes ? 2 : 1) * kReceptionInterval,
                  cadence.get_frame_time());
}

CallState* FrameReceiver::find_unreported_call() const {
  CallState* next = nullptr;
  for (CallState& call : calls_.get_calls()) {
    if (call.receive_cadence.get_frame_time() > call.report_time &&
        (next == nullptr || get_report_time(call) < get_report_time(*next)))
      next = &call;
  }
  return next;
}

void FrameReceiver::attach_feedback(RealtimePayload& payload, TimePoint now) {
  const std::uint64_t largest_number = number_limit_ - 1;
  Feedback& feedback = payload.feedback.emplace();
  feedback.largest_number = static_cast<std::uint16_t>(largest_number);
  feedback.missing_mask = ~received_bits_ >> 1 & ((1U << kFeedbackWindowSize) - 1);
  for (const auto& [number, time] : std::exchange(arrivals_, {})) {
    if (largest_number - number <= UINT8_MAX && now - time <= kMaxReportedAge)
      feedback.arrivals.push_back({static_cast<std::uint8_t>(largest_number - number), now - time});
  }
  feedback.deadline_margin = get_reported_margin(clock_);
  if (const Duration slack = std::exchange(min_slack_, Duration::max()); slack != Duration::max())
    feedback.packing_slack = std::clamp(slack, Duration{}, kMaxReportedAge);
  feedback.link_status = {links_.get_downlink_status(),
                          static_cast<LinkMask>(1U << to_underlying(largest_number_link_))};
  payload.is_urgent |= state_ == State::kOverdue;

  CallState* call = find_unreported_call();
  if (call != nullptr && now >= get_report_time(*call)) {
    feedback.reception = call->reorder_buffer.make_report(call->entry.number);
    call->report_time = now;
    call = find_unreported_call();
  }
  direct_path_.reset();
  feedback_time_ = call != nullptr ? get_report_time(*call) : kNever;
}

void FrameReceiver::mark_feedback(std::optional<PathId> path, TimePoint now) {
  feedback_time_ = kNever;
  if (!path) path = paths_.find_control_path(now);
  if (path) builder_.mark_field(DueField::kFeedback, *path, Priority::kVoice, now);
}

void FrameReceiver::report_overdue_frame(TimePoint now) {
  state_ = State::kOverdue;
  state_timeout_ = now + kMaxFailoverDuration;
  // Flow reports tell the speaker of a failed relay.
  if (is_frame_relayed_) return;
  if (links_.find_snapshot(frame_link_) != nullptr)
    links_.get_monitor(frame_link_).record_overdue_frame(now);
  mapping_time_ = now + kMappingCheckDelay;
  // Either end of the direct path may have failed, so the report leaves on its link and on another.
  // A relay reaches any link of the peer.
  const std::span<const PathSnapshot> paths = paths_.get_snapshots(now);
  const auto select_path = [&](bool is_on_frame_link) -> std::optional<PathId> {
    const PathSnapshot* best = nullptr;
    const auto get_rank = [](const PathSnapshot& path) {
      return std::pair(path.state >= PathState::kSuspect, path.kind != PathKind::kRelayed);
    };
    for (const PathSnapshot& path : paths) {
      const bool may_work = path.kind == PathKind::kRelayed || path.answer_time != kDistantPast;
      if (may_work && (path.link == frame_link_) == is_on_frame_link &&
          (best == nullptr || get_rank(path) < get_rank(*best)))
        best = &path;
    }
    return best == nullptr ? std::nullopt : std::optional(best->id);
  };
  for (const std::optional<PathId> path : {select_path(false), select_path(true)}) {
    if (path) mark_feedback(path, now);
  }
}

void FrameReceiver::advance(TimePoint now) {
  if (now >= backlog_end_time_) backlog_end_time_ = kDistantPast;
  for (CallState& call : calls_.get_calls()) {
    call.reorder_buffer.set_min_release_time(backlog_end_time_);
    if (call.reorder_buffer.release_frames(now) && !std::exchange(call.has_frame_event, true))
      events_.emplace_back(FrameReadyEvent{call.id});
  }
  if (input_clock_.get_time(now) >= state_timeout_) {
    if (state_ == State::kListening) {
      report_overdue_frame(now);
    } else {
      state_ = State::kSilent;
      state_timeout_ = kNever;
      // Most silences are unmarked ends of talkspurts, and a relay reports a failure by itself.
      const std::span<const LinkSnapshot> links = links_.get_snapshots();
      if (!is_frame_relayed_ || links.empty() || !links.front().uplink.is_contended)
        check_time_ = now;
    }
  }
  if (now >= mapping_time_) {
    mapping_time_ = kNever;
    if (state_ == State::kOverdue) links_.verify_mappings(now);
  }
  if (now >= feedback_time_) mark_feedback(find_feedback_path(now), now);
}

std::optional<PathId> FrameReceiver::find_feedback_path(TimePoint now) const {
  const std::span<const LinkSnapshot> links = links_.get_snapshots();
  // The preferred link may have failed, and the link of the last frame has not.
  if (is_frame_relayed_ && !links.empty() &&
      links_.get_monitor(links.front().id).get_health().has_timeout())
    return paths_.find_reply_path(frame_link_, now);
  return direct_path_;
}

TimePoint FrameReceiver::get_next_timeout() const {
  TimePoint timeout = std::min({state_timeout_, feedback_time_, mapping_time_});
  if (backlog_end_time_ != kDistantPast) return std::min(timeout, backlog_end_time_);
  for (const CallState& call : calls_.get_calls())
    timeout = std::min(timeout, call.reorder_buffer.get_next_timeout());
  return timeout;
}

}  // namespace roamlink::call_core
