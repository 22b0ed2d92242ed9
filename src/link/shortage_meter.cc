#include "link/shortage_meter.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

// Jitter, or the transmission of a packet on a thin link, can look like a shorter queue.
constexpr Duration kMinSaturatingExcess = 14ms;
// A route that has become longer in a silence shows no step, but its delay is constant, or drifts
// by at most one part in this many of the time. A full queue is constant too, but is longer and
// loses packets.
constexpr int kRouteDriftDivisor = 100;
constexpr Duration kMaxRouteVariation = 12ms;
constexpr Duration kMaxRouteExcess = 40ms;
// A queue that returns within this time counts as uninterrupted.
constexpr Duration kMaxQueueInterval = 300ms;
// A link becomes saturated, and stays so, if it has a queue for one part in this many of the time.
// Refusals make the queues rare.
constexpr int kLeakDivisor = 5;
constexpr int kSaturatedLeakDivisor = 25;

// The least depth, and the excess that adds 1 to it.
constexpr float kMinDepth = 0.2F;
constexpr Duration kDepthRange = 50ms;
// Refusals outlast their shortage. One that lingered would refuse the rest, and empty the link.
constexpr float kRecoveryPerS = 2;
constexpr float kMinReportedRise = 0.15F;

// A queue drains if it has fallen to this fraction within this time.
constexpr double kDrainingRatio = 0.97;
constexpr Duration kReferenceInterval = 60ms;

}  // namespace

bool ShortageMeter::add_sample(Duration excess, bool has_loss, TimePoint now) {
  const bool is_draining = excess < kDrainingRatio * reference_excess_;
  if (now - reference_time_ > kReferenceInterval) {
    reference_excess_ = excess;
    reference_time_ = now;
  }
  if (excess <= Duration{}) return false;
  const Duration leaked_duration = get_queued_duration(now);
  const Duration interval = std::max(now - std::exchange(queue_time_, now), Duration{});
  const Duration drift = interval / kRouteDriftDivisor;
  route_excess_ = interval > kMaxQueueInterval
                      ? excess
                      : std::clamp(excess, route_excess_ - drift, route_excess_ + drift);
  const bool may_be_route = std::chrono::abs(excess - route_excess_) < kMaxRouteVariation &&
                            (excess < kMaxRouteExcess || !has_loss);
  // Any queue counts, but only one that is long and certain completes the saturation.
  const Duration limit = excess > kMinSaturatingExcess && !may_be_route ? get_max_queued_duration()
                                                                        : saturation_delay_;
  queued_duration_ = interval > kMaxQueueInterval
                         ? leaked_duration
                         : std::max(leaked_duration, std::min(queued_duration_ + interval, limit));
  if (!is_saturated(now)) return false;
  // A refused talkspurt takes no samples, and must find the link saturated when it returns.
  if (limit > saturation_delay_) assume_saturation(now);
  if (is_draining) return false;

  const float previous_depth = get_depth(now);
  const auto depth = static_cast<float>(to_seconds(excess) / to_seconds(kDepthRange));
  depth_ = std::clamp(kMinDepth + depth, previous_depth, 1.F);
  depth_time_ = now;
  return depth_ > previous_depth + kMinReportedRise;
}

void ShortageMeter::assume_saturation(TimePoint now) {
  queued_duration_ = get_max_queued_duration();
  queue_time_ = now;
}

float ShortageMeter::get_depth(TimePoint now) const {
  const Duration age = std::max(now - depth_time_, Duration{});
  return std::max(0.F, depth_ - kRecoveryPerS * static_cast<float>(to_seconds(age)));
}

Duration ShortageMeter::get_queued_duration(TimePoint now) const {
  const int divisor = queued_duration_ > saturation_delay_ ? kSaturatedLeakDivisor : kLeakDivisor;
  return std::max(queued_duration_ - (now - queue_time_) / divisor, Duration{});
}

}  // namespace roamlink
