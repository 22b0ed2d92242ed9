#include "path/clock_offset.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

// Two clocks that each drift by 100 ppm diverge by one part in 5,000.
constexpr std::int64_t kDriftDivisor = 5000;
// Covers directions whose delays differ by up to 30 ms.
constexpr Duration kAsymmetryMargin = 15ms;
constexpr Duration kDeliveryMargin = 1ms;
// What jitter adds to one direction, and to a round trip.
constexpr Duration kJitter = DelayPlateau::kTolerance;
constexpr Duration kRttJitter = 2 * kJitter;
// A link that comes up in an overload measures the pool through the same queue as the connection.
// So a base delay is doubted beyond the usual one, and if it is far below the pool's.
constexpr Duration kUsualBaseDelay = 70ms;
constexpr Duration kMaxDoubt = 30ms;
// The doubt of a usual delay ends once packets have confirmed the lowest delay for this long.
constexpr Duration kMinFloorDuration = 450ms;
// A silent connection has a packet every few seconds, and no single one may end the doubt.
constexpr Duration kMaxFloorInterval = 300ms;
// A route may be slower than its pool delay, and a pool delay may include a queue, but a full queue
// is constant too. Each second of a plateau therefore counts only another 10 ms as base delay.
constexpr std::int64_t kPlateauDivisor = 100;
// Limits the round trips for frames that a queue has made late, since they add to that queue.
constexpr Duration kMinRoundTripInterval = 1s;
// Drift lowers the offset that a round trip supports by 4 ms in this time.
constexpr Duration kSymmetricTripLifetime = 20s;
// Links register the routes of a new connection, and so measure their excess, this shortly before
// its packets settle on one route.
constexpr Duration kMaxExcessLead = 1s;
// Exceeds every deadline.
constexpr Duration kUnboundedMargin = 1h;

bool matches_pool_delay(Duration rtt, const PathBaseline& baseline) {
  return baseline.pool_delay && std::chrono::abs(rtt / 2 - *baseline.pool_delay) <= kJitter;
}

/// Returns the one-way delay without queues of a round trip that took `rtt`.
Duration get_base_delay(Duration rtt, const PathBaseline& baseline) {
  const Duration delay = std::min(rtt / 2, baseline.pool_delay.value_or(rtt));
  // The lowest RTT may be that of an answer over a faster path. A small excess is likelier a queue.
  const Duration lowest_delay = baseline.lowest_rtt.value_or(rtt) / 2;
  if (matches_pool_delay(rtt, baseline) && delay - lowest_delay > kAsymmetryMargin) return delay;
  return std::min(delay, lowest_delay);
}

}  // namespace

bool ClockOffset::RoundTrip::has_queue() const {
  return (get_rtt() - return_detour) / 2 > base_delay + kRttJitter;
}

std::uint32_t ClockOffset::make_timestamp(TimePoint now) {
  return static_cast<std::uint32_t>(
      std::chrono::floor<TimestampTicks>(now.time_since_epoch()).count());
}

PeerTime ClockOffset::record_inbound(std::uint32_t timestamp, TimePoint now,
                                     std::uint64_t route_key) {
  if (!update_time_) {
    update_time_ = now;
    reset_bounds(now.time_since_epoch() - timestamp * kTimestampTick, now - handshake_time_);
  }
  apply_drift((now - *std::exchange(update_time_, now)) / kDriftDivisor);

  const std::int64_t expected_ticks = (now.time_since_epoch() - upper_bound_) / kTimestampTick;
  const PeerTime time{expand_truncated(timestamp, kTimestampBits, expected_ticks) * kTimestampTick};
  const Duration bound = now.time_since_epoch() - time.since_origin;
  if (std::exchange(has_discontinuity_, false)) {
    reset_bounds(bound, upper_bound_ - lower_bound_);
    step_time_ = time;
  }
  compare_routes(bound, route_key);
  inbound_bound_ = bound;
  route_key_ = route_key;
  direct_limit_.select_links(get_links_key());
  if (measured_upper_bound_) measured_upper_bound_ = std::min(*measured_upper_bound_, bound);
  if (inbound_bound_ < upper_bound_) lower_upper_bound(time);
  floor_ = std::max(floor_, upper_bound_);
  if (is_at_floor()) {
    floor_duration_ += std::min(now - std::exchange(floor_time_, now), kMaxFloorInterval);
    floor_links_key_ = get_links_key();
  }
  inbound_plateau_.add_sample(inbound_bound_, now);
  has_plateau_trip_ &= inbound_plateau_.is_stable();
  if (verified_links_key_ == get_links_key() &&
      std::chrono::abs(bound - verified_bound_) <= kRttJitter)
    verified_time_ = now;
  update_trusted_offset();
  return time;
}

