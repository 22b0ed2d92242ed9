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

void DirectOffsetLimit::select_links(std::uint8_t links_key) {
  if (links_key == pair_.key) return;
  const auto pair = std::ranges::find(other_pairs_, links_key, &LinkPair::key);
  std::swap(pair_, pair == other_pairs_.end() ? other_pairs_.emplace_back() : *pair);
  pair_.key = links_key;
}

void DirectOffsetLimit::discard_trips() {
  pair_.trips = {};
  for (LinkPair& pair : other_pairs_) pair.trips = {};
  start_time_ = kNever;
  relayed_offset_ = Duration::min();
}

void DirectOffsetLimit::set_excess(const LinkExcess& local, const LinkExcess& peer, TimePoint now) {
  const LinkExcess excess{local.forward_delay + peer.forward_delay,
                          local.reverse_delay + peer.reverse_delay, std::max(local.age, peer.age)};
  if (excess.forward_delay == pair_.excess.forward_delay &&
      excess.reverse_delay == pair_.excess.reverse_delay && now - excess.age <= pair_.report_time)
    return;
  if (!pair_.is_symmetric) pair_.asymmetry_time = now;
  pair_.is_symmetric = is_symmetric(local) && is_symmetric(peer) && is_symmetric(excess);
  pair_.excess = excess;
  pair_.report_time = now;
  pair_.trips.idle_bounds.reset();
}

void DirectOffsetLimit::add_direct_trip(Duration lower_bound, Duration upper_bound, bool is_mixed,
                                        TimePoint now) {
  start_time_ = std::min(start_time_, now);
  const Bounds lowest{pair_.trips.lower_bounds.add_sample(lower_bound, now),
                      pair_.trips.upper_bounds.add_sample(upper_bound, now)};
  if (!pair_.trips.highest_upper_bound ||
      (!is_mixed && upper_bound > *pair_.trips.highest_upper_bound))
    pair_.trips.highest_upper_bound = upper_bound;
  if (!pair_.trips.idle_bounds) {
    // A queue at the pool, or a slower route, adds the same to both directions. Any other outbound
    // excess may lie only on the way to a relay, so it cancels no inbound queue.
    // While queues change, measurements from different times can be equal by chance.
    const bool has_common_cause =
        pair_.is_symmetric && pair_.report_time - pair_.excess.age > pair_.asymmetry_time;
    pair_.trips.idle_bounds =
        Bounds{lowest.lower + (has_common_cause ? pair_.excess.reverse_delay : Duration{}),
               lowest.upper - pair_.excess.forward_delay};
  }
  pair_.trips.idle_bounds->lower = std::max(pair_.trips.idle_bounds->lower, lower_bound);
}

void DirectOffsetLimit::add_relayed_trip(Duration offset, std::optional<Duration> excess,
                                         TimePoint now) {
  start_time_ = std::min(start_time_, now);
  relayed_offset_ = std::max(relayed_offset_, offset);
  if (excess) pair_.trips.relayed_excess.add_sample(*excess, now);
}

Duration DirectOffsetLimit::get_inbound_queue(std::uint8_t links_key) const {
  if (links_key == pair_.key) return pair_.excess.forward_delay;
  const auto pair = std::ranges::find(other_pairs_, links_key, &LinkPair::key);
  return pair == other_pairs_.end() ? Duration{} : pair->excess.forward_delay;
}

Duration DirectOffsetLimit::get_unreported_excess(TimePoint now) const {
  if (now - WindowedMinimum::kWindow > start_time_) return {};
  const Duration excess = pair_.trips.relayed_excess.get_minimum(now).value_or(Duration{}) -
                          pair_.excess.forward_delay - pair_.excess.reverse_delay;
  return excess < kMinUnreportedExcess ? Duration{} : excess;
}

std::optional<Duration> DirectOffsetLimit::get_proven_offset(TimePoint now) const {
  const Duration unreported_excess = get_unreported_excess(now);
  if (!pair_.trips.idle_bounds ||
      pair_.excess.forward_delay + pair_.excess.reverse_delay + unreported_excess == Duration{})
    return std::nullopt;
  const Bounds& bounds = *pair_.trips.idle_bounds;
  return bounds.lower + (bounds.upper - bounds.lower - unreported_excess) / 2;
}

std::optional<Duration> DirectOffsetLimit::get_max_initial_offset(Duration lower_bound,
                                                                  TimePoint now) const {
  const Duration queue =
      pair_.excess.forward_delay + get_unreported_excess(now) - pair_.excess.reverse_delay;
  if (!pair_.trips.highest_upper_bound || queue <= kRttJitter ||
      pair_.report_time - pair_.excess.age - WindowedMinimum::kWindow > start_time_)
    return std::nullopt;
  const Duration idle_rtt = *pair_.trips.highest_upper_bound - lower_bound - queue;
  if (idle_rtt < Duration{}) return std::nullopt;  // No direct answer has met this queue.
  return std::max(lower_bound + idle_rtt / 2, relayed_offset_);
}

}  // namespace roamlink
