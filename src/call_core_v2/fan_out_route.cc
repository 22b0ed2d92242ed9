#include "call_core_v2/fan_out_route.h"

#include <algorithm>
#include <utility>

namespace roamlink::v2 {
namespace {

// A listener reports once a second by itself.
constexpr Duration kConfirmationLifetime = 1200ms;
// A second request precedes the deadline, so that one lost packet avoids no hop.
constexpr Duration kRequestInterval = 55ms;
constexpr Duration kFeedbackMargin = 80ms;
constexpr Duration kAvoidanceDuration = 10s;

Duration get_feedback_delay(const PathSnapshot& path) {
  return 2 * (path.base_delay + path.queue_delay) + kFeedbackMargin;
}

}  // namespace

bool FanOutRoute::avoids_relay(ServerId copying_relay, TimePoint now) const {
  return avoided_relay_ == copying_relay && now - avoidance_time_ < kAvoidanceDuration;
}

void FanOutRoute::record_packet(const PathSnapshot& path, ServerId first_relay, TimePoint now) {
  feedback_delay_ = get_feedback_delay(path);
  const std::optional<ServerId> hop =
      first_relay == std::get<ServerId>(path.far_end) ? std::nullopt : std::optional(first_relay);
  if (std::exchange(first_relay_, hop) != hop) {
    change_time_ = now;
    confirmation_time_ = kDistantPast;
    feedback_deadline_ = kNever;
  }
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
  // Frames are overdue or late. Soon after a change, that concerns the earlier hop.
  if (payload.is_urgent || feedback.packing_slack == Duration{}) {
    if (now - change_time_ > feedback_delay_) feedback_deadline_ = now;
  } else if (!feedback.arrivals.empty()) {
    confirmation_time_ = now;
    feedback_deadline_ = kNever;
  }
}

FanOutRoute::Doubt FanOutRoute::poll_doubt(TimePoint now) {
  if (now < feedback_deadline_) return Doubt::kNone;
  feedback_deadline_ = kNever;
  if (!first_relay_) return Doubt::kPath;
  avoided_relay_ = first_relay_;
  avoidance_time_ = now;
  return Doubt::kHop;
}

}  // namespace roamlink::v2