void ClockOffset::reset_bounds(Duration upper_bound, Duration width) {
  upper_bound_ = floor_ = upper_bound;
  lower_bound_ = trusted_offset_ = upper_bound - width;
  // The two messages of a handshake may have taken different routes, so none of it is base delay.
  last_trip_ = {lower_bound_, upper_bound_};
  floor_time_ = *update_time_;
}

void ClockOffset::handle_peer_discontinuity() {
  ClockOffset restarted(handshake_time_);
  // The old bounds still expand timestamps, and give the width of the estimate until a round trip.
  restarted.update_time_ = update_time_;
  restarted.lower_bound_ = lower_bound_;
  restarted.upper_bound_ = upper_bound_;
  restarted.discontinuity_time_ = discontinuity_time_;
  restarted.lowest_pool_delay_ = lowest_pool_delay_;
  restarted.max_verified_delay_ = max_verified_delay_;
  restarted.previous_offset_ = needs_restart_ ? previous_offset_ : get_estimate();
  restarted.has_discontinuity_ = true;
  restarted.is_bounded_ = false;
  *this = restarted;
}

void ClockOffset::handle_local_discontinuity(TimePoint now) {
  discontinuity_time_ = now;
  handle_peer_discontinuity();
}

void ClockOffset::set_link_excess(const std::optional<LinkExcess>& local,
                                  const std::optional<LinkExcess>& peer) {
  direct_limit_.set_excess(local.value_or(LinkExcess{}), peer.value_or(LinkExcess{}),
                           *update_time_);
  if (!inbound_plateau_.contains(inbound_bound_)) return;
  link_excess_time_ = *update_time_;
  link_excess_ = direct_limit_.get_excess();
  plateau_links_key_ = get_links_key();
}

void ClockOffset::apply_direct_limit(RoundTrip& trip, const PathBaseline& baseline) {
  const TimePoint now = *update_time_;
  if (baseline.is_direct) {
    // The detour of an answer is no part of the direct path's delay.
    const Duration upper_bound = baseline.is_mixed ? upper_bound_ : trip.upper_bound;
    direct_limit_.add_direct_trip(trip.lower_bound, upper_bound, baseline.is_mixed, now);
    if (const std::optional<Duration> offset = direct_limit_.get_proven_offset(now))
      trip.base_delay = std::min(std::max(*offset - trip.lower_bound, Duration{}), trip.base_delay);
    // Only a round trip over one idle pair of links overrules a queue that the fastest packet has
    // met.
    const Duration queue = direct_limit_.get_inbound_queue(floor_links_key_);
    const bool has_other_queue = trip.links_key != floor_links_key_ &&
                                 direct_limit_.get_inbound_queue(trip.links_key) > kRttJitter;
    if ((baseline.is_mixed || has_other_queue) && queue > kRttJitter) {
      trip.base_delay =
          std::clamp((upper_bound_ - queue - trip.lower_bound) / 2, Duration{}, trip.base_delay);
    }
  } else {
    direct_limit_.add_relayed_trip(
        trip.lower_bound + trip.base_delay,
        baseline.pool_delay && !baseline.is_mixed
            ? std::optional(trip.get_rtt() - trip.return_detour - 2 * *baseline.pool_delay)
            : std::nullopt,
        now);
    // This answer met no queue that the trusted offset could include.
    if (trip.upper_bound - trip.base_delay <= trusted_offset_ + kAsymmetryMargin) return;
  }
  // A queue on other links is no part of `upper_bound_`.
  if (get_links_key() != floor_links_key_) return;
  const std::optional<Duration> max_offset =
      direct_limit_.get_max_initial_offset(std::max(lower_bound_, trip.lower_bound), now);
  if (max_offset && *max_offset + kJitter < trusted_offset_) trusted_offset_ = *max_offset;
}

