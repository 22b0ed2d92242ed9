#include "link/file_rate_controller.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace roamlink {
namespace {

/// The trickle, 8 kbit/s: a few small packets per second, which show when the queue has drained.
constexpr double kMinRate = 1000;
/// The rate while voice lacks capacity, 2 kbit/s. The thinnest links carry one call and no more.
constexpr double kYieldingRate = 250;
/// Many paths may start together on a link that voice almost fills, so each starts with this many
/// bytes per round trip, which is about the rate of one call.
constexpr double kInitialWindow = 950;
/// What acknowledgements and the filter of the queue delay add to the round trip.
constexpr double kFeedbackMargin = 0.020;
/// No call fits a longer round trip.
constexpr double kMaxVoiceRtt = 0.220;
/// A sender below 2 Mbit/s may be one of many on its link. It grows more slowly, and the headroom
/// that it leaves is a larger part of its rate.
constexpr double kSharedRate = 250'000;

/// The most that a cap takes from a sender, 8 Mbit/s: the rate of over a hundred calls.
constexpr double kMaxCappedRate = 1'000'000;
/// Below 100 kbit/s, even a small packet delays a frame by more than its interval.
constexpr double kThinLinkRate = 12'500;

/// The queue that growth may build before its feedback arrives, from `kSharedRate` on.
constexpr double kOvershootDelay = 0.026;
/// The part of it that remains while the sender leaves headroom.
constexpr double kHeadroomOvershootRatio = 0.3;
/// Probing adds this part of the rate per second, and the same bytes per second each second for
/// every sender, so that shares converge.
constexpr double kProbingGrowth = 0.015;
constexpr double kProbingSlope = 1500;
/// A slower sender probes with the relative growth of this rate.
constexpr double kMinProbingRate = 8 * kMinRate;
/// Without a queue for this many feedback delays, the capacity has probably grown.
constexpr double kQuietRoundCount = 8;
/// The relative growth per feedback delay then rises by this much in each further one.
constexpr double kAcceleration = 0.002;
/// Only a radio's jitter causes a higher threshold, and its capacity changes quickly.
constexpr double kSmoothThreshold = 0.006;
/// With more, the senders on one link overshoot its capacity together.
constexpr double kMaxSpeedup = 4;

/// A queue lowers the rate by this much per second of feedback delay.
constexpr double kDecreaseSlope = 0.6;
constexpr double kMaxDecrease = 0.07;
/// In the startup, the measured delivery rate is behind the true one by about this factor.
constexpr double kDeliveryRateLag = 1.3;
/// The queue's gradient shows the effect of a decrease only after this much sending.
constexpr double kSettlingTime = 0.060;
/// A queue whose gradient is below the negative of this is draining.
constexpr double kMinDrainGradient = 0.04;
/// A longer queue, or one of four thresholds, keeps the link busy. The delivery rate is then the
/// sender's whole share.
constexpr double kLongQueueDelay = 0.015;
/// The part of the rate that a sender keeps however long the queue is.
constexpr double kMinDrainFactor = 0.1;
/// Jitter alone usually keeps the mean queue delay below this part of the threshold.
constexpr double kMaxIdleDelayRatio = 0.45;
/// A real queue does not stay level for this many samples and feedback delays of decreases.
constexpr unsigned kLevelSampleCount = 8;
constexpr double kLevelRoundCount = 3;
/// A longer level delay is more likely a full queue.
constexpr double kMaxLevelDelay = 0.060;

/// A sender's own queues appear at rates that differ by less than this ratio.
constexpr double kMaxRateChange = 0.1;
/// The headroom after other traffic's queue, and after a move, which leaves over half of the rate.
constexpr double kHeadroomRatio = 0.5;
constexpr double kMoveHeadroomRatio = 0.4;
/// The headroom after each such queue while calls are about, which then lasts twice as long.
constexpr double kCallHeadroomRatio = 0.7;
/// Voice needs this long to return to its full bitrate and its copies after a queue.
constexpr double kHeadroomTime = 10;
/// Moving calls need this many feedback delays to arrive, and their queue to show.
constexpr double kYieldRoundCount = 6;
/// What stays free for them meanwhile: 1 Mbit/s, the rate of about fifteen calls.
constexpr double kMoveReserve = 125'000;

/// A sender competes after this long below `kMaxStarvedRate`, in a queue and with an RTT too long
/// for voice.
constexpr double kStarvationTimeout = 2;
constexpr double kMaxStarvedRate = 2 * kMinRate;
/// Competing senders could keep each other's queue standing, so each one tests for that again.
constexpr double kMaxCompetitionTime = 30;
/// A competing sender behaves like TCP Reno, but adds nothing to a queue that shrinks.
constexpr double kTcpPacketSize = 1500;
constexpr double kTcpLossFactor = 0.85;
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
  connection_rate_ = sample.connection_rate;
  serves_calls_ = sample.serves_calls;
  threshold_.add_sample(sample.send_time, sample.transit_time, get_packet_interval(sample));
  max_delivery_rate_ = std::max(max_delivery_rate_, sample.delivery_rate);
  // The rate grows only while it is used, and a pause of the acknowledgements proves nothing.
  const double tested_rate = setting_.state == State::kStartup ? sample.send_rate : setting_.rate;
  const bool is_rate_used = !sample.is_capped && sample.delivery_rate >= tested_rate / 2 &&
                            sample.send_time >= trickle_end_time_;
  const double max_time = 2 * std::max(get_feedback_delay(), get_packet_interval(sample));
  const double elapsed_time =
      std::min(to_seconds(now - std::exchange(sample_time_, now)), is_rate_used ? max_time : 0);

