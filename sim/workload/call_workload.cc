#include "sim/workload/call_workload.h"

#include <absl/strings/numbers.h>

#include "sim/workload/frame_checker.h"
#include "sim/workload/voice_source.h"

namespace roamlink::sim {
namespace {

constexpr Duration kRedialDelay = 1s;
/// The caller of a new call keeps talking until this long after the call has connected.
constexpr Duration kMinTalkAfterConnect = 1s;

bool is_caller(Index stream) { return stream % 2 == 0; }

}  // namespace

CallWorkload::CallWorkload(ApplicationContext& context) : context_(context) {
  const World& world = context.world;
  ends_.reserve(context.get_phone().calls.size());
  for (const Index call : context.get_phone().calls) {
    if (world.calls[call].channel != kNoIndex) continue;
    const Index stream = 2 * call + (world.calls[call].source == context.phone ? 0 : 1);
    ends_.push_back({.stream = stream,
                     .peer = world.get_receiver(stream),
                     .schedule = TalkSchedule(world, stream)});
  }
}

void CallWorkload::start(RunTime now) {
  end_indexes_.clear();
  for (CallEnd& end : ends_) {
    const Call& call = context_.world.calls[end.stream / 2];
    end.call.reset();
    if (call.end <= now) continue;
    if (is_caller(end.stream)) {
      schedule_action(end, ActionKind::kOpenCall, call.start);
      schedule_action(end, ActionKind::kEndCall, call.end);
    }
    schedule_action(end, ActionKind::kSubmitFrame, end.schedule.get_frame_time());
  }
}

void CallWorkload::run_action(const Action& action, const Instant& now) {
  CallEnd& end = ends_[action.index];
  if (action.kind == ActionKind::kOpenCall) open_call(end, now);
  if (action.kind == ActionKind::kEndCall) close_call(end, now);
  if (action.kind == ActionKind::kSubmitFrame) submit_frame(end, now);
  if (action.kind == ActionKind::kResumeReading) receive_frames(end, now);
}

void CallWorkload::record_arrival(const Datagram& datagram, RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  if (std::exchange(is_batch_complete_, false)) batch_paths_.clear();
  batch_paths_.emplace_back(
      origin.phone, FramePath{origin.path_end.link, datagram.target_end.link, origin.path_kind,
                              origin.family, datagram.destination.get_family()});
  // A relay's retransmission is late by its own choice, which excuses no loss.
  const Duration delay =
      now - origin.send_time - origin.relay_delivery.value_or(RelayDelivery{}).wait_time;
  if (delay > context_.world.scenario.voice.deadline - kSlowArrivalSlack) {
    context_.record.phones[context_.phone].slow_arrivals.push_back(
        {origin.send_time, origin.phone, delay});
  }
}

const FramePath* CallWorkload::find_arrival_path(Index sender) const {
  const auto entry = std::ranges::find(batch_paths_, sender, &std::pair<Index, FramePath>::first);
  return entry == batch_paths_.end() ? nullptr : &entry->second;
}

void CallWorkload::handle_event(const IncomingCallEvent& event, const Instant& now) {
  Index call = 0;
  const bool has_label = absl::SimpleAtoi(event.options.label, &call);
  const auto end = std::ranges::lower_bound(ends_, 2 * call + 1, {}, &CallEnd::stream);
  if (!has_label || end == ends_.end() || end->stream != 2 * call + 1 ||
      context_.world.phones[end->peer].name != event.peer) {
    context_.add_violation(
        Check::kWrongReceiver, now.time, kNoIndex,
        fmt::format("unexpected call \"{}\" from {}", event.options.label, event.peer));
    return;
  }
  close_call(*end, now);
  attach_call(*end, event.call, now.time);
  mark_connected(*end, now.time);
}

void CallWorkload::handle_event(const CallConnectedEvent& event, const Instant& now) {
  if (CallEnd* end = find_end(event.call)) mark_connected(*end, now.time);
}

void CallWorkload::handle_event(const FrameReadyEvent& event, const Instant& now) {
  if (CallEnd* end = find_end(event.call)) receive_frames(*end, now);
}

void CallWorkload::handle_event(const CallClosedEvent& event, const Instant& now) {
  CallEnd* end = find_end(event.call);
  if (end == nullptr) return;
  context_.add_trace(end->peer, now.time, "call closed: {}", to_string(event.reason));
  context_.record.call_ends[end->stream].closures.push_back(
      {now.time, event.reason, end->connect_time});
  end_indexes_.erase(event.call);
  end->call.reset();
  if (is_caller(end->stream)) schedule_action(*end, ActionKind::kOpenCall, now.time + kRedialDelay);
}

void CallWorkload::handle_event(const TargetBitrateEvent& event, const Instant& now) {
  if (const CallEnd* end = find_end(event.call)) {
    context_.add_trace(end->peer, now.time, "target bitrate {} bit/s", event.bitrate);
  }
}

void CallWorkload::handle_event(const TalkspurtRefusedEvent& event, const Instant& now) {
  const CallEnd* end = find_end(event.call);
  if (end == nullptr) return;
  context_.add_trace(end->peer, now.time, "talkspurt refused");
  context_.record.call_ends[end->stream].refusal_times.push_back(now.time);
}

void CallWorkload::trace_call_event(CallId call, RunTime now, std::string_view text) {
  if (const CallEnd* end = find_end(call)) context_.add_trace(end->peer, now, "{}", text);
}

CallWorkload::CallEnd* CallWorkload::find_end(CallId call) {
  const auto entry = end_indexes_.find(call);
  return entry == end_indexes_.end() ? nullptr : &ends_[entry->second];
}

void CallWorkload::attach_call(CallEnd& end, CallId call, RunTime now) {
  end.call = call;
  end.connect_time = kEndOfTime;
  end_indexes_[call] = static_cast<Index>(&end - ends_.data());
  RunTime& first_open_time = context_.record.call_ends[end.stream].first_open_time;
  first_open_time = std::min(first_open_time, now);
}

void CallWorkload::mark_connected(CallEnd& end, RunTime now) {
  if (end.connect_time != kEndOfTime) return;
  end.connect_time = now;
  context_.record.call_ends[end.stream].connect_times.push_back(now);
  context_.add_trace(end.peer, now, "call connected");
}

void CallWorkload::open_call(CallEnd& end, const Instant& now) {
  if (end.call || now.time >= context_.world.calls[end.stream / 2].end) return;
  const CallOptions options = make_call_options(context_.world, end.stream / 2);
  const Result<CallId> call =
      context_.endpoint->open_call(context_.world.phones[end.peer].name, options, now.local);
  context_.add_trace(end.peer, now.time, "open_call {}", call ? "" : call.error().message);
  if (call) {
    attach_call(end, *call, now.time);
  } else {
    schedule_action(end, ActionKind::kOpenCall, now.time + kRedialDelay);
  }
}

void CallWorkload::close_call(CallEnd& end, const Instant& now) {
  if (!end.call) return;
  context_.endpoint->close_call(*end.call, now.local);
  end_indexes_.erase(*end.call);
  end.call.reset();
}

void CallWorkload::submit_frame(CallEnd& end, const Instant& now) {
  const Call& call = context_.world.calls[end.stream / 2];
  if (now.time >= call.end) return;
  // Frames that were due while the phone was suspended or off are never captured.
  while (end.schedule.get_frame_time() + kFrameInterval <= now.time) end.schedule.advance_frame();

  if (end.schedule.get_frame_time() <= now.time) {
    const CallEndRecord& record = context_.record.call_ends[end.stream];
    if (call.is_new_call && is_caller(end.stream) && record.connect_times.empty()) {
      end.schedule.extend_talkspurt(now.time + kMinTalkAfterConnect);
    }
    if (end.call) send_frame(end, now);
    end.schedule.advance_frame();
  }
  schedule_action(end, ActionKind::kSubmitFrame, end.schedule.get_frame_time());
}

void CallWorkload::send_frame(const CallEnd& end, const Instant& now) {
  submit_stamped_frame(context_, *end.call, {&end.stream, 1}, end.schedule.is_last_of_talkspurt(),
                       now);
}

void CallWorkload::receive_frames(CallEnd& end, const Instant& now) {
  if (!end.call) return;
  if (const std::optional<RunTime> resume_time = find_reader_stall_end(context_, now.time))
    return schedule_action(end, ActionKind::kResumeReading, *resume_time);
  while (const auto frame = context_.endpoint->receive_frame(*end.call, now.local))
    record_frame(context_, end.stream ^ 1U, *frame, find_arrival_path(end.peer), now.time);
}

void CallWorkload::schedule_action(const CallEnd& end, ActionKind kind, RunTime time) {
  if (time < kEndOfTime)
    context_.actions.push({time, kind, static_cast<Index>(&end - ends_.data())});
}

}  // namespace roamlink::sim