void ClockOffset::compare_routes(Duration bound, std::uint64_t route_key) {
  if (route_change_ && (*update_time_ - route_change_->time > DelayPlateau::kMaxSampleInterval ||
                        bound < std::get<2>(route_change_->state))) {
    route_change_.reset();
  }
  if (route_change_ && route_key == route_change_->previous_route_key) {
    if (std::chrono::abs(bound - route_change_->previous_bound) <= kJitter) {
      tie_step_state() = route_change_->state;
      route_change_.reset();
    }
  } else if (!route_change_ && route_key != route_key_ && bound < floor_ - kJitter &&
             bound >= trusted_offset_ && is_bounded_) {
    route_change_ = RouteChange{*update_time_, route_key_, inbound_bound_, tie_step_state()};
  }
}

void ClockOffset::apply_drift(Duration drift) {
  // Bounds from a path that is gone widen evenly, so their middle would not follow the drift.
  const Duration rise =
      is_estimate_low_ || get_supported_offset() > get_estimate() ? 3 * drift : drift;
  upper_bound_ += rise;
  if (measured_upper_bound_) *measured_upper_bound_ += drift;
  floor_ -= drift;
  lower_bound_ -= drift;
  trusted_offset_ -= drift;
  last_trip_.lower_bound -= drift;
  outbound_delay_.apply_drift(drift);
  if (previous_offset_) *previous_offset_ += drift * (kDriftDivisor / kPlateauDivisor);
}

void ClockOffset::lower_upper_bound(PeerTime send_time) {
  upper_bound_ = inbound_bound_;
  const bool is_step = upper_bound_ < lower_bound_;
  const Duration decrease = floor_ - upper_bound_;
  if (decrease <= kJitter && !is_step) return;
  // The packet took a faster path, a queue has drained, or the peer's clock has stepped forward.
  // The last two make frames late, so a step is assumed until round trips show otherwise.
  lower_bound_ -= decrease;
  trusted_offset_ -= decrease;
  last_trip_.lower_bound -= decrease;
  floor_ = upper_bound_;
  floor_duration_ = {};
  floor_time_ = *update_time_;
  step_time_ = send_time;
  symmetric_trip_time_ = kDistantPast;
  suspects_step_ = is_shifted_ = true;
  has_symmetric_bounds_ = false;
  // A queue or a slower path hides a part of the step, so nothing bounds its size.
  needs_restart_ |= is_step;
  is_bounded_ &= !is_step;
}

std::optional<Duration> ClockOffset::record_outbound(TimePoint send_time, PeerTime arrival_time,
                                                     const PathBaseline& baseline) {
  if (arrival_time < step_time_ || send_time < discontinuity_time_) return std::nullopt;
  route_change_.reset();
  const Duration bound = send_time.time_since_epoch() - arrival_time.since_origin - kTimestampTick;
  const Duration rtt = std::max(inbound_bound_ - bound, Duration{});
  const Duration return_detour = std::clamp(
      std::min(2 * baseline.return_pool_delay - rtt, baseline.max_return_detour), Duration{}, rtt);
  RoundTrip trip{.lower_bound = bound,
                 .upper_bound = bound + rtt,
                 .base_delay = std::min(get_base_delay(rtt, baseline), (rtt - return_detour) / 2),
                 .return_detour = return_detour,
                 .links_key = get_links_key()};
  const bool has_stepped = proves_step(trip, baseline);
  if (has_stepped) upper_bound_ = floor_ = trip.upper_bound;
  if (std::exchange(needs_restart_, false) || has_stepped) {
    lower_bound_ = trusted_offset_ = bound;
    symmetric_trip_time_ = kDistantPast;
    has_symmetric_bounds_ = false;
    direct_limit_.discard_trips();
  }
  apply_direct_limit(trip, baseline);
  restore_upper_bound(trip, baseline);
  has_symmetric_bounds_ &= bound <= lower_bound_ + kRttJitter;
  // Without any baseline, a round trip that misses the bounds may just have met a queue.
  suspects_step_ &= bound + kJitter < lower_bound_ && !baseline.pool_delay && !baseline.lowest_rtt;
  is_bounded_ = true;
  if (is_shifted_) verify_shift(trip, baseline);
  // A fast way out with a slow way back raises the estimate, so the floor must be confirmed anew.
  if (bound > lower_bound_ + kRttJitter && baseline.is_mixed) floor_duration_ = {};
  const bool is_outbound_unchanged = std::chrono::abs(bound - lower_bound_) <= kRttJitter;
  lower_bound_ = std::max(lower_bound_, bound);
  round_trip_time_ = *update_time_;
  has_plateau_trip_ |= is_on_stable_plateau(trip);
  if (!baseline.is_mixed && is_outbound_unchanged && !trip.has_queue()) {
    verified_links_key_ = trip.links_key;
    verified_bound_ = trip.upper_bound;
    verified_time_ = *update_time_;
  }
  // If a symmetric round trip gave the bounds, a rise of only the inbound delay by more than the
  // supported asymmetry is a queue.
  if (!baseline.is_mixed && !(is_outbound_unchanged && has_symmetric_bounds_ &&
                              trip.upper_bound > upper_bound_ + 2 * kAsymmetryMargin))
    raise_upper_bound(trip, baseline);
  const bool confirms_lower_bound =
      is_outbound_unchanged || (baseline.is_direct && bound == lower_bound_);
  has_symmetric_bounds_ |=
      !baseline.is_mixed && confirms_lower_bound && is_at_floor() &&
      (matches_pool_delay(rtt, baseline) || (baseline.is_direct && !trip.has_queue()));
  if (!baseline.is_mixed && !trip.has_queue()) symmetric_trip_time_ = *update_time_;
  // A fast way out with a slow way back would raise the offset that a better round trip supports.
  if (!baseline.is_mixed || *update_time_ - symmetric_trip_time_ > kSymmetricTripLifetime)
    record_last_trip(trip, baseline);
  if (const std::optional<Duration> offset =
          outbound_delay_.add_round_trip(bound, rtt, trusted_offset_)) {
    is_estimate_low_ = *offset > get_estimate();
    trusted_offset_ = std::max(trusted_offset_, *offset);
  }
  update_trusted_offset();
  return std::max(to_local_time(arrival_time) - send_time, Duration{});
}

