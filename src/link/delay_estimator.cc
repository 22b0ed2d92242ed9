#include "link/delay_estimator.h"

#include <utility>

namespace roamlink {
namespace {

// No uplink to the Internet and back down is this fast.
constexpr Duration kMaxLocalDelay = 20ms;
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
// A stall is remembered for up to a minute: its delay falls by 5 ms per second.
constexpr int kStallDecayDivisor = 200;
constexpr Duration kMaxStallDelay = 400ms;
// Every sender yields to a queue, so a delay that stays level for this long is a slower route.
constexpr Duration kMaxLevelDuration = 1200ms;
// A level RTT varies by no more than this, over at least this many samples.
constexpr Duration kLevelRttTolerance = 20ms;
constexpr std::uint32_t kMinLevelRttCount = 8;
// A smaller rise of the transit time without a rise of the RTT is taken for jitter.
constexpr Duration kMinClockStep = 14ms;
// The gradient is measured over at least this time, so that jitter adds only a few percent.
constexpr Duration kGradientInterval = 90ms;
// Packets that were sent further apart do not share one minimum with a third.
constexpr Duration kMaxFilterSpacing = 30ms;
// The time constants of the moving averages, in samples.
constexpr int kNoiseSampleCount = 32;
constexpr float kLossSampleCount = 128;
constexpr float kRecentLossSampleCount = 32;
// More than one burst of loss adds to the recent loss ratio.
constexpr float kMinExcessLossRatio = 0.13F;

}  // namespace

Duration DelayEstimator::get_base_delay() const {
  if (!is_measured()) return initial_delay_;
  return std::max(latest_delay_ - (recent_transit_times_[0] - base_transit_time_), Duration{});
}

Duration DelayEstimator::get_optimistic_delay(TimePoint now) const {
  // The first challenge may have waited for a relay's proof, for ARP or for a radio to wake.
  if (!delay_.is_settled()) return std::min(get_delay(), initial_delay_);
  if (is_stale(now)) return get_base_delay();
  return get_base_delay() + std::max(queue_delay_ - kMinJitterMargin, Duration{});
}

Duration DelayEstimator::get_pessimistic_delay() const {
  return std::max(get_delay(), latest_delay_) + std::max(3 * get_jitter(), kMinJitterMargin);
}

bool DelayEstimator::is_local() const { return get_base_delay() < kMaxLocalDelay; }

Duration DelayEstimator::get_queue_threshold() const {
  return std::max(kMinQueueDelay, kNoiseFactor * (sample_noise_ - kLoadNoise));
}

bool DelayEstimator::is_delay_step() const {
  // Jitter may have lowered one of the two values and raised the other.
  return queue_delay_ - 2 * get_queue_threshold() <= lowest_queue_delay_ && !has_excess_loss();
}

Duration DelayEstimator::get_base_rtt() const {
  const Duration base_delay = get_base_delay();
  return std::min({get_rtt(), 2 * base_delay, 2 * get_pool_delay().value_or(base_delay)});
}

Duration DelayEstimator::get_reply_timeout() const {
  const Duration rtt = std::max(get_rtt(), latest_rtt_);
  // A queue may keep growing, in both directions.
  const Duration growth = has_queue() ? rtt * 3 / 5 : Duration{};
  return rtt + growth + std::max(4 * rtt_.get_deviation(), kMinJitterMargin);
}

bool DelayEstimator::has_excess_loss() const {
  return recent_loss_ratio_ > tolerated_loss_ratio_ * 1.5F + kMinExcessLossRatio;
}

void DelayEstimator::set_initial_delay(Duration delay, bool is_pool_delay_known) {
  is_pool_delay_known_ = is_pool_delay_known;
  initial_delay_ = delay;
  delay_.set_initial_mean(delay);
}

void DelayEstimator::add_rtt_sample(Duration rtt, TimePoint now) {
  latest_rtt_ = rtt;
  lowest_rtt_ = std::min(lowest_rtt_, rtt);
  is_stale(now) ? rtt_.add_sparse_sample(rtt) : rtt_.add_sample(rtt);
  if (level_rtt_count_ == 0 || std::chrono::abs(rtt - level_rtt_) > kLevelRttTolerance) {
    level_rtt_time_ = now;
    level_rtt_ = rtt;
    level_rtt_count_ = 0;
  }
  if (++level_rtt_count_ >= kMinLevelRttCount && now - level_rtt_time_ > kMaxLevelDuration)
    route_rtt_ = level_rtt_;
  route_rtt_ = std::min(route_rtt_, rtt);
}

void DelayEstimator::add_sample(const DelaySample& sample, TimePoint now) {
  const bool is_sparse = is_stale(now);
  if (sample.rtt) add_rtt_sample(*sample.rtt, now);
  if (sample.send_time < send_time_) return;
  if (is_sparse) recent_count_ = 0;
  update_base(sample);
  update_queue(sample);
  is_sparse ? delay_.add_sparse_sample(sample.delay) : delay_.add_sample(sample.delay);
  const Duration stall_delay = is_stalled_ ? std::min(latest_delay_, kMaxStallDelay) : Duration{};
  stall_delay_ =
      std::max(stall_delay, stall_delay_ - (sample.send_time - send_time_) / kStallDecayDivisor);
  latest_delay_ = sample.delay;
  send_time_ = sample.send_time;
  sample_time_ = now;
}

void DelayEstimator::update_base(const DelaySample& sample) {
  if (!is_measured()) base_transit_time_ = sample.transit_time;
  if (!is_measured() && sample.rtt && get_pool_delay()) {
    // The first packet of a relay path may meet a queue that its links did not meet to the pool.
    const Duration excess =
        std::min(*sample.rtt - 2 * initial_delay_, sample.delay - initial_delay_);
    if (excess > kMinClockStep) base_transit_time_ -= excess - kMinJitterMargin;
  }
  base_transit_time_ = std::min(
      sample.transit_time, base_transit_time_ + (sample.send_time - send_time_) / kBaseRiseDivisor);
  if (!sample.rtt) return;
  // A queue lengthens the round trip too. Without that, one of the clocks has stepped.
  const Duration least_base =
      sample.transit_time -
      (latest_rtt_ - std::min(lowest_rtt_, 2 * get_pool_delay().value_or(lowest_rtt_)));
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
  has_false_queue_ |= is_stalled_;
  recent_transit_times_ = {sample.transit_time, recent_transit_times_[0]};
  queue_delay_ = std::max(least_transit_time - base_transit_time_, Duration{});
  if (recent_count_ == 0 || queue_delay_ <= get_queue_threshold())
    empty_send_time_ = sample.send_time;

  const Duration gradient_interval = sample.send_time - gradient_send_time_;
  if (recent_count_ == 0 || gradient_interval >= kGradientInterval) {
    const double growth = to_seconds(queue_delay_ - gradient_queue_delay_);
    queue_gradient_ =
        recent_count_ == 0 ? 0 : static_cast<float>(growth / to_seconds(gradient_interval));
    gradient_send_time_ = sample.send_time;
    gradient_queue_delay_ = queue_delay_;
  }
  if (recent_count_ == 0 ||
      std::chrono::abs(queue_delay_ - level_queue_delay_) > get_queue_threshold()) {
    level_send_time_ = sample.send_time;
    level_queue_delay_ = queue_delay_;
  } else if (has_queue() && level_queue_delay_ > get_queue_threshold() &&
             sample.send_time - level_send_time_ > kMaxLevelDuration) {
    base_transit_time_ = least_transit_time;
    queue_delay_ = gradient_queue_delay_ = {};
    has_false_queue_ = true;
  }
  lowest_queue_delay_ = queue_delay_ > get_queue_threshold()
                            ? std::min(lowest_queue_delay_, queue_delay_)
                            : Duration::max();
  if (recent_count_ < 3) ++recent_count_;
}

void DelayEstimator::add_loss_sample(bool is_lost) {
  ++packet_count_;
  lost_packet_count_ += is_lost ? 1 : 0;
  const float sample = is_lost ? 1.F : 0.F;
  loss_ratio_ += (sample - loss_ratio_) / kLossSampleCount;
  recent_loss_ratio_ += (sample - recent_loss_ratio_) / kRecentLossSampleCount;
  tolerated_loss_ratio_ = std::min(tolerated_loss_ratio_, 2 * loss_ratio_);
  // A full drop-tail queue is level too.
  if (!is_lost) return;
  level_send_time_ = send_time_;
  level_rtt_count_ = 0;
}

void DelayEstimator::decay_loss() {
  constexpr float kDecayFactor = 0.75F;
  loss_ratio_ *= kDecayFactor;
  recent_loss_ratio_ *= kDecayFactor;
}

}  // namespace roamlink
