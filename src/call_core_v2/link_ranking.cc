#include "call_core_v2/link_ranking.h"

#include <algorithm>
#include <tuple>

namespace roamlink::v2 {
namespace {

constexpr Duration kSwitchCost = 10ms;

/// In descending order of preference.
enum class Tier : std::uint8_t { kWorking, kUnconfirmed, kDependent, kSuspect, kDown, kIsolated };

bool is_healthy_and_independent(const RankedLink& link) {
  const LinkSnapshot& snapshot = link.snapshot;
  return !link.is_dependent && link.has_reached_pool && snapshot.state == LinkState::kUp &&
         std::max(snapshot.uplink.loss_ratio, snapshot.downlink.loss_ratio) < kMaxUsableLossRatio;
}

Tier get_tier(const RankedLink& link, bool has_healthy_link) {
  if (!link.has_bindings) return Tier::kIsolated;
  if (link.snapshot.state == LinkState::kDown) return Tier::kDown;
  if (link.snapshot.state == LinkState::kSuspect) return Tier::kSuspect;
  if (link.is_dependent && has_healthy_link) return Tier::kDependent;
  return link.has_reached_pool ? Tier::kWorking : Tier::kUnconfirmed;
}

bool has_room_for_copies(const RankedLink& link) {
  const LinkSnapshot& snapshot = link.snapshot;
  return snapshot.state == LinkState::kUp && !link.is_dependent && !link.is_metered &&
         !snapshot.uplink.is_congested && !snapshot.downlink.is_congested;
}

}  // namespace

void rank_links(std::span<RankedLink> links, std::optional<LinkId> incumbent) {
  const bool has_healthy_link = std::ranges::any_of(links, is_healthy_and_independent);
  std::ranges::sort(links, {}, [&](const RankedLink& link) {
    const LinkSnapshot& snapshot = link.snapshot;
    return std::tuple(get_tier(link, has_healthy_link),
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
    link.snapshot.takes_copies = role == LinkRole::kStandby && has_room_for_copies(link);
  }
}

}  // namespace roamlink::v2