bool ClockOffset::is_step_refuted(const RoundTrip& trip) const {
  return verified_links_key_.value_or(trip.links_key) != trip.links_key &&
         verified_time_ >= *update_time_ - DelayPlateau::kMaxSampleInterval;
}

bool ClockOffset::proves_step(const RoundTrip& trip, const PathBaseline& baseline) const {
  if (trip.lower_bound > upper_bound_) return true;
  if (baseline.has_shorter_return || is_step_refuted(trip)) return false;
  // The lowest RTT of a path that was first measured behind a queue includes it.
  if (trip.has_queue() && !baseline.may_exceed_pool_delay) return false;
  // A smaller step of the peer's clock shows in a round trip that met no queue, and whose
  // directions would otherwise differ by more than the supported asymmetry.
  const Duration highest_offset = trip.upper_bound - trip.base_delay + kAsymmetryMargin + kJitter;
  const bool has_no_queue =
      baseline.lowest_rtt ? std::chrono::abs(trip.get_rtt() - *baseline.lowest_rtt) <= kRttJitter
                          : matches_pool_delay(trip.get_rtt(), baseline);
  return highest_offset < std::max(lower_bound_, trusted_offset_) && !baseline.is_mixed &&
         has_no_queue;
}

void ClockOffset::verify_shift(const RoundTrip& trip, const PathBaseline& baseline) {
  is_shifted_ = trip.lower_bound + kJitter < lower_bound_;
  if (!is_shifted_ || baseline.is_mixed || (!baseline.pool_delay && !baseline.lowest_rtt)) return;
  // Unlike the middle of `trip`, this does not fall with a stall of the outbound packet.
  const Duration highest_offset = trip.upper_bound - trip.base_delay;
  trusted_offset_ = std::min(trusted_offset_, highest_offset);
  lower_bound_ = std::min(lower_bound_, highest_offset - kAsymmetryMargin);
}

bool ClockOffset::is_at_floor() const { return inbound_bound_ <= upper_bound_ + kRttJitter; }

bool ClockOffset::is_on_stable_plateau(const RoundTrip& trip) const {
  return inbound_plateau_.is_stable() && inbound_plateau_.contains(trip.upper_bound);
}

void ClockOffset::raise_upper_bound(const RoundTrip& trip, const PathBaseline& baseline) {
  if (trip.has_queue()) return;
  const Duration offset = trip.lower_bound + trip.base_delay;
  const Duration increase = offset - get_estimate();
  if (std::chrono::abs(increase) <= kAsymmetryMargin)
    max_verified_delay_ = std::max(max_verified_delay_, trip.base_delay);
  // A path that is slower than all that agreed with the estimate may have been queued from the
  // start.
  // Between relays that only one end has measured, the two directions may differ.
  const bool may_be_asymmetric = baseline.may_exceed_pool_delay && !baseline.is_direct;
  const bool is_credible =
      (trip.base_delay <= max_verified_delay_ + kJitter && !may_be_asymmetric) ||
      increase <= inbound_plateau_.get_duration() / kPlateauDivisor;
  if (increase > kJitter && is_credible && is_on_stable_plateau(trip))
    upper_bound_ = floor_ = std::min(2 * offset - lower_bound_, trip.upper_bound);
}

