#include "link/file_rate_controller.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace roamlink {
namespace {

/// The trickle, 8 kbit/s: a few small packets per second, which show when the queue has drained.
constexpr double kMinRate = 1000;
/// Many paths may start together on a link that voice almost fills, so each starts with this many
/// bytes per round trip, which is about the rate of one call.
constexpr double kInitialWindow = 950;
/// What acknowledgements and the filter of the queue delay add to the round trip.
constexpr double kFeedbackMargin = 0.020;
/// No call fits a longer round trip.
constexpr double kMaxVoiceRtt = 0.220;

/// The queue that growth may build before its feedback arrives, at `kOvershootRate`. A slower
/// sender is more likely one of many on a full link, and gets less.
constexpr double kOvershootDelay = 0.014;
constexpr double kOvershootRate = 50'000;
constexpr double kMaxOvershootFactor = 2;
/// While probing, every sender adds the same bytes per second each second, so that shares converge.
constexpr double kProbingSlope = 6000;
/// Without a queue for this many feedback delays, the capacity has probably grown.
constexpr double kQuietRoundCount = 14;
/// The relative growth per feedback delay then rises by this much in each further one.
constexpr double kAcceleration = 0.0015;
/// Probing is faster with the square of a threshold above this one, which only stalls cause.
constexpr double kSmoothThreshold = 0.006;

/// A queue lowers the rate by this much per second of feedback delay.
constexpr double kDecreaseSlope = 0.6;
constexpr double kGradientGain = 0.5;
constexpr double kMaxDecrease = 0.1;
/// The queue's gradient shows the effect of a decrease only after this much sending.
constexpr double kSettlingTime = 0.060;
/// A queue whose gradient is below the negative of this is draining.
constexpr double kMinDrainGradient = 0.04;
/// A queue of this many thresholds keeps the link busy, so the delivery rate is the sender's share.
constexpr double kLongQueueFactor = 3;
/// The part of the rate that a sender keeps however long the queue is.
constexpr double kDrainExponent = 1.5;
constexpr double kMinDrainFactor = 0.1;
/// A real queue does not stay level for this many samples and feedback delays of decreases.
constexpr unsigned kLevelSampleCount = 8;
constexpr double kLevelRoundCount = 3;
/// A longer level delay is more likely a full queue.
constexpr double kMaxLevelDelay = 0.060;
/// 320 kbit/s, the rate of about five calls.
constexpr double kMoveHeadroom = 40'000;
/// The calls need this many feedback delays to arrive, and their queue to show.
constexpr double kTrickleRoundCount = 6;

/// A sender competes after this long below `kMaxStarvedRate` with an RTT too long for voice.
constexpr double kStarvationTimeout = 2;
constexpr double kMaxStarvedRate = 8 * kMinRate;
/// Competing senders could keep each other's queue standing, so each one tests for that again.
constexpr double kMaxCompetitionTime = 30;
/// A competing sender behaves like TCP Reno, but adds nothing to a queue that shrinks.
constexpr double kTcpPacketSize = 1500;
constexpr double kTcpLossFactor = 0.8;
constexpr double kFullQueueRatio = 0.85;

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

double get_packet_interval(const FileSample& sample) {
  return static_cast<double>(sample.packet_size) / sample.send_rate;
}

}  // namespace

FileRateController::FileRateController(Duration rtt, Duration extra_queue_delay)
    : extra_queue_delay_(to_seconds(extra_queue_delay)),
      lowest_rtt_(to_seconds(rtt)),
      rtt_(lowest_rtt_),
      setting_{.rate = get_initial_rate()} {}

