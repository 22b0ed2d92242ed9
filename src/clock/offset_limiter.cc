#include "clock/offset_limiter.h"

#include <algorithm>
#include <cassert>

namespace roamlink {
namespace {

// A base delay may include a queue, so it never counts for more than meets the default deadline.
constexpr Duration kMaxAssumedAge = kUsualRtt / 2;
// A suspicion can silence a call, so it rests on no longer base delay than that of two usual links.
constexpr Duration kMaxSuspiciousAge = 2 * kUsualLinkDelay;

}  // namespace

void OffsetLimiter::add_packet(std::uint64_t route, Duration bound, TimePoint now) {
  if (suspicion_ && suspicion_->max_offset)
    *suspicion_->max_offset += DriftRange{}.get_change(now - routes_.front().packet_time).lower;
  auto entry = std::ranges::find(routes_, route, &Route::key);
  if (entry == routes_.end()) {
    if (routes_.size() == kMaxRouteCount) routes_.pop_back();
    entry = routes_.insert(routes_.end(), Route{.key = route});
  }
  const Duration drift = DriftRange{}.get_change(now - entry->packet_time).upper;
  entry->upper_bound = std::min(bound, entry->upper_bound.value_or(bound) + drift);
  entry->packet_time = now;
  std::rotate(routes_.begin(), entry, entry + 1);
}

void OffsetLimiter::check_fastest_packet(Duration expiry_offset) {
  assert(!routes_.empty());
  const Route& route = routes_.front();
  // A new route may be faster by any delay.
  const Duration min_age = route.base_delay ? find_lowest_base_delay().value_or(0ms) : 0ms;
  if (route.upper_bound &&
      *route.upper_bound - expiry_offset < std::min(min_age, kMaxSuspiciousAge))
    suspicion_ = Suspicion{.start_time = route.packet_time};
}

void OffsetLimiter::check_packet_age(Duration age, Duration min_delay) {
  assert(!routes_.empty());
  const Route& route = routes_.front();
  if (age + kDelayJitter <
      std::min({min_delay, route.base_delay.value_or(min_delay), kMaxSuspiciousAge}))
    suspicion_ = Suspicion{.start_time = route.packet_time};
}

void OffsetLimiter::add_round_trip(const OffsetRange& bounds, const RouteBaseline& baseline) {
  assert(!routes_.empty());
  Route& route = routes_.front();
  route.has_round_trip = true;
  // A route that never carries an answer may stand for several, so its fastest packet expires.
  for (Route& other : routes_) {
    if (!other.has_round_trip) other.upper_bound.reset();
  }
  if (baseline.is_mixed) return;
  // A first round trip in a queue must not make the packets before it seem too fast.
  if (!route.base_delay || !route.upper_bound) route.upper_bound = bounds.upper;
  Duration rtt = bounds.get_width();
  // Only the first, because a step looks like a queue to the links too.
  if (!route.base_delay && baseline.may_be_shorter)
    rtt = std::max(rtt - baseline.max_outbound_excess, {});
  route.base_delay =
      std::min({route.base_delay.value_or(Duration::max()), baseline.max_base_delay, rtt / 2});
  // An earlier packet that beats this round trip's lower bound took a route that has changed.
  route.upper_bound = std::max(*route.upper_bound, bounds.lower + 2 * *route.base_delay);
}

void OffsetLimiter::add_lower_bound(const OffsetRange& bounds, Duration base_delay,
                                    TimePoint send_time) {
  if (!suspicion_ || send_time < suspicion_->start_time) return;
  // The estimate may have taken the step for a shorter base delay.
  base_delay = std::max(base_delay, routes_.front().base_delay.value_or(0ms));
  const Duration outbound_delay = std::min(bounds.get_width() / 2, base_delay) - kAsymmetryMargin;
  const Duration offset = bounds.lower + std::max(outbound_delay, {});
  suspicion_->max_offset = std::max(suspicion_->max_offset.value_or(offset), offset);
}

void OffsetLimiter::discard_bounds() {
  for (Route& route : routes_) route.upper_bound.reset();
  suspicion_.reset();
}

Duration OffsetLimiter::limit_offset(Duration expiry_offset, bool follows_step) {
  const Duration offset = apply_route_limit(expiry_offset, follows_step || suspicion_);
  if (!suspicion_ && routes_.front().base_delay &&
      offset + kAsymmetryMargin + kDelayJitter < expiry_offset) {
    suspicion_ = Suspicion{routes_.front().packet_time, offset};
  }
  if (!suspicion_ || !suspicion_->max_offset) return offset;
  if (*suspicion_->max_offset + kDelayJitter < expiry_offset)
    return std::min(offset, *suspicion_->max_offset);
  suspicion_.reset();
  return offset;
}

std::optional<Duration> OffsetLimiter::find_lowest_base_delay() const {
  std::optional<Duration> lowest_delay;
  for (const Route& route : routes_) {
    if (route.base_delay && (!lowest_delay || route.base_delay < lowest_delay))
      lowest_delay = route.base_delay;
  }
  return lowest_delay;
}

Duration OffsetLimiter::apply_route_limit(Duration expiry_offset, bool is_in_doubt) const {
  assert(!routes_.empty());
  const Route& route = routes_.front();
  // Until its first round trip, a route is taken to be no faster than the known ones.
  const std::optional<Duration> delay =
      route.has_round_trip ? route.base_delay : find_lowest_base_delay();
  if (!delay || !route.upper_bound) return expiry_offset;
  // Jitter and an overstated base delay explain a small difference, and a limit costs frames.
  const Duration age = *route.upper_bound - expiry_offset;
  const Duration base_age = std::min(*delay, kMaxAssumedAge);
  if (!is_in_doubt && age + kDelayJitter >= base_age)
    return std::min(expiry_offset, *route.upper_bound - base_age);
  const Duration min_age = std::min(*delay + std::min(*delay, kAsymmetryMargin), kMaxAssumedAge);
  return std::min(expiry_offset, *route.upper_bound - min_age);
}

}  // namespace roamlink
