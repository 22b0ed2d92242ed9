#include "registry/load_shedder.h"

#include <algorithm>

namespace roamlink {
namespace {

/// Above the delay that the driver adds to batch its reads, and well within a device's timeout.
constexpr Duration kTargetDelay = 10ms;
constexpr Duration kInterval = 100ms;
/// Shedding the other requests keeps the delay near the lower limit, so urgent ones pass.
constexpr Duration kMaxNormalDelay = 2 * kTargetDelay;
constexpr Duration kMaxUrgentDelay = 5 * kTargetDelay;
/// By then the device has sent the request again.
constexpr Duration kMaxBurstDelay = 200ms;
/// Two reads of a full batch.
constexpr double kMinQueueLength = 128;
/// Per interval. The limit returns from the minimum to the maximum in under 3 s.
constexpr double kMaxGrowthFactor = 1.2;

}  // namespace

bool LoadShedder::should_shed(Duration queueing_delay, bool is_urgent, TimePoint now) {
  if (now >= interval_.end) finish_interval(now);
  const Duration overload_limit = is_urgent ? kMaxUrgentDelay : kMaxNormalDelay;
  const bool is_late = queueing_delay > (is_overloaded_ ? overload_limit : kMaxBurstDelay);
  interval_.min_delay = std::min(interval_.min_delay, queueing_delay);
  interval_.total_delay += queueing_delay;
  ++interval_.request_count;
  if (!is_late) ++interval_.served_count;
  return is_late;
}

std::size_t LoadShedder::get_queue_limit(TimePoint now) const {
  return is_idle(now) ? kMaxQueueLength : static_cast<std::size_t>(queue_limit_);
}

void LoadShedder::finish_interval(TimePoint now) {
  is_overloaded_ = !is_idle(now) && interval_.min_delay > kTargetDelay;
  if (is_idle(now)) {
    queue_limit_ = kMaxQueueLength;
  } else if (is_overloaded_) {
    // Little's law gives the length at which requests wait for the target delay.
    queue_limit_ = std::min(queue_limit_, static_cast<double>(interval_.served_count) *
                                              to_seconds(kTargetDelay) / to_seconds(kInterval));
  } else if (queue_limit_ < kMaxQueueLength) {
    const Duration mean_delay = interval_.total_delay / interval_.request_count;
    queue_limit_ *= to_seconds(kTargetDelay) /
                    std::max(to_seconds(mean_delay), to_seconds(kTargetDelay) / kMaxGrowthFactor);
  }
  queue_limit_ = std::clamp<double>(queue_limit_, kMinQueueLength, kMaxQueueLength);
  interval_ = {.end = now + kInterval, .min_delay = Duration::max()};
}

bool LoadShedder::is_idle(TimePoint now) const { return now >= interval_.end + kInterval; }

}  // namespace roamlink