void FileRateController::handle_sample(const FileSample& sample, const DelayEstimator& estimate,
                                       TimePoint now) {
  rtt_ = to_seconds(estimate.get_rtt());
  lowest_rtt_ = to_seconds(estimate.get_lowest_rtt().value_or(estimate.get_rtt()));
  residual_delay_ = std::min(residual_delay_, to_seconds(estimate.get_queue_delay()));
  queue_delay_ = to_seconds(estimate.get_queue_delay()) - residual_delay_;
  threshold_.add_sample(sample.send_time, sample.transit_time, get_packet_interval(sample));
  max_delivery_rate_ = std::max(max_delivery_rate_, sample.delivery_rate);
  // The rate grows only while it is used, and a pause of the acknowledgements proves nothing.
  const bool is_rate_used =
      sample.delivery_rate >= sample.send_rate / 2 && sample.send_time >= trickle_end_time_;
  const double max_time = 2 * std::max(get_feedback_delay(), get_packet_interval(sample));
  const double elapsed_time =
      std::min(to_seconds(now - std::exchange(sample_time_, now)), is_rate_used ? max_time : 0);

  update_competition(sample, elapsed_time, now);
  if (setting_.state == State::kCompeting) return;
  if (queue_delay_ > get_threshold()) {
    return handle_queue(sample, queue_delay_, estimate.get_queue_gradient(), now);
  }
  // A queue that vanishes before the decrease can reach it was a stall.
  if (queue_ && sample.send_time < queue_->start_time && queue_delay_ < get_threshold() / 2)
    setting_ = queue_->previous_setting;
  queue_.reset();
  increase_rate(sample, elapsed_time);
}

void FileRateController::increase_rate(const FileSample& sample, double elapsed_time) {
  const double delay = get_feedback_delay();
  const double overshoot =
      std::max(get_threshold(), kOvershootDelay) *
          std::min(std::cbrt(setting_.rate / kOvershootRate), kMaxOvershootFactor) +
      std::max(lowest_rtt_ - kMaxVoiceRtt, 0.0) / 2;
  // A relative growth of g per second past the capacity builds a queue of g * t^2 / 2 in the time
  // t.
  double growth = std::min(2 * overshoot / (delay * delay), std::numbers::ln2 / delay);
  if (setting_.state == State::kProbing) {
    const double speedup = std::max(get_threshold() / kSmoothThreshold, 1.0);
    const double round_count =
        speedup * to_seconds(sample.send_time - setting_.decrease_time) / delay;
    const double acceleration =
        kAcceleration * std::max(round_count - kQuietRoundCount, 0.0) / delay;
    growth =
        std::min(growth, speedup * speedup * kProbingSlope / (setting_.rate + kOvershootRate / 2) +
                             acceleration);
  }
  setting_.rate *= 1 + growth * elapsed_time;
}

void FileRateController::decrease_rate(double available_rate, TimePoint now) {
  const double decrease = std::min(kDecreaseSlope * get_feedback_delay(), kMaxDecrease);
  setting_ = {State::kProbing, std::max(available_rate * (1 - decrease), kMinRate), now};
}

void FileRateController::handle_queue(const FileSample& sample, double queue_delay, double gradient,
                                      TimePoint now) {
  if (!queue_) {
    // In the startup, the rate is several times the capacity before a queue shows.
    if (setting_.state == State::kStartup)
      setting_.rate = std::min(setting_.rate, max_delivery_rate_);
    queue_ = {.start_time = now, .previous_setting = setting_, .level_time = now};
    decrease_rate(setting_.rate / (1 + kGradientGain * std::max(gradient, 0.0)), now);
  } else if (detect_level_delay(sample, queue_delay)) {
    residual_delay_ += std::exchange(queue_delay_, 0);
    setting_.rate = std::min(queue_->previous_setting.rate, 4 * setting_.rate);
    queue_.reset();
  } else if (to_seconds(sample.send_time - setting_.decrease_time) > kSettlingTime) {
    // A queue that grows by g seconds per second delivers 1 / (1 + g) of its input.
    if (gradient > -kMinDrainGradient)
      decrease_rate(setting_.rate / (1 + std::max(gradient, 0.0)), now);
  } else if (queue_delay > kLongQueueFactor * get_threshold() &&
             sample.send_time < queue_->start_time) {
    setting_.rate = std::clamp(sample.delivery_rate, kMinRate, setting_.rate);
  }
}

