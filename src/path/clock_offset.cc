#include "path/clock_offset.h"

#include <algorithm>
#include <utility>

#include "wire/realtime_payload.h"

namespace roamlink {
namespace {

// Two clocks that each drift by 100 ppm diverge by one part in 5,000.
constexpr std::int64_t kDriftDivisor = 5000;
// Bounds that no path has explained for longer than a renewal interval may predate a clock step.
constexpr Duration kMaxUnexplainedDuration = 5s;
// Jitter lets the bounds come this fraction of the lowest RTT closer than that RTT.
constexpr std::int64_t kJitterDivisor = 16;
// Covers directions whose delays differ by up to 30 ms.
constexpr Duration kMaxErrorMargin = 15ms;
constexpr Duration kDeliveryMargin = 1ms;
// A bound that tightens by more than jitter explains has met a faster path or a clock step.
constexpr Duration kMinJump = 15ms;
// A link that came up during an overload has measured the pool through the same queue as the
// connection's first samples. At first, a base delay is therefore trusted only up to a usual value.
constexpr Duration kSettlingDuration = 6s;
// The queue of an overload grows or drains, so a delay that stays within jitter ends that early.
constexpr Duration kMaxStableJitter = 10ms;
constexpr Duration kMinStableDuration = 600ms;
constexpr std::uint16_t kMinStablePacketCount = 4;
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
  const Duration drift = (now - *update_time_) / kDriftDivisor;
  update_time_ = now;
  upper_bound_ += drift;
  lower_bound_ -= drift;
  if (max_mixed_offset_) *max_mixed_offset_ += drift;

  const std::int64_t expected_ticks = (now.time_since_epoch() - upper_bound_) / kTimestampTick;
  const PeerTime time{expand_truncated(timestamp, kTimestampBits, expected_ticks) * kTimestampTick};
  inbound_bound_ = now.time_since_epoch() - time.since_origin;
  if (inbound_bound_ < upper_bound_ + kMinJump / 2) fast_packet_time_ = now;
  if (!is_settled_) track_stability(now);
  if (inbound_bound_ < upper_bound_) tighten_upper_bound(time);
  return time;
}

void ClockOffset::tighten_upper_bound(PeerTime send_time) {
  // A packet that is faster than the known RTT allows took a faster path, or the peer's clock has
  // stepped forward. Only the second would make frames late, so the lower bound moves along.
  const Duration width = std::min(upper_bound_ - lower_bound_, get_min_width());
  const Duration shift = lower_bound_ + width - inbound_bound_;
  if (shift > kMinJump && !offset_before_step_) offset_before_step_ = get_offset();
  upper_bound_ = inbound_bound_;
  if (shift <= Duration{}) return;
  lower_bound_ -= shift;
  if (shift > kMinJump / 4) shift_time_ = send_time;
}

Duration ClockOffset::get_min_width() const { return path_rtt_ - path_rtt_ / kJitterDivisor; }

void ClockOffset::track_stability(TimePoint now) {
  if (inbound_bound_ < upper_bound_ - kMinJump / 4 ||
      inbound_bound_ > upper_bound_ + kMaxStableJitter) {
    stable_time_ = now;
    stable_packet_count_ = 0;
  }
  is_settled_ |=
      now - handshake_time_ >= kSettlingDuration ||
      (++stable_packet_count_ >= kMinStablePacketCount && now - stable_time_ >= kMinStableDuration);
}

/// An outbound packet and the packet that reported its arrival.
struct ClockOffset::RoundTrip {
  TimePoint send_time;
  Duration bound;  ///< The lower bound that it gives.
  Duration rtt;
  const PathBaseline& baseline;