  update_competition(sample, elapsed_time, now);
  if (setting_.state == State::kCompeting) return;
  if (queue_delay_ > get_threshold()) {
    if (!queue_) return start_queue_period(sample, now);
    return continue_queue_period(sample, estimate.get_queue_gradient(), now);
  }
  if (queue_ && is_false_queue(sample)) setting_ = queue_->previous_setting;
  queue_.reset();
  mean_delay_ += (queue_delay_ - mean_delay_) / kLevelSampleCount;
  setting_.rate *= 1 + get_growth(sample.send_time) * elapsed_time;
}

double FileRateController::get_growth(TimePoint send_time) const {
  const double delay = get_feedback_delay();
  const double scale = std::sqrt(std::min(get_total_rate() / kSharedRate, 1.0));
  double overshoot =
      std::max(get_threshold() * 2 / 3, kOvershootDelay) * std::min(scale * get_speedup(), 1.0);
  if (send_time < setting_.headroom_end_time || serves_calls_) overshoot *= kHeadroomOvershootRatio;
  overshoot += std::max(lowest_rtt_ - kMaxVoiceRtt, 0.0) / 2;
  // A growth of g past the capacity builds a queue of g * t^2 / 2 in the time t.
  const double max_growth = std::min(2 * overshoot / (delay * delay), std::numbers::ln2 / delay);
  if (setting_.state == State::kStartup) return max_growth;
  const TimePoint quiet_time = std::max(
      setting_.decrease_time + to_duration(kQuietRoundCount * delay), setting_.headroom_end_time);
  const double round_count = std::max(to_seconds(send_time - quiet_time) / delay, 0.0);
  const double growth = kProbingGrowth + kProbingSlope / std::max(setting_.rate, kMinProbingRate) +
                        scale * kAcceleration * round_count / delay;
  const bool is_restrained = send_time < setting_.headroom_end_time && serves_calls_;
  return std::min(get_speedup() * growth * (is_restrained ? kHeadroomOvershootRatio : 1),
                  max_growth);
}

void FileRateController::decrease_rate(double available_rate, TimePoint now) {
  const double decrease = std::min(kDecreaseSlope * get_feedback_delay(), kMaxDecrease);
  setting_.state = State::kProbing;
  setting_.rate = std::max(available_rate * (1 - decrease), kMinRate);
  setting_.decrease_time = now;
}

void FileRateController::leave_headroom(double ratio, TimePoint now) {
  if (ratio > 0) setting_.sharing_time = now;
  const double weight = std::min(kSharedRate / get_total_rate(), 1.0) / get_speedup();
  setting_.rate = std::max(setting_.rate * (1 - weight * ratio), kMinRate);
  setting_.headroom_end_time =
      std::max(setting_.headroom_end_time,
               now + to_duration(weight * (serves_calls_ ? 2 * kHeadroomTime : kHeadroomTime)));
}

void FileRateController::start_queue_period(const FileSample& sample, TimePoint now) {
  const bool is_first = setting_.state == State::kStartup;
  // In the startup, the rate is several times the capacity before a queue shows.
  if (is_first) setting_.rate = std::min(setting_.rate, max_delivery_rate_ * kDeliveryRateLag);
  queue_ = {.start_time = now,
            .first_send_time = sample.send_time,
            .previous_setting = setting_,
            .max_delay = queue_delay_};
  level_ = {};
  const double rate = setting_.rate;
  decrease_rate(rate, now);
  classify_queue(is_first ? 0 : rate, now);
  queue_->max_rate = setting_.rate;
}

