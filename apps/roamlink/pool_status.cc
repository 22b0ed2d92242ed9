#include <fmt/format.h>

#include <algorithm>

#include "base/time_util.h"
#include "common/output.h"
#include "map_distribution.h"
#include "platform/fleet/fleet_directory.h"
#include "pool_command.h"

namespace roamlink {
namespace {

constexpr Duration kQueryTimeout = 1s;

std::string_view get_health_name(const std::optional<RegistryStatus>& status) {
  if (!status) return "unreachable";
  if (!status->storage_error.empty()) return "storage_failed";
  return status->is_recovering() ? "recovering" : "up";
}

std::string_view get_membership_name(ServerState state) {
  switch (state) {
    case ServerState::kJoining:
      return "joining";
    case ServerState::kLeaving:
      return "leaving";
    case ServerState::kLost:
      return "lost";
    case ServerState::kActive:
      break;
  }
  return "active";
}

Json describe_server(const PoolMap& pool_map, const ServerInfo& server,
                     const std::optional<RegistryStatus>& status) {
  Json description{{"name", server.name},
                   {"address", server.get_address(ServerPort::kRegistry).to_string()},
                   {"zone", server.zone},
                   {"membership", get_membership_name(server.state)},
                   {"state", get_health_name(status)}};
  if (!status) return description;
  description["epoch"] = status->epoch;
  description["record_count"] = status->record_count;
  description["update_count"] = status->counters.update_count;
  description["lookup_count"] = status->counters.lookup_count;
  description["stale_lookup_count"] = status->counters.stale_lookup_count;
  description["refused_count"] = status->counters.refused_count;
  description["shed_count"] = status->counters.shed_count;
  for (const ServerId id : status->unmerged_servers) {
    if (const ServerInfo* other = pool_map.find_server(id)) {
      description["waiting_for"].push_back(other->name);
    }
  }
  if (!status->storage_error.empty()) description["storage_error"] = status->storage_error;
  return description;
}

void print_table(const Json& servers) {
  std::size_t name_width = std::string_view("NAME").size();
  std::size_t address_width = 0;
  std::size_t zone_width = name_width;
  for (const Json& server : servers) {
    name_width = std::max(name_width, server.value("name", "").size());
    address_width = std::max(address_width, server.value("address", "").size());
    zone_width = std::max(zone_width, server.value("zone", "").size());
  }
  const auto print_row = [&](const Json& row, const std::string& records, const std::string& note) {
    print_line(escape_text(fmt::format(
        "{:{}}  {:{}}  {:{}}  {:10}  {:14}  {:>7}{}", row.value("name", "NAME"), name_width,
        row.value("address", "ADDRESS"), address_width, row.value("zone", "ZONE"), zone_width,
        row.value("membership", "MEMBERSHIP"), row.value("state", "STATE"), records, note)));
  };
  print_row(Json::object(), "RECORDS", "");
  for (const Json& server : servers) {
    std::string note;
    if (server.contains("waiting_for")) {
      note = fmt::format("  waiting for {}",
                         fmt::join(server["waiting_for"].get<std::vector<std::string>>(), ", "));
    }
    if (server.contains("storage_error")) note += "  " + server.value("storage_error", "");
    print_row(server, server.contains("record_count") ? server["record_count"].dump() : "-", note);
  }
}

}  // namespace

Result<void> run_pool_status(const PoolOptions& options) {
  const Result<FleetAuthority> authority = load_fleet_authority(options.fleet_directory);
  if (!authority) return tl::unexpected(authority.error());
  const PoolMap& pool_map = *authority->get_pool_map();
  const std::vector<ServerInfo>& servers = pool_map.get_servers();
  const auto statuses = distribute_map(*authority, kQueryTimeout);
  if (!statuses) return tl::unexpected(statuses.error());

  Json descriptions = Json::array();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    descriptions.push_back(describe_server(pool_map, servers[index], (*statuses)[index]));
  }
  const auto up_count =
      static_cast<std::size_t>(std::ranges::count(*statuses, "up", get_health_name));
  const bool tolerates_crash = up_count == servers.size() && up_count >= kHomeServerCount;
  if (!options.is_json) print_table(descriptions);
  print_record(options.is_json,
               {{"epoch", pool_map.get_epoch()},
                {"server_count", servers.size()},
                {"up_count", up_count},
                {"tolerates_crash", tolerates_crash},
                {"servers", descriptions}},
               fmt::format("Epoch {}: {} of {} servers up. The pool tolerates {}.",
                           pool_map.get_epoch(), up_count, servers.size(),
                           tolerates_crash ? "the crash of any one server" : "no crash"));
  if (std::ranges::none_of(*statuses, [](const auto& status) { return status.has_value(); })) {
    return make_error(ErrorCode::kUnavailable,
                      "no server answered within 1 s; start them with 'roamlink pool up' or "
                      "'roamlink-server', and check that UDP reaches their ports");
  }
  return {};
}

}  // namespace roamlink
