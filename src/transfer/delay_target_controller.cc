#include "transfer/delay_target_controller.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace roamlink {
namespace {

/// The delay of acknowledgements and of the queue filter.
constexpr double kFeedbackMargin = 0.020;
/// The queue that exponential growth may build before its feedback arrives.
constexpr double kOvershootBudget = 0.010;
/// No call fits a longer round trip, so the budget grows with the excess.
constexpr double kMaxVoiceRtt = 0.220;
/// A connection with 1 Mbit/s is not one of many that start together on a full link, so its startup
/// may build a queue of this part of the feedback delay.
constexpr double kFastConnectionRate = 125'000;
constexpr double kFastOvershootFraction = 0.15;
/// The relative growth per second at kReferenceRate. It falls with the square root of a higher
/// rate. Below, all senders add the same bytes per second, which makes their shares converge.
constexpr double kSteadyGrowth = 0.15;
constexpr double kReferenceRate = 125'000;
constexpr double kMaxSteadyGrowth = 1;
/// Without a queue for this long, the capacity has probably grown, and the growth accelerates.
constexpr double kAccelerationDelay = 1.0;
constexpr double kGrowthAcceleration = 0.6;
/// The acceleration scales with the feedback delay.
constexpr double kMinTimeScale = 0.5;
constexpr double kReferenceFeedbackDelay = 0.100;
/// The rate grows only while at least this part of it is delivered.
constexpr double kMinDeliveredFraction = 0.5;
constexpr double kStartupExitFactor = 0.9;
/// During exponential growth, the measured delivery rate is behind the true one by up to this.
constexpr double kDeliveryRateLag = 1.25;
constexpr double kDecreaseFactor = 0.96;
/// After a deeper decrease, the rate returns quickly to this part of the rate before the queue.
constexpr double kMinRecoveryFactor = 0.85;
/// Applies once per round trip while the queue does not shrink.
constexpr double kStandingQueueFactor = 0.8;
/// The gradient shows the effect of a decrease only after this much sending.
constexpr Duration kDecreaseSettlingTime = 80ms;
constexpr double kMinDrainTime = 0.080;
constexpr double kMinDrainFactor = 0.1;
constexpr double kLongQueueDelay = 0.020;
constexpr double kMaxSerializationDelay = 0.015;
constexpr double kFlatGradient = 0.01;
/// A policer, or a queue too short to measure, shows only as loss: more than any radio loses at
/// random, or in clearly more bursts than this path has below its capacity.
constexpr double kMaxRandomLossRatio = 0.25;
constexpr double kMinExcessBurstRatio = 0.01;
constexpr double kMinExcessBurstCount = 3;
constexpr double kRandomLossGain = 1.0 / 16;

/// A queue that outlasts this much yielding is not caused by this sender.
constexpr Duration kStandingQueueTimeout = 4s;
/// A larger constant delay is more likely a full queue.
constexpr double kMaxRouteChange = 0.100;

double get_packet_interval(const AcknowledgementSample& sample) {
  return static_cast<double>(sample.packet_size) / sample.send_rate;
}

}  // namespace

DelayTargetController::DelayTargetController(double initial_rate, double rtt, TimePoint now)
    : mode_time_(now),
      initial_rate_(initial_rate),
      rate_(initial_rate),
      competition_(now),
      min_rtt_(rtt),
      rtt_(rtt),
      sample_time_(now) {}

void DelayTargetController::handle_acknowledgement(const AcknowledgementSample& sample,
                                                   QueueDelayEstimator& queue) {
  min_rtt_ = sample.min_rtt;
  rtt_ = sample.rtt;
  is_connection_fast_ = sample.link_usage.connection_rate > kFastConnectionRate;
  max_delivery_rate_ = std::max(max_delivery_rate_, sample.delivery_rate);
  threshold_ = queue.get_threshold();
  const double elapsed_time =
      std::min(to_seconds(sample.now - sample_time_),
               2 * std::max(get_feedback_delay(), get_packet_interval(sample)));
  sample_time_ = sample.now;
  const double queue_delay = queue.get_queue_delay();
  if (mode_ == Mode::kCompeting) {
    compete(sample, queue_delay, elapsed_time);
  } else if (competition_.detect_starvation(rate_, queue, sample.now)) {
    rate_ =
        competition_.start(std::max(recovery_rate_ / 2, initial_rate_), queue_delay, sample.now);
    enter_mode(Mode::kCompeting, sample.now);
  } else if (queue_delay <= threshold_) {
    handle_empty_queue(sample, queue, elapsed_time);
  } else {
    handle_queue(sample, queue);
  }
}

