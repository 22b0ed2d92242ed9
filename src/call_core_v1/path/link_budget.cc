#include "path/link_budget.h"

namespace roamlink {
namespace {

// The figures behind these values are in journal/link-budget.md.

// A sample vouches for the time since the last one, up to the longest interval between feedback.
// A check after a silence vouches for far less.
constexpr Duration kMaxSampleDuration = 200ms;
constexpr Duration kCheckSampleDuration = 30ms;
// The growth of the share per second starts slowly, because the capacity is near after a decrease,
// and accelerates so that the maximum bitrate returns within 5 s.
constexpr float kInitialGrowth = 0.02F;
constexpr float kAcceleration = 0.03F;
constexpr float kMaxGrowth = 0.2F;
// The growth without samples. Refused talkspurts give none, so admission returns by itself.
constexpr float kIdleGrowth = 0.005F;
constexpr float kAdmissionGrowth = 0.06F;

// A decrease drains the queue in this time, within these factors. The mildest only pairs frames.
constexpr float kDrainSeconds = 0.15F;
constexpr float kMinDecreaseFactor = 0.4F;
constexpr float kMaxDecreaseFactor = 0.78F;
// Other phones decrease about this much later, and a loss ratio needs far longer to show an effect.
constexpr Duration kDecreaseSpread = 60ms;
constexpr Duration kLossDecreaseInterval = 600ms;
// Talkspurts are refused for a queue that has grown, or has made frames late, for this long.
constexpr Duration kMaxGrowthDuration = 600ms;
constexpr Duration kMaxLateDuration = 1500ms;
// A call with a long deadline shares its queue with calls that have the default one. For those, a
// path may take this long, and a path that is slower anyway may have this much queue.
constexpr Duration kDefaultDelayLimit = 94ms;
constexpr Duration kMaxSlowPathQueueDelay = 50ms;
// Queues that are this close in time have one cause, although a pause in the talk lies between.
constexpr Duration kMaxQueuePause = 2s;
// Longer than the time in which a budget recovers and meets the same bottleneck again.
constexpr Duration kQueueMemory = 15s;

// For this long after a queue was measured, silence is more likely the queue than a failure.
constexpr Duration kCongestionDuration = 700ms;
// Phones that lose a network together attach elsewhere within this time.
constexpr Duration kSettlingDuration = 4s;
// The time in which voice returns to its full share.
constexpr Duration kSpareDelay = 8s;
// Files cause one or two mild decreases at times, and yield before copies do.
constexpr float kMinSpareShare = 0.55F;

float to_float_seconds(Duration duration) { return static_cast<float>(to_seconds(duration)); }

/// Returns the factor that stops the queue of `estimate` from growing and drains it.
float get_decrease_factor(const DelayEstimator& estimate) {
  if (estimate.is_queue_draining()) return 1;
  const float excess = std::max(estimate.get_queue_gradient(), 0.F) +
                       to_float_seconds(estimate.get_queue_delay()) / kDrainSeconds;
  return std::clamp(1 / (1 + excess), kMinDecreaseFactor, kMaxDecreaseFactor);
}

/// Returns whether the queue of `estimate`, which has lasted for `duration`, justifies refusing
/// talkspurts.
bool is_queue_harmful(const DelayEstimator& estimate, Duration duration, Duration delay_limit,
                      TimePoint now) {
  const Duration limit =
      std::min(delay_limit,
               std::max(kDefaultDelayLimit, estimate.get_base_delay() + kMaxSlowPathQueueDelay));
  // A long deadline is often chosen for a link with much jitter, which looks like a growing queue.
  if (delay_limit > kDefaultDelayLimit + kMaxSlowPathQueueDelay &&
      estimate.get_queue_delay() <= 2 * estimate.get_jitter())
    return false;
  // A short queue that is full neither grows nor makes frames late, but drops them.
  const bool is_overfilled =
      (estimate.is_queue_growing() && !estimate.is_delay_step()) || estimate.has_excess_loss();
  return (is_overfilled && duration > kMaxGrowthDuration) ||
         (estimate.get_optimistic_delay(now) > limit && duration > kMaxLateDuration);
}

/// Lowers `budgets`, because the newest packets of `estimate` met a queue.
void decrease_budgets(const PathBudgets& budgets, const DelayEstimator& estimate, DeviceId peer,
                      Duration delay_limit, TimePoint now) {
  const TimePoint send_time = estimate.get_sample_send_time();
  const float share = budgets.get_share(now);
  const float lower_share = share * get_decrease_factor(estimate);
  const auto decrease = [&](LinkBudget& budget, Duration duration) {
    const bool refuses =
        is_near_minimum(share) && is_queue_harmful(estimate, duration, delay_limit, now);
    budget.decrease(refuses ? lower_share : std::max(lower_share, kMinimumBitrateShare), send_time,
                    now);
  };
  decrease(budgets.path, estimate.get_queue_duration());
  if (budgets.local != nullptr && budgets.local->record_queue(peer, send_time, now))
    decrease(*budgets.local, budgets.local->get_shared_queue_duration());
}

}  // namespace

float LinkBudget::get_share(TimePoint now) const {
  if (state_.share >= kFullShare) return kFullShare;
  const float seconds = to_float_seconds(now - update_time_);
  const float admission_share =
      std::min(state_.share + kAdmissionGrowth * seconds, kMinimumBitrateShare);
  return std::clamp(state_.share + kIdleGrowth * seconds, admission_share, kFullShare);
}

bool LinkBudget::is_congested(TimePoint now) const {
  return now - state_.decrease_time < kCongestionDuration;
}

TimePoint LinkBudget::get_settled_time() const { return restart_time_ + kSettlingDuration; }

TimePoint LinkBudget::get_spare_time() const {
  const TimePoint queue_time = state_.share > kMinSpareShare ? kDistantPast : state_.decrease_time;
  return std::max(queue_time, restart_time_) + kSpareDelay;
}

void LinkBudget::restart(TimePoint move_time, TimePoint now) {
  if (move_time <= restart_time_) return;
  state_.share = std::min(get_share(now), kMinimumBitrateShare);
  state_.calm_seconds = 1;  // No queue has shown that the capacity is near.
  undo_state_ = state_;
  update_time_ = restart_time_ = now;
}

void LinkBudget::increase(TimePoint now) {
  if (state_.share >= kFullShare) return;
  const Duration interval = now - update_time_;
  const float seconds =
      to_float_seconds(interval <= kMaxSampleDuration ? interval : kCheckSampleDuration);
  state_.calm_seconds += seconds;
  const float growth = std::min(kInitialGrowth + kAcceleration * state_.calm_seconds, kMaxGrowth);
  state_.share = get_share(now) + growth * seconds;
  undo_state_ = state_;
  update_time_ = now;
}

void LinkBudget::decrease(float share, TimePoint send_time, TimePoint now) {
  state_.share = get_share(now);
  update_time_ = now;
  if (send_time < state_.decrease_time + kDecreaseSpread) return;
  state_ = {.decrease_time = now, .share = std::min(state_.share, share)};
}

void LinkBudget::undo_decreases() { state_ = undo_state_; }

void LinkBudget::restore_share(float share, TimePoint now) {
  if (share <= get_share(now)) return;
  state_ = undo_state_ = {.share = share, .calm_seconds = 1};
  update_time_ = now;
}

bool LocalBudget::record_queue(DeviceId peer, TimePoint send_time, TimePoint now) {
  const bool is_recent = now - queue_time_ < kQueueMemory;
  if (peer != queue_peer_ || !is_recent) {
    if (is_recent) shared_queue_time_ = now;
    is_queue_peer_slow_ = false;
    previous_share_ = get_share(now);
    previous_share_time_ = now;
  }
  if (queue_start_time_ == kNever || now - queue_time_ > kMaxQueuePause) queue_start_time_ = now;
  queue_peer_ = peer;
  queue_time_ = now;
  return !is_queue_peer_slow_ && !witnesses_.is_delay_remote(peer, send_time);
}

void LocalBudget::record_empty_queue(DeviceId peer, TimePoint send_time) {
  witnesses_.record_timely_packet(peer, send_time);
  queue_start_time_ = kNever;
}

void LocalBudget::record_timely_peer(DeviceId peer, TimePoint send_time, TimePoint now) {
  timely_time_ = std::max(timely_time_, send_time);
  if (peer == queue_peer_ || is_queue_peer_slow_ || now - queue_time_ >= kQueueMemory ||
      now - shared_queue_time_ < kQueueMemory) {
    return;
  }
  is_queue_peer_slow_ = true;
  if (get_restart_time() < previous_share_time_) restore_share(previous_share_, now);
}

bool LocalBudget::is_slow_peer(DeviceId peer, TimePoint now) const {
  return is_queue_peer_slow_ && peer == queue_peer_ && now - queue_time_ < kQueueMemory;
}

Duration LocalBudget::get_shared_queue_duration() const {
  return queue_start_time_ < shared_queue_time_ ? queue_time_ - queue_start_time_ : Duration{};
}

void update_budgets(const PathBudgets& budgets, DelayEstimator& estimate, DeviceId peer,
                    Duration delay_limit, TimePoint now) {
  const TimePoint send_time = estimate.get_sample_send_time();
  const float share = budgets.get_share(now);
  const bool is_empty = estimate.get_queue_delay() <= estimate.get_queue_threshold();
  // A queue that ends before the decrease can reach it was jitter or a short burst.
  const bool has_ended_early =
      is_empty && send_time < budgets.path.get_decrease_time() && !estimate.has_excess_loss();
  if (estimate.poll_false_queue() || has_ended_early) {
    budgets.path.undo_decreases();
    if (budgets.local != nullptr) budgets.local->undo_decreases();
  }
  if (estimate.has_queue()) {
    decrease_budgets(budgets, estimate, peer, delay_limit, now);
  } else if (estimate.has_excess_loss()) {
    if (send_time < budgets.path.get_decrease_time() + kLossDecreaseInterval) return;
    if (is_near_minimum(share)) {
      estimate.tolerate_recent_loss();
      budgets.path.undo_decreases();
      return;
    }
    budgets.path.decrease(std::max(share * kMaxDecreaseFactor, kMinimumBitrateShare), send_time,
                          now);
  } else if (is_empty) {
    budgets.path.increase(now);
    if (budgets.local == nullptr) return;
    budgets.local->increase(now);
    budgets.local->record_empty_queue(peer, send_time);
    // A single check cannot show a queue, so it cannot show that the link has none either.
    if (estimate.has_sample_series()) budgets.local->record_timely_peer(peer, send_time, now);
  }
}

}  // namespace roamlink
