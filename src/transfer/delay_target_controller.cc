#include "transfer/delay_target_controller.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace roamlink {
namespace {

/// The delay of acknowledgements and of the queue filter.
constexpr double kFeedbackMargin = 0.020;
/// The queue that exponential growth may build before its feedback arrives.
constexpr double kOvershootBudget = 0.010;
/// No call fits a longer round trip, so the budget grows with the excess.
constexpr double kMaxVoiceRtt = 0.220;
/// The relative growth per second at kReferenceRate. It falls with the square root of the rate,
/// which makes the shares of one bottleneck converge.
constexpr double kSteadyGrowth = 0.15;
constexpr double kReferenceRate = 125'000;
constexpr double kMaxSteadyGrowth = 0.5;
/// Without a queue for this long, the capacity has probably grown, and the growth accelerates.
constexpr double kAccelerationDelay = 1.5;
constexpr double kGrowthAcceleration = 0.3;
/// The rate grows only while at least this part of it is delivered.
constexpr double kMinDeliveredFraction = 0.5;
constexpr double kStartupExitFactor = 0.9;
constexpr double kDecreaseFactor = 0.96;
/// Applies once per round trip while the queue does not shrink.
constexpr double kStandingQueueFactor = 0.8;
/// The gradient shows the effect of a decrease only after this much sending.
constexpr Duration kDecreaseSettlingTime = 80ms;
constexpr double kMinDrainTime = 0.080;
constexpr double kMinDrainFactor = 0.1;
/// More than random loss; it indicates a policer or a queue too short to measure.
constexpr double kCongestionLossRatio = 0.2;

/// A queue that outlasts this much yielding is not caused by this sender.
constexpr Duration kStandingQueueTimeout = 4s;
constexpr double kMinCompetingDelay = 0.050;
/// Competing senders could keep each other's queue standing, so each one tests for that again.
constexpr Duration kMaxCompetingTime = 30s;
constexpr double kCompetingGrowth = 0.3;
constexpr double kCompetingLossFactor = 0.8;

}  // namespace

DelayTargetController::DelayTargetController(double initial_rate, double rtt, TimePoint now)
    : mode_time_(now),
      initial_rate_(initial_rate),
      rate_(initial_rate),
      min_rtt_(rtt),
      rtt_(rtt),
      sample_time_(now) {}

void DelayTargetController::handle_acknowledgement(const AcknowledgementSample& sample,
                                                   QueueDelayEstimator& queue) {
  min_rtt_ = sample.min_rtt;
  rtt_ = sample.rtt;
  threshold_ = queue.get_threshold();
  const double elapsed_time =
      std::min(to_seconds(sample.now - sample_time_), 2 * get_feedback_delay());
  sample_time_ = sample.now;
  if (mode_ == Mode::kCompeting) return compete(sample, queue, elapsed_time);

  const double excess_delay = queue.get_queue_delay() - threshold_;
  if (excess_delay <= 0) {
    standing_queue_.reset();
    drain_factor_ = 1;
    return increase_rate(sample, elapsed_time);
  }
  const double drain_time = std::max(2 * get_feedback_delay(), kMinDrainTime);
  drain_factor_ = std::max(1 - queue.get_queue_delay() / drain_time, kMinDrainFactor);
  if (sample.send_time > decrease_time_ + kDecreaseSettlingTime) decrease_rate(sample, queue);
  track_standing_queue(sample, queue);
}

void DelayTargetController::increase_rate(const AcknowledgementSample& sample,
                                          double elapsed_time) {
  if (sample.delivery_rate < kMinDeliveredFraction * sample.send_rate) return;
  double growth = get_max_growth();
  if (mode_ == Mode::kSteady) {
    const double link_rate = rate_ * sample.link_path_count;
    const double quiet_time = to_seconds(sample.now - decrease_time_);
    growth = std::min(
        growth, std::min(kSteadyGrowth * std::sqrt(kReferenceRate / link_rate), kMaxSteadyGrowth) +
                    kGrowthAcceleration * std::max(quiet_time - kAccelerationDelay, 0.0));
  }
  rate_ *= 1 + growth * elapsed_time;
}

