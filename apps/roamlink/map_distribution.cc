#include "map_distribution.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/time_util.h"
#include "certificate_import.h"
#include "common/output.h"

namespace roamlink {
namespace {

/// Counts from the last progress of a download, which takes one round trip per 1,100 bytes.
constexpr Duration kDeliveryTimeout = 5s;

bool accepts_map(const RegistryStatus& status, const PoolMap& map) {
  return status.map_fingerprint == map.get_fingerprint() ||
         (status.epoch < map.get_epoch() &&
          status.refused_map.fingerprint != map.get_fingerprint());
}

}  // namespace

ServerIdentity get_operator_identity(const FleetAuthority& authority) {
  return authority.get_server_identity(authority.get_pool_map()->get_servers().front().id);
}

Result<void> recover_fleet_directory(const std::string& fleet_directory) {
  if (access(fleet_directory.c_str(), W_OK) != 0) return {};
  return FleetDirectory::open(fleet_directory).map([](const FleetDirectory&) {});
}

Result<void> PoolSnapshot::check_directory_is_current() const {
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const std::optional<RegistryStatus>& status = statuses[index];
    if (!status || accepts_map(*status, *map)) continue;
    return make_error(
        ErrorCode::kAlreadyExists,
        fmt::format(
            "the fleet directory is outdated, and its changes have no effect: server {} has "
            "a pool map of epoch {} with changes that its own, of epoch {}, lacks; use the "
            "current directory, or update this one with 'roamlink pool sync'",
            map->get_servers()[index].name, status->epoch, map->get_epoch()));
  }
  return {};
}

bool PoolSnapshot::has_any_status() const {
  return std::ranges::any_of(statuses, [](const auto& status) { return status.has_value(); });
}

bool PoolSnapshot::has_accepting_server() const {
  return std::ranges::any_of(
      statuses, [&](const auto& status) { return status && accepts_map(*status, *map); });
}

bool PoolSnapshot::is_map_stored(std::size_t index) const {
  const std::optional<RegistryStatus>& status = statuses[index];
  return status && status->map_fingerprint == map->get_fingerprint() && status->is_map_durable;
}

Result<PoolSnapshot> distribute_map(const FleetAuthority& authority, Duration timeout) {
  return query_pool_status(get_operator_identity(authority), timeout).map([&](auto statuses) {
    return PoolSnapshot{authority.get_pool_map(), std::move(statuses)};
  });
}

Result<PoolSnapshot> distribute_map(const std::string& fleet_directory, Duration timeout) {
  std::optional<PoolSnapshot> outdated;
  while (true) {
    const Result<FleetAuthority> authority = load_fleet_authority(fleet_directory);
    if (!authority) return tl::unexpected(authority.error());
    if (outdated && outdated->map->get_epoch() == authority->get_pool_map()->get_epoch()) {
      return *outdated;
    }
    Result<PoolSnapshot> snapshot = distribute_map(*authority, timeout);
    if (!snapshot || snapshot->check_directory_is_current()) return snapshot;
    outdated = *std::move(snapshot);
  }
}

Result<FleetDirectory> open_current_fleet(const std::string& fleet_directory, Duration timeout,
                                          std::span<const std::string> names) {
  // The query for a roster can take minutes, during which the lock would block a revocation.
  const Result<FleetAuthority> authority = load_fleet_authority(fleet_directory);
  if (!authority) return tl::unexpected(authority.error());
  Result<PoolSnapshot> pool = distribute_map(*authority, timeout);
  if (!pool) return tl::unexpected(pool.error());
  store_pending_tombstones(fleet_directory, *pool);
  const Result<RegisteredCertificates> found = find_registered_certificates(
      get_operator_identity(*authority), pool->statuses, names, timeout);
  if (!found) return tl::unexpected(found.error());

  Result<FleetDirectory> fleet = FleetDirectory::open(fleet_directory);
  if (!fleet) return fleet;
  if (fleet->get_authority().get_pool_map()->get_fingerprint() != pool->map->get_fingerprint()) {
    pool = distribute_map(fleet->get_authority(), timeout);
  }
  return pool.and_then(&PoolSnapshot::check_directory_is_current)
      .and_then([&] { return fleet->import_certificates(found->certificates); })
      .map([&] { return *std::move(fleet); });
}

Result<MapDelivery> deliver_map(const std::string& fleet_directory) {
  const Result<PoolSnapshot> pool = distribute_map(fleet_directory, kDeliveryTimeout);
  if (!pool) return tl::unexpected(pool.error());
  Result<MapDelivery> result = pool->check_directory_is_current().map([&] {
    MapDelivery delivery{.epoch = pool->map->get_epoch(), .has_any_status = pool->has_any_status()};
    for (std::size_t index = 0; index < pool->statuses.size(); ++index) {
      const ServerInfo& server = pool->map->get_servers()[index];
      if (server.state == ServerState::kLost) continue;
      const bool has_map = pool->is_map_stored(index);
      (has_map ? delivery.confirmed_names : delivery.unconfirmed_names).push_back(server.name);
    }
    return delivery;
  });
  if (!result || result->confirmed_names.empty()) store_pending_tombstones(fleet_directory, *pool);
  return result;
}

Result<void> deliver_revocation(const std::string& fleet_directory, bool is_json) {
  const Result<MapDelivery> delivery = deliver_map(fleet_directory);
  if (!delivery) return tl::unexpected(delivery.error());
  if (delivery->confirmed_names.empty() && delivery->has_any_status) {
    return make_error(ErrorCode::kUnavailable,
                      "the revocation is signed, but no server has stored it, so a restart would "
                      "undo it; repair what 'roamlink pool status' shows, and run 'roamlink pool "
                      "publish'");
  }
  if (delivery->confirmed_names.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "the revocation is signed but not in effect, because no server answered; run "
                      "'roamlink pool publish' where UDP reaches the servers");
  }
  const std::vector<std::string>& names = delivery->unconfirmed_names;
  print_record(
      is_json,
      {{"event", "map_published"}, {"epoch", delivery->epoch}, {"unconfirmed_servers", names}},
      names.empty() ? "Every server has the new map."
                    : fmt::format("The pool has the new map, except {}, which will get it from the "
                                  "other servers.",
                                  fmt::join(names, ", ")));
  return {};
}

}  // namespace roamlink