void DelayTargetController::handle_empty_queue(const AcknowledgementSample& sample,
                                               const QueueDelayEstimator& queue,
                                               double elapsed_time) {
  // A queue that vanishes before the decrease can reach it was a stall, not this sender's excess.
  // Dense packets wait for each other's jitter, which keeps the delay near the threshold.
  const bool is_dense = get_packet_interval(sample) < to_seconds(kMinJitterGap);
  if (queue_checkpoint_ && sample.send_time < queue_checkpoint_->time &&
      (is_dense || queue.get_queue_delay() < threshold_ / 2)) {
    restore_checkpoint(*std::exchange(queue_checkpoint_, std::nullopt));
  }
  standing_queue_.reset();
  drain_factor_ = 1;
  // A base that keeps falling shows a queue that this sender has never seen empty.
  if (!queue.is_base_falling()) increase_rate(sample, elapsed_time);
}

void DelayTargetController::handle_queue(const AcknowledgementSample& sample,
                                         QueueDelayEstimator& queue) {
  const double drain_time = std::max(2 * get_feedback_delay(), kMinDrainTime);
  drain_factor_ = std::max(1 - queue.get_queue_delay() / drain_time, kMinDrainFactor);
  if (sample.send_time > decrease_time_ + kDecreaseSettlingTime) decrease_rate(sample, queue);
  // A long queue keeps the bottleneck busy, so the delivery rate is this sender's whole share.
  if (queue.get_queue_delay() > threshold_ + kLongQueueDelay &&
      queue.get_gradient() > -kFlatGradient)
    rate_ = std::max(std::min(rate_, sample.delivery_rate), kMinFileRate);
  track_standing_queue(sample, queue);
}

void DelayTargetController::increase_rate(const AcknowledgementSample& sample,
                                          double elapsed_time) {
  if (sample.delivery_rate < kMinDeliveredFraction * sample.send_rate) return;
  const double growth = mode_ == Mode::kSteady ? get_steady_growth(sample) : get_max_growth();
  rate_ *= 1 + growth * elapsed_time;
}

double DelayTargetController::get_steady_growth(const AcknowledgementSample& sample) const {
  const double link_rate = rate_ * sample.link_usage.path_count;
  const double rate_ratio = kReferenceRate / link_rate;
  const double probing =
      std::min(kSteadyGrowth * std::max(rate_ratio, std::sqrt(rate_ratio)), kMaxSteadyGrowth);
  const double time_scale = std::max(get_feedback_delay() / kReferenceFeedbackDelay, kMinTimeScale);
  const double quiet_time = to_seconds(sample.now - decrease_time_) / time_scale;
  const double acceleration =
      kGrowthAcceleration * std::max(quiet_time - kAccelerationDelay, 0.0) / time_scale;
  const double recovery =
      rate_ < recovery_rate_ ? get_max_growth() * (1 - rate_ / recovery_rate_) : 0;
  return std::min(std::max(probing + acceleration, recovery), get_max_growth());
}

