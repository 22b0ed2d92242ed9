#include "link/shortage_meter.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

// Jitter, or the transmission of a packet on a thin link, can look like a shorter queue.
constexpr Duration kMinSaturatingExcess = 14ms;
// A sample vouches for at most the longest interval between two reports.
constexpr Duration kMaxSampleDuration = 160ms;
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

bool ShortageMeter::add_sample(Duration excess, TimePoint now) {
  const bool is_draining = excess < kDrainingRatio * reference_excess_;
  if (now - reference_time_ > kReferenceInterval) {
    reference_excess_ = excess;
    reference_time_ = now;
  }
  const Duration leaked_duration = get_queued_duration(now);
  const Duration elapsed =
      std::clamp(now - std::exchange(sample_time_, now), Duration{}, kMaxSampleDuration);
  // A short queue counts too, but only a long one completes the saturation.
  Duration limit = excess > kMinSaturatingExcess ? get_max_queued_duration() : saturation_delay_;
  if (excess <= Duration{}) limit = {};
  const Duration start_duration = elapsed < kMaxSampleDuration ? queued_duration_ : leaked_duration;
  queued_duration_ = std::max(leaked_duration, std::min(start_duration + elapsed, limit));
  if (excess <= Duration{} || !is_saturated(now) || is_draining) return false;

  const float previous_depth = get_depth(now);
  const auto depth = static_cast<float>(to_seconds(excess) / to_seconds(kDepthRange));
  depth_ = std::clamp(kMinDepth + depth, previous_depth, 1.F);
  depth_time_ = now;
  return depth_ > previous_depth + kMinReportedRise;
}

void ShortageMeter::assume_saturation(TimePoint now) {
  queued_duration_ = get_max_queued_duration();
  sample_time_ = now;
}

float ShortageMeter::get_depth(TimePoint now) const {
  const Duration age = std::max(now - depth_time_, Duration{});
  return std::max(0.F, depth_ - kRecoveryPerS * static_cast<float>(to_seconds(age)));
}

Duration ShortageMeter::get_queued_duration(TimePoint now) const {
  const int divisor = queued_duration_ > saturation_delay_ ? kSaturatedLeakDivisor : kLeakDivisor;
  return std::max(queued_duration_ - (now - sample_time_) / divisor, Duration{});
}

}  // namespace roamlink
