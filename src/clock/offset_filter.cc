#include "clock/offset_filter.h"

#include <cassert>
#include <tuple>
#include <utility>

namespace roamlink {
namespace {

constexpr std::size_t kMaxRouteCount = 6;
constexpr Duration kRttJitter = 2 * kDelayJitter;
// Queues in both directions do not last this long.
constexpr Duration kMinSlowdownDuration = 10s;
// Mixed round trips count only if no other is younger. Drift widens a range by 8 ms in this time.
constexpr Duration kRouteLifetime = 20s;
// A full queue is constant too, so each second of a constant RTT makes only another 10 ms of base
// delay credible. No single round trip counts for more than a second.
constexpr std::int64_t kTrustDivisor = 100;
constexpr Duration kMaxSampleInterval = 1s;
// A link reports a queue within this time.
constexpr Duration kMaxQueueReportDelay = 5s;
// Two round trips with opposite queues of equal length look like a step, so an offset must recur.
constexpr std::uint8_t kMinConfirmationCount = 2;

}  // namespace

Duration OffsetFilter::Route::get_base_delay() const {
  return std::max(std::min({idle_delay, max_base_delay, unexplained_delay}), sustained_delay);
}

OffsetRange OffsetFilter::Route::get_likely_range(Duration usual_delay, Duration max_doubt) const {
  Duration delay = std::min(get_base_delay(), bounds->get_width() / 2);
  if (!is_verified) {
    if (has_room_for_queue && !is_confirmed()) usual_delay = kUsualLinkDelay;
    const Duration unusual_delay = std::max(delay - std::max(usual_delay, sustained_delay), {});
    const Duration trust =
        kDelayJitter +
        idle_duration / kTrustDivisor * std::max(delay / (2 * kUsualLinkDelay), Duration::rep{1});
    // The lowest RTT may exceed the idle one by as much as the next lowest exceeds it.
    delay -= std::max(std::min((second_rtt - min_rtt) / 2, unusual_delay),
                      std::min(unusual_delay, max_doubt) - trust);
  }
  const Duration upper = bounds->upper - delay;
  return {std::clamp(held_lower, bounds->lower + delay, upper), upper};
}

bool OffsetFilter::Route::is_confirmed() const {
  return confirmation_count >= kMinConfirmationCount &&
         min_rtt / 2 <= get_base_delay() + kAsymmetryMargin;
}

void OffsetFilter::Route::compare_with_faster_routes(const OffsetRange& likely) {
  // A route that has had a queue in every round trip is faster in the other direction. That delay
  // is kept, because the faster routes may be gone, and their ranges then widen.
  const Duration max_delay = std::min(likely.upper - bounds->lower, bounds->upper - likely.lower);
  if (max_delay + kAsymmetryMargin < idle_delay) idle_delay = std::max(max_delay, Duration{});
  // A small and constant difference is likelier a step of a clock while the link changed.
  if (confirmation_count >= kMinConfirmationCount &&
      min_rtt / 2 - idle_delay <= 2 * kAsymmetryMargin)
    idle_delay = min_rtt / 2;
  // It has met no queue if it agrees with them.
  const Duration min_delay = std::min(likely.lower - bounds->lower, bounds->upper - likely.upper);
  is_verified |= min_delay + kRttJitter >= min_rtt / 2;
}

Duration OffsetFilter::Route::get_shift(Duration midpoint) const {
  return std::max({idle_offset.lower - midpoint, midpoint - idle_offset.upper, Duration{}});
}

bool OffsetFilter::Route::shows_step(const OffsetRange& trip_bounds) const {
  const Duration midpoint = trip_bounds.get_midpoint();
  return !is_mixed && confirmation_count >= kMinConfirmationCount &&
         std::chrono::abs(trip_bounds.get_width() - min_rtt) <= kRttJitter &&
         get_shift(midpoint) > kRttJitter + 2 * offset_jitter;
}

void OffsetFilter::Route::update_min_rtt(const OffsetRange& trip_bounds, bool has_inbound_queue,
                                         TimePoint now) {
  const Duration rtt = trip_bounds.get_width();
  if (rtt + kRttJitter < min_rtt) {
    idle_delay = rtt / 2;
    confirmation_count = 0;
    has_idle_offset = false;
    idle_duration = unqueued_duration = {};
    is_verified = false;
  }
  if (now != min_rtt_time) second_rtt = std::min(second_rtt, std::max(min_rtt, rtt));
  if (rtt < min_rtt) min_rtt_time = now;
  min_rtt = std::min(min_rtt, rtt);
  idle_delay = std::min(idle_delay, rtt / 2);
  if (rtt > min_rtt + kRttJitter) return;
  if (confirmation_count > 0) {
    const Duration interval = std::clamp(now - sample_time, {}, kMaxSampleInterval);
    idle_duration += interval;
    if (!has_inbound_queue) unqueued_duration += interval;
  }
  const Duration midpoint = trip_bounds.get_midpoint();
  if (has_idle_offset) {
    offset_jitter = std::max(offset_jitter * 7 / 8, std::min(get_shift(midpoint), kRttJitter));
    if (get_shift(midpoint) > kRttJitter) confirmation_count = 0;
  }
  has_idle_offset = true;
  // One answer can report several packets.
  if (confirmation_count < kMinConfirmationCount && (confirmation_count == 0 || now != sample_time))
    ++confirmation_count;
  idle_offset = {midpoint, midpoint};
}

bool OffsetFilter::Route::is_distant(const RouteBaseline& baseline) const {
  return baseline.may_be_longer && min_rtt / 2 - 2 * kAsymmetryMargin > baseline.max_base_delay;
}

void OffsetFilter::Route::update_max_base_delay(const RouteBaseline& baseline) {
  Duration trusted_duration{};
  if (baseline.may_be_longer && baseline.max_inbound_excess == Duration{}) {
    trusted_duration = idle_duration;
  } else if (is_distant(baseline)) {
    // The reported queue is no part of an RTT that was constant before that queue can have begun.
    trusted_duration = std::max(unqueued_duration - kMaxQueueReportDelay, Duration{});
  }
  max_base_delay = std::min(baseline.max_base_delay, min_rtt) + trusted_duration / kTrustDivisor;
}

void OffsetFilter::Route::update_sustained_delay(const OffsetRange& trip_bounds,
                                                 const OffsetRange& likely,
                                                 Duration max_slowdown_width, TimePoint now) {
  const Duration min_delay =
      std::min(likely.lower - trip_bounds.lower, trip_bounds.upper - likely.upper);
  const Duration max_delay =
      std::min({likely.upper - trip_bounds.lower, trip_bounds.upper - likely.lower,
                trip_bounds.get_width() / 2});
  if (max_delay + kDelayJitter < sustained_delay) sustained_delay = std::max(min_delay, Duration{});
  if (min_delay <= get_base_delay() + kDelayJitter || likely.get_width() > max_slowdown_width) {
    slowdown_time = kNever;
    return;
  }
  slowdown_delay = slowdown_time == kNever ? min_delay : std::min(slowdown_delay, min_delay);
  slowdown_time = std::min(slowdown_time, now);
  if (now - slowdown_time < kMinSlowdownDuration) return;
  // The bounds belong to the former base delay.
  const Duration increase = slowdown_delay - get_base_delay();
  if (bounds) bounds = *bounds + OffsetRange{-increase, increase};
  sustained_delay = slowdown_delay;
  slowdown_time = kNever;
}

bool OffsetFilter::is_confirmed() const {
  return !routes_.empty() && routes_.front().is_confirmed() && !routes_.front().is_mixed;
}

bool OffsetFilter::has_supporting_route() const {
  return is_confirmed() || (estimate_ && !routes_.empty() &&
                            routes_.front().min_rtt <= estimate_->proven.get_width() + kRttJitter);
}

OffsetRange OffsetFilter::get_credible_range() const {
  if (!is_confirmed()) return estimate_->proven;
  return estimate_->proven.narrow_to(estimate_->likely + OffsetRange{-kRttJitter, kRttJitter});
}

void OffsetFilter::Route::update_held_lower(const OffsetRange& trip_bounds,
                                            std::optional<Duration> likely_lower) {
  const Duration change = trip_bounds.lower - std::exchange(last_lower, trip_bounds.lower);
  if (!is_confirmed() || !bounds || !likely_lower ||
      trip_bounds.get_width() <= min_rtt + kRttJitter || std::chrono::abs(change) > kDelayJitter) {
    plateau_start.reset();
    return;
  }
  if (!plateau_start) plateau_start = {trip_bounds.lower, *likely_lower};
  // Drift that lowers the offset lowers the bounds of a constant delay as well.
  held_lower = plateau_start->offset + std::min(trip_bounds.lower - plateau_start->bound, {});
}

bool OffsetFilter::is_step(const Route& route, const OffsetRange& bounds, Duration idle_rtt) const {
  if (!estimate_) return false;
  const auto is_likely = [this](const OffsetRange& offsets, Duration tolerance) {
    return estimate_->likely.overlaps(offsets + OffsetRange{-tolerance, tolerance});
  };
  const OffsetRange midpoint{bounds.get_midpoint(), bounds.get_midpoint()};
  // A slower route may have had a queue in each direction in turn.
  const bool is_route_credible =
      &route == &routes_.front() ||
      (is_likely(route.idle_offset, kDelayJitter) && !is_likely(midpoint, kRttJitter));
  const bool is_idle =
      idle_rtt != Duration{} && std::chrono::abs(bounds.get_width() - idle_rtt) <= kRttJitter;
  return !get_credible_range().overlaps(bounds) ||
         (route.shows_step(bounds) && is_route_credible) ||
         (is_idle && !is_likely(midpoint, kAsymmetryMargin + kDelayJitter));
}

OffsetFilter::Result OffsetFilter::add_round_trip(const OffsetRange& bounds,
                                                  const RouteBaseline& baseline, TimePoint now,
                                                  std::uint64_t inbound_route) {
  apply_drift(now);
  Route& route = ensure_route(baseline);
  const bool has_stepped = is_step(route, bounds, baseline.idle_rtt);
  if (has_stepped) {
    discard_bounds();
    route.idle_delay = route.min_rtt / 2;  // The step may have passed for a queue.
  }
  route.inbound_route = inbound_route;
  route.update_min_rtt(bounds, baseline.max_inbound_excess > Duration{}, now);
  route.sample_time = now;
  // A queue may have drained since its measurement, so each is subtracted from only one round trip.
  if (bounds.get_width() <= route.min_rtt + kRttJitter &&
      std::exchange(route.inbound_excess, baseline.max_inbound_excess) !=
          baseline.max_inbound_excess) {
    route.unexplained_delay = std::max(bounds.get_width() - baseline.max_inbound_excess, {}) / 2;
  }
  if (!baseline.may_be_shorter)
    route.unexplained_delay = std::max(route.unexplained_delay, baseline.max_base_delay);
  route.update_max_base_delay(baseline);
  if (route.is_mixed && route.is_distant(baseline)) share_idle_duration(route, baseline);
  route.has_room_for_queue = baseline.may_be_shorter &&
                             baseline.max_base_delay != Duration::max() &&
                             baseline.max_base_delay > route.min_rtt / 2 + 2 * kAsymmetryMargin;
  usual_delay_ = std::min(usual_delay_, std::max(baseline.max_base_delay, kUsualLinkDelay));
  if (estimate_ && !route.is_mixed)
    route.update_sustained_delay(bounds, estimate_->likely, max_slowdown_width_, now);
  route.update_held_lower(bounds,
                          estimate_ ? std::optional(estimate_->likely.lower) : std::nullopt);
  route.bounds = route.bounds.value_or(bounds).narrow_to(bounds);
  estimate_ = {(estimate_ ? estimate_->proven : bounds).narrow_to(bounds)};
  std::ranges::sort(routes_, {}, [](const Route& each) {
    return std::tuple(each.is_mixed, !each.is_confirmed(), each.min_rtt, each.key);
  });
  Route& sorted_route = ensure_route(baseline);
  const auto faster_routes = std::span(routes_).first(&sorted_route - routes_.data());
  const bool has_faster_route = !faster_routes.empty() && faster_routes.front().is_confirmed() &&
                                faster_routes.front().min_rtt < sorted_route.min_rtt;
  sorted_route.compare_with_faster_routes(has_faster_route ? compute_likely_range(faster_routes)
                                                           : estimate_->proven);
  estimate_->likely = compute_likely_range(routes_);
  return {has_stepped, sorted_route.get_base_delay(),
          sorted_route.get_base_delay() != sorted_route.min_rtt / 2,
          bounds.get_width() <= sorted_route.min_rtt + kRttJitter,
          sorted_route.confirmation_count >= kMinConfirmationCount};
}

OffsetFilter::BoundResult OffsetFilter::add_upper_bound(Duration bound, std::uint64_t inbound_route,
                                                        TimePoint now) {
  assert(estimate_);
  apply_drift(now);
  if (bound < get_credible_range().lower) return BoundResult::kDisjoint;
  const auto route = std::ranges::find_if(routes_, [&](const Route& each) {
    return each.is_confirmed() && !each.is_mixed && each.inbound_route == inbound_route;
  });
  const Duration shift =
      route != routes_.end()
          ? std::min(route->idle_offset.lower, estimate_->likely.lower) + route->min_rtt / 2 - bound
          : 0ms;
  const bool is_shifted = route != routes_.end() && shift > kRttJitter + 2 * route->offset_jitter;
  if (is_shifted) {
    estimate_->proven.lower -= shift;
    for (Route& each : routes_) {
      if (each.bounds) each.bounds->lower -= shift;
      each.held_lower -= shift;
      each.plateau_start.reset();
    }
  }
  const bool is_faster = bound < estimate_->proven.upper - kDelayJitter;
  bool has_changed = is_shifted;
  const auto apply_bound = [&](OffsetRange& range) {
    has_changed |= bound < range.upper;
    range.upper = std::clamp(bound, range.lower, range.upper);
  };
  apply_bound(estimate_->proven);
  for (Route& each : routes_) {
    if (each.bounds && each.inbound_route == inbound_route) apply_bound(*each.bounds);
  }
  if (has_changed) estimate_->likely = compute_likely_range(routes_);
  if (is_shifted) return BoundResult::kShifted;
  return is_faster ? BoundResult::kFaster : BoundResult::kConsistent;
}

void OffsetFilter::set_initial_bounds(const OffsetRange& bounds, TimePoint now) {
  assert(!estimate_);
  estimate_ = {bounds, bounds};
  update_time_ = now;
}

void OffsetFilter::discard_bounds() {
  estimate_.reset();
  for (Route& route : routes_) {
    route.bounds.reset();
    route.held_lower = kDistantPast.time_since_epoch();
    // One round trip with the known RTT confirms a new offset.
    route.confirmation_count =
        std::min<std::uint8_t>(route.confirmation_count, kMinConfirmationCount - 1);
    route.has_idle_offset = false;
  }
}

std::optional<OffsetEstimate> OffsetFilter::get_estimate(TimePoint now) const {
  if (!estimate_) return std::nullopt;
  return *estimate_ + drift_.get_change(now - update_time_);
}

void OffsetFilter::share_idle_duration(const Route& mixed_route, const RouteBaseline& baseline) {
  for (Route& route : routes_) {
    if (route.key != mixed_route.key || route.is_mixed || !route.is_distant(baseline) ||
        route.min_rtt > mixed_route.min_rtt + 2 * kAsymmetryMargin) {
      continue;
    }
    route.idle_duration = std::max(route.idle_duration, mixed_route.unqueued_duration);
    route.unqueued_duration = std::max(route.unqueued_duration, mixed_route.unqueued_duration);
    route.update_max_base_delay(baseline);
  }
}

void OffsetFilter::apply_drift(TimePoint now) {
  const OffsetRange change = drift_.get_change(now - update_time_);
  update_time_ = estimate_ ? std::max(update_time_, now) : now;
  if (!estimate_) return;
  estimate_ = *estimate_ + change;
  for (Route& route : routes_) {
    if (route.bounds) route.bounds = *route.bounds + change;
    route.idle_offset = route.idle_offset + change;
    route.held_lower += change.lower;
  }
}

OffsetFilter::Route& OffsetFilter::ensure_route(const RouteBaseline& baseline) {
  const auto route = std::ranges::find_if(routes_, [&](const Route& each) {
    return each.key == baseline.route && each.is_mixed == baseline.is_mixed;
  });
  if (route != routes_.end()) return *route;
  if (routes_.size() == kMaxRouteCount)
    routes_.erase(
        std::ranges::min_element(routes_.begin() + 1, routes_.end(), {}, &Route::sample_time));
  return routes_.emplace_back(Route{.key = baseline.route, .is_mixed = baseline.is_mixed});
}

OffsetRange OffsetFilter::compute_likely_range(std::span<const Route> routes) const {
  OffsetRange likely = estimate_->proven;
  bool has_recent_route = false;
  for (const Route& route : routes) {
    if (!route.bounds || (route.is_mixed && has_recent_route)) continue;
    likely = likely.narrow_to(route.get_likely_range(usual_delay_, max_doubt_));
    has_recent_route |= !route.is_mixed && update_time_ - route.sample_time < kRouteLifetime;
  }
  if (routes.empty() || routes.front().is_mixed ||
      (!routes.front().is_confirmed() && routes.front().sustained_delay == Duration{})) {
    const Duration midpoint = estimate_->proven.get_midpoint();
    return {std::min(likely.lower, midpoint), std::max(likely.upper, midpoint)};
  }
  // If a faster route disagrees before it is confirmed, either of the two may have met a queue.
  for (const Route& route : routes) {
    if (!route.bounds || route.is_mixed || route.min_rtt >= routes.front().min_rtt) continue;
    const OffsetRange range =
        estimate_->proven.narrow_to(route.get_likely_range(usual_delay_, max_doubt_));
    likely = {std::min(likely.lower, range.upper), std::max(likely.upper, range.lower)};
  }
  return likely;
}

}  // namespace roamlink
