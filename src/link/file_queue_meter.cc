#include "link/file_queue_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace roamlink {
namespace {

/// The least RTT exceeds the sum of the least transit times by some jitter.
constexpr Duration kRttTolerance = 14ms;
/// The error of the idle RTT, and the jitter in the least of a few RTTs.
constexpr double kIdleRttTolerance = 0.006;
/// A packet's RTT may exceed the least of a probe by this much less than its transmission time.
constexpr double kPairTolerance = 0.003;
/// A new path measures this many pairs, among its first samples.
constexpr unsigned kMinPairCount = 3;
constexpr std::uint64_t kMaxInitialSampleCount = 32;
/// A standing queue has delayed at least this many samples in a row.
constexpr std::uint64_t kMinSampleCount = 3;
/// A smaller rise of the delay between two samples is jitter or a queue.
constexpr double kMinStallDelay = 0.005;
/// The bursts of a full link cause shorter ones.
constexpr double kMinCertainStallDelay = 0.016;
/// A longer pause is an outage, which no queue could bridge.
constexpr double kMaxStallDelay = 0.200;
constexpr double kStallHalfLife = 3;
/// The time constants of the moving averages, in samples.
constexpr double kMeanSampleCount = 4;
constexpr double kDenseSampleCount = 8;
constexpr double kReturnSampleCount = 16;
constexpr double kUsualDelayTime = 2;
/// Senders that share a link keep the usual delay below this. Its excess varies by this factor.
constexpr double kMinNoiseDelay = 0.0035;
constexpr double kNoiseFactor = 3;
constexpr double kMaxNoiseAsymmetry = 1.25;
/// A longer delay would take all the slack of a call.
constexpr double kMaxNoiseDelay = 0.030;
/// The margin for jitter above `kHeavyJitter` counts more by this ratio, and by twice that for
/// packets within `kDenseInterval`: jitter does not reorder them, so few have little of it.
constexpr double kHeavyJitter = 0.004;
constexpr double kHeavyJitterRatio = 0.3;
constexpr double kDenseInterval = 0.004;

}  // namespace

void FileQueueMeter::add_sample(const Sample& sample, double stall_count, TimePoint now) {
  const double delay = measure_delay(sample, now);
  route_delay_ = std::min(route_delay_, delay);
  mean_delay_ += (delay - route_delay_ - mean_delay_) / kMeanSampleCount;
  const double spacing = to_seconds(sample.send_time - send_time_);
  if (has_sample() && delay - route_delay_ < kMaxNoiseDelay) {
    usual_delay_ += (delay - route_delay_ - usual_delay_) *
                    std::min(spacing / kUsualDelayTime, 1 / kMeanSampleCount);
  }
  threshold_.add_sample(sample.send_time, sample.transit_time, sample.packet_interval);
  dense_ratio_ +=
      ((sample.packet_interval < kDenseInterval ? 1 : 0) - dense_ratio_) / kDenseSampleCount;
  update_stall(delay, sample.send_time, now);

  delays_.back().next_time = now;
  const std::uint64_t index = delays_.back().index + 1;
  while (!delays_.empty() && delays_.back().delay >= delay) delays_.pop_back();
  delays_.push_back({index, delay});
  // Only a packet that left after the stall had shown tells whether a queue remains.
  const double round_trip = std::min(stall_delay_ / kMinStallDelay, 1.0) * min_rtt_;
  const double interval = stall_count > 0 ? round_trip + stall_count * stall_delay_ : 0;
  while (index - delays_.front().index >= kMinSampleCount &&
         to_seconds(now - delays_.front().next_time) >= interval) {
    delays_.pop_front();
  }
}