void ClockOffset::record_last_trip(RoundTrip trip, const PathBaseline& baseline) {
  const std::optional<Duration>& pool_delay = baseline.pool_delay;
  lowest_pool_delay_ = std::min(lowest_pool_delay_, pool_delay.value_or(Duration::max()));
  // A pool delay far above the path's met a queue or a radio's wake-up, so another one stands in.
  const Duration half_width = get_estimate() - trip.lower_bound;
  const bool matches_pool =
      pool_delay && *pool_delay <= std::min(trip.base_delay, half_width) + kMaxDoubt;
  if (!matches_pool) trip.base_delay = std::min(trip.base_delay, lowest_pool_delay_);
  const Duration delay = std::min(trip.base_delay, half_width);
  const Duration excess = delay - get_usual_delay();
  trip.doubt =
      matches_pool && !baseline.is_mixed ? std::clamp(excess, Duration{}, kMaxDoubt) : kMaxDoubt;
  // Doubt applies to what the estimate uses of the base delay, not to what it has rejected already.
  if (trip.doubt > Duration{}) trip.doubt += trip.base_delay - delay;
  trip.may_exceed_base_delay = baseline.may_exceed_pool_delay;
  if (!baseline.is_mixed) trip.pool_delay = pool_delay;
  last_trip_ = trip;
}

Duration ClockOffset::get_usual_delay() const {
  return std::min(lowest_pool_delay_, kUsualBaseDelay);
}

Duration ClockOffset::get_remaining_doubt() const {
  if (inbound_plateau_.is_stable() && !last_trip_.has_queue()) return {};
  // The links, the round trip and an earlier packet have measured the same delay at different
  // times.
  if (matches_pool_delay(last_trip_.get_rtt(), {last_trip_.pool_delay}) &&
      inbound_plateau_.contains(last_trip_.upper_bound) &&
      inbound_plateau_.get_duration() >= DelayPlateau::kMaxSampleInterval)
    return {};
  if (floor_duration_ < kMinFloorDuration) return last_trip_.doubt;
  // A queue that never empties has a floor too, so an unusual delay gains trust only slowly.
  const Duration trusted_delay = get_usual_delay() + floor_duration_ / kPlateauDivisor;
  return std::clamp(last_trip_.base_delay - trusted_delay, Duration{}, last_trip_.doubt);
}

Duration ClockOffset::get_outbound_excess() const {
  // It still applies if neither the inbound delay nor the RTT has changed since it was measured.
  const bool has_same_inbound_delay =
      inbound_plateau_.is_stable() &&
      last_trip_.upper_bound - link_excess_.forward_delay <= upper_bound_ + 2 * kAsymmetryMargin &&
      link_excess_time_ - link_excess_.age >= inbound_plateau_.get_start_time() - kMaxExcessLead;
  const Duration excess = link_excess_.forward_delay + link_excess_.reverse_delay;
  const bool has_same_rtt = last_trip_.pool_delay && last_trip_.get_rtt() + kRttJitter >=
                                                         2 * *last_trip_.pool_delay + excess;
  return has_same_inbound_delay && has_same_rtt ? link_excess_.reverse_delay : Duration{};
}

bool ClockOffset::has_plateau_excess() const {
  return last_trip_.links_key == plateau_links_key_ &&
         inbound_plateau_.contains(last_trip_.upper_bound) &&
         link_excess_time_ >= inbound_plateau_.get_start_time();
}

Duration ClockOffset::get_supported_offset() const {
  const RoundTrip& trip = last_trip_;
  const Duration offset = trip.lower_bound + trip.base_delay - get_remaining_doubt();
  if (!has_plateau_excess()) return offset;
  const Duration outbound_excess = get_outbound_excess();
  const Duration measured_offset = offset + outbound_excess;
  const Duration middle = trip.lower_bound + (trip.get_rtt() - trip.return_detour) / 2;
  // A round trip whose answer was delayed for longer than its request never raises the offset.
  if (!trip.may_exceed_base_delay || middle > get_estimate() + kJitter) return measured_offset;
  // A constant delay that neither link has on the way to its relays is the distance between those.
  const Duration symmetric_offset = middle - (link_excess_.forward_delay - outbound_excess) / 2;
  return std::max(measured_offset,
                  std::min(symmetric_offset,
                           measured_offset + inbound_plateau_.get_duration() / kPlateauDivisor));
}

