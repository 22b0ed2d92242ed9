#include "call_core/internal/check_situation.h"

#include <algorithm>

namespace roamlink::call_core {
namespace {

// What a receiver subtracts from a deadline for the error of its clock.
constexpr Duration kDeadlineMargin = 16ms;

bool is_in_pool(const LinkCandidates& link) { return !link.is_silent && !link.bindings.empty(); }

}  // namespace

bool PathDemand::is_timely(Duration base_delay) const {
  return min_deadline == Duration{} || base_delay + kDeadlineMargin <= min_deadline;
}

bool lacks_timely_backup(const Path& path, const PathTable& table, const PathDemand& demand) {
  const std::optional<Duration> delay = table.find_backup_relay_delay(path);
  if (!delay) return false;
  // A slow access link delays a direct path as much as a relayed one.
  const std::optional<Duration> gain = table.get_direct_gain();
  if (gain && *gain < kMinRelayedSlack)
    return !demand.is_timely(*delay) && demand.is_timely(*delay - *gain - kMinRelayedSlack);
  return !demand.is_timely(*delay + kMinRelayedSlack);
}

CheckSituation assess_situation(const PathTable& table, const PathMetrics& metrics,
                                const PathDemand& demand, TimePoint now) {
  const Path* primary = demand.primary ? table.find_path(*demand.primary) : nullptr;
  CheckSituation situation{table, metrics, demand, now, primary};
  // Without media, a connection has no recent measurement of the links.
  situation.is_crowded =
      metrics.is_crowded(now) || (!demand.has_media() && metrics.is_contended(now));
  situation.had_media = demand.has_media() || now - demand.media_time < kMediaMemory;
  if (demand.activity == Activity::kTalking && primary != nullptr && primary->is_in_doubt()) {
    situation.doubt_time = primary->suspect_time;
    if (!metrics.is_link_congested(primary->link) && !metrics.is_crew_moving())
      situation.search_time = primary->suspect_time + 2 * kRescueDelay;
  }

  bool has_relay = false;
  bool has_timely_path = false;
  bool has_usable_timely_path = false;
  for (const Path& path : table.get_paths()) {
    const PathState state = metrics.get_state(path, now);
    const bool is_timely = situation.is_timely(path);
    has_timely_path |= is_timely;
    has_usable_timely_path |= is_timely && state == PathState::kUsable;
    situation.has_usable_path |= state == PathState::kUsable;
    situation.lacks_working_primary |= &path == primary && state >= PathState::kSuspect;
    if (!path.is_relayed()) continue;
    situation.relays_files |= path.traffic && path.traffic->media_time > path.traffic->voice_time &&
                              now - path.traffic->media_time < kPauseDuration;
    has_relay =
        has_relay || (path.origin == PathOrigin::kCandidate && state != PathState::kFailed &&
                      metrics.is_link_up(path.link) && is_timely);
  }
  // A path that is too slow for the calls does not replace one that has failed.
  if (has_timely_path) situation.has_usable_path = has_usable_timely_path;
  situation.needs_direct_path = !has_relay || now >= situation.search_time ||
                                std::ranges::none_of(table.get_peer_candidates().links, is_in_pool);
  return situation;
}

}  // namespace roamlink::call_core