void FileRateController::classify_queue(double rate, TimePoint now) {
  if (rate == 0 || setting_.queue_rate == 0) {
    setting_.queue_rate = rate;
    leave_headroom(0, now);
  } else if (std::abs(rate - setting_.queue_rate) < kMaxRateChange * rate) {
    if (std::exchange(setting_.is_rate_stable, true)) setting_.headroom_end_time = now;
  } else if (!std::exchange(setting_.is_rate_stable, false)) {
    setting_.queue_rate = rate;
    // Headroom that is still free counts, or one sender's frequent queues would starve the others.
    const double free_time = std::max(to_seconds(setting_.headroom_end_time - now), 0.0);
    leave_headroom(
        serves_calls_ ? kCallHeadroomRatio : kHeadroomRatio * (1 - free_time / kHeadroomTime), now);
  }
}

void FileRateController::continue_queue_period(const FileSample& sample, double gradient,
                                               TimePoint now) {
  const bool is_rising = queue_delay_ > queue_->max_delay;
  queue_->max_delay = std::max(queue_->max_delay, queue_delay_);
  if (detect_level_delay(sample)) {
    residual_delay_ += std::exchange(queue_delay_, 0);
    setting_.rate = std::max(setting_.rate, level_.rate);
    queue_.reset();
  } else if (is_rising && queue_delay_ > std::max(kLongQueueDelay, 4 * get_threshold())) {
    // Until the first decrease arrives, each delivery rate is more accurate than the one before.
    const double max_rate =
        sample.send_time < queue_->start_time ? queue_->max_rate : setting_.rate;
    setting_.rate = std::clamp(sample.delivery_rate, kMinRate, max_rate);
    if (sample.send_time >= queue_->start_time) {
      leave_headroom(0, now);
      // Only the startup overshoots its own link by that much.
      if (queue_->previous_setting.state != State::kStartup) setting_.sharing_time = now;
    }
    setting_.queue_rate = 0;
  } else if (to_seconds(sample.send_time - setting_.decrease_time) > kSettlingTime &&
             gradient > -kMinDrainGradient) {
    decrease_rate(setting_.rate, now);
  }
}

bool FileRateController::is_false_queue(const FileSample& sample) const {
  if (sample.send_time >= queue_->start_time) return false;
  const double threshold = get_threshold();
  // A stall releases its packets together, so it is over after about its own length.
  const bool is_stall =
      to_seconds(sample.send_time - queue_->first_send_time) < 2 * (queue_->max_delay + threshold);
  const bool is_jitter =
      mean_delay_ < kMaxIdleDelayRatio * threshold && queue_->max_delay < threshold * 3 / 2;
  // The startup has too few samples to show a stall, but its own queue lasts.
  const bool is_startup_stall =
      queue_->previous_setting.state == State::kStartup && queue_delay_ < threshold / 3;
  return is_stall || is_jitter || is_startup_stall;
}

bool FileRateController::detect_level_delay(const FileSample& sample) {
  if (sample.send_time < queue_->start_time ||
      std::abs(queue_delay_ - level_.delay) > get_threshold() / 2) {
    level_ = {sample.send_time, queue_delay_, setting_.rate};
  }
  return ++level_.sample_count >= kLevelSampleCount && queue_delay_ < kMaxLevelDelay &&
         to_seconds(sample.send_time - level_.send_time) > kLevelRoundCount * get_feedback_delay();
}

void FileRateController::update_competition(const FileSample& sample, double elapsed_time,
                                            TimePoint now) {
  const bool is_competing = setting_.state == State::kCompeting;
  // A thin link has a low rate and a long RTT too, but its queue drains behind a trickle.
  const bool is_starved = setting_.state == State::kProbing && sample.send_rate < kMaxStarvedRate &&
                          queue_delay_ > get_threshold();
  starvation_time_ = std::min(starvation_time_, now);
  const double duration = to_seconds(now - starvation_time_);
  if (rtt_ < kMaxVoiceRtt || now < trickle_end_time_ ||
      (is_competing ? duration > kMaxCompetitionTime : !is_starved)) {
    starvation_time_ = kNever;
    max_rtt_ = 0;
    if (is_competing) decrease_rate(setting_.rate, now);
  } else if (duration > kStarvationTimeout) {
    if (!is_competing) setting_ = {State::kCompeting, setting_.rate};
    queue_.reset();
    max_rtt_ = std::max(max_rtt_, rtt_);
    // Exponential until the first loss, then one packet per round trip.
    const double increase =
        setting_.decrease_time == kDistantPast ? setting_.rate / 2 : kTcpPacketSize / rtt_;
    if (rtt_ > kFullQueueRatio * max_rtt_) setting_.rate += increase * elapsed_time / rtt_;
  }
}

