// `pool publish` gives the fleet directory's map to the pool. `pool sync` first merges the two.

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "base/time_util.h"
#include "certificate_import.h"
#include "common/output.h"
#include "crypto/placement_history.h"
#include "fleet/fleet_directory.h"
#include "fleet/server_spec.h"
#include "map_distribution.h"
#include "pool_command.h"
#include "wire/replication_messages.h"

namespace roamlink {
namespace {

constexpr Duration kQueryTimeout = 3s;

Result<MapDelivery> deliver_verified_map(const std::string& fleet_directory) {
  Result<MapDelivery> delivery = deliver_map(fleet_directory);
  if (!delivery || delivery->confirmed_names.empty()) return delivery;
  return verify_revocations(fleet_directory)
      .and_then([&] { return load_fleet_authority(fleet_directory); })
      .and_then([&](const FleetAuthority& authority) {
        const bool has_signed_map = authority.get_pool_map()->get_epoch() != delivery->epoch;
        return has_signed_map ? deliver_map(fleet_directory) : delivery;
      });
}

Result<void> run_pool_publish(const PoolOptions& options, bool restores_tombstones) {
  if (Result<void> result = recover_fleet_directory(options.fleet_directory); !result)
    return result;
  const Result<MapDelivery> delivery = deliver_verified_map(options.fleet_directory);
  if (!delivery) return tl::unexpected(delivery.error());
  if (!delivery->unconfirmed_names.empty()) {
    return make_error(
        ErrorCode::kUnavailable,
        fmt::format(
            "pool map epoch {} was not confirmed by {}; 'roamlink pool status' shows why. A "
            "stopped server gets the map from the others when it starts",
            delivery->epoch, fmt::join(delivery->unconfirmed_names, ", ")));
  }
  if (restores_tombstones) {
    if (Result<void> result = restore_tombstones(options.fleet_directory); !result) return result;
  }
  print_record(options.is_json, {{"event", "map_published"}, {"epoch", delivery->epoch}},
               fmt::format("Every server has pool map epoch {}.", delivery->epoch));
  return {};
}

using PoolMaps = std::vector<std::shared_ptr<const PoolMap>>;

Result<PoolMaps> decode_maps(const FleetAuthority& authority,
                             const std::vector<Bytes>& encoded_maps) {
  PoolMaps maps;
  for (const Bytes& encoded : encoded_maps) {
    const auto map = PoolMap::decode(encoded, authority.get_authority_key());
    if (!map) return tl::unexpected(map.error());
    maps.push_back(*map);
  }
  return maps;
}

Result<PoolMaps> download_maps(const FleetAuthority& authority, std::span<const ServerInfo> servers,
                               bool selects_other_maps = false) {
  if (servers.empty()) return {};
  return download_pool_maps(get_operator_identity(authority), servers, kQueryTimeout,
                            selects_other_maps)
      .and_then([&](const auto& encoded_maps) { return decode_maps(authority, encoded_maps); });
}

/// Asks the servers of the directory's map. If `server_addresses` has any, or none of those
/// answers, it asks whichever servers have these addresses, and then the servers of their map.
Result<PoolMaps> download_current_maps(const FleetAuthority& authority,
                                       const std::vector<std::string>& server_addresses) {
  std::vector<ServerInfo> contacts;
  if (server_addresses.empty()) {
    contacts = authority.get_pool_map()->get_servers();
    Result<PoolMaps> maps = download_maps(authority, contacts);
    if (!maps || !maps->empty()) return maps;
  }
  for (const std::string& text : server_addresses) {
    const Result<std::vector<SocketAddress>> addresses = resolve_server_address(text);
    if (!addresses) return tl::unexpected(addresses.error());
    for (const SocketAddress& address : *addresses) {
      contacts.push_back({.base_port = address.get_port(), .addresses = {address}});
    }
  }
  for (ServerInfo& contact : contacts) contact.id = kAnyServerId;
  Result<PoolMaps> maps = download_maps(authority, contacts);
  if (!maps || maps->empty()) return maps;
  return download_maps(authority, maps->front()->get_servers()).map([&](PoolMaps other_maps) {
    other_maps.insert(other_maps.end(), maps->begin(), maps->end());
    return other_maps;
  });
}

std::size_t count_continued_maps(const PoolMap& map, const PoolMaps& maps) {
  return std::ranges::count_if(maps,
                               [&](const auto& other) { return map.continues_servers_of(*other); });
}

/// Returns the map whose server list the most servers would accept, given the map of each server in
/// `maps`. That is never a list of an earlier generation, or one from which the list of `own_map`
/// results. Among equals it prefers `own_map` if a server has it, so that a repeated selection does
/// not alternate, and otherwise the highest epoch in `maps`.
std::shared_ptr<const PoolMap> select_base_map(const std::shared_ptr<const PoolMap>& own_map,
                                               const PoolMaps& maps) {
  std::shared_ptr<const PoolMap> selected = own_map;
  std::tuple selected_rank(own_map->get_contents().generation, count_continued_maps(*own_map, maps),
                           false, std::uint64_t{0});
  std::set<std::uint64_t> fingerprints;
  for (const auto& map : maps) {
    if (!fingerprints.insert(map->get_fingerprint()).second) continue;
    const bool is_own_map = map->get_fingerprint() == own_map->get_fingerprint();
    const std::uint64_t generation = map->get_contents().generation;
    if (!is_own_map && generation <= own_map->get_contents().generation &&
        own_map->continues_servers_of(*map)) {
      continue;
    }
    const std::tuple rank(generation, count_continued_maps(*map, maps), is_own_map,
                          map->get_epoch());
    if (rank <= selected_rank) continue;
    selected = map;
    selected_rank = rank;
  }
  return selected;
}

/// Returns the servers of all `maps`, each once, except pending ones, which are in no quorum.
std::vector<ServerInfo> list_distinct_servers(const PoolMaps& maps) {
  std::vector<ServerInfo> servers;
  std::set<std::pair<ServerId, std::string>> keys;
  for (const auto& map : maps) {
    for (const ServerInfo& server : map->get_servers()) {
      if (server.state == ServerState::kPending) continue;
      if (keys.emplace(server.id, server.name).second) servers.push_back(server);
    }
  }
  return servers;
}

/// Fails if `base_map` would undo a change of the directory's placement that may be in effect: the
/// servers that did not answer could then be a pool of their own.
Result<void> check_own_change_is_rejected(const FleetAuthority& authority,
                                          const PoolMap& base_map) {
  const PoolMapContents& own = authority.get_pool_map()->get_contents();
  if (base_map.get_contents().generation > own.generation ||
      find_ancestry(base_map.get_contents(), own) != Ancestry::kDiverged) {
    return {};
  }
  std::vector<ServerInfo> servers = list_distinct_servers({authority.get_pool_map()});
  std::erase_if(servers,
                [](const ServerInfo& server) { return server.state == ServerState::kLost; });
  return download_maps(authority, servers).and_then([&](const PoolMaps& maps) -> Result<void> {
    if (2 * maps.size() > servers.size()) return {};
    return make_error(
        ErrorCode::kUnavailable,
        fmt::format(
            "the servers that answered have a change of servers that conflicts with the fleet "
            "directory's, and only {} of its {} servers answered, so nothing was changed; run this "
            "command when a majority is reachable, or, if they are gone for good, on a backup "
            "from before the directory's change",
            maps.size(), servers.size()));
  });
}

/// Returns the map whose servers the merged map takes. Appends all that it downloads to `maps`.
Result<std::shared_ptr<const PoolMap>> resolve_server_list(const FleetAuthority& authority,
                                                           PoolMaps& maps) {
  const std::shared_ptr<const PoolMap>& own_map = authority.get_pool_map();
  std::shared_ptr<const PoolMap> base_map = select_base_map(own_map, maps);
  if (base_map->continues_servers_of(*own_map) &&
      count_continued_maps(*base_map, maps) == maps.size()) {
    return base_map;
  }
  // The server lists conflict, so the servers of all of them count.
  maps.push_back(own_map);
  const Result<PoolMaps> all_maps = download_maps(authority, list_distinct_servers(maps));
  maps.pop_back();
  if (!all_maps) return tl::unexpected(all_maps.error());
  if (!all_maps->empty()) base_map = select_base_map(own_map, *all_maps);
  maps.insert(maps.end(), all_maps->begin(), all_maps->end());
  return check_own_change_is_rejected(authority, *base_map).map([&] { return base_map; });
}

/// Signs a map with the servers that `resolve_server_list` selects and with every known revocation.
Result<void> sign_merged_map(const PoolOptions& options,
                             const std::vector<std::string>& server_addresses) {
  Result<FleetDirectory> fleet = FleetDirectory::open(options.fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  const FleetAuthority& authority = fleet->get_authority();
  Result<PoolMaps> maps = download_current_maps(authority, server_addresses);
  if (!maps) return tl::unexpected(maps.error());
  if (maps->empty()) {
    return make_error(
        ErrorCode::kUnavailable,
        "no server answered; run this command where UDP reaches the servers, and if "
        "all were replaced since the backup, name a current one with --server HOST:PORT");
  }
  const auto base_map = resolve_server_list(authority, *maps);
  if (!base_map) return tl::unexpected(base_map.error());
  const PoolMap& own_map = *authority.get_pool_map();
  PoolMapContents contents = (*base_map)->get_contents();
  for (const auto& map : *maps) contents.epoch = std::max(contents.epoch, map->get_epoch());
  const bool is_own_map_accepted = std::ranges::all_of(*maps, [&](const auto& map) {
    return map->get_fingerprint() == own_map.get_fingerprint() || own_map.is_successor_of(*map);
  });
  // The servers that adopted a conflicting map may be gone, but their peers keep it.
  const Result<PoolMaps> other_maps =
      download_maps(authority, list_distinct_servers(*maps), /*selects_other_maps=*/true);
  if (!other_maps) return tl::unexpected(other_maps.error());
  maps->insert(maps->end(), other_maps->begin(), other_maps->end());
  contents.revocations = own_map.get_revocations();
  for (const auto& map : *maps) contents.revocations.merge(map->get_revocations());
  if (is_own_map_accepted && contents.revocations == own_map.get_revocations()) {
    return fleet->restore_server_directories();
  }
  return fleet->publish_pool_map(std::move(contents)).and_then([&] {
    return fleet->restore_server_directories();
  });
}

/// Fails if a server refuses the directory's map for its server list, which no merge can resolve.
Result<void> check_server_lists_agree(const PoolOptions& options) {
  const Result<FleetAuthority> authority = load_fleet_authority(options.fleet_directory);
  if (!authority) return tl::unexpected(authority.error());
  const Result<PoolSnapshot> pool = distribute_map(*authority, kQueryTimeout);
  if (!pool) return tl::unexpected(pool.error());
  std::vector<std::string> names;
  for (std::size_t index = 0; index < pool->statuses.size(); ++index) {
    if (!pool->statuses[index] || pool->is_map_stored(index)) continue;
    const ServerInfo& server = pool->map->get_servers()[index];
    const Result<PoolMaps> maps = download_maps(*authority, {&server, 1});
    if (!maps) return tl::unexpected(maps.error());
    if (!maps->empty() && !pool->map->continues_servers_of(*maps->front()) &&
        !maps->front()->continues_servers_of(*pool->map)) {
      names.push_back(server.name);
    }
  }
  if (names.empty()) return {};
  // An erased server cannot recover from one that still has a conflicting map.
  const std::string advice =
      names.size() > 1
          ? "keep their state directories, because replacing them can erase acknowledged records"
          : fmt::format(
                "the pool tolerates the loss of one server at a time, so wait until 'roamlink pool "
                "status' shows all other active and leaving servers up; then stop it, back up its "
                "state directory, replace that with '{}', start it, and run 'roamlink pool sync' "
                "again",
                get_server_directory(options.fleet_directory, names.front()).string());
  return make_error(
      ErrorCode::kAlreadyExists,
      fmt::format("{} adopted a conflicting change of servers from another copy of the fleet "
                  "directory, and cannot adopt pool map epoch {}; {}",
                  fmt::join(names, ", "), pool->map->get_epoch(), advice));
}

Result<void> run_pool_sync(const PoolOptions& options,
                           const std::vector<std::string>& server_addresses) {
  return sign_merged_map(options, server_addresses).and_then([&] {
    // The merged map is published even if a server did not list its certificates.
    const Result<void> imported = import_pool_certificates(options.fleet_directory);
    const Result<void> published = run_pool_publish(options, /*restores_tombstones=*/false);
    if (!published && published.error().code == ErrorCode::kAlreadyExists) {
      if (Result<void> result = check_server_lists_agree(options); !result) return result;
    }
    return published.and_then([&] { return imported; })
        .and_then([&] { return FleetDirectory::open(options.fleet_directory); })
        .and_then([](const FleetDirectory& fleet) { return fleet.check_serials_are_distinct(); });
  });
}

}  // namespace

void add_sync_subcommands(CLI::App& pool) {
  const auto server_addresses = std::make_shared<std::vector<std::string>>();
  add_pool_subcommand(
      pool,
      {"publish", "Give the current pool map, with its revocations, to every server.",
       "roamlink pool publish --fleet-dir fleet"},
      [](const PoolOptions& options) {
        return run_pool_publish(options, /*restores_tombstones=*/true);
      });
  add_pool_subcommand(
      pool,
      {"sync",
       "Update a restored fleet directory with the pool's servers, devices and revocations.",
       "roamlink pool sync --fleet-dir fleet"},
      [=](const PoolOptions& options) { return run_pool_sync(options, *server_addresses); })
      .add_option("--server", *server_addresses,
                  "A current server, if none of those in the fleet directory still runs")
      ->type_name("HOST:PORT");
}

}  // namespace roamlink
