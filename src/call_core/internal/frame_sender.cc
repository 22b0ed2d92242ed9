#include "call_core/internal/frame_sender.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "link/link_allocator.h"

namespace roamlink::call_core {
namespace {

// The stream whose frame size defines the share.
constexpr std::size_t kTypicalMinFrameSize = 20;
constexpr std::size_t kTypicalMaxFrameSize = 80;
// Frames that arrive with no more slack are late after a small change of the clocks' offset.
constexpr Duration kMarginalSlack = 8ms;
// A few packets of a file or of checks cause a shorter queue, which packing does not remove.
constexpr Duration kMinQueueDelay = 10ms;
constexpr Duration kQueueMemory = 5s;
// Frames do not move between direct paths for their delay alone more often than this.
constexpr Duration kMinMoveInterval = 60s;
// A link restarts its level only once another has failed for 300 ms. Until then, frames that have
// moved to it keep to this level.
constexpr Duration kFailoverDuration = 400ms;
constexpr float kMaxFailoverLevel = 0.1F;
// Hop headers announce the next packet in these units. The cadence is measured to about a tenth.
constexpr Duration kIntervalUnit = 20ms;
constexpr Duration kCadenceTolerance = kIntervalUnit / 10;
// `deadline_unreachable` is raised when this many consecutive frames were too slow for every path.
constexpr std::uint32_t kInfeasibleFrameLimit = 25;
// Or when the peer's margin made this many late. A margin that a round trip corrects lasts less.
constexpr std::uint32_t kRejectedFrameLimit = 100;
// The suggested deadline leaves one frame interval beyond what the path needs.
constexpr Duration kSuggestedDeadlineMargin = 20ms;

std::size_t get_frame_size(std::uint32_t bitrate, Duration frame_interval) {
  return static_cast<std::size_t>(std::lround(bitrate / 8.0 * to_seconds(frame_interval)));
}

Duration get_announced_interval(std::uint8_t frame_count, Duration frame_interval) {
  if (frame_count == 0) return {};
  return (1 + (frame_count * frame_interval - kCadenceTolerance) / kIntervalUnit) * kIntervalUnit;
}

}  // namespace

FrameSender::FrameSender(const CoreContext& context, const Channel::Sessions& sessions,
                         LinkTable& links, PathSet& paths, PacketBuilder& builder)
    : tuning_(context.tuning),
      sessions_(sessions),
      links_(links),
      paths_(paths),
      builder_(builder) {}

FrameSender::Stream& FrameSender::get_stream(CallId call) {
  const auto stream = std::ranges::find(streams_, call, &Stream::call);
  if (stream != streams_.end()) return *stream;
  std::erase_if(streams_, [this](const Stream& other) {
    return sessions_.calls.find_call(other.call) == nullptr;
  });
  return streams_.emplace_back(Stream{.call = call});
}

std::optional<PathSnapshot> FrameSender::find_primary(TimePoint now) const {
  std::optional<PathSnapshot> primary =
      plan_.primary ? paths_.find_snapshot(*plan_.primary, now) : std::nullopt;
  if (primary && now < failover_end_time_)
    primary->level = std::min(primary->level, kMaxFailoverLevel);
  return primary;
}

bool FrameSender::admit_frame(CallState& call, CallRate::Context context, TimePoint now) {
  const std::optional<PathSnapshot> primary = find_primary(now);
  call.rate.report_bitrate(context, get_share(primary, now));
  Stream& stream = get_stream(call.id);
  float level = 0;
  bool tolerates_queue = false;
  if (primary && tuning_.refuses_talkspurts) {
    const Conditions conditions{primary->link, primary->remote_link,
                                links_.get_monitor(primary->link).get_move_time(),
                                paths_.get_peer_candidates().version, context.options.deadline};
    if (std::exchange(stream.conditions, conditions) != conditions) stream.admission.end_refusal();
    // Where few devices share the queue, a call yields only if its own frames would be late.
    tolerates_queue =
        (primary->kind == PathKind::kLocal || !links_.is_in_crew()) &&
        context.options.priority != CallPriority::kLow &&
        primary->base_delay + primary->queue_delay + expected_margin_ <= context.options.deadline;
    level = primary->level;
  }
  const CallPriority priority =
      tolerates_queue ? CallPriority::kEmergency : context.options.priority;
  const bool is_admitted = stream.admission.admit_frame(level, priority, context.random, now);
  if (is_admitted || stream.admission.has_new_refusal()) call.rate.end_refusal();
  return is_admitted;
}

float FrameSender::get_share(TimePoint now) const { return get_share(find_primary(now), now); }

float FrameSender::get_share(const std::optional<PathSnapshot>& primary, TimePoint now) const {
  if (!primary) return kMinimumBitrateShare;
  StreamNeeds needs = get_connection_needs(now);
  needs.min_frame_size = kTypicalMinFrameSize;
  needs.max_frame_size = kTypicalMaxFrameSize;
  const std::size_t size = select_encoding(*primary, needs, tuning_).target_frame_size;
  const float position = static_cast<float>(size - kTypicalMinFrameSize) /
                         (kTypicalMaxFrameSize - kTypicalMinFrameSize);
  return std::lerp(kMinimumBitrateShare, kMaximumBitrateShare, position);
}

StreamNeeds FrameSender::get_connection_needs(TimePoint now) const {
  StreamNeeds needs{.deadline = kMaxFrameDeadline};
  for (const CallState& call : sessions_.calls.get_calls()) {
    needs.deadline = std::min(needs.deadline, call.entry.options.deadline);
    needs.is_emergency |= call.entry.options.priority == CallPriority::kEmergency;
    needs.has_low_priority |= call.entry.options.priority == CallPriority::kLow;
    needs.has_many_listeners |= call.member && call.member->has_many_listeners();
  }
  needs.has_failed_over = now < failover_end_time_;
  needs.has_met_queue = now - queue_time_ < kQueueMemory;
  needs.is_in_crew = links_.is_in_crew();
  needs.has_moved = now - move_time_ < kMinMoveInterval;
  needs.has_late_frames = has_late_frames(now);
  needs.deadline -= expected_margin_;
  needs.prefers_fan_out = sessions_.calls.prefers_fan_out(now);
  needs.reported_slack = reported_slack_;
  return needs;
}

StreamNeeds FrameSender::get_call_needs(const CallState& call, std::size_t frame_size,
                                        TimePoint now) const {
  const CallOptions& options = call.entry.options;
  const Duration interval = std::max<Duration>(call.send_cadence.get_interval(), 1ms);
  const bool is_elastic = options.min_bitrate < options.max_bitrate;
  return {.deadline = options.deadline - expected_margin_,
          .frame_interval = interval,
          .min_frame_size = is_elastic ? get_frame_size(options.min_bitrate, interval) : frame_size,
          .max_frame_size = is_elastic ? get_frame_size(options.max_bitrate, interval) : frame_size,
          .reported_slack = reported_slack_,
          .previous_slack = previous_slack_,
          .is_emergency = options.priority == CallPriority::kEmergency,
          .is_in_crew = links_.is_in_crew(),
          .has_met_queue = now - queue_time_ < kQueueMemory,
          .prefers_fan_out = call.member && call.member->prefers_fan_out,
          .has_many_listeners = call.member && call.member->has_many_listeners(),
          .sequence_offset = call.member ? call.member->sequence_offset : 0};
}

Duration FrameSender::get_least_base_delay(TimePoint now) const {
  const std::optional<PathSnapshot> primary = find_primary(now);
  Duration delay = primary ? primary->base_delay : kMaxFrameDeadline;
  for (const PathId id : plan_.copies) {
    if (const std::optional<PathSnapshot> copy = paths_.find_snapshot(id, now))
      delay = std::min(delay, copy->base_delay);
  }
  return delay;
}

void FrameSender::handle_feedback(const RealtimePayload& payload, TimePoint now) {
  const Feedback& feedback = *payload.feedback;
  reported_margin_ = feedback.deadline_margin;
  if (feedback.packing_slack) {
    // One report may be of one delayed packet.
    if (reported_slack_ && std::max(*feedback.packing_slack, *reported_slack_) <= kMarginalSlack) {
      const std::optional<PathSnapshot> primary = find_primary(now);
      if (primary && !primary->is_congested) late_time_ = now;
    }
    previous_slack_ = std::exchange(reported_slack_, feedback.packing_slack);
    reported_base_delay_ = get_least_base_delay(now);
  }
  if (!feedback.reception) return;
  if (CallState* call = sessions_.calls.find_call(feedback.reception->call)) {
    call->stats.peer_on_time_frame_count +=
        call->rate.handle_report(call->id, *feedback.reception, sessions_.events, now);
  }
}

void FrameSender::send_frames(bool ignores_packing, TimePoint now) {
  send_time_ = kNever;
  if (sessions_.frames.get_frames().empty()) return;
  sessions_.frames.drop_expired_frames(sessions_.calls, now);
  if (std::ranges::all_of(sessions_.frames.get_frames(), &PendingFrame::is_scheduled)) return;
  if (const std::optional<PathSnapshot> primary = find_primary(now)) {
    for (CallState& call : sessions_.calls.get_calls())
      send_call_frames(call, *primary, ignores_packing, now);
  }
  for (PendingFrame& frame : sessions_.frames.get_frames()) frame.is_new = false;
}

void FrameSender::handle_new_primary(std::optional<PathId> previous, TimePoint now) {
  paths_.set_primary(plan_.primary);
  if (!previous || !plan_.primary || sessions_.frames.get_frames().empty()) return;
  const std::optional<PathSnapshot> path = paths_.find_snapshot(*previous, now);
  const std::optional<PathSnapshot> next = paths_.find_snapshot(*plan_.primary, now);
  if (plan_.needs_retransmission && path && next && next->link != path->link &&
      next->kind != PathKind::kLocal)
    failover_end_time_ = now + kFailoverDuration;
  if (plan_.needs_retransmission) move_time_ = now;
  if (path && path->kind == PathKind::kRelayed) return;
  move_time_ = now;
  const bool has_shortage = path && path->has_shortage;
  if (plan_.needs_retransmission || has_shortage)
    paths_.restart_level(*plan_.primary, has_shortage, now);
}

void FrameSender::update_plan(Duration peer_margin, TimePoint now) {
  expected_margin_ = peer_margin;
  const std::optional<PathId> previous = plan_.primary;
  plan_ = select_paths(paths_.get_snapshots(now), links_.get_snapshots(), get_connection_needs(now),
                       plan_, tuning_);
  if (plan_.primary != previous) handle_new_primary(previous, now);
  if (!plan_.needs_retransmission || sessions_.frames.get_frames().empty()) return;

  // All devices of a failed network do this at once, so each link takes one burst at most.
  absl::InlinedVector<LinkId, 3> used_links;
  const auto retransmit = [&](PathId id) {
    const std::optional<PathSnapshot> path = paths_.find_snapshot(id, now);
    if (!path || path->state >= PathState::kSuspect ||
        std::ranges::count(used_links, path->link) > 0)
      return;
    used_links.push_back(path->link);
    builder_.retransmit_frames(id, predict_min_delay(*path) + expected_margin_, now);
  };
  retransmit(*plan_.primary);
  std::ranges::for_each(plan_.copies, retransmit);
  // On a path that has just carried frames, their report is the answer.
  for (const PathId id : plan_.probes) {
    if (paths_.needs_report(id, /*is_primary=*/true, now)) builder_.mark_probe(id, now);
  }
}

PathSnapshot FrameSender::include_copy_delay(PathSnapshot primary, TimePoint now) const {
  if (primary.kind != PathKind::kDirect || primary.has_shortage || plan_.copies.empty())
    return primary;
  if (const std::optional<PathSnapshot> copy = paths_.find_snapshot(plan_.copies.front(), now))
    primary.base_delay = std::max(primary.base_delay, copy->base_delay);
  return primary;
}

void FrameSender::send_call_frames(CallState& call, const PathSnapshot& primary,
                                   bool ignores_packing, TimePoint now) {
  FrameList waiting;
  for (const PendingFrame& frame : sessions_.frames.get_frames()) {
    if (frame.call != call.id || frame.is_scheduled) continue;
    if (frame.is_new) check_deadline(call, frame, primary);
    waiting.push_back(&frame);
  }
  if (waiting.empty()) return;
  if (primary.queue_delay > kMinQueueDelay) queue_time_ = now;
  StreamNeeds needs = get_call_needs(call, waiting.back()->payload.size(), now);
  // The report may be of a faster path, as that of a copy.
  if (needs.reported_slack)
    *needs.reported_slack -= std::max(primary.base_delay - reported_base_delay_, Duration{});
  needs.has_thin_link =
      needs.prefers_fan_out && links_.get_group_sender().get_router(primary.link).is_link_thin();
  const Encoding encoding = select_encoding(include_copy_delay(primary, now), needs, tuning_);
  PacketHistory& history = get_stream(call.id).history;
  // A talkspurt's first frame does not wait, unless single frames would start it with a queue.
  if (now - history.send_time > kMaxRequestInterval)
    history.announced_frame_count = needs.has_many_listeners ? encoding.frames_per_packet : 1;
  if (ignores_packing) history.announced_frame_count = 1;
  // No estimate drops frames on a path whose last ones the listener has found timely.
  PathSnapshot measured = primary;
  if (needs.reported_slack > Duration{})
    measured.base_delay = std::min(primary.base_delay, needs.deadline - *needs.reported_slack);
  const FramePlan plan = schedule_frame(waiting, measured, needs, encoding, history, now);
  if (plan.action == FramePlan::Action::kWait) {
    send_time_ = std::min(send_time_, plan.send_time);
    return;
  }
  if (plan.action == FramePlan::Action::kSend) {
    send_packet(call, std::span(waiting).subspan(plan.expired_frame_count),
                encoding.repeated_frame_count,
                get_announced_interval(plan.next_frame_count, needs.frame_interval), now);
    history = {now, std::max<std::uint8_t>(plan.next_frame_count, 1)};
  }
  // The queue counts those that were not sent when they expire.
  for (PendingFrame& frame : sessions_.frames.get_frames())
    frame.is_scheduled |= frame.call == call.id;
}

void FrameSender::send_packet(CallState& call, std::span<const PendingFrame* const> frames,
                              std::size_t repeated_count, Duration next_interval, TimePoint now) {
  const std::uint64_t first_sequence = frames.front()->sequence;
  FrameList packet;
  bool has_predecessor = false;
  for (PendingFrame& frame : sessions_.frames.get_frames()) {
    if (frame.call != call.id) continue;
    if (frame.sequence >= first_sequence) {
      frame.has_no_predecessor = !has_predecessor;
      frame.is_sent = true;
    }
    has_predecessor |= frame.is_sent;
    if (frame.sequence + repeated_count < first_sequence) continue;
    // A refusal leaves a gap in the sequence numbers, and a packet's frames are consecutive.
    if (!packet.empty() && packet.back()->sequence + 1 != frame.sequence) packet.clear();
    packet.push_back(&frame);
  }
  call.rate.record_sent_frame(frames.back()->sequence, call.entry.options.deadline, now);
  const std::size_t new_count = std::min(frames.size(), packet.size());
  call.stats.redundant_copy_count += (1 + plan_.copies.size()) * packet.size() - new_count;
  builder_.queue_frames({.frames = packet,
                         .call = call,
                         .next_interval = next_interval,
                         .repeated_count = packet.size() - new_count},
                        *plan_.primary, plan_.copies, now);
}

void FrameSender::check_deadline(CallState& call, const PendingFrame& frame,
                                 const PathSnapshot& primary) {
  if (primary.state != PathState::kUsable && primary.state != PathState::kValidating) return;
  const Duration time_left = frame.deadline - frame.enqueue_time - primary.base_delay;
  call.infeasible_frame_count = time_left < expected_margin_ ? call.infeasible_frame_count + 1 : 0;
  const bool is_rejected = call.infeasible_frame_count == 0 && time_left < reported_margin_;
  call.rejected_frame_count = is_rejected ? call.rejected_frame_count + 1 : 0;
  if (call.infeasible_frame_count != kInfeasibleFrameLimit &&
      call.rejected_frame_count != kRejectedFrameLimit) {
    return;
  }
  const Duration required_deadline =
      frame.enqueue_time - frame.submit_time + primary.base_delay + primary.queue_delay +
      2 * primary.jitter + std::max(expected_margin_, reported_margin_) + kSuggestedDeadlineMargin;
  sessions_.events.emplace_back(DeadlineUnreachableEvent{
      call.id, std::chrono::ceil<std::chrono::milliseconds>(required_deadline)});
}

}  // namespace roamlink::call_core
