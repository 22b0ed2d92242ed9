#include "link/delay_estimator.h"

#include <algorithm>

namespace roamlink {
namespace {

// The least margin for jitter, which covers the resolution of reports and timers.
constexpr Duration kMinJitterMargin = 4ms;
// The slowest paths that carry voice have about twice this much slack.
constexpr Duration kMinQueueDelay = 5ms;
// The least of three delays rarely exceeds the base by this multiple of the noise. A busy link adds
// some noise by itself, which must not hide its queue.
constexpr int kNoiseFactor = 9;
constexpr Duration kLoadNoise = 450us;
// The base rises by 1 ms per second, which is faster than any clock drifts.
constexpr int kBaseRiseDivisor = 1000;
// Every sender yields to a queue, so a delay that stays level for this long is a slower route.
constexpr Duration kMaxLevelDuration = 1200ms;
// A smaller rise of the transit time without a rise of the RTT is taken for jitter.
constexpr Duration kMinClockStep = 14ms;
// Packets that were sent further apart do not share one minimum with a third.
constexpr Duration kMaxFilterSpacing = 30ms;
// The time constant of the moving average, in samples.
constexpr int kNoiseSampleCount = 32;

}  // namespace

Duration DelayEstimator::get_queue_threshold() const {
  return std::max(kMinQueueDelay, kNoiseFactor * (sample_noise_ - kLoadNoise));
}

Duration DelayEstimator::get_reply_timeout() const {
  const Duration rtt = std::max(get_rtt(), latest_rtt_);
  // A queue may keep growing, in both directions.
  const Duration growth = has_queue() ? rtt * 3 / 5 : Duration{};
  return rtt + growth + std::max(4 * rtt_.get_deviation(), kMinJitterMargin);
}

void DelayEstimator::set_initial_delay(Duration delay) { rtt_.set_initial_mean(2 * delay); }

void DelayEstimator::add_rtt_sample(Duration rtt, TimePoint now) {
  latest_rtt_ = rtt;
  lowest_rtt_ = std::min(lowest_rtt_, rtt);
  is_stale(now) ? rtt_.add_sparse_sample(rtt) : rtt_.add_sample(rtt);
}

void DelayEstimator::add_sample(const DelaySample& sample, TimePoint now) {
  const bool is_sparse = is_stale(now);
  if (sample.rtt) add_rtt_sample(*sample.rtt, now);
  if (sample.send_time < send_time_) return;
  if (is_sparse) recent_count_ = 0;
  update_base(sample);
  update_queue(sample);
  send_time_ = sample.send_time;
  sample_time_ = now;
}

void DelayEstimator::update_base(const DelaySample& sample) {
  if (!is_measured()) base_transit_time_ = sample.transit_time;
  base_transit_time_ = std::min(
      sample.transit_time, base_transit_time_ + (sample.send_time - send_time_) / kBaseRiseDivisor);
  if (!sample.rtt) return;
  // A queue lengthens the round trip too. Without that, one of the clocks has stepped.
  const Duration least_base = sample.transit_time - (latest_rtt_ - lowest_rtt_);
  if (least_base > base_transit_time_ + kMinClockStep) base_transit_time_ = least_base;
}

void DelayEstimator::update_queue(const DelaySample& sample) {
  const Duration spacing = sample.send_time - send_time_;
  const Duration difference = sample.transit_time - recent_transit_times_[0];
  Duration least_transit_time = sample.transit_time;
  if (recent_count_ > 0)
    least_transit_time = std::min(least_transit_time, recent_transit_times_[0]);
  if (recent_count_ > 1 && spacing <= kMaxFilterSpacing)
    least_transit_time = std::min(least_transit_time, recent_transit_times_[1]);
  if (recent_count_ > 1 && spacing <= 2 * kMaxFilterSpacing && !has_queue()) {
    // A queue that grows or drains has no peak or dip. One stall must not raise the noise for long.
    const auto [low, high] = std::minmax(sample.transit_time, recent_transit_times_[1]);
    const Duration middle = recent_transit_times_[0];
    const Duration peak = std::chrono::abs(middle - std::clamp(middle, low, high));
    sample_noise_ += (std::min(peak, get_queue_threshold()) - sample_noise_) / kNoiseSampleCount;
  }
  is_stalled_ =
      recent_count_ > 0 && -difference > std::max(spacing * 3 / 4, 2 * get_queue_threshold());
  recent_transit_times_ = {sample.transit_time, recent_transit_times_[0]};
  queue_delay_ = std::max(least_transit_time - base_transit_time_, Duration{});

  if (recent_count_ == 0 ||
      std::chrono::abs(queue_delay_ - level_queue_delay_) > get_queue_threshold()) {
    level_send_time_ = sample.send_time;
    level_queue_delay_ = queue_delay_;
  } else if (has_queue() && level_queue_delay_ > get_queue_threshold() &&
             sample.send_time - level_send_time_ > kMaxLevelDuration) {
    base_transit_time_ = least_transit_time;
    queue_delay_ = {};
  }
  if (recent_count_ < 3) ++recent_count_;
}

}  // namespace roamlink
