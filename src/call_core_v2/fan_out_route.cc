#include "call_core_v2/fan_out_route.h"

#include <algorithm>

#include "call_core_v2/unanswered_media.h"

namespace roamlink::v2 {
namespace {

// A listener reports once a second by itself.
constexpr Duration kConfirmationLifetime = 1200ms;
// A second request precedes the deadline, so that one lost packet avoids no hop.
constexpr Duration kRequestInterval = 55ms;
constexpr Duration kFeedbackMargin = 60ms;
// Of packets with three frames.
constexpr Duration kMaxPacketInterval = 65ms;
constexpr Duration kMaxHarmlessQueueDelay = 15ms;
constexpr Duration kAvoidanceDuration = 10s;
// By then the copying relay is replaced, if most listeners avoid it.
constexpr Duration kRelayAvoidanceDuration = 1s;

Duration get_feedback_delay(const PathSnapshot& path) {
  return 2 * (path.base_delay + path.queue_delay) + kFeedbackMargin;
}

}  // namespace

bool FanOutRoute::avoids_hop(ServerId copying_relay, ServerId listener_relay, TimePoint now) const {
  // Either relay may be cut off from all others. A queue makes a further request the greater harm.
  const Duration age = now - avoidance_time_;
  return !has_queue_ &&
         ((avoided_hop_.listener_relay == listener_relay && age < kAvoidanceDuration) ||
          (avoided_hop_.first_relay == copying_relay && age < kRelayAvoidanceDuration));
}

void FanOutRoute::record_packet(const PathSnapshot& path, ServerId first_relay, TimePoint now) {
  if (now - send_time_ > kUnansweredMediaLimit / 2) first_answer_time_ = now + 2 * path.base_delay;
  if (path_ != path.id || now - send_time_ > kConfirmationLifetime) probe_time_ = kDistantPast;
  send_time_ = now;
  has_queue_ = path.queue_delay > kMaxHarmlessQueueDelay;
  is_congested_ = path.is_congested;
  const Hop hop{first_relay, std::get<ServerId>(path.far_end)};
  if (path_ == path.id && hop_ == hop) return;
  path_ = path.id;
  hop_ = hop;
  answer_time_ = now + 3 * path.base_delay / 2;
  settling_time_ = now + get_feedback_delay(path);
  confirmation_time_ = kDistantPast;
  feedback_deadline_ = kNever;
}

bool FanOutRoute::request_feedback(const PathSnapshot& path, TimePoint now) {
  if (now - confirmation_time_ < kConfirmationLifetime || now - request_time_ < kRequestInterval)
    return false;
  request_time_ = now;
  feedback_deadline_ = std::min(feedback_deadline_, now + get_feedback_delay(path));
  return true;
}

bool FanOutRoute::needs_probe(Duration interval, TimePoint now) const {
  return !has_queue_ && now - probe_time_ >= interval;
}

std::optional<PathId> FanOutRoute::handle_feedback(const RealtimePayload& payload, TimePoint now) {
  const Feedback& feedback = payload.feedback.value();
  if (payload.is_urgent) {
    // The end of a talkspurt that is not marked looks the same to the listener. A queue explains a
    // loss, and more requests, copies and probes would lengthen it.
    if (now < settling_time_ || now - send_time_ >= kMaxPacketInterval || has_queue_)
      return std::nullopt;
    avoid_hop(now);
    return path_;
  }
  if (!feedback.arrivals.empty() && now >= answer_time_) {
    confirmation_time_ = now;
    feedback_deadline_ = kNever;
    if (now >= settling_time_ && feedback.packing_slack == Duration{} && !is_congested_)
      avoid_hop(now);
  }
  return std::nullopt;
}

void FanOutRoute::advance(TimePoint now) {
  if (now < feedback_deadline_) return;
  feedback_deadline_ = kNever;
  // The path is not in doubt, because the feedback itself may be lost at a failed relay.
  if (!has_queue_) avoid_hop(now);
}

void FanOutRoute::avoid_hop(TimePoint now) {
  if (!hop_ || hop_->first_relay == hop_->listener_relay) return;
  avoided_hop_ = *hop_;
  avoidance_time_ = now;
}

}  // namespace roamlink::v2