  [[nodiscard]] Duration get_pool_rtt() const { return 2 * baseline.pool_delay.value_or(rtt); }
  /// If so, it met no queue that the links did not also meet when they measured the pool.
  [[nodiscard]] bool matches_pool() const {
    return baseline.pool_delay && std::chrono::abs(rtt - get_pool_rtt()) <= kMinJump;
  }
  [[nodiscard]] bool repeats_lowest_rtt() const {
    return baseline.lowest_rtt && std::chrono::abs(rtt - *baseline.lowest_rtt) <= kMinJump &&
           rtt <= get_pool_rtt() + kMinJump;
  }
  /// Returns the RTT without queues. The lowest RTT may be that of an answer over a faster path.
  [[nodiscard]] Duration get_base_rtt() const {
    return std::min(
        {rtt, get_pool_rtt(), matches_pool() ? rtt : baseline.lowest_rtt.value_or(rtt)});
  }
};

std::optional<Duration> ClockOffset::record_outbound(TimePoint send_time, PeerTime arrival_time,
                                                     const PathBaseline& baseline) {
  if (arrival_time < shift_time_) return std::nullopt;
  const Duration bound = send_time.time_since_epoch() - arrival_time.since_origin - kTimestampTick;
  const RoundTrip trip{send_time, bound, std::max(inbound_bound_ - bound, Duration{}), baseline};
  path_rtt_ = trip.get_base_rtt();
  if (bound > lower_bound_ || !base_delay_) base_delay_ = baseline.pool_delay;
  if ((baseline.is_mixed || has_inbound_queue(trip)) && bound <= upper_bound_) {
    // A fast way out and a slow way back would raise the estimate, which makes frames late.
    const Duration limit = max_mixed_offset_ ? 2 * *max_mixed_offset_ - upper_bound_ : bound;
    lower_bound_ = std::max(lower_bound_, std::min(bound, limit));
    offset_before_step_.reset();
  } else {
    apply_round_trip(trip);
    max_mixed_offset_ = get_offset();
  }
  return std::max(to_local_time(arrival_time) - send_time, Duration{});
}

bool ClockOffset::has_inbound_queue(const RoundTrip& trip) const {
  // On a new connection the estimate itself may be distorted, so every sample must count.
  return *update_time_ - handshake_time_ > kMaxQueueDuration && !suspects_step() &&
         trip.rtt > path_rtt_ + 2 * kMinJump && inbound_bound_ > upper_bound_ + 2 * kMinJump;
}

void ClockOffset::apply_round_trip(const RoundTrip& trip) {
  const bool has_local_step = detect_local_step(trip);
  lower_bound_ = std::max(lower_bound_, trip.bound);
  if (upper_bound_ - lower_bound_ >= get_min_width()) {
    explained_time_ = *update_time_;
  } else if (lower_bound_ > upper_bound_ || suspects_step() || has_local_step ||
             are_bounds_outdated(trip)) {
    replace_bounds(trip);
  }
  offset_before_step_.reset();
  if (trip.baseline.pool_delay) {
    const bool has_faster_path = upper_bound_ - lower_bound_ < path_rtt_ - kMinJump;
    excess_offset_ = has_faster_path ? get_excess_offset() : Duration{};
  }
}

bool ClockOffset::detect_local_step(const RoundTrip& trip) {
  // A step of the local clock leaves the RTT of the fastest path as it was, unlike a new route.
  const bool has_same_rtt = trip.repeats_lowest_rtt() || !trip.baseline.pool_delay;
  if (trip.bound > lower_bound_ + kMinJump && has_same_rtt &&
      std::chrono::abs(upper_bound_ - lower_bound_ - trip.rtt) <= kMinJump) {
    jump_time_ = *update_time_;
    return false;
  }
  // One packet that is in flight while a route changes looks the same, so a later one must agree.
  if (trip.send_time < jump_time_) return false;
  jump_time_ = kNever;
  return has_same_rtt && trip.bound > lower_bound_ - kMinJump;
}

void ClockOffset::replace_bounds(const RoundTrip& trip) {
  // A queue in this round trip may be in either direction, so the estimate moves no further than it
  // must.
  lower_bound_ =
      std::clamp(get_offset() - path_rtt_ / 2, trip.bound, trip.bound + trip.rtt - path_rtt_);
  // A packet that was too fast is no reason to raise the estimate.
  if (offset_before_step_)
    lower_bound_ = std::min(lower_bound_, *offset_before_step_ - path_rtt_ / 2);
  upper_bound_ = lower_bound_ + path_rtt_;
  base_delay_ = trip.baseline.pool_delay;
  explained_time_ = *update_time_;
}

Duration ClockOffset::get_excess_offset() const {
  return get_offset() - (inbound_bound_ - path_rtt_ / 2);
}

bool ClockOffset::are_bounds_outdated(const RoundTrip& trip) const {
  if (!trip.matches_pool() && !trip.repeats_lowest_rtt()) return false;
  const bool is_rtt_confirmed = trip.matches_pool() && trip.repeats_lowest_rtt();
  // A silent receiver gets frames over the fastest path, but few round trips.
  const bool is_fast_path_in_use = *update_time_ - fast_packet_time_ < kMaxUnexplainedDuration &&
                                   inbound_bound_ > upper_bound_ + kMinJump;
  // A queue that has lasted since the path was first measured must not raise the estimate.
  const Duration limit = is_rtt_confirmed || get_excess_offset() > kMinJump / 4
                             ? kMaxUnexplainedDuration
                             : kMaxQueueDuration;
  return !is_fast_path_in_use && *update_time_ - explained_time_ > limit;
}

bool ClockOffset::is_distorted_by_queue() const {
  return get_deadline_margin() > kMaxErrorMargin + kDeliveryMargin;
}

bool ClockOffset::is_improvable(const PathBaseline& baseline) const {
  return baseline.lowest_rtt &&
         upper_bound_ - lower_bound_ > *baseline.lowest_rtt * 3 / 2 + kMinJump;
}

Duration ClockOffset::get_deadline_margin() const {
  if (!update_time_) return kMaxErrorMargin + kDeliveryMargin;
  const Duration error = (upper_bound_ - lower_bound_) / 2;
  // An excess that outlasts every queue is a route that has become slower since it was measured.
  const bool may_be_queue = *update_time_ - handshake_time_ < kMaxQueueDuration;
  Duration base_delay = may_be_queue ? base_delay_.value_or(error) : error;
  if (base_delay_ && !is_settled_) {
    base_delay = std::max(std::min(base_delay, kUsualBaseDelay), base_delay - kMaxSettlingMargin);
  }
  // The first samples of a local path may all have met a stall. Its frames have time to spare.
  if (!base_delay_ && !is_settled_ && error <= kMaxErrorMargin + kMaxSettlingMargin)
    return error + kDeliveryMargin;
  // Whatever exceeds the base delay is a queue, and all of it may be in the inbound direction.
  // A local path has no base delay, so its queue shows only against a path through the pool.
  const Duration queue_error =
      std::max({error - base_delay,
                *update_time_ - handshake_time_ < kSettlingDuration ? excess_offset_ : Duration{},
                Duration{}});
  return std::min(error, kMaxErrorMargin + queue_error) + kDeliveryMargin;
}

}  // namespace roamlink
