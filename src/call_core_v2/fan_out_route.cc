#include "call_core_v2/fan_out_route.h"

#include <algorithm>

namespace roamlink::v2 {
namespace {

// A listener reports once a second by itself.
constexpr Duration kConfirmationLifetime = 1200ms;
// A second request precedes the deadline, so that one lost packet avoids no hop.
constexpr Duration kRequestInterval = 55ms;
constexpr Duration kFeedbackMargin = 60ms;
// Of packets with three frames.
constexpr Duration kMaxPacketInterval = 65ms;
constexpr Duration kAvoidanceDuration = 10s;
// The copying relay may be cut off from all others. By then most listeners have shown that.
constexpr Duration kRelayAvoidanceDuration = 1s;

Duration get_feedback_delay(const PathSnapshot& path) {
  return 2 * (path.base_delay + path.queue_delay) + kFeedbackMargin;
}

}  // namespace

bool FanOutRoute::avoids_hop(ServerId copying_relay, ServerId listener_relay, TimePoint now) const {
  const bool is_same_hop = avoided_hop_.listener_relay == listener_relay;
  return avoided_hop_.first_relay == copying_relay &&
         now - avoidance_time_ < (is_same_hop ? kAvoidanceDuration : kRelayAvoidanceDuration);
}

void FanOutRoute::record_packet(const PathSnapshot& path, ServerId first_relay, TimePoint now) {
  send_time_ = now;
  const Hop hop{first_relay, std::get<ServerId>(path.far_end)};
  if (path_ == path.id && hop_ == hop) return;
  path_ = path.id;
  hop_ = hop;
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

void FanOutRoute::handle_feedback(const RealtimePayload& payload, TimePoint now) {
  const Feedback& feedback = payload.feedback.value();
  if (payload.is_urgent) {
    // The end of a talkspurt that is not marked looks the same to the listener.
    if (now >= settling_time_ && now - send_time_ < kMaxPacketInterval) feedback_deadline_ = now;
  } else if (!feedback.arrivals.empty()) {
    confirmation_time_ = now;
    feedback_deadline_ = kNever;
    if (now >= settling_time_ && feedback.packing_slack == Duration{}) avoid_hop(now);
  }
}

std::optional<PathId> FanOutRoute::poll_failure(TimePoint now) {
  if (now < feedback_deadline_) return std::nullopt;
  feedback_deadline_ = kNever;
  avoid_hop(now);
  return path_;
}

void FanOutRoute::avoid_hop(TimePoint now) {
  if (!hop_ || hop_->first_relay == hop_->listener_relay) return;
  avoided_hop_ = *hop_;
  avoidance_time_ = now;
}

}  // namespace roamlink::v2
