#include "directory/base_rtt_estimator.h"

#include <algorithm>
#include <utility>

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
  if (!timestamp || now - rtt < discontinuity_time_.value_or(kDistantPast)) return;
  const auto offset =
      static_cast<std::uint16_t>(*timestamp - (now - rtt / 2).time_since_epoch() / 1ms);
  if (std::exchange(discontinuity_time_, std::nullopt) && reference_time_)
    verify_reference(rtt, offset, now);
  discard_stepped_reference(rtt, offset, now);
  update_rtt(rtt, offset, now);
  const Duration excess = std::max(rtt - rtt_, Duration{});
  DelayExcess::Range uplink{{}, excess};
  if (reference_time_) {
    const Duration middle = excess / 2 + get_shift(offset);
    // A larger shift shows that a clock has stepped, or that the relay has restarted.
    if (std::chrono::abs(get_shift(offset)) <= excess / 2 + get_drift(now) + kRttJitter) {
      uplink = {std::clamp(middle - get_drift(now), Duration{}, excess),
                std::clamp(middle + get_drift(now), Duration{}, excess)};
    }
  }
  excess_ = {uplink,
             {excess - uplink.max, excess - uplink.min},
             now,
             reference_time_ ? std::max(*reference_time_, verified_time_) : kDistantPast};
}

void BaseRttEstimator::verify_reference(Duration rtt, std::uint16_t offset, TimePoint now) {
  if (rtt <= rtt_ + kRttJitter) {
    reference_time_.reset();  // This sample replaces it.
    return;
  }
  // A step changes the apparent delay of both directions, so there was none if a queue continues in
  // one direction, and the other still has its base delay.
  const Duration shift = get_shift(offset);
  const bool is_one_way = std::chrono::abs(rtt - rtt_ - 2 * std::chrono::abs(shift)) <= kRttJitter;
  const auto [queued, idle] = shift > Duration{} ? std::pair(excess_->uplink, excess_->downlink)
                                                 : std::pair(excess_->downlink, excess_->uplink);
  const bool has_same_size = std::chrono::abs(rtt - rtt_ - queued.max) <= kRttJitter;
  is_reference_doubted_ |=
      !is_one_way || !has_same_size || queued.min <= kRttJitter || idle.min > kRttJitter / 2;
  if (!is_reference_doubted_) verified_time_ = now;
}

void BaseRttEstimator::discard_stepped_reference(Duration rtt, std::uint16_t offset,
                                                 TimePoint now) {
  // No division of the delay above the lowest RTT between the directions gives a larger shift.
  if (!reference_time_ ||
      std::chrono::abs(get_shift(offset)) <= (rtt - lowest_rtt_) / 2 + get_drift(now) + kRttJitter)
    return;
  if (slower_time_ && std::chrono::abs(rtt - slower_rtt_) <= kRttJitter) {
    reference_offset_ = offset;  // The route that was slower in both directions is unchanged.
  } else {
    reference_time_.reset();
    slower_time_.reset();
  }
}

Duration BaseRttEstimator::get_shift(std::uint16_t offset) const {
  return static_cast<std::int16_t>(offset - reference_offset_) * 1ms;
}

Duration BaseRttEstimator::get_drift(TimePoint now) const {
  return std::max(now - *reference_time_ - kMaxUndriftedAge, Duration{}) / kDriftDivisor;
}

void BaseRttEstimator::update_rtt(Duration rtt, std::uint16_t offset, TimePoint now) {
  // A delay in one direction moves the middle of the round trip by half of that delay.
  const Duration shift = std::chrono::abs(get_shift(offset));
  // A queue may keep the RTT up while the other direction shows that the slower route is gone.
  if (reference_time_ && rtt - 2 * shift < rtt_ - kRttJitter)
    rtt_ = std::max(lowest_rtt_, rtt - 2 * shift);
  if (rtt <= rtt_ + kRttJitter) {
    reference_time_ = now;
    reference_offset_ = offset;
    is_reference_doubted_ = false;
  }
  if (!reference_time_) return;
  const Duration symmetric_rtt = rtt - 2 * (shift + get_drift(now));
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
