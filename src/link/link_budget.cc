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
  return std::clamp(1 / (1 + excess), KNOB(BMIN, 0.4), KNOB(BMAX, 0.65));
}

}  // namespace

float LinkBudget::get_share(TimePoint now) const {
  if (state_.share >= kFullShare) return kFullShare;
  const float seconds = to_float_seconds(now - update_time_);
  const float admission_share =
      std::min(state_.share + KNOB(IDLE2, 0.06) * seconds, kMinimumBitrateShare);
  return std::clamp(state_.share + KNOB(IDLE, 0.005) * seconds, admission_share, kFullShare);
}

bool LinkBudget::is_congested(TimePoint now) const {
  return now - state_.decrease_time < kCongestionDuration;
}

TimePoint LinkBudget::get_settled_time() const { return restart_time_ + KNOB_MS(SETTLE, 4000); }

TimePoint LinkBudget::get_spare_time() const {
  const bool is_mild = state_.share > KNOB(ISO, 2);
  return std::max(state_.decrease_time + (is_mild ? KNOB_MS(SPARE1, 0) : KNOB_MS(SPARE, 8000)), restart_time_ + KNOB_MS(SPARE, 8000));
}

void LinkBudget::restart(TimePoint move_time, TimePoint now) {
  if (move_time <= restart_time_) return;
  state_.share = std::min(get_share(now), kMinimumBitrateShare);
  state_.calm_seconds = KNOB(HEAD, 1);
  undo_state_ = state_;
  update_time_ = restart_time_ = now;
}

void LinkBudget::increase(TimePoint now) {
  if (state_.share >= kFullShare) return;
  const float seconds = to_float_seconds(
      now - update_time_ <= kMaxSampleDuration ? now - update_time_ : KNOB_MS(SPARSE, 30));
  state_.calm_seconds += seconds;
  const float rate =
      std::min(KNOB(R0, 0.02) + KNOB(R1, 0.03) * state_.calm_seconds, KNOB(RMAX, 0.2));
  state_.share = get_share(now) + rate * seconds;
  undo_state_ = state_;
  update_time_ = now;
}

void LinkBudget::decrease(float share, TimePoint send_time, TimePoint now) {
  state_.share = get_share(now);
  update_time_ = now;
  if (send_time < state_.decrease_time + KNOB_MS(DWAIT, 60)) return;
  state_ = {.decrease_time = now, .share = std::min(state_.share, share)};
}

void LinkBudget::undo_decreases() { state_ = undo_state_; }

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
  const float share = budgets.get_share(now);
  const bool is_empty = estimate.get_queue_delay() <= estimate.get_queue_threshold();
  // A queue that ends before the decrease can reach it was jitter or a short burst.
  const bool has_ended_early = is_empty && send_time + KNOB_MS(UNDO2, 0) < budgets.path.get_decrease_time() && !estimate.has_excess_loss();
  if (estimate.poll_false_queue() || has_ended_early) {
    budgets.path.undo_decreases();
    if (budgets.local != nullptr) budgets.local->undo_decreases();
  }
  if (estimate.has_queue()) {
    const bool is_draining = estimate.get_queue_gradient() < -KNOB(GDRAIN, 0.03);
    const float lower_share = is_draining ? share : share * get_decrease_factor(estimate);
    const float carried_share = std::max(lower_share, kMinimumBitrateShare);
    // Whole talkspurts go only if the minimum bitrate has not stopped a harmful queue.
    const Duration duration = estimate.get_queue_duration();
    const bool is_harmful =
        (estimate.get_queue_gradient() > KNOB(GREF, 0.05) && duration > KNOB_MS(PERSIST, 600)) ||
        (estimate.get_optimistic_delay(now) > delay_limit && duration > KNOB_MS(PERSIST2, 1500));
    const bool is_persistent = share < kMinimumBitrateShare * 1.1F;
    budgets.path.decrease(is_harmful && is_persistent ? lower_share : carried_share, send_time,
                          now);
    if (budgets.local != nullptr && !budgets.local->is_queue_remote(peer, send_time))
      budgets.local->decrease(
          is_harmful && is_persistent && KNOB(LREF, 0) > 0 ? lower_share : carried_share, send_time,
          now);
  } else if (estimate.has_excess_loss()) {
    if (send_time < budgets.path.get_decrease_time() + kLossDecreaseInterval) return;
    if (share < kMinimumBitrateShare * 1.1F) {
      estimate.tolerate_recent_loss();
      budgets.path.undo_decreases();
      return;
    }
    budgets.path.decrease(std::max(share * 0.7F, kMinimumBitrateShare), send_time, now);
  } else if (is_empty) {
    budgets.path.increase(now);
    if (budgets.local == nullptr) return;
    budgets.local->increase(now);
    budgets.local->record_empty_queue(peer, send_time);
  }
}

}  // namespace roamlink
