#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/time_util.h"
#include "certificate_import.h"
#include "common/output.h"
#include "map_distribution.h"
#include "platform/io/clock.h"
#include "pool_command.h"
#include "server/registry_service/port_probe.h"

namespace roamlink {
namespace {

constexpr Duration kQueryTimeout = 1s;

/// What the operator's machine observed of one server.
struct ServerReport {
  const ServerInfo& server;
  const std::optional<RegistryStatus>& status;
  /// The servers that answer the operator and that this one does not reach.
  std::vector<std::string> unreachable_names;
  std::vector<std::uint16_t> blocked_ports;
};

std::string_view get_health_name(const ServerReport& report) {
  if (!report.status) return "unreachable";
  if (!report.status->storage_error.empty()) return "storage_failed";
  if (report.status->is_recovering()) return "recovering";
  // Both ends of a broken link report it. The end that still reaches a majority is usable.
  if (report.status->is_partitioned) return "partitioned";
  return report.blocked_ports.empty() ? "up" : "port_blocked";
}

/// Returns the addresses of `server` at which `port` is among `silent_addresses`.
std::vector<SocketAddress> list_silent_addresses(const ServerInfo& server, ServerPort port,
                                                 std::span<const SocketAddress> silent_addresses) {
  std::vector<SocketAddress> addresses = server.addresses;
  std::erase_if(addresses, [&](const SocketAddress& address) {
    return !absl::c_linear_search(silent_addresses, address.with_port(server.get_port(port)));
  });
  return addresses;
}

/// Returns the ids of those of `servers` whose `port` is silent at every address, or at one that
/// this machine can reach. It may lack that address's family.
std::vector<ServerId> find_blocked_servers(const ServerIdentity& identity,
                                           std::span<const ServerInfo> servers, ServerPort port,
                                           std::span<const SocketAddress> silent_addresses,
                                           Duration timeout) {
  std::vector<ServerId> blocked_ids;
  std::vector<ServerInfo> partly_silent_servers;
  for (const ServerInfo& server : servers) {
    std::vector<SocketAddress> addresses = list_silent_addresses(server, port, silent_addresses);
    if (addresses.size() == server.addresses.size()) {
      blocked_ids.push_back(server.id);
    } else if (!addresses.empty()) {
      partly_silent_servers.emplace_back(server).addresses = std::move(addresses);
    }
  }
  // This fails if the machine has no sockets of those addresses' family, and so reaches none.
  if (const auto ids = find_reachable_servers(identity, partly_silent_servers, timeout))
    blocked_ids.insert(blocked_ids.end(), ids->begin(), ids->end());
  return blocked_ids;
}

Result<std::vector<ServerReport>> collect_reports(const ServerIdentity& identity,
                                                  const PoolSnapshot& pool, Duration timeout) {
  std::vector<ServerReport> reports;
  std::vector<ServerInfo> answering_servers;
  for (const ServerInfo& server : pool.map->get_servers()) {
    reports.push_back({server, pool.statuses[reports.size()]});
    if (reports.back().status) answering_servers.push_back(server);
  }
  const auto silent_addresses = find_silent_ports(answering_servers, timeout);
  if (!silent_addresses) return tl::unexpected(silent_addresses.error());
  for (const ServerPort port : kDevicePorts) {
    const auto blocked_ids =
        find_blocked_servers(identity, answering_servers, port, *silent_addresses, timeout);
    for (ServerReport& report : reports) {
      if (absl::c_linear_search(blocked_ids, report.server.id)) {
        report.blocked_ports.push_back(report.server.get_port(port));
      }
    }
  }
  for (ServerReport& report : reports) {
    if (!report.status) continue;
    for (const ServerInfo& other : answering_servers) {
      if (absl::c_linear_search(report.status->unreachable_servers, other.id)) {
        report.unreachable_names.push_back(other.name);
      }
    }
  }
  return reports;
}

/// During a membership change a record needs a quorum of its old homes and one of its new homes.
bool can_tolerate_crash(const PoolMap& pool_map, const std::vector<ServerReport>& reports) {
  const auto can_vote = [&](const ServerReport& report) {
    return report.server.state != ServerState::kLost && get_health_name(report) == "up" &&
           report.unreachable_names.empty();
  };
  std::set<std::uint64_t> epochs;  // Votes count only within one epoch.
  for (const ServerReport& report : reports) {
    if (report.server.state == ServerState::kPending) continue;
    if (!report.status || !can_vote(report)) return false;
    epochs.insert(report.status->epoch);
  }
  return epochs.size() == 1 && pool_map.get_home_servers(DeviceId{}).size() == kHomeServerCount &&
         pool_map.get_next_home_servers(DeviceId{}).size() == kHomeServerCount;
}

std::string_view get_membership_name(ServerState state) {
  switch (state) {
    case ServerState::kPending:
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

Json describe_server(const PoolMap& pool_map, const ServerReport& report) {
  const auto& [server, status, unreachable_names, blocked_ports] = report;
  Json description{{"name", server.name},
                   {"address", server.get_address(ServerPort::kRegistry).to_string()},
                   {"zone", server.zone},
                   {"membership", get_membership_name(server.state)},
                   {"state", get_health_name(report)}};
  if (!status) return description;
  description["epoch"] = status->epoch;
  description["record_count"] = status->record_count;
  description["update_count"] = status->counters.update_count;
  description["lookup_count"] = status->counters.lookup_count;
  description["stale_lookup_count"] = status->counters.stale_lookup_count;
  description["refused_count"] = status->counters.refused_count;
  description["shed_count"] = status->counters.shed_count;
  description["device_counts"] = Json::object();
  for (const auto& [version, count] : status->device_counts) {
    description["device_counts"][std::to_string(version)] = count;
  }
  if (!unreachable_names.empty()) description["cannot_reach"] = unreachable_names;
  if (!blocked_ports.empty()) description["blocked_ports"] = blocked_ports;
  for (const ServerId id : status->unmerged_servers) {
    if (const ServerInfo* other = pool_map.find_server(id)) {
      description["waiting_for"].push_back(other->name);
    }
  }
  if (!status->storage_error.empty()) description["storage_error"] = status->storage_error;
  return description;
}

std::string format_note(const Json& server) {
  std::string note;
  const auto append_list = [&](const char* key, std::string_view label, auto values) {
    if (!server.contains(key)) return;
    server[key].get_to(values);
    note += fmt::format("  {} {}", label, fmt::join(values, ", "));
  };
  const Json device_counts = server.value("device_counts", Json::object());
  for (const auto& [version, count] : device_counts.items()) {
    note += fmt::format("  v{}: {}", version, count.dump());
  }
  append_list("waiting_for", "waiting for", std::vector<std::string>());
  append_list("cannot_reach", "cannot reach", std::vector<std::string>());
  append_list("blocked_ports", "no answer on UDP port", std::vector<int>());
  if (server.contains("storage_error")) note += "  " + server.value("storage_error", "");
  return note;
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
  print_row(Json::object(), "RECORDS", "  DEVICES BY WIRE VERSION");
  for (const Json& server : servers) {
    print_row(server, server.contains("record_count") ? server["record_count"].dump() : "-",
              format_note(server));
  }
}

}  // namespace

Result<void> run_pool_status(const PoolOptions& options) {
  const TimePoint start_time = read_clock();
  const Result<PoolSnapshot> pool = distribute_map(options.fleet_directory, kQueryTimeout);
  if (!pool) return tl::unexpected(pool.error());
  const Result<std::vector<ServerReport>> reports =
      load_fleet_authority(options.fleet_directory).and_then([&](const FleetAuthority& authority) {
        // The query has taken at least the RTT of each server that answered.
        return collect_reports(get_operator_identity(authority), *pool,
                               kQueryTimeout + (read_clock() - start_time));
      });
  store_pending_tombstones(options.fleet_directory, *pool);
  if (!reports) return tl::unexpected(reports.error());
  const PoolMap& pool_map = *pool->map;
  const std::vector<ServerInfo>& servers = pool_map.get_servers();

  Json descriptions = Json::array();
  for (const ServerReport& report : *reports)
    descriptions.push_back(describe_server(pool_map, report));
  const auto up_count =
      static_cast<std::size_t>(std::ranges::count(*reports, "up", get_health_name));
  const bool tolerates_crash = can_tolerate_crash(pool_map, *reports);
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
  if (!pool->has_any_status()) {
    return make_error(ErrorCode::kUnavailable,
                      "no server answered within 1 s; start them with 'roamlink pool up' or "
                      "'roamlink-server', and check that UDP reaches their ports");
  }
  return pool->check_directory_is_current();
}

}  // namespace roamlink
