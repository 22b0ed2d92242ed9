#include "transfer/tcp_competition.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

/// A sender competes once a queue has kept it below 64 kbit/s for this long, and the queue is long.
constexpr Duration kStarvationTimeout = 2s;
constexpr double kMaxStarvedRate = 8 * kMinFileRate;
constexpr double kMinLongQueueDelay = 0.050;
/// A sender that starts beside TCP takes the bottom of its sawtooth as the base delay, so the queue
/// seems to vanish for a moment at each of TCP's decreases.
constexpr Duration kMaxQueueGap = 700ms;
/// After TCP's decreases, the queue is back at this part of its maximum within this time.
constexpr double kLongQueueFraction = 0.6;
constexpr Duration kTcpRecoveryTime = 3s;
/// Competing senders could keep each other's queue standing, so each one tests for that again.
constexpr Duration kMaxCompetitionTime = 30s;
constexpr double kTcpPacketSize = 1500;
/// The relative growth per second.
constexpr double kMaxGrowth = 0.6;
constexpr double kLossFactor = 0.8;
constexpr unsigned kMaxOverloadedIntervalCount = 3;

}  // namespace

bool TcpCompetition::detect_starvation(double rate, const QueueDelayEstimator& queue,
                                       TimePoint now) {
  if (rate > kMaxStarvedRate || now - queue_time_ > kMaxQueueGap) unstarved_time_ = now;
  if (queue.get_queue_delay() > queue.get_threshold()) queue_time_ = now;
  return queue.get_queue_delay() > kMinLongQueueDelay &&
         now - unstarved_time_ >= kStarvationTimeout;
}

double TcpCompetition::start(double min_rate, double queue_delay, TimePoint now) {
  const bool is_resumed = now - long_queue_time_ < kMaxCompetitionTime;
  const double previous_rate = std::exchange(final_rate_, 0);
  start_time_ = long_queue_time_ = now;
  max_delay_ = queue_delay;
  has_seen_loss_ = false;
  overloaded_interval_count_ = 0;
  return is_resumed ? std::max(min_rate, previous_rate) : min_rate;
}

std::optional<double> TcpCompetition::handle_acknowledgement(double rate,
                                                             const AcknowledgementSample& sample,
                                                             double queue_delay,
                                                             double elapsed_time) {
  max_delay_ = std::max(max_delay_, queue_delay);
  const bool is_queue_long = queue_delay >= max_delay_ * kLongQueueFraction;
  if (is_queue_long) long_queue_time_ = sample.now;
  if (sample.now - long_queue_time_ > kTcpRecoveryTime ||
      sample.now - start_time_ > kMaxCompetitionTime) {
    final_rate_ = rate * kLossFactor;
    return std::nullopt;
  }
  // Growth into a short queue would replace the TCP flow that may have ended.
  if (sample.is_application_limited || !is_queue_long) return rate;
  // Exponential until the first loss, then one packet per round trip.
  double slope = kMaxGrowth * rate;
  if (has_seen_loss_) slope = std::min(slope, kTcpPacketSize / (sample.rtt * sample.rtt));
  return rate + slope * elapsed_time;
}

std::optional<double> TcpCompetition::handle_loss_interval(double rate,
                                                           const LossInterval& interval) {
  // TCP does not cause this much loss. The link is overloaded by traffic that cannot yield.
  const bool is_overloaded = interval.burst_count > kMaxRandomBurstRatio * interval.packet_count;
  overloaded_interval_count_ = is_overloaded ? overloaded_interval_count_ + 1 : 0;
  if (overloaded_interval_count_ >= kMaxOverloadedIntervalCount) return std::nullopt;
  if (interval.lost_count == 0) return rate;
  has_seen_loss_ = true;
  return std::max(rate * kLossFactor, kMinFileRate);
}

}  // namespace roamlink
