#include "link/link_budget.h"

#include "link/knob.h"

namespace roamlink {
namespace {

// One sample vouches for at most this much time, the longest interval between feedback.
constexpr Duration kMaxSampleDuration = 200ms;
// For this long after a queue was measured, silence is more likely the queue than a failure.
constexpr Duration kCongestionDuration = 700ms;
// A loss ratio needs this long to show the effect of a decrease.
constexpr Duration kLossDecreaseInterval = 600ms;

float to_float_seconds(Duration duration) { return static_cast<float>(to_seconds(duration)); }

/// Returns the factor that stops the queue of `estimate` from growing and drains it.
float get_decrease_factor(const DelayEstimator& estimate) {
  const float excess = KNOB(KG, 1) * std::max(estimate.get_queue_gradient(), 0.F) +
                       to_float_seconds(estimate.get_queue_delay()) / KNOB(DRAIN, 0.15);
  return std::clamp(1 / (1 + excess), KNOB(BMIN, 0.5), KNOB(BMAX, 0.85));
}

}  // namespace

float LinkBudget::get_share(TimePoint now) const {
  if (share_ >= kMaxShare) return kMaxShare;
  return std::min(share_ + KNOB(IDLE, 0.02) * to_float_seconds(now - update_time_), kMaxShare);
}

bool LinkBudget::is_congested(TimePoint now) const {
  return now - decrease_time_ < kCongestionDuration;
}

void LinkBudget::restart(TimePoint move_time, TimePoint now) {
  if (move_time <= restart_time_) return;
  share_ = std::min(get_share(now), kMinimumBitrateShare);
  update_time_ = restart_time_ = now;
}

void LinkBudget::increase(TimePoint now) {
  if (share_ >= kMaxShare) return;
  const float calm_seconds =
      to_float_seconds(now - std::max(decrease_time_, restart_time_ - KNOB_MS(HEAD, 1000)));
  const float rate = std::min(KNOB(R0, 0.02) + KNOB(R1, 0.03) * calm_seconds, KNOB(RMAX, 0.2));
  share_ =
      get_share(now) + rate * to_float_seconds(std::min(now - update_time_, kMaxSampleDuration));
  update_time_ = now;
}

void LinkBudget::decrease(float share, TimePoint send_time, TimePoint now) {
  share_ = get_share(now);
  update_time_ = now;
  if (send_time < decrease_time_ + KNOB_MS(DWAIT, 60)) return;
  share_ = std::min(share_, share);
  decrease_time_ = now;
}

void LocalBudget::record_empty_queue(DeviceId peer, TimePoint send_time) {
  if (witnesses_[0].peer != peer) witnesses_[1] = witnesses_[0];
  witnesses_[0] = {peer, send_time};
}

bool LocalBudget::is_queue_remote(DeviceId peer, TimePoint send_time) const {
  return witnesses_[witnesses_[0].peer == peer ? 1 : 0].send_time > send_time - kMaxSampleDuration;
}

void update_budgets(const PathBudgets& budgets, DelayEstimator& estimate, DeviceId peer,
                    Duration delay_limit, TimePoint now) {
  const TimePoint send_time = estimate.get_sample_send_time();
  const float share = std::min(budgets.get_share(now), kFullShare);
  if (estimate.has_queue()) {
    const bool is_draining = estimate.get_queue_gradient() < -KNOB(GDRAIN, 0.03);
    const float lower_share = is_draining ? share : share * get_decrease_factor(estimate);
    const float carried_share = std::max(lower_share, kMinimumBitrateShare);
    // Whole talkspurts go only if the minimum bitrate has not stopped a harmful queue.
    const bool is_harmful = estimate.get_queue_gradient() > KNOB(GREF, 0.03) ||
                            estimate.get_optimistic_delay(now) > delay_limit;
    const bool is_persistent =
        budgets.path.is_congested(now) && share < kMinimumBitrateShare * 1.1F;
    budgets.path.decrease(is_harmful && is_persistent ? lower_share : carried_share, send_time,
                          now);
    if (budgets.local != nullptr && !budgets.local->is_queue_remote(peer, send_time))
      budgets.local->decrease(carried_share, send_time, now);
  } else if (estimate.has_excess_loss()) {
    if (send_time < budgets.path.get_decrease_time() + kLossDecreaseInterval) return;
    if (share < kMinimumBitrateShare * 1.1F) estimate.tolerate_recent_loss();
    budgets.path.decrease(std::max(share * 0.7F, kMinimumBitrateShare), send_time, now);
  } else if (estimate.get_queue_delay() <= estimate.get_queue_threshold()) {
    budgets.path.increase(now);
    if (budgets.local == nullptr) return;
    budgets.local->increase(now);
    budgets.local->record_empty_queue(peer, send_time);
  }
}

}  // namespace roamlink