void FileRateController::handle_packet_result(TimePoint send_time, bool is_lost, TimePoint now) {
  // An earlier packet does not show the effect of the last decrease.
  if (send_time < setting_.decrease_time) return;
  if (setting_.state == State::kCompeting) {
    if (is_lost)
      setting_ = {.state = State::kCompeting,
                  .rate = std::max(setting_.rate * kTcpLossFactor, kMinRate),
                  .decrease_time = now};
  } else if (const std::optional<double> loss_ratio = policer_.add_packet(is_lost)) {
    decrease_rate(setting_.rate * std::max(1 - *loss_ratio, 0.5), now);
    leave_headroom(0, now);
    queue_.reset();
  }
}

void FileRateController::handle_move(TimePoint move_time) {
  if (move_time <= move_time_) return;
  // The paths of one link fail one after the other.
  const bool is_repeated =
      move_time < setting_.headroom_end_time && to_seconds(move_time - move_time_) < kHeadroomTime;
  move_time_ = move_time;

  leave_headroom(is_repeated ? 0 : kMoveHeadroomRatio, move_time);
  queue_.reset();
}

void FileRateController::yield_to_voice(TimePoint now) {
  leave_headroom(now < trickle_end_time_ ? 0 : kHeadroomRatio, now);
  trickle_end_time_ = now + to_duration(kYieldRoundCount * get_feedback_delay());
}

void FileRateController::restart() {
  setting_ = {.rate = std::max(setting_.rate / 4, get_initial_rate()),
              .headroom_end_time = setting_.headroom_end_time,
              .sharing_time = setting_.sharing_time};
  max_delivery_rate_ = queue_delay_ = 0;
  queue_.reset();
}

double FileRateController::get_pacing_rate(TimePoint now) const {
  if (now < trickle_end_time_) return kYieldingRate;
  // A long round trip shows the empty queue so late that the link would idle.
  const double min_factor = std::max(1 - kMaxVoiceRtt / lowest_rtt_, kMinDrainFactor);
  // While a queue exists, the sender drains it without giving up its estimate of the capacity.
  const double drain_factor = queue_ ? std::pow(get_threshold() / queue_delay_, 2) : 1;
  const bool is_moving = to_seconds(now - move_time_) < kYieldRoundCount * get_feedback_delay();
  const double rate = setting_.rate * std::clamp(drain_factor, min_factor, 1.0);
  return std::max(rate - (is_moving ? kMoveReserve / get_speedup() : 0), kMinRate);
}

double FileRateController::get_capped_rate(double cap, TimePoint now) const {
  const double rate = get_pacing_rate(now);
  const bool shares_link = now - setting_.sharing_time < to_duration(2 * kHeadroomTime);
  // On a link of its own, a sender stays just below the capacity, which no cap achieves.
  if (!shares_link && rate >= kThinLinkRate) return rate;
  // As with headroom, a fast sender gives up only a part, and less where jitter hides a queue.
  return std::clamp(cap, rate - kMaxCappedRate / get_speedup(), rate);
}

double FileRateController::get_window() const {
  if (setting_.state == State::kCompeting) return 2 * setting_.rate * rtt_;
  // The queue on the way back must not limit this direction.
  const double rtt = std::max(rtt_ - queue_delay_, lowest_rtt_);
  const double window = setting_.rate * (rtt + kFeedbackMargin + 2 * get_threshold());
  if (setting_.state == State::kProbing) return window;
  return std::min(window,
                  max_delivery_rate_ * (lowest_rtt_ + std::max(2 * lowest_rtt_, kFeedbackMargin)));
}

double FileRateController::get_threshold() const {
  return threshold_.get_jitter_margin() + extra_queue_delay_;
}

double FileRateController::get_speedup() const {
  return std::clamp(std::pow(get_threshold() / kSmoothThreshold, 2), 1.0, kMaxSpeedup);
}

double FileRateController::get_feedback_delay() const { return lowest_rtt_ + kFeedbackMargin; }

double FileRateController::get_initial_rate() const {
  return kInitialWindow / std::clamp(lowest_rtt_, 0.001, kMaxVoiceRtt / 2);
}

}  // namespace roamlink
