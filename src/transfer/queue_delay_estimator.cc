#include "transfer/queue_delay_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/ids.h"

namespace roamlink {
namespace {

/// The base delay rises at this rate, so it follows two clocks that drift apart by 100 ppm each.
constexpr double kMaxClockDrift = 200e-6;
/// The estimate is the minimum over this time, and over at least two samples.
constexpr Duration kFilterWindow = 12ms;
constexpr Duration kGradientInterval = 40ms;
/// Packets that are closer together wait for each other, which hides the jitter.
constexpr Duration kMinJitterGap = 4ms;
constexpr unsigned kJitterSampleCount = 32;
constexpr double kMinThreshold = 0.004;
constexpr double kMaxThreshold = 0.030;
/// Uniform jitter spans three times the mean difference of two samples; the filter removes part.
constexpr double kJitterFactor = 2.5;

}  // namespace

void QueueDelayEstimator::add_sample(double delay, PacketSizeClass size_class, TimePoint send_time,
                                     Duration send_gap) {
  if (!recent_samples_.empty()) {
    raise_base(kMaxClockDrift * to_seconds(send_time - recent_samples_.back().time));
  }
  std::optional<double>& base = base_delays_.at(to_underlying(size_class));
  base = std::min(base.value_or(delay - queue_delay_), delay);
  // A smaller packet is never slower than a full one.
  auto& [small_base, full_base] = base_delays_;
  if (full_base) small_base = std::min(small_base.value_or(*full_base), *full_base);

  const double raw_delay = delay - *base;
  update_jitter(raw_delay, send_gap);
  while (recent_samples_.size() > 1 && send_time - recent_samples_.front().time > kFilterWindow) {
    recent_samples_.erase(recent_samples_.begin());
  }
  recent_samples_.push_back({send_time, raw_delay});
  // A sample far above the threshold counts at once, because a slow sender has few samples.
  queue_delay_ = std::max(std::ranges::min(recent_samples_, {}, &Sample::delay).delay,
                          raw_delay - 2 * get_threshold());
  update_gradient(send_time);
}

void QueueDelayEstimator::update_jitter(double delay, Duration send_gap) {
  if (recent_samples_.empty() || send_gap < kMinJitterGap) return;
  // Large steps come from queues; counting them in full would make congestion raise the threshold.
  const double difference =
      std::min(std::abs(delay - recent_samples_.back().delay), get_threshold());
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
  for (std::optional<double>& base : base_delays_) {
    if (base) *base += amount;
  }
}

void QueueDelayEstimator::forget_base(PacketSizeClass size_class) {
  base_delays_.at(to_underlying(size_class)).reset();
}

double QueueDelayEstimator::get_threshold() const {
  return std::min(kMinThreshold + kJitterFactor * jitter_, kMaxThreshold);
}

}  // namespace roamlink