bool FileRateController::detect_level_delay(const FileSample& sample, double queue_delay) {
  if (sample.send_time < queue_->start_time ||
      std::abs(queue_delay - queue_->level_delay) > get_threshold() / 2) {
    queue_->level_time = sample.send_time;
    queue_->level_delay = queue_delay;
    queue_->level_sample_count = 0;
  }
  return ++queue_->level_sample_count >= kLevelSampleCount && queue_delay < kMaxLevelDelay &&
         to_seconds(sample.send_time - queue_->level_time) >
             kLevelRoundCount * get_feedback_delay();
}

void FileRateController::update_competition(const FileSample& sample, double elapsed_time,
                                            TimePoint now) {
  const bool is_competing = setting_.state == State::kCompeting;
  const bool is_starved = setting_.state == State::kProbing && sample.send_rate < kMaxStarvedRate;
  starvation_time_ = std::min(starvation_time_, now);
  const double duration = to_seconds(now - starvation_time_);
  if (rtt_ < kMaxVoiceRtt || now < trickle_end_time_ ||
      (is_competing ? duration > kMaxCompetitionTime : !is_starved)) {
    starvation_time_ = kNever;
    max_rtt_ = 0;
    if (is_competing) decrease_rate(setting_.rate, now);
  } else if (duration > kStarvationTimeout) {
    setting_.state = State::kCompeting;
    queue_.reset();
    max_rtt_ = std::max(max_rtt_, rtt_);
    const double slope =
        loss_time_ < starvation_time_ ? setting_.rate / (2 * rtt_) : kTcpPacketSize / (rtt_ * rtt_);
    if (rtt_ > kFullQueueRatio * max_rtt_) setting_.rate += slope * elapsed_time;
  }
}

void FileRateController::handle_packet_result(TimePoint send_time, bool is_lost, TimePoint now) {
  // An earlier packet does not show the effect of the last decrease.
  if (send_time < loss_time_) return;
  if (setting_.state == State::kCompeting) {
    if (!is_lost) return;
    setting_.rate = std::max(setting_.rate * kTcpLossFactor, kMinRate);
    loss_time_ = now;
  } else if (const std::optional<double> loss_ratio = policer_.add_packet(is_lost)) {
    decrease_rate(setting_.rate * std::max(1 - *loss_ratio, 0.5), now);
    queue_.reset();
    loss_time_ = now;
  }
}

void FileRateController::yield_to_voice(TimePoint now) {
  if (now >= trickle_end_time_) decrease_rate(setting_.rate - kMoveHeadroom, now);
  queue_.reset();
  trickle_end_time_ = now + to_duration(kTrickleRoundCount * get_feedback_delay());
}

void FileRateController::restart() {
  setting_ = {.rate = std::max(setting_.rate / 4, get_initial_rate())};
  max_delivery_rate_ = queue_delay_ = 0;
  queue_.reset();
}

double FileRateController::get_pacing_rate(TimePoint now) const {
  if (now < trickle_end_time_) return kMinRate;
  // While a queue exists, the sender drains it without giving up its estimate of the capacity.
  const double drain_factor = queue_ ? std::pow(get_threshold() / queue_delay_, kDrainExponent) : 1;
  return std::max(setting_.rate * std::clamp(drain_factor, kMinDrainFactor, 1.0), kMinRate);
}

double FileRateController::get_window() const {
  if (setting_.state == State::kCompeting) return 2 * setting_.rate * rtt_;
  // The queue on the way back must not limit this direction.
  const double rtt = std::max(rtt_ - queue_delay_, lowest_rtt_);
  const double window = setting_.rate * (rtt + kFeedbackMargin + get_threshold());
  if (setting_.state == State::kProbing) return window;
  return std::min(window,
                  max_delivery_rate_ * (lowest_rtt_ + std::max(2 * lowest_rtt_, kFeedbackMargin)));
}

double FileRateController::get_threshold() const {
  return threshold_.get_seconds() + extra_queue_delay_;
}

double FileRateController::get_feedback_delay() const { return lowest_rtt_ + kFeedbackMargin; }

double FileRateController::get_initial_rate() const {
  return kInitialWindow / std::clamp(lowest_rtt_, 0.001, kMaxVoiceRtt);
}

}  // namespace roamlink
