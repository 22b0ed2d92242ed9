#include "voice/frame_receiver.h"

#include <algorithm>
#include <array>

namespace roamlink {
namespace {

// Frames are answered within this time even if the packet that requested feedback was lost.
constexpr Duration kMaxFeedbackDelay = 115ms;
constexpr Duration kReceptionInterval = 1s;
// Feedback must not let packets slide out of its window.
constexpr std::uint32_t kMaxUnreportedCount = kFeedbackWindowSize / 2;
// A held frame is released one frame interval before it expires, which is when its predecessor
// does.
constexpr Duration kReleaseLead = 20ms;
// When each report is sent, after the next frame is overdue. The second follows a loss burst, and
// the third concludes that the paths have failed.
constexpr std::array<Duration, 3> kReportMargins{4ms, 48ms, 90ms};
// For this long after frames have resumed by themselves, jitter or loss explains a first report.
constexpr Duration kRetractionMemory = 3s;
// A copy that arrives behind frames that were sent this much later has waited in a queue.
constexpr Duration kMaxCopyLag = 60ms;
// The jitter of a few round trips biases the clock offset by up to this much, and more reduce that.
constexpr Duration kMaxNearMiss = 4ms;
// The second report covers the active path and every pair of two links at each end.
constexpr std::size_t kMaxReportCopyCount = 5;
// Requested feedback leaves this long before the sender stops allowing for its wait.
constexpr Duration kFeedbackTimerMargin = 2ms;
// A deadline margin that exceeds the usual one by less is not worth its bytes in the feedback.
constexpr Duration kMinReportedMarginExcess = 3ms;

}  // namespace

bool FrameReceiver::insert_frame(const VoiceFrame& frame, const RealtimePayload& payload,
                                 PeerTime send_time, const Arrival& arrival, TimePoint now) {
  CallState* call = calls_.find_call(frame.call);
  if (call == nullptr) return false;
  call->is_accepted = true;
  const PeerClock& clock = paths_.get_clock();
  const TimePoint submit_time = clock.to_local_time(send_time - frame.age);
  const TimePoint expiry_time =
      submit_time + call->entry.options.deadline - clock.get_deadline_margin();

  const ReorderBuffer::Outcome outcome = call->reorder_buffer.insert_frame(
      frame, payload.has_full_sequences, {submit_time, expiry_time, expiry_time - kReleaseLead},
      now);
  if (now - call->report_time >= kReceptionInterval || frame.ends_talkspurt) add_report(*call, now);
  if (outcome == ReorderBuffer::Outcome::kBehind) return false;

  call->receive_cadence.record_frame(outcome == ReorderBuffer::Outcome::kNext, now, frame.age,
                                     payload.precedes_pair);
  const TimePoint arrival_time = paths_.get_input_clock().get_arrival_time(now);
  // A frame that is late without any wait is no reason against pairs, which shorten its queue.
  const Duration slack = expiry_time - (arrival_time - frame.age);
  if (slack >= Duration{} && slack < call->receive_cadence.get_interval())
    arrivals_.record_lack_of_pair_slack();
  if (arrival_time > expiry_time && clock.is_bounded()) paths_.record_late_frame(arrival.link, now);
  if (frame.ends_talkspurt) call->receive_cadence.end_talkspurt();
  Path* const active = paths_.get_selector().get_active();
  const bool is_near_miss = now > expiry_time && now - expiry_time < kMaxNearMiss &&
                            frame.age < 1ms && active != nullptr &&
                            now >= active->get_spare_time() &&
                            active->estimate.get_jitter() < kMaxNearMiss;
  if (active != nullptr && (is_near_miss || clock.needs_round_trip(expiry_time - now)))
    paths_.request_check(*active, now);
  return true;
}

void FrameReceiver::add_report(CallState& call, TimePoint now) {
  call.report_time = now;
  arrivals_.add_reception(call.reorder_buffer.make_report(call.entry.number));
}

void FrameReceiver::end_talkspurts() {
  for (CallState& call : calls_.get_calls()) call.receive_cadence.end_talkspurt();
  report_count_ = 0;
}

void FrameReceiver::handle_payload(const RealtimePayload& payload, const Arrival& arrival,
                                   PeerTime send_time, RealtimePayload& reply, TimePoint now) {
  if (payload.ends_talkspurt && send_time >= frame_send_time_) {
    // The last report may have covered only the losses before this talkspurt.
    for (CallState& call : calls_.get_calls()) {
      if (call.receive_cadence.get_frame_time() > call.report_time) add_report(call, now);
    }
    end_talkspurts();
    // No later frame will request feedback, and the sender's lease lapses without it.
    if (arrivals_.get_unreported_count() > 0 || arrivals_.get_reception_count() > 0)
      reply.feedback = arrivals_.make_feedback(now);
  }
  if (payload.frames.empty()) return;
  const PeerClock& clock = paths_.get_clock();
  const Duration margin = std::min<Duration>(clock.get_deadline_margin(), kMaxFrameDeadline);
  arrivals_.set_deadline_margin(margin > clock.get_peer_margin() + kMinReportedMarginExcess
                                    ? std::chrono::ceil<std::chrono::milliseconds>(margin)
                                    : Duration{});
  bool has_newest_frame = false;
  for (const VoiceFrame& frame : payload.frames) {
    has_newest_frame |= insert_frame(frame, payload, send_time, arrival, now);
  }
  // The sender took the report for a failure, and must learn soon that frames arrive again.
  const bool retracts_report = has_newest_frame && report_count_ > 0;
  if (retracts_report) retraction_time_ = now;
  if (has_newest_frame) {
    frame_arrival_ = arrival;
    frame_send_time_ = send_time;
    interruption_time_ = kDistantPast;
    report_count_ = 0;
  }
  const bool is_requested = payload.requests_feedback || retracts_report;
  Duration piggyback_delay{};
  for (const CallState& call : calls_.get_calls()) {
    piggyback_delay =
        std::max(piggyback_delay,
                 get_piggyback_delay(call.send_cadence.is_in_talkspurt(), call.sends_pairs));
  }
  if ((is_requested && (payload.is_urgent || piggyback_delay == Duration{})) ||
      arrivals_.get_unreported_count() >= kMaxUnreportedCount) {
    // The reply to a delayed copy would take the reports of the timely route through its queue.
    const bool has_other_links =
        arrival.link != frame_arrival_.link || arrival.sender_link != frame_arrival_.sender_link;
    if (has_other_links && frame_send_time_.since_origin - send_time.since_origin > kMaxCopyLag &&
        arrivals_.get_unreported_count() > 1)
      send_feedback(now);
    reply.feedback = arrivals_.make_feedback(now);
    return;
  }
  const TimePoint due_time =
      now + (is_requested ? piggyback_delay - kFeedbackTimerMargin : kMaxFeedbackDelay);
  feedback_time_ =
      arrivals_.get_unreported_count() == 1 ? due_time : std::min(feedback_time_, due_time);
}

TimePoint FrameReceiver::get_report_time() const {
  TimePoint report_time = kNever;
  for (const CallState& call : calls_.get_calls()) {
    report_time = std::min(report_time,
                           call.receive_cadence.get_overdue_time(kReportMargins.at(report_count_)));
  }
  return report_time;
}

PathSelector::Paths FrameReceiver::select_report_paths(TimePoint now) const {
  const PathSelector& selector = paths_.get_selector();
  const auto count_shared_links = [this](const Path* path) {
    return (path->local->get_id() == frame_arrival_.link ? 1 : 0) +
           (path->remote->link == frame_arrival_.sender_link ? 1 : 0);
  };
  PathSelector::Paths paths = selector.get_fallback_paths(now);
  Path* const active = selector.get_active();
  // On a local path, a burst of loss is far likelier than a failure, so it spares a crewmate's
  // uplink.
  if (report_count_ == 1 && active != nullptr && active->estimate.is_local()) {
    const auto unused = std::ranges::remove_if(paths, &Path::uses_neighbor);
    paths.erase(unused.begin(), unused.end());
  }
  if (active != nullptr) paths.insert(paths.begin(), active);
  // The first report takes the path that is most independent of the frames' route.
  if (report_count_ == 1) std::ranges::stable_sort(paths, {}, count_shared_links);
  const std::size_t copy_count =
      active != nullptr && active->limits_voice(now) ? 2 : kMaxReportCopyCount;
  paths.resize(std::min(paths.size(), report_count_ == 1 ? 1 : copy_count));
  return paths;
}

void FrameReceiver::report_overdue_frame(TimePoint now) {
  const PathSelector& selector = paths_.get_selector();
  if (++report_count_ == kReportMargins.size()) {
    end_talkspurts();
    interruption_time_ = now;
    if (Path* active = selector.get_active()) paths_.record_timeout(*active, now, now);
    return;
  }
  paths_.probe_spare_links(now);
  // This device's own link may have failed, or its NAT may have changed its mappings.
  if (report_count_ == 1 && now - retraction_time_ > kRetractionMemory)
    paths_.poll_link(frame_arrival_.link, now);
  if (report_count_ == 2) {
    paths_.probe_link(frame_arrival_.link, now);
    if (!selector.get_standbys().empty())
      paths_.probe_link(selector.get_standbys().front()->local->get_id(), now);
  }
  for (Path* path : select_report_paths(now)) {
    if (paths_.get_sender().reserve_control(*path->local, ControlClass::kUrgent, now) > now)
      continue;
    RealtimePayload payload{.is_urgent = true, .feedback = arrivals_.make_feedback(now)};
    paths_.get_sender().send_realtime(*path, payload, now);
  }
}

bool FrameReceiver::advance(TimePoint now) {
  for (CallState& call : calls_.get_calls()) {
    if (call.reorder_buffer.release_frames(now) && !std::exchange(call.has_frame_event, true)) {
      events_.emplace_back(FrameReadyEvent{call.id});
    }
  }
  const bool is_overdue = paths_.get_input_clock().get_time(now) >= get_report_time();
  if (is_overdue) report_overdue_frame(now);
  if (arrivals_.get_unreported_count() > 0 && now >= feedback_time_) send_feedback(now);
  // Regular feedback is too rare for the reports of several calls.
  if (arrivals_.get_reception_count() > 1) {
    while (arrivals_.get_reception_count() > 0) send_feedback(now);
  }
  return is_overdue;
}

void FrameReceiver::send_feedback(TimePoint now) {
  RealtimePayload payload{.feedback = arrivals_.make_feedback(now)};
  paths_.send_return(frame_arrival_, payload, now);
}

TimePoint FrameReceiver::get_next_timeout() const {
  TimePoint timeout = get_report_time();
  if (arrivals_.get_unreported_count() > 0) timeout = std::min(timeout, feedback_time_);
  for (const CallState& call : calls_.get_calls()) {
    timeout = std::min(timeout, call.reorder_buffer.get_next_timeout());
  }
  return timeout;
}

FrameSender::PeerActivity FrameReceiver::get_peer_activity() const {
  FrameSender::PeerActivity activity;
  for (const CallState& call : calls_.get_calls()) {
    const Cadence& cadence = call.receive_cadence;
    activity.feedback_delay =
        std::max(activity.feedback_delay,
                 get_piggyback_delay(cadence.is_in_talkspurt(), cadence.precedes_pair()));
    if (cadence.is_in_talkspurt() && report_count_ > 0) activity.overdue_arrival = frame_arrival_;
  }
  return activity;
}

}  // namespace roamlink
