#include "directory/base_rtt_estimator.h"

#include <algorithm>
#include <cstdlib>

namespace roamlink {
namespace {

constexpr Duration kRttJitter = 10ms;
// Queues in both directions do not stay level for this long.
constexpr Duration kMinSlowerDuration = 10s;
// Two clocks that each drift by 100 ppm diverge by one part in 5,000.
constexpr std::int64_t kDriftDivisor = 5000;
// Two keepalive intervals, which an idle device needs to confirm a slower route.
constexpr Duration kMaxUndriftedAge = 50s;

}  // namespace

void BaseRttEstimator::add_sample(Duration rtt, std::optional<std::uint16_t> timestamp,
                                  TimePoint now) {
  rtt_ = std::min(rtt_, rtt);
  lowest_rtt_ = std::min(lowest_rtt_, rtt);
  if (!timestamp) return;
  const auto offset =
      static_cast<std::uint16_t>(*timestamp - (now - rtt / 2).time_since_epoch() / 1ms);
  // A delay in one direction moves the middle of the round trip by half of that delay.
  const Duration shift = std::abs(static_cast<std::int16_t>(offset - reference_offset_)) * 1ms;
  // A queue may keep the RTT up while the other direction shows that the slower route is gone.
  if (reference_time_ && rtt - 2 * shift < rtt_ - kRttJitter)
    rtt_ = std::max(lowest_rtt_, rtt - 2 * shift);
  if (rtt <= rtt_ + kRttJitter) {
    reference_time_ = now;
    reference_offset_ = offset;
  }
  if (!reference_time_) return;
  const Duration drift =
      std::max(now - *reference_time_ - kMaxUndriftedAge, Duration{}) / kDriftDivisor;
  const Duration symmetric_rtt = rtt - 2 * (shift + drift);
  if (symmetric_rtt <= rtt_ + kRttJitter) {
    slower_time_.reset();
  } else if (!slower_time_ || std::chrono::abs(symmetric_rtt - slower_rtt_) > 2 * kRttJitter) {
    slower_time_ = now;
    slower_rtt_ = symmetric_rtt;
  } else if (now - *slower_time_ >= kMinSlowerDuration) {
    rtt_ = std::min(slower_rtt_, symmetric_rtt);
    slower_time_.reset();
  }
}

}  // namespace roamlink
