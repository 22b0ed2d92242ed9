#include "path/direct_offset_limit.h"

#include <algorithm>

#include "path/delay_plateau.h"

namespace roamlink {
namespace {

constexpr Duration kRttJitter = 2 * DelayPlateau::kTolerance;
// The deadline margin covers a shorter queue.
constexpr Duration kMinUnreportedExcess = 30ms;

bool is_symmetric(const LinkExcess& excess) {
  return std::chrono::abs(excess.forward_delay - excess.reverse_delay) <= kRttJitter;
}

}  // namespace

void DirectOffsetLimit::set_excess(const LinkExcess& excess, TimePoint now) {
  if (excess.forward_delay == excess_.forward_delay &&
      excess.reverse_delay == excess_.reverse_delay && now - excess.age <= report_time_)
    return;
  if (!is_symmetric(excess_)) asymmetry_time_ = now;
  excess_ = excess;
  report_time_ = now;
  trips_.idle_bounds.reset();
}

void DirectOffsetLimit::add_direct_trip(Duration lower_bound, Duration upper_bound, bool is_mixed,
                                        TimePoint now) {
  trips_.start_time = std::min(trips_.start_time, now);
  const Bounds lowest{trips_.lower_bounds.add_sample(lower_bound, now),
                      trips_.upper_bounds.add_sample(upper_bound, now)};
  if (!trips_.highest_upper_bound || (!is_mixed && upper_bound > *trips_.highest_upper_bound))
    trips_.highest_upper_bound = upper_bound;
  if (!trips_.idle_bounds) {
    // A queue at the pool, or a slower route, adds the same to both directions. Any other outbound
    // excess may lie only on the way to a relay, so it cancels no inbound queue.
    // While queues change, measurements from different times can be equal by chance.
    const bool has_common_cause =
        is_symmetric(excess_) && report_time_ - excess_.age > asymmetry_time_;
    trips_.idle_bounds =
        Bounds{lowest.lower + (has_common_cause ? excess_.reverse_delay : Duration{}),
               lowest.upper - excess_.forward_delay};
  }
  trips_.idle_bounds->lower = std::max(trips_.idle_bounds->lower, lower_bound);
}

void DirectOffsetLimit::add_relayed_trip(Duration excess, TimePoint now) {
  trips_.start_time = std::min(trips_.start_time, now);
  trips_.relayed_excess.add_sample(excess, now);
}

Duration DirectOffsetLimit::get_unreported_excess(TimePoint now) const {
  if (now - WindowedMinimum::kWindow > trips_.start_time) return {};
  const Duration excess = trips_.relayed_excess.get_minimum(now).value_or(Duration{}) -
                          excess_.forward_delay - excess_.reverse_delay;
  return excess < kMinUnreportedExcess ? Duration{} : excess;
}

std::optional<Duration> DirectOffsetLimit::get_proven_offset(TimePoint now) const {
  const Duration unreported_excess = get_unreported_excess(now);
  if (!trips_.idle_bounds ||
      excess_.forward_delay + excess_.reverse_delay + unreported_excess == Duration{})
    return std::nullopt;
  const Bounds& bounds = *trips_.idle_bounds;
  return bounds.lower + (bounds.upper - bounds.lower - unreported_excess) / 2;
}

std::optional<Duration> DirectOffsetLimit::get_max_initial_offset(Duration lower_bound,
                                                                  TimePoint now) const {
  const Duration queue = excess_.forward_delay + get_unreported_excess(now) - excess_.reverse_delay;
  if (!trips_.highest_upper_bound || queue <= kRttJitter ||
      report_time_ - excess_.age - WindowedMinimum::kWindow > trips_.start_time)
    return std::nullopt;
  return lower_bound + (*trips_.highest_upper_bound - lower_bound - queue) / 2;
}

}  // namespace roamlink
