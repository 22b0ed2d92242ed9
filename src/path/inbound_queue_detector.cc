#include "path/inbound_queue_detector.h"

#include <algorithm>

namespace roamlink {
namespace {

// After a pause this long, the route may have changed, so the base is measured again.
constexpr Duration kMaxSampleAge = 1s;
// The base rises by 10 ms per second, so a slower route soon stops counting as a queue.
constexpr int kBaseRiseDivisor = 100;
constexpr int kNoiseSampleCount = 16;
// A delay counts as a queue above this minimum and above this multiple of the sample noise.
constexpr Duration kMinQueueDelay = 9ms;
constexpr int kNoiseFactor = 4;

}  // namespace

bool InboundQueueDetector::add_sample(Duration transit_time, TimePoint now) {
  const Duration sample_age = now - sample_time_;
  if (sample_age > kMaxSampleAge) base_transit_time_ = latest_transit_time_ = transit_time;
  base_transit_time_ = std::min(transit_time, base_transit_time_ + sample_age / kBaseRiseDivisor);
  const Duration queue_delay = std::min(transit_time, latest_transit_time_) - base_transit_time_;
  const Duration difference = std::chrono::abs(transit_time - latest_transit_time_);
  sample_noise_ += (difference - sample_noise_) / kNoiseSampleCount;
  last_difference_ = sample_age > kMaxSampleAge ? std::nullopt : std::optional(difference);
  latest_transit_time_ = transit_time;
  sample_time_ = now;
  return queue_delay > std::max(kMinQueueDelay, kNoiseFactor * sample_noise_);
}

}  // namespace roamlink