double FileQueueMeter::measure_delay(const Sample& sample, TimePoint now) {
  const Duration extra_rtt = rtt_baseline_.add_sample(sample.rtt, {}, now);
  Duration extra_delay = transit_baseline_.add_sample(sample.transit_time, {}, now);
  // A step of either clock looks like a queue, but does not lengthen a round trip.
  if (extra_delay > extra_rtt + kRttTolerance) {
    transit_baseline_.restart_baseline();
    extra_delay = transit_baseline_.add_sample(sample.transit_time, extra_rtt, now);
  }
  return_delay_ +=
      (std::max(to_seconds(extra_rtt - extra_delay), 0.0) - return_delay_) / kReturnSampleCount;
  transmission_delay_ =
      std::clamp(to_seconds(sample.rtt) - idle_rtt_ + kIdleRttTolerance, 0.0, transmission_delay_);
  // Baselines that start within a queue do not show it.
  const double least_rtt = to_seconds(sample.rtt - extra_rtt);
  min_rtt_ = std::min(least_rtt, idle_rtt_ + transmission_delay_ + kIdleRttTolerance);
  return to_seconds(extra_delay) + least_rtt - min_rtt_;
}

void FileQueueMeter::update_stall(double delay, TimePoint send_time, TimePoint now) {
  const double spacing = to_seconds(send_time - std::exchange(send_time_, send_time));
  stall_delay_ *= std::exp2(-spacing / kStallHalfLife);
  const double step = delay - delays_.back().delay;
  // A spike is a delay that neither the previous packet nor the next one met.
  const double spike = std::min(std::exchange(step_, step), -step);
  spike_delay_ *= std::exp2(-spacing / kStallHalfLife);
  if (spike > kMinRadioStallDelay)
    spike_delay_ = std::max(spike_delay_, std::min(spike, kMaxStallDelay));
  // A queue needs twice the link's capacity to grow faster than time passes.
  if (step > std::max(kMinStallDelay, spacing)) {
    stall_delay_ = std::max(stall_delay_, std::min(step, kMaxStallDelay));
    is_stalled_ |= step > kMinCertainStallDelay;
  }
  is_stalled_ &= get_standing_delay() <= get_threshold();
  if (delay - route_delay_ > get_threshold() || !std::exchange(is_stalled_, false)) return;
  stall_time_ = now;
  spike_delay_ = std::max(spike_delay_, stall_delay_);
}

void FileQueueMeter::add_packet_pair(Duration probe_rtt, Duration rtt, double size_ratio) {
  const double delay = std::max(to_seconds(rtt - probe_rtt), 0.0);
  probe_rtt_ = std::min(to_seconds(probe_rtt), pair_count_ == 0 ? to_seconds(rtt) : probe_rtt_);
  if (pair_count_++ == 0) pair_delays_.fill(delay);
  // The median, since jitter and a relay's hold both stretch and compress a pair.
  const auto [low, high] = std::minmax(pair_delays_[0], pair_delays_[1]);
  transmission_delay_ = pair_count_ == 2 ? std::midpoint(delay, low) : std::clamp(delay, low, high);
  pair_delays_ = {delay, pair_delays_[0]};
  size_ratio_ = size_ratio;
}

bool FileQueueMeter::needs_packet_pair() const {
  return (pair_count_ < kMinPairCount && delays_.back().index < kMaxInitialSampleCount) ||
         get_standing_delay() > std::max(kMinTransmissionDelay, get_threshold());
}

double FileQueueMeter::get_noise_delay() const {
  // A busy processor delays the acknowledgements too, and a full link mostly one direction.
  const double usual_delay = std::min(usual_delay_, kMaxNoiseAsymmetry * return_delay_);
  const double delay =
      std::max(kNoiseFactor * (usual_delay - kMinNoiseDelay), spike_delay_ - get_threshold());
  return std::clamp(delay, 0.0, kMaxNoiseDelay);
}

double FileQueueMeter::get_threshold() const {
  const double margin = threshold_.get_jitter_margin();
  return margin + (1 + dense_ratio_) * kHeavyJitterRatio * std::max(margin - kHeavyJitter, 0.0);
}

}  // namespace roamlink