void ClockOffset::remove_link_excess() {
  const RoundTrip& trip = last_trip_;
  const auto is_explained = [&](Duration rtt, const LinkExcess& excess) {
    return trip.pool_delay && std::chrono::abs(rtt - 2 * *trip.pool_delay - excess.forward_delay -
                                               excess.reverse_delay) <= kRttJitter;
  };
  // The margin covers a small difference between the directions.
  const LinkExcess& excess = direct_limit_.get_excess();
  const Duration inbound_queue = excess.forward_delay - excess.reverse_delay;
  if (inbound_queue > 2 * kAsymmetryMargin && is_at_floor() &&
      is_explained(upper_bound_ - lower_bound_, excess)) {
    if (!measured_upper_bound_) measured_upper_bound_ = upper_bound_;
    queue_links_key_ = get_links_key();
    queue_pool_delay_ = trip.pool_delay.value_or(Duration{});
    has_symmetric_bounds_ = true;
    upper_bound_ = floor_ = upper_bound_ - inbound_queue;
  }
  const Duration outbound_queue = get_outbound_excess() - link_excess_.forward_delay;
  if (outbound_queue > 2 * kAsymmetryMargin && has_plateau_excess() &&
      is_explained(trip.get_rtt(), link_excess_))
    lower_bound_ = std::clamp(trip.lower_bound + outbound_queue, lower_bound_, upper_bound_);
}

void ClockOffset::restore_upper_bound(const RoundTrip& trip, const PathBaseline& baseline) {
  if (baseline.is_mixed || !baseline.pool_delay || trip.has_queue()) return;
  if (trip.links_key != queue_links_key_) return;  // Those links may still have their queue.
  // A link with a new address measures its pool delay again, possibly through the same queue.
  if (trip.get_rtt() / 2 > queue_pool_delay_ + kRttJitter) return;
  const std::optional<Duration> bound = std::exchange(measured_upper_bound_, std::nullopt);
  if (!bound || *bound <= upper_bound_ + kRttJitter) return;
  upper_bound_ = floor_ = *bound;
  floor_duration_ = {};
}

void ClockOffset::update_trusted_offset() {
  if (!needs_restart_) remove_link_excess();
  // The clock may not have stepped at all, and the first round trips may all have met a queue.
  if (!needs_restart_ && previous_offset_ &&
      (*previous_offset_ < lower_bound_ || has_plateau_trip_))
    previous_offset_.reset();
  const Duration limit = std::min(get_estimate(), previous_offset_.value_or(Duration::max()));
  trusted_offset_ = std::min(std::max(trusted_offset_, get_supported_offset()), limit);
}

Duration ClockOffset::get_deadline_margin() const {
  if (!is_bounded_) return kUnboundedMargin;
  if (!update_time_) return kAsymmetryMargin + kDeliveryMargin;
  const Duration lowest_offset = std::max(lower_bound_, trusted_offset_ - kAsymmetryMargin);
  return get_estimate() - lowest_offset + kDeliveryMargin;
}

Duration ClockOffset::get_peer_margin() const {
  return std::min(get_deadline_margin(), kAsymmetryMargin + kDeliveryMargin);
}

bool ClockOffset::needs_round_trip(Duration slack) const {
  if (suspects_step_ || !update_time_) return true;
  const Duration age = *update_time_ - round_trip_time_;
  // Above the upper bound, a new plateau may be a slower path or a step of either clock.
  const bool is_new_plateau = inbound_plateau_.is_stable() && !has_plateau_trip_;
  if (slack >= Duration{})
    return age > kMinRoundTripInterval / 2 && is_new_plateau && !is_at_floor();
  const bool is_dropped_for_doubt = slack + get_estimate() - trusted_offset_ > Duration{};
  const bool may_improve = is_at_floor() || inbound_plateau_.is_stable() || is_dropped_for_doubt;
  return age > kMinRoundTripInterval || (may_improve && !has_plateau_trip_);
}

}  // namespace roamlink
