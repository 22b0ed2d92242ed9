#include "link/rate_ceiling.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

/// 4 Mbit/s, or 330 full packets per second. Firewalls allow more by default.
constexpr double kMinCeiling = 500'000;
/// A firewall's burst allowance hides its limit, which may be far below the rate of the outage.
constexpr double kCeilingRatio = 0.5;
/// A rate that has worked for this long is not blamed for a first outage.
constexpr Duration kProvingDuration = 10s;
/// Of a first limit. An outage within this time after a limit's end doubles the duration.
constexpr Duration kMinLimitDuration = 120s;

}  // namespace

void RateCeiling::record_delivery(TimePoint send_time, double rate) {
  fast_time_ = rate > kMinCeiling ? std::min(fast_time_, send_time) : kNever;
  if (!previous_limit_) return;
  if (send_time < limit_.start_time) limit_ = *previous_limit_;
  previous_limit_.reset();
}

void RateCeiling::record_silence(double rate, bool has_voice, TimePoint now) {
  if (rate <= kMinCeiling || previous_limit_) return;
  const bool is_repeated = now < limit_.start_time + limit_.duration + kMinLimitDuration;
  const bool is_unproven = now - kProvingDuration < std::exchange(fast_time_, kNever);
  const bool is_suspect = has_voice ? is_repeated || is_unproven : is_repeated && is_unproven;
  const Duration duration =
      std::max(kMinLimitDuration, is_repeated ? 2 * limit_.duration : Duration{});
  previous_limit_ = std::exchange(limit_, {.rate = std::max(rate * kCeilingRatio, kMinCeiling),
                                           .start_time = now,
                                           .duration = is_suspect ? duration : Duration{}});
}

std::optional<double> RateCeiling::get_rate(TimePoint now) const {
  return now < limit_.start_time + limit_.duration ? std::optional(limit_.rate) : std::nullopt;
}

}  // namespace roamlink
