#include "call_core/internal/link_ranking.h"

#include <algorithm>
#include <tuple>

namespace roamlink::call_core {
namespace {

constexpr Duration kSwitchCost = 10ms;
// Files cause a shorter queue whenever they find the capacity, and must yield to copies.
constexpr Duration kMaxCopyBacklog = 10ms;

/// In descending order of preference.
enum class Tier : std::uint8_t {
  kHealthy,
  kDependent,
  kLossy,
  kUnconfirmed,
  kSuspect,
  kDown,
  kIsolated
};

Tier get_tier(const RankedLink& link) {
  const LinkSnapshot& snapshot = link.snapshot;
  if (!link.has_bindings) return Tier::kIsolated;
  if (snapshot.state == LinkState::kDown) return Tier::kDown;
  if (snapshot.state == LinkState::kSuspect) return Tier::kSuspect;
  if (!link.has_reached_pool) return Tier::kUnconfirmed;
  if (snapshot.uplink.is_lossy || snapshot.downlink.is_lossy) return Tier::kLossy;
  // Unlike a tunnel, a gateway avoids the queue of the device's own uplink.
  if (link.needs_speed && is_gateway_link(snapshot.id)) return Tier::kHealthy;
  return link.is_dependent ? Tier::kDependent : Tier::kHealthy;
}

bool has_room_for_copies(const RankedLink& link, const RankedLink& preferred) {
  // Loss may rank a slow link first, whose frames are then all late.
  const bool rescues_frames =
      preferred.has_late_frames && link.snapshot.base_delay < preferred.snapshot.base_delay;
  if (link.snapshot.state != LinkState::kUp || (link.is_dependent && !rescues_frames) ||
      link.is_metered)
    return false;
  // Only its copies can show that a lossy link has recovered, and they build no queue.
  return get_tier(link) == Tier::kLossy ||
         (link.snapshot.backlog <= kMaxCopyBacklog && !link.snapshot.is_full());
}

}  // namespace

void rank_links(std::span<RankedLink> links, std::optional<LinkId> incumbent) {
  std::ranges::sort(links, {}, [&](const RankedLink& link) {
    const LinkSnapshot& snapshot = link.snapshot;
    return std::tuple(get_tier(link),
                      snapshot.cost + (snapshot.id == incumbent ? Duration{} : kSwitchCost),
                      snapshot.id);
  });
  for (std::size_t index = 0; index < links.size(); ++index) {
    RankedLink& link = links[index];
    LinkRole role =
        link.is_dependent || !link.has_bindings || link.snapshot.state == LinkState::kDown
            ? LinkRole::kLastResort
            : LinkRole::kOther;
    if (index == 0) role = LinkRole::kPreferred;
    if (index == 1 && link.has_bindings) role = LinkRole::kStandby;
    link.snapshot.role = role;
    // The preferred link takes the copies of a direct path on the standby.
    link.snapshot.takes_copies =
        role <= LinkRole::kStandby && has_room_for_copies(link, links.front());
  }
}

}  // namespace roamlink::call_core
