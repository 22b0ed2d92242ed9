#include "transfer/queue_delay_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace roamlink {
namespace {

/// The base delay rises at this rate, so it follows two clocks that drift apart by 100 ppm each.
constexpr double kMaxClockDrift = 200e-6;
/// The estimate is the minimum over this time, and over at least two samples.
constexpr Duration kFilterWindow = 12ms;
constexpr double kBaseDecreaseMemory = 0.3;
constexpr Duration kGradientInterval = 40ms;

constexpr unsigned kJitterSampleCount = 32;
constexpr double kMinThreshold = 0.004;
constexpr double kMaxThreshold = 0.030;
/// Uniform jitter spans about three times the mean difference of two samples.
constexpr double kJitterFactor = 3;

}  // namespace

void QueueDelayEstimator::add_sample(double delay, std::size_t packet_size, TimePoint send_time,
                                     Duration send_gap, double send_rate) {
  if (!recent_samples_.empty()) {
    const double elapsed_time = std::max(to_seconds(send_time - recent_samples_.back().time), 0.0);
    raise_base(kMaxClockDrift * elapsed_time);
    base_decrease_ /= 1 + elapsed_time / kBaseDecreaseMemory;
  }
  const bool is_small = packet_size <= kSmallPacketSize;
  if (!is_small && std::exchange(full_size_, packet_size) != packet_size) {
    // The first packet of a new size may meet a queue, which must not become part of its base.
    const double max_serialization_delay = static_cast<double>(packet_size) / send_rate;
    full_base_ = std::min(delay, small_base_.value_or(delay) + max_serialization_delay);
  }
  std::optional<double>& base = is_small ? small_base_ : full_base_;
  base_decrease_ += std::max(base.value_or(delay) - delay, 0.0);
  base = std::min(base.value_or(delay), delay);
  // A smaller packet is never slower than a full one.
  if (full_base_) small_base_ = std::min(small_base_.value_or(*full_base_), *full_base_);

  const double raw_delay = delay - *base;
  update_jitter(raw_delay, send_gap);
  while (recent_samples_.size() > 1 && send_time - recent_samples_.front().time > kFilterWindow) {
    recent_samples_.erase(recent_samples_.begin());
  }
  recent_samples_.push_back({send_time, raw_delay});
  queue_delay_ = std::ranges::min(recent_samples_, {}, &Sample::delay).delay;
  // A slow sender cannot wait for a second sample if the first is far above the threshold.
  if (send_gap > kFilterWindow)
    queue_delay_ = std::max(queue_delay_, raw_delay - 2 * get_threshold());
  update_gradient(send_time);
}

void QueueDelayEstimator::update_jitter(double delay, Duration send_gap) {
  if (recent_samples_.empty() || send_gap < kMinJitterGap) return;
  // Large and repeated steps come from queues, which must not raise the threshold.
  const double step = delay - recent_samples_.back().delay;
  const double step_change = step - std::exchange(latest_step_, step);
  const double difference = std::min({std::abs(step), std::abs(step_change), get_threshold()});
  jitter_sample_count_ = std::min(jitter_sample_count_ + 1, kJitterSampleCount);
  jitter_ += (difference - jitter_) / jitter_sample_count_;
}

void QueueDelayEstimator::update_gradient(TimePoint send_time) {
  if (send_time - newer_reference_.time >= kGradientInterval) {
    older_reference_ = std::exchange(newer_reference_, {send_time, queue_delay_});
  }
  gradient_ =
      (queue_delay_ - older_reference_.delay) / to_seconds(send_time - older_reference_.time);
}

void QueueDelayEstimator::raise_base(double amount) {
  if (small_base_) *small_base_ += amount;
  if (full_base_) *full_base_ += amount;
}

double QueueDelayEstimator::get_threshold() const {
  return std::min(kMinThreshold + kJitterFactor * jitter_, kMaxThreshold);
}

}  // namespace roamlink
