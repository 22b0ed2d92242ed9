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

std::optional<Duration> ClockOffset::record_outbound(TimePoint send_time, PeerTime arrival_time,
                                                     const PathBaseline& baseline) {
  if (arrival_time < shift_time_) return std::nullopt;
  const Duration bound = send_time.time_since_epoch() - arrival_time.since_origin - kTimestampTick;
  // The packet that reported the arrival completes a round trip.
  const Duration rtt = std::max(inbound_bound_ - bound, Duration{});
  // A round trip that matches the delays to the pool met no queue, and did not return over a faster
  // path. The lowest RTT may be from one that did.
  const Duration pool_rtt = 2 * baseline.pool_delay.value_or(rtt);
  const bool matches_pool = baseline.pool_delay && std::chrono::abs(rtt - pool_rtt) <= kMinJump;
  path_rtt_ = std::min({rtt, pool_rtt, matches_pool ? rtt : baseline.lowest_rtt.value_or(rtt)});
  const bool repeats_rtt = baseline.lowest_rtt &&
                           std::chrono::abs(rtt - *baseline.lowest_rtt) <= kMinJump &&
                           rtt <= pool_rtt + kMinJump;
  // A step of the local clock leaves the RTT of the fastest path as it was, unlike a new route.
  const bool has_local_step = bound > lower_bound_ + kMinJump &&
                              (repeats_rtt || !baseline.pool_delay) &&
                              std::chrono::abs(upper_bound_ - lower_bound_ - rtt) <= kMinJump;
  const std::optional<Duration> offset_before_step =
      std::exchange(offset_before_step_, std::nullopt);
  const bool has_jumped = offset_before_step || has_local_step;
  if (bound > lower_bound_ || !base_delay_) base_delay_ = baseline.pool_delay;
  lower_bound_ = std::max(lower_bound_, bound);

  const bool is_explained = upper_bound_ - lower_bound_ >= get_min_width();
  if (is_explained && !baseline.is_mixed) explained_time_ = *update_time_;
  const bool is_outdated =
      (matches_pool || repeats_rtt) && are_bounds_outdated(matches_pool && repeats_rtt);
  if (lower_bound_ > upper_bound_ ||
      (!is_explained && !baseline.is_mixed && (has_jumped || is_outdated))) {
    // A queue in this round trip may be in either direction, so the estimate moves no further than
    // it must.
    lower_bound_ = std::clamp(get_offset() - path_rtt_ / 2, bound, bound + rtt - path_rtt_);
    // A packet that was too fast is no reason to raise the estimate.
    if (offset_before_step)
      lower_bound_ = std::min(lower_bound_, *offset_before_step - path_rtt_ / 2);
    upper_bound_ = lower_bound_ + path_rtt_;
    base_delay_ = baseline.pool_delay;
    explained_time_ = *update_time_;
  }
  if (baseline.pool_delay && !baseline.is_mixed) {
    const bool has_faster_path = upper_bound_ - lower_bound_ < path_rtt_ - kMinJump;
    excess_offset_ = has_faster_path ? get_excess_offset() : Duration{};
  }
  return std::max(to_local_time(arrival_time) - send_time, Duration{});
}

Duration ClockOffset::get_excess_offset() const {
  return get_offset() - (inbound_bound_ - path_rtt_ / 2);
}

bool ClockOffset::are_bounds_outdated(bool is_rtt_confirmed) const {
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

Duration ClockOffset::get_deadline_margin() const {
  if (!update_time_) return kMaxErrorMargin + kDeliveryMargin;
  const Duration error = (upper_bound_ - lower_bound_) / 2;
  // An excess that outlasts every queue is a route that has become slower since it was measured.
  const bool may_be_queue = *update_time_ - handshake_time_ < kMaxQueueDuration;
  Duration base_delay = may_be_queue ? base_delay_.value_or(error) : error;
  if (base_delay_ && !is_settled_) {
    base_delay = std::max(std::min(base_delay, kUsualBaseDelay), base_delay - kMaxSettlingMargin);
  }
  // Whatever exceeds the base delay is a queue, and all of it may be in the inbound direction.
  // A local path has no base delay, so its queue shows only against a path through the pool.
  const Duration queue_error =
      std::max({error - base_delay,
                *update_time_ - handshake_time_ < kSettlingDuration ? excess_offset_ : Duration{},
                Duration{}});
  return std::min(error, kMaxErrorMargin + queue_error) + kDeliveryMargin;
}

}  // namespace roamlink
