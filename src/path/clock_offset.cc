#include "path/clock_offset.h"

#include <algorithm>

#include "wire/realtime_payload.h"

namespace roamlink {
namespace {

// Two clocks that each drift by 100 ppm diverge by one part in 5,000.
constexpr std::int64_t kDriftDivisor = 5000;
// Bounds that no path in use explains may predate a small clock step, and widen faster.
constexpr std::int64_t kStaleDriftDivisor = 500;
// Covers directions whose delays differ by up to 30 ms.
constexpr Duration kMaxErrorMargin = 15ms;
constexpr Duration kDeliveryMargin = 1ms;
// A bound that tightens by more than jitter explains has met a faster path or a clock step.
constexpr Duration kMinJump = 15ms;
// A link that came up during an overload has measured the pool through the same queue as the
// connection's first samples. At first, a base delay is therefore trusted only up to a usual value.
constexpr Duration kSettlingDuration = 6s;
constexpr Duration kMaxQueueDuration = 15s;
constexpr Duration kUsualBaseDelay = 70ms;
constexpr Duration kMaxSettlingMargin = 30ms;

}  // namespace

std::uint32_t ClockOffset::make_timestamp(TimePoint now) {
  return static_cast<std::uint32_t>(
      std::chrono::floor<TimestampTicks>(now.time_since_epoch()).count());
}

PeerTime ClockOffset::record_inbound(std::uint32_t timestamp, TimePoint now) {
  if (!update_time_) {
    upper_bound_ = now.time_since_epoch() - timestamp * kTimestampTick;
    lower_bound_ = upper_bound_ - (now - handshake_time_);
    update_time_ = now;
  }
  const TimePoint stale_time = std::max(consistent_time_ + kSettlingDuration, *update_time_);
  const Duration drift = (now - *update_time_) / kDriftDivisor +
                         std::max(now - stale_time, Duration{}) / kStaleDriftDivisor;
  update_time_ = now;
  upper_bound_ += drift;
  lower_bound_ -= drift;

  const std::int64_t expected_ticks = (now.time_since_epoch() - upper_bound_) / kTimestampTick;
  const PeerTime time{expand_truncated(timestamp, kTimestampBits, expected_ticks) * kTimestampTick};
  inbound_bound_ = now.time_since_epoch() - time.since_origin;
  has_jumped_ |= inbound_bound_ < upper_bound_ - kMinJump;
  upper_bound_ = std::min(upper_bound_, inbound_bound_);
  lower_bound_ = std::min(lower_bound_, upper_bound_);
  return time;
}

Duration ClockOffset::record_outbound(TimePoint send_time, PeerTime arrival_time,
                                      const PathBaseline& baseline) {
  const Duration bound = send_time.time_since_epoch() - arrival_time.since_origin - kTimestampTick;
  has_jumped_ |= bound > lower_bound_ + kMinJump;
  if (bound > lower_bound_ || !base_delay_) base_delay_ = baseline.pool_delay;
  lower_bound_ = std::max(lower_bound_, bound);

  // The packet that reported the arrival completes a round trip.
  const Duration rtt = std::max(inbound_bound_ - bound, Duration{});
  path_rtt_ =
      std::min({rtt, baseline.lowest_rtt.value_or(rtt), 2 * baseline.pool_delay.value_or(rtt)});
  if (lower_bound_ > upper_bound_ || suspects_step()) {
    upper_bound_ = inbound_bound_;
    lower_bound_ = upper_bound_ - rtt;
    base_delay_ = baseline.pool_delay;
  }
  has_jumped_ = false;
  if (upper_bound_ - lower_bound_ > path_rtt_ - kMinJump / 2) consistent_time_ = send_time;
  return std::max(to_local_time(arrival_time) - send_time, Duration{});
}

bool ClockOffset::suspects_step() const {
  const Duration width = upper_bound_ - lower_bound_;
  return has_jumped_ && (width == Duration{} || width < path_rtt_ - 2 * kMaxErrorMargin);
}

bool ClockOffset::is_distorted_by_queue() const {
  return get_deadline_margin() > kMaxErrorMargin + kDeliveryMargin;
}

Duration ClockOffset::get_deadline_margin() const {
  if (!update_time_) return kMaxErrorMargin + kDeliveryMargin;
  const Duration error = (upper_bound_ - lower_bound_) / 2;
  // Until a round trip settles it, the lower bound may be stale.
  if (suspects_step()) return path_rtt_ / 2 - error + kMaxErrorMargin;
  // An excess that outlasts every queue is a route that has become slower since it was measured.
  const bool may_be_queue = *update_time_ - handshake_time_ < kMaxQueueDuration;
  Duration base_delay = may_be_queue ? base_delay_.value_or(error) : error;
  if (base_delay_ && *update_time_ - handshake_time_ < kSettlingDuration) {
    base_delay = std::max(std::min(base_delay, kUsualBaseDelay), base_delay - kMaxSettlingMargin);
  }
  // Whatever exceeds the base delay is a queue, and all of it may be in the inbound direction.
  const Duration queue_error = std::max(error - base_delay, Duration{});
  return std::min(error, kMaxErrorMargin + queue_error) + kDeliveryMargin;
}

}  // namespace roamlink