void DelayTargetController::decrease_rate(const AcknowledgementSample& sample,
                                          QueueDelayEstimator& queue) {
  // A link that slows down adds serialization delay, which no decrease removes.
  const double delay = queue.get_queue_delay();
  const double delay_change = delay - std::exchange(decrease_delay_, delay);
  if (standing_queue_ && std::abs(delay_change) < threshold_ / 4 &&
      delay < threshold_ + std::min(get_packet_interval(sample), kMaxSerializationDelay) &&
      std::abs(queue.get_gradient()) < kFlatGradient) {
    queue.raise_base(delay / 2);
    decrease_time_ = sample.now;
    standing_queue_.reset();
    return;
  }
  // A queue that grows by g seconds per second delivers 1 / (1 + g) of its input.
  const double delivered_fraction = 1 / (1 + std::clamp(queue.get_gradient(), 0.0, 4.0));
  if (!standing_queue_) {
    queue_checkpoint_ = create_checkpoint(sample.now);
    rate_ = std::min(rate_, sample.send_rate) * delivered_fraction;
    if (mode_ == Mode::kStartup) {
      recovery_rate_ = rate_ =
          std::min(rate_, max_delivery_rate_ * kDeliveryRateLag) * kStartupExitFactor;
    } else {
      rate_ *= kDecreaseFactor;
      recovery_rate_ = std::max(rate_, queue_checkpoint_->rate * kMinRecoveryFactor);
    }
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
  if (standing.max_delay - standing.min_delay < threshold_ &&
      standing.min_delay < kMaxRouteChange) {
    queue.raise_base(standing.min_delay);  // A constant delay is a longer route.
    handle_restart(sample.now);
  }
  standing_queue_.reset();
}

void DelayTargetController::compete(const AcknowledgementSample& sample, double queue_delay,
                                    double elapsed_time) {
  if (const auto rate =
          competition_.handle_acknowledgement(rate_, sample, queue_delay, elapsed_time)) {
    rate_ = *rate;
    return;
  }
  decrease_time_ = sample.now;
  enter_mode(Mode::kSteady, sample.now);
}

void DelayTargetController::handle_loss_interval(const LossInterval& interval, TimePoint now) {
  const double loss_ratio = interval.lost_count / interval.packet_count;
  const double burst_ratio = interval.burst_count / interval.packet_count;
  const std::optional<LossTest> test = std::exchange(loss_test_, std::nullopt);
  const double burst_limit =
      (2 * random_burst_ratio_ + kMinExcessBurstRatio) * interval.packet_count +
      kMinExcessBurstCount;
  const bool is_overloaded =
      loss_ratio > kMaxRandomLossRatio ||
      interval.burst_count > kMaxRandomBurstRatio * interval.packet_count + kMinExcessBurstCount;
  if (mode_ == Mode::kCompeting) {
    const std::optional<double> rate = competition_.handle_loss_interval(rate_, interval);
    rate_ = rate.value_or(kMinFileRate);
    if (!rate) enter_mode(Mode::kSteady, now);
  } else if (mode_ == Mode::kStartup && !is_overloaded) {
    // Startup passes a policer's rate so quickly that the loss soon exceeds any random ratio.
    random_burst_ratio_ = burst_ratio;
  } else if (is_overloaded || (!test && interval.burst_count > burst_limit)) {
    if (mode_ == Mode::kStartup) random_burst_ratio_ = 0;
    loss_test_ = {create_checkpoint(now), burst_ratio};
    rate_ *= std::max(1 - 2 * loss_ratio, 0.5) * kDecreaseFactor;
    recovery_rate_ = rate_;
    decrease_time_ = now;
    mode_ = Mode::kSteady;
  } else if (test) {
    random_burst_ratio_ = std::max(random_burst_ratio_, burst_ratio);
    // The loss is random if the decrease did not help.
    if (burst_ratio > test->burst_ratio / 3) restore_checkpoint(test->checkpoint);
  } else {
    random_burst_ratio_ += (burst_ratio - random_burst_ratio_) * kRandomLossGain;
  }
  rate_ = std::max(rate_, kMinFileRate);
}

void DelayTargetController::handle_restart(TimePoint now) {
  rate_ = std::max(rate_ / 4, initial_rate_);
  sample_time_ = now;
  enter_mode(Mode::kStartup, now);
}

DelayTargetController::Checkpoint DelayTargetController::create_checkpoint(TimePoint now) const {
  return {rate_, mode_, decrease_time_, now};
}

void DelayTargetController::restore_checkpoint(const Checkpoint& checkpoint) {
  if (decrease_time_ != checkpoint.time) return;  // There has been another decrease since.
  rate_ = checkpoint.rate;
  mode_ = checkpoint.mode;
  decrease_time_ = checkpoint.previous_decrease_time;
}

void DelayTargetController::enter_mode(Mode mode, TimePoint now) {
  mode_ = mode;
  mode_time_ = now;
  max_delivery_rate_ = 0;
  drain_factor_ = 1;
  standing_queue_.reset();
  loss_test_.reset();
  competition_.reset_starvation(now);
}

double DelayTargetController::get_feedback_delay() const { return min_rtt_ + kFeedbackMargin; }

/// Growth g per second past the capacity builds a queue of g * t^2 / 2 in the time t.
double DelayTargetController::get_max_growth() const {
  const double delay = get_feedback_delay();
  double budget = kOvershootBudget + std::max(min_rtt_ - kMaxVoiceRtt, 0.0) / 2;
  if (mode_ == Mode::kStartup && is_connection_fast_)
    budget = std::max(budget, delay * kFastOvershootFraction);
  return std::min(2 * budget / (delay * delay), std::numbers::ln2 / delay);
}

double DelayTargetController::get_pacing_rate() const {
  return std::max(rate_ * drain_factor_, kMinFileRate);
}

double DelayTargetController::get_window() const {
  // The smoothed RTT includes the queue on the return path, which must not limit this direction.
  const double window = rate_ * (rtt_ + kFeedbackMargin + threshold_);
  if (mode_ != Mode::kStartup) return window;
  // On a short path, the rate passes the capacity several times over before a queue shows.
  return std::min(window,
                  max_delivery_rate_ * (min_rtt_ + std::max(2 * min_rtt_, kFeedbackMargin)));
}

}  // namespace roamlink
