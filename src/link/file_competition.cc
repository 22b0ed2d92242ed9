#include "link/file_competition.h"

#include <algorithm>

namespace roamlink {
namespace {

/// A receiver accepts a frame up to about this delay, at the default deadline.
constexpr double kLateFrameDelay = 0.090;
/// With less, calls have room again.
constexpr double kTimelyFrameDelay = 0.060;
/// A shorter queue is not what makes frames late.
constexpr double kMinQueueDelay = 0.030;
/// Calls and other files have shortened a queue to `kDrainedRatio` within this time.
constexpr double kMinStarvationTime = 1.5;
constexpr double kStarvationRoundCount = 3;
constexpr double kDrainedRatio = 0.9;
/// TCP refills the queue within this time.
constexpr Duration kMaxEmptyDuration = 1s;
/// The file then yields again, which shows whether the competitor is still there.
constexpr Duration kMaxDuration = 60s;

constexpr double kInitialWindow = 3000;
constexpr double kMinRate = 1000;
/// The growth per round trip: relative, before and after the first loss, and in bytes.
constexpr double kInitialGrowth = 0.5;
constexpr double kGrowth = 0.1;
constexpr double kGrowthSize = 750;
/// What remains of the rate after a loss, and after a fall of the delay.
constexpr double kLossFactor = 0.85;
constexpr double kFallFactor = 0.9;
/// The decrease per round trip until the delay rises again.
constexpr double kDecay = 0.04;
/// Smaller relative changes of the RTT are noise.
constexpr double kMinFallRatio = 0.05;
constexpr double kMinRiseRatio = 0.03;
constexpr double kRttSampleCount = 4;

}  // namespace

void FileCompetition::handle_sample(const Sample& sample, TimePoint now) {
  if (!rate_) {
    if (!detect_competitor(sample, now)) return;
    rate_ = kMinRate + kInitialWindow / sample.rtt;
    rtt_ = turning_rtt_ = sample.rtt;
    start_time_ = now;
  }
  if (sample.queue_delay > 0) queue_time_ = now;
  if (sample.frame_delay < kTimelyFrameDelay || now - queue_time_ > kMaxEmptyDuration ||
      now - start_time_ > kMaxDuration) {
    *this = {};
    return;
  }
  update_rate(sample);
}

bool FileCompetition::detect_competitor(const Sample& sample, TimePoint now) {
  if (!sample.has_yielded || sample.queue_delay < kMinQueueDelay) {
    starvation_time_ = kNever;
    return false;
  }
  if (starvation_time_ == kNever || sample.queue_delay < kDrainedRatio * starvation_delay_) {
    starvation_time_ = now;
    starvation_delay_ = sample.queue_delay;
  }
  return sample.frame_delay > kLateFrameDelay &&
         to_seconds(now - starvation_time_) >
             std::max(kMinStarvationTime, kStarvationRoundCount * sample.rtt);
}

void FileCompetition::update_rate(const Sample& sample) {
  double& rate = rate_.value();
  rtt_ += (sample.rtt - rtt_) / kRttSampleCount;
  if (!is_rising_) {
    is_rising_ = rtt_ > turning_rtt_ * (1 + kMinRiseRatio);
  } else if (rtt_ < turning_rtt_ * (1 - kMinFallRatio)) {
    is_rising_ = false;
    rate = std::max(rate * kFallFactor, kMinRate);
  }
  turning_rtt_ = is_rising_ ? std::max(turning_rtt_, rtt_) : std::min(turning_rtt_, rtt_);
  const double round_count = std::min(sample.elapsed_time / rtt_, 1.0);
  if (!is_rising_) {
    rate = std::max(rate * (1 - kDecay * round_count), kMinRate);
    return;
  }
  const double growth = loss_time_ == kDistantPast ? kInitialGrowth : kGrowth;
  rate += (growth * rate + kGrowthSize / rtt_) * round_count;
}

void FileCompetition::handle_loss(TimePoint send_time, TimePoint now) {
  if (send_time < loss_time_) return;
  rate_ = std::max(rate_.value() * kLossFactor, kMinRate);
  loss_time_ = now;
  is_rising_ = false;
  turning_rtt_ = rtt_;
}

}  // namespace roamlink
