#include "map_distribution.h"

#include <fmt/format.h>

#include "base/time_util.h"
#include "common/output.h"
#include "platform/fleet/fleet_directory.h"
#include "platform/registry_service/pool_query.h"

namespace roamlink {
namespace {

/// A server downloads a map in one round trip per 1,100 bytes, and passes it on to the others.
constexpr Duration kDeliveryTimeout = 5s;

}  // namespace

Result<std::vector<std::optional<RegistryStatus>>> distribute_map(const FleetAuthority& authority,
                                                                  Duration timeout) {
  const ServerId any_server = authority.get_pool_map()->get_servers().front().id;
  return query_pool_status(authority.get_server_identity(any_server), timeout);
}

Result<MapDelivery> deliver_map(const std::string& fleet_directory) {
  const Result<FleetAuthority> authority = load_fleet_authority(fleet_directory);
  if (!authority) return tl::unexpected(authority.error());
  const PoolMap& map = *authority->get_pool_map();
  return distribute_map(*authority, kDeliveryTimeout).map([&](const auto& statuses) {
    MapDelivery delivery{map.get_epoch()};
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      const ServerInfo& server = map.get_servers()[index];
      if (server.state == ServerState::kLost) continue;
      const bool has_map = statuses[index] && statuses[index]->epoch >= map.get_epoch();
      (has_map ? delivery.confirmed_names : delivery.unconfirmed_names).push_back(server.name);
    }
    return delivery;
  });
}

Result<void> deliver_revocation(const std::string& fleet_directory, bool is_json) {
  const Result<MapDelivery> delivery = deliver_map(fleet_directory);
  if (!delivery) return tl::unexpected(delivery.error());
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
