#include "path/clock_offset.h"

#include <algorithm>

#include "wire/realtime_payload.h"

namespace roamlink {
namespace {

// Two clocks that each drift by 100 ppm diverge by one part in 5,000.
constexpr std::int64_t kDriftDivisor = 5000;
// Covers directions whose delays differ by up to 30 ms.
constexpr Duration kMaxErrorMargin = 15ms;
constexpr Duration kDeliveryMargin = 1ms;
// A path whose RTT was not measured again within one renewal interval is gone.
constexpr Duration kRttMemory = 5500ms;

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
  const Duration drift = (now - *update_time_) / kDriftDivisor;
  *update_time_ += drift * kDriftDivisor;
  upper_bound_ += drift;
  lower_bound_ -= drift;

  const std::int64_t expected_ticks = (now.time_since_epoch() - upper_bound_) / kTimestampTick;
  const PeerTime time{expand_truncated(timestamp, kTimestampBits, expected_ticks) * kTimestampTick};
  const Duration bound = now.time_since_epoch() - time.since_origin;
  lower_bound_ = std::min(lower_bound_, bound);
  upper_bound_ = std::min(upper_bound_, bound);
  inbound_bound_ = bound;
  return time;
}

Duration ClockOffset::record_outbound(TimePoint send_time, PeerTime arrival_time,
                                      const PathBaseline& baseline) {
  const Duration bound = send_time.time_since_epoch() - arrival_time.since_origin - kTimestampTick;
  // The packet that reported the arrival completes a round trip.
  if (inbound_bound_ >= bound) record_rtt(inbound_bound_ - bound, baseline, send_time);
  if (bound > lower_bound_ || !base_delay_) base_delay_ = baseline.pool_delay;
  lower_bound_ = std::max(lower_bound_, bound);
  if (lower_bound_ > upper_bound_ || suspects_step()) {
    upper_bound_ = inbound_bound_;
    lower_bound_ = std::min(bound, upper_bound_);
    base_delay_ = baseline.pool_delay;
  }
  return std::max(to_local_time(arrival_time) - send_time, Duration{});
}

void ClockOffset::record_rtt(Duration sample, const PathBaseline& baseline, TimePoint time) {
  const Duration rtt = std::min(
      {sample, baseline.lowest_rtt.value_or(sample), 2 * baseline.pool_delay.value_or(sample)});
  // Without its path's history, a higher sample could be a mere queue.
  const bool is_forgotten =
      !lowest_rtt_ || (baseline.lowest_rtt && time - lowest_rtt_time_ > kRttMemory);
  if (!is_forgotten && rtt > *lowest_rtt_ + kMaxErrorMargin) return;
  lowest_rtt_ = is_forgotten ? rtt : std::min(*lowest_rtt_, rtt);
  lowest_rtt_time_ = time;
}

bool ClockOffset::suspects_step() const {
  return lowest_rtt_ && upper_bound_ - lower_bound_ < *lowest_rtt_ - 2 * kMaxErrorMargin;
}

Duration ClockOffset::get_deadline_margin() const {
  // Until a round trip settles it, the lower bound may be stale.
  if (suspects_step()) return (*lowest_rtt_ - (upper_bound_ - lower_bound_)) / 2 + kMaxErrorMargin;
  const Duration error = update_time_ ? (upper_bound_ - lower_bound_) / 2 : kMaxErrorMargin;
  // Whatever exceeds the base delay is a queue, and all of it may be in the inbound direction.
  const Duration queue_error = std::max(error - base_delay_.value_or(error), Duration{});
  return std::min(error, kMaxErrorMargin + queue_error) + kDeliveryMargin;
}

}  // namespace roamlink