void DelayTargetController::decrease_rate(const AcknowledgementSample& sample,
                                          const QueueDelayEstimator& queue) {
  // A queue that grows by g seconds per second delivers 1 / (1 + g) of its input.
  const double delivered_fraction = 1 / (1 + std::clamp(queue.get_gradient(), 0.0, 4.0));
  if (!standing_queue_) {
    const double factor = mode_ == Mode::kStartup ? kStartupExitFactor : kDecreaseFactor;
    rate_ = std::min(rate_, sample.send_rate) * delivered_fraction * factor;
  } else if (queue.get_gradient() > -(1 - kDecreaseFactor)) {
    rate_ *= delivered_fraction * kStandingQueueFactor;
  }
  rate_ = std::max(rate_, kMinFileRate);
  decrease_time_ = sample.now;
  mode_ = Mode::kSteady;
}

void DelayTargetController::track_standing_queue(const AcknowledgementSample& sample,
                                                 QueueDelayEstimator& queue) {
  const double delay = queue.get_queue_delay();
  if (!standing_queue_) standing_queue_ = {sample.now, delay, delay};
  StandingQueue& standing = *standing_queue_;
  const Duration duration = sample.now - standing.start_time;
  // Only the second half counts, when this sender's own packets have left the queue.
  if (duration < kStandingQueueTimeout / 2) standing.min_delay = standing.max_delay = delay;
  standing.min_delay = std::min(standing.min_delay, delay);
  standing.max_delay = std::max(standing.max_delay, delay);
  if (duration < kStandingQueueTimeout) return;
  if (standing.max_delay - standing.min_delay < threshold_) {
    queue.raise_base(standing.min_delay);  // A constant delay is a longer route.
    handle_restart(sample.now);
  } else if (standing.min_delay > kMinCompetingDelay) {
    rate_ = std::max(rate_, initial_rate_);
    enter_mode(Mode::kCompeting, sample.now);
  }
  standing_queue_.reset();
}

void DelayTargetController::compete(const AcknowledgementSample& sample,
                                    const QueueDelayEstimator& queue, double elapsed_time) {
  if (queue.get_queue_delay() < kMinCompetingDelay / 2 ||
      sample.now - mode_time_ > kMaxCompetingTime) {
    decrease_time_ = sample.now;
    return enter_mode(Mode::kSteady, sample.now);
  }
  if (sample.delivery_rate >= kMinDeliveredFraction * sample.send_rate) {
    rate_ *= 1 + kCompetingGrowth * elapsed_time;
  }
}

void DelayTargetController::handle_loss_interval(double loss_ratio, TimePoint now) {
  if (loss_ratio > kCongestionLossRatio) {
    rate_ *= std::max(1 - loss_ratio, 0.5) * kStartupExitFactor;
    decrease_time_ = now;
    if (mode_ == Mode::kStartup) mode_ = Mode::kSteady;
  } else if (loss_ratio > 0 && mode_ == Mode::kCompeting) {
    rate_ *= kCompetingLossFactor;
  }
  rate_ = std::max(rate_, kMinFileRate);
}

void DelayTargetController::handle_restart(TimePoint now) {
  rate_ = std::max(rate_ / 4, initial_rate_);
  sample_time_ = now;
  enter_mode(Mode::kStartup, now);
}

void DelayTargetController::enter_mode(Mode mode, TimePoint now) {
  mode_ = mode;
  mode_time_ = now;
  drain_factor_ = 1;
  standing_queue_.reset();
}

double DelayTargetController::get_feedback_delay() const { return min_rtt_ + kFeedbackMargin; }

/// Growth g per second past the capacity builds a queue of g * t^2 / 2 in the time t.
double DelayTargetController::get_max_growth() const {
  const double delay = get_feedback_delay();
  const double budget = kOvershootBudget + std::max(min_rtt_ - kMaxVoiceRtt, 0.0) / 2;
  return std::min(2 * budget / (delay * delay), std::numbers::ln2 / delay);
}

double DelayTargetController::get_pacing_rate() const {
  return std::max(rate_ * drain_factor_, kMinFileRate);
}

double DelayTargetController::get_window() const {
  // The smoothed RTT includes the queue on the return path, which must not limit this direction.
  return rate_ * (rtt_ + kFeedbackMargin + threshold_);
}

}  // namespace roamlink
