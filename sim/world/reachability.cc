#include "sim/world/reachability.h"

#include <absl/container/inlined_vector.h>

#include <span>
#include <utility>

#include "crypto/pool_map.h"

namespace roamlink::sim {
namespace {

bool is_separated(const World& world, CoreNode first, CoreNode second, RunTime time) {
  return world.is_cut_off(first, second, time) || world.is_cut_off(second, first, time);
}

bool can_relay(const Server& server, RunTime time) {
  return std::ranges::none_of(server.outages, [&](const ServerOutage& outage) {
    const ServerFault& fault = outage.fault;
    return outage.interval.contains(time) && fault.kind != ServerFaultKind::kSlowDisk &&
           (fault.kind != ServerFaultKind::kPartition || fault.blocks_phones);
  });
}

/// A symmetric NAT can only reach a gateway that accepts datagrams from an unknown port.
bool can_traverse_nats(const World& world, Index first, Index second) {
  if (first == second) return world.gateways[first].has_hairpinning;
  const auto [weaker, stricter] =
      std::minmax(world.gateways[first].nat_type, world.gateways[second].nat_type);
  return stricter != NatType::kSymmetric || weaker < NatType::kPortRestricted;
}

Index get_phone_zone(const World& world, Index phone) {
  return world.get_zone(world.phones[phone].region);
}

/// Returns the detour through the worst server of the best zone. `detours` is indexed by server.
Duration find_best_zone_detour(const World& world, std::span<const Duration> detours) {
  std::vector<Duration> worst_detours(std::min(world.scenario.pool.zone_count, detours.size()));
  for (Index server = 0; server < detours.size(); ++server) {
    Duration& worst_detour = worst_detours[world.get_zone(server)];
    worst_detour = std::max(worst_detour, detours[server]);
  }
  return std::ranges::min(worst_detours);
}

struct LinkPair {
  LinkId sender_link;
  LinkId receiver_link;
  const LinkEpoch& sender;
  const LinkEpoch& receiver;
  Duration site_delay;  ///< Of a direct path.
};

void append_core_paths(const World& world, const LinkPair& pair,
                       std::optional<Duration> relay_detour, PathList& paths) {
  const PoolSettings& pool = world.scenario.pool;
  const bool needs_relay = world.get_profile(pair.sender).is_relay_only ||
                           world.get_profile(pair.receiver).is_relay_only;
  for (const AddressFamily sender_family : kAddressFamilies) {
    for (const AddressFamily receiver_family : kAddressFamilies) {
      const Index sender_gateway = pair.sender.get_gateway(sender_family);
      const Index receiver_gateway = pair.receiver.get_gateway(receiver_family);
      if (sender_gateway == kNoIndex || receiver_gateway == kNoIndex) continue;
      const bool is_direct = !needs_relay && sender_family == receiver_family &&
                             can_traverse_nats(world, sender_gateway, receiver_gateway);
      const bool uses_ipv6 =
          sender_family == AddressFamily::kIpv6 || receiver_family == AddressFamily::kIpv6;
      if (!is_direct && (!relay_detour || (uses_ipv6 && !pool.has_ipv6))) continue;
      const Duration detour = is_direct ? pair.site_delay : relay_detour.value_or(0s);
      paths.push_back(
          {.kind = is_direct ? PathKind::kDirect : PathKind::kRelayed,
           .sender = {pair.sender_link, sender_gateway},
           .receiver = {pair.receiver_link, receiver_gateway},
           .delay = world.get_uplink_delay(pair.sender) + detour + pair.receiver.core_delay,
           .return_delay =
               world.get_uplink_delay(pair.receiver) + detour + pair.sender.core_delay});
    }
  }
}

}  // namespace

std::optional<Duration> find_relay_detour(const World& world, Index sender, Index receiver,
                                          RunTime time) {
  absl::InlinedVector<Duration, 32> detours;  // By server; kEndOfTime if it cannot relay.
  for (Index server = 0; server < world.servers.size(); ++server) {
    const bool is_usable = can_relay(world.servers[server], time) &&
                           !is_separated(world, {sender}, {server, true}, time) &&
                           !is_separated(world, {receiver}, {server, true}, time);
    const Index zone = world.get_zone(server);
    detours.push_back(is_usable ? world.get_site_delay(get_phone_zone(world, sender), zone) +
                                      2 * world.servers[server].core_delay +
                                      world.get_site_delay(zone, get_phone_zone(world, receiver))
                                : kEndOfTime);
  }
  const Duration zone_detour = world.scenario.measurement.assumes_home_in_each_zone
                                   ? find_best_zone_detour(world, detours)
                                   : kEndOfTime;
  // The home servers can be any, so the nearest ones may be exactly the others.
  const std::size_t other_count =
      world.servers.size() - std::min(kHomeServerCount, world.servers.size());
  std::ranges::sort(detours);
  const Duration detour = std::min(detours[other_count], zone_detour);
  return detour == kEndOfTime ? std::nullopt : std::optional(detour);
}

PathList list_paths(const World& world, Index sender, Index receiver, RunTime time) {
  PathList paths;
  const std::vector<Link>& sender_links = world.phones[sender].links;
  const std::vector<Link>& receiver_links = world.phones[receiver].links;
  const std::optional<Duration> relay_detour = find_relay_detour(world, sender, receiver, time);
  const bool shares_core = !is_separated(world, {sender}, {receiver}, time);
  const Duration site_delay =
      world.get_site_delay(get_phone_zone(world, sender), get_phone_zone(world, receiver));
  for (std::size_t sender_link = 0; sender_link < sender_links.size(); ++sender_link) {
    for (std::size_t receiver_link = 0; receiver_link < receiver_links.size(); ++receiver_link) {
      const LinkPair pair{static_cast<LinkId>(sender_link), static_cast<LinkId>(receiver_link),
                          sender_links[sender_link].get_epoch(time),
                          receiver_links[receiver_link].get_epoch(time), site_delay};
      if (!pair.sender.is_working() || !pair.receiver.is_working()) continue;
      const Index lan = pair.sender.lan;
      if (lan != kNoIndex && lan == pair.receiver.lan && !world.lans[lan].is_isolated) {
        const Duration delay = world.lans[lan].delay;
        paths.push_back(
            {PathKind::kLocal, {pair.sender_link, lan}, {pair.receiver_link, lan}, delay, delay});
      }
      if (shares_core) append_core_paths(world, pair, relay_detour, paths);
    }
  }
  return paths;
}

std::vector<PathPeriod> list_path_periods(const World& world, Index sender, Index receiver) {
  std::vector<RunTime> times = {RunTime::zero(), kEndOfTime};
  for (const Index phone : {sender, receiver}) {
    std::ranges::copy(world.phones[phone].list_change_times(), std::back_inserter(times));
  }
  for (const Server& server : world.servers) {
    for (const ServerOutage& outage : server.outages) {
      times.insert(times.end(), {outage.interval.start, outage.interval.end});
    }
  }
  for (const CorePartition& partition : world.core_partitions) {
    times.insert(times.end(), {partition.interval.start, partition.interval.end});
  }
  std::ranges::sort(times);
  times.erase(std::unique(times.begin(), times.end()), times.end());

  const Duration max_delay =
      kMaxFeasibleDelay + world.scenario.voice.deadline - kDefaultFrameDeadline;
  std::vector<PathPeriod> periods;
  PathList current_paths;
  for (std::size_t index = 0; index + 1 < times.size(); ++index) {
    const RunTime time = times[index];
    const PathList previous_paths = std::exchange(current_paths, {});
    PathPeriod& period = periods.emplace_back();
    period.interval = {time, times[index + 1]};
    if (!world.phones[sender].is_scheduled(time) || !world.phones[receiver].is_scheduled(time)) {
      continue;
    }
    const std::optional<Duration> relay_detour = find_relay_detour(world, sender, receiver, time);
    period.has_relay = relay_detour.has_value();
    period.relay_detour = relay_detour.value_or(0s);
    for (const TruePath& path : list_paths(world, sender, receiver, time)) {
      // Without a server, the phones cannot learn a new address or punch a new hole.
      if (!period.has_relay && path.kind != PathKind::kLocal && !has_path(previous_paths, path))
        continue;
      current_paths.push_back(path);
      if (path.delay <= max_delay) period.paths.push_back(path);
    }
    period.is_reachable = !current_paths.empty();
  }
  return periods;
}

bool has_local_path(const World& world, Index sender, Index receiver, RunTime time) {
  return std::ranges::count(list_paths(world, sender, receiver, time), PathKind::kLocal,
                            &TruePath::kind) > 0;
}

bool has_core_access(const World& world, Index phone, RunTime time) {
  return std::ranges::any_of(world.phones[phone].links, [&](const Link& link) {
    const LinkEpoch& epoch = link.get_epoch(time);
    return epoch.is_working() && world.get_profile(epoch).has_uplink;
  });
}

}  // namespace roamlink::sim
