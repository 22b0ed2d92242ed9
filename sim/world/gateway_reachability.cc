#include "sim/world/gateway_reachability.h"

#include "sim/world/reachability.h"

namespace roamlink::sim {
namespace {

/// Returns the base delays between `phone` and the core over its own working uplinks, except one on
/// `excluded_lan`.
std::vector<Duration> list_own_delays(const World& world, Index phone, Index excluded_lan,
                                      Direction direction, RunTime time) {
  std::vector<Duration> delays;
  if (!world.phones[phone].is_running(time)) return delays;
  for (const Link& link : world.phones[phone].links) {
    const LinkEpoch& epoch = link.get_epoch(time);
    if (!epoch.is_working() || !world.get_profile(epoch).has_uplink ||
        (excluded_lan != kNoIndex && epoch.lan == excluded_lan)) {
      continue;
    }
    delays.push_back(direction == Direction::kUplink ? world.get_uplink_delay(epoch)
                                                     : epoch.core_delay);
  }
  return delays;
}

bool is_on_lan(const Phone& phone, Index lan, RunTime time) {
  return std::ranges::any_of(phone.links, [&](const Link& link) {
    return link.get_epoch(time).lan == lan && link.get_epoch(time).is_working();
  });
}

/// Returns the delay over the phone's fastest uplink, or else over each uplink of each neighbor.
std::vector<Duration> list_core_delays(const World& world, Index phone, Direction direction,
                                       RunTime time) {
  std::vector<Duration> delays = list_own_delays(world, phone, kNoIndex, direction, time);
  if (!delays.empty()) return {std::ranges::min(delays)};
  if (!world.phones[phone].is_running(time)) return delays;
  for (const Link& link : world.phones[phone].links) {
    const LinkEpoch& epoch = link.get_epoch(time);
    if (!epoch.is_working() || epoch.lan == kNoIndex || world.lans[epoch.lan].is_isolated) continue;
    for (const Index neighbor : world.lans[epoch.lan].phones) {
      if (!is_on_lan(world.phones[neighbor], epoch.lan, time)) continue;
      for (const Duration delay : list_own_delays(world, neighbor, epoch.lan, direction, time)) {
        delays.push_back(world.lans[epoch.lan].delay + delay);
      }
    }
  }
  return delays;
}

}  // namespace

std::optional<GatewayDelays> find_gateway_delays(const World& world, Index sender, Index receiver,
                                                 RunTime time) {
  if (has_core_access(world, sender, time) && has_core_access(world, receiver, time)) {
    return std::nullopt;
  }
  const std::vector<Duration> up = list_core_delays(world, sender, Direction::kUplink, time);
  const std::vector<Duration> down = list_core_delays(world, receiver, Direction::kDownlink, time);
  const std::optional<Duration> detour = find_relay_detour(world, sender, receiver, time);
  if (up.empty() || down.empty() || !detour) return std::nullopt;
  return GatewayDelays{std::ranges::min(up) + *detour + std::ranges::min(down),
                       std::ranges::max(up) + *detour + std::ranges::max(down)};
}

}  // namespace roamlink::sim
