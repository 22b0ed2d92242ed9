#include "call_core/internal/link_health.h"

#include <algorithm>
#include <cmath>

namespace roamlink::call_core {
namespace {

constexpr Duration kMinPenalty = 10ms;
constexpr Duration kMaxPenalty = 160ms;
constexpr Duration kPenaltyHalfLife = 20s;

}  // namespace

Duration LinkHealth::get_penalty(TimePoint now) const {
  if (penalty_time_ == kDistantPast) return {};
  return std::chrono::duration_cast<Duration>(
      penalty_ * std::exp2(-to_seconds(now - penalty_time_) / to_seconds(kPenaltyHalfLife)));
}

void LinkHealth::record_reception(TimePoint now) {
  state_ = LinkState::kUp;
  receive_time_ = now;
  missing_send_time_ = suspect_time_ = failure_time_ = kNever;
}

void LinkHealth::record_timeout(TimePoint send_time) {
  missing_send_time_ = std::min(missing_send_time_, send_time);
}

bool LinkHealth::advance(const Evidence& evidence, TimePoint now) {
  const bool had_failed = has_failed();
  is_responsive_ = evidence.is_responsive;
  if (!is_responsive_ && now - receive_time_ >= kDownDelay) {
    state_ = LinkState::kDown;
    suspect_time_ = failure_time_ = kNever;
  }
  if (state_ == LinkState::kUp && evidence.other_send_time > missing_send_time_)
    suspect_time_ = std::min(suspect_time_, evidence.other_send_time + evidence.max_delay);
  if (now >= suspect_time_) {
    state_ = LinkState::kSuspect;
    suspect_time_ = kNever;
    failure_time_ = now + kFailureDelay;
  }
  if (now >= failure_time_) failure_time_ = kNever;
  if (had_failed || !has_failed()) return false;
  penalty_ = std::clamp(2 * get_penalty(now), kMinPenalty, kMaxPenalty);
  penalty_time_ = now;
  return true;
}

TimePoint LinkHealth::get_next_timeout() const {
  const bool may_go_down = !is_responsive_ && state_ != LinkState::kDown;
  return std::min(
      {suspect_time_, failure_time_, may_go_down ? receive_time_ + kDownDelay : kNever});
}

}  // namespace roamlink::call_core
