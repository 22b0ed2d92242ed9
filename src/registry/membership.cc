#include "registry/membership.h"

#include <fmt/format.h>

#include <algorithm>

#include "crypto/placement_history.h"
#include "crypto/pool_map_codec.h"

namespace roamlink {
namespace {

/// For an operator's clock that is behind the epoch.
constexpr std::uint64_t kMinRebuildEpochIncrement = 10'000;

bool has_records(const ServerInfo& server) {
  return server.state == ServerState::kActive || server.state == ServerState::kLeaving;
}

bool is_departing(const ServerInfo& server) {
  return server.state == ServerState::kLeaving || server.state == ServerState::kLost;
}

bool is_arriving(const ServerInfo& server) {
  return server.state == ServerState::kPending || server.state == ServerState::kJoining;
}

bool is_remaining(const ServerInfo& server) {
  return server.state == ServerState::kActive || server.state == ServerState::kJoining;
}

std::vector<ServerId> list_server_ids(const PoolMapContents& contents,
                                      bool (*is_listed)(const ServerInfo&)) {
  std::vector<ServerId> ids;
  for (const ServerInfo& server : contents.servers) {
    if (is_listed(server)) ids.push_back(server.id);
  }
  return ids;
}

void admit_pending_servers(std::vector<ServerInfo>& servers) {
  for (ServerInfo& server : servers) {
    if (server.state == ServerState::kPending) server.state = ServerState::kJoining;
  }
}

}  // namespace

bool may_skip_handoff(const PoolMapContents& earlier, const PoolMapContents& later) {
  const auto is_old_home = [](const ServerInfo& server) { return !is_arriving(server); };
  const std::vector<ServerId> later_ids = list_server_ids(later, is_old_home);
  return later.epoch > earlier.epoch + 1 && later_ids != list_server_ids(earlier, is_old_home) &&
         later_ids != list_server_ids(earlier, is_remaining);
}

bool is_membership_changing(const PoolMapContents& contents) {
  return std::ranges::any_of(contents.servers, [](const ServerInfo& server) {
    return server.state != ServerState::kActive && server.state != ServerState::kPending;
  });
}

Result<void> add_pending_servers(const FleetAuthority& authority, std::span<const ServerSpec> specs,
                                 PoolMapContents& contents) {
  PoolMapContents edited = contents;
  for (const ServerSpec& spec : specs) {
    const auto server = std::ranges::find(edited.servers, spec.name, &ServerInfo::name);
    if (server == edited.servers.end()) {
      authority.append_server(edited, spec, ServerState::kPending);
      if (auto result = validate_address_families(edited.servers.back(), edited.servers); !result) {
        return result;
      }
    } else if (!is_arriving(*server)) {
      return make_error(
          ErrorCode::kAlreadyExists,
          fmt::format("the pool already has a server named '{}'; choose another name", spec.name));
    } else if (!std::ranges::is_permutation(server->addresses, spec.addresses) ||
               server->host != spec.host || server->zone != spec.zone ||
               server->tls_port != spec.tls_port) {
      return make_error(
          ErrorCode::kAlreadyExists,
          fmt::format("the pool already has a server named '{0}', with another address, zone or "
                      "tls_port; cancel its addition with 'roamlink pool remove {0}', and choose "
                      "another name",
                      spec.name));
    }
  }
  contents.next_server_id = edited.next_server_id;
  replace_servers(contents, std::move(edited.servers));
  return {};
}

bool has_pending_servers(const PoolMapContents& contents) {
  return std::ranges::count(contents.servers, ServerState::kPending, &ServerInfo::state) > 0;
}

void mark_pending_servers_joining(PoolMapContents& contents) {
  std::vector<ServerInfo> servers = contents.servers;
  admit_pending_servers(servers);
  replace_servers(contents, std::move(servers));
}

Result<void> mark_servers_removed(std::span<const std::string> names, ServerState state,
                                  PoolMapContents& contents) {
  std::vector<ServerInfo> servers = contents.servers;
  bool may_cancel_removals = state == ServerState::kLost;
  for (const std::string& name : names) {
    const auto server = std::ranges::find(servers, name, &ServerInfo::name);
    if (server == servers.end()) {
      return make_error(
          ErrorCode::kNotFound,
          fmt::format("the pool has no server named '{}'; see 'roamlink pool status'", name));
    }
    may_cancel_removals |= server->state == ServerState::kJoining;
    if (is_arriving(*server)) {
      servers.erase(server);
    } else if (server->state != ServerState::kLost) {
      server->state = state;
    }
  }
  if (may_cancel_removals && std::ranges::none_of(servers, is_remaining)) {
    // Every quorum of the change included a majority of the old homes, so they have all records.
    for (ServerInfo& server : servers) {
      if (server.state == ServerState::kLeaving && std::ranges::count(names, server.name) == 0) {
        server.state = ServerState::kActive;
      }
    }
  }
  if (state == ServerState::kLost && std::ranges::none_of(servers, is_remaining)) {
    // No server is left from which a pending one could recover first.
    admit_pending_servers(servers);
  }
  if (std::ranges::none_of(servers, is_remaining)) {
    return make_error(
        ErrorCode::kLimitExceeded,
        "no server would remain; add one with 'roamlink pool add' and start it first");
  }
  replace_servers(contents, std::move(servers));
  return {};
}

void start_generation_if_rebuilt(const PoolMapContents& previous, std::uint64_t unix_time_ms,
                                 PoolMapContents& contents) {
  if (std::ranges::none_of(previous.servers, has_records) ||
      std::ranges::any_of(contents.servers, has_records)) {
    return;
  }
  contents.epoch = std::max(contents.epoch + kMinRebuildEpochIncrement, unix_time_ms);
  contents.generation = contents.epoch + 1;
}

PoolMapContents complete_membership_change(PoolMapContents contents) {
  std::vector<ServerInfo> servers = contents.servers;
  std::erase_if(servers, is_departing);
  for (ServerInfo& server : servers) server.state = ServerState::kActive;
  replace_servers(contents, std::move(servers));
  return contents;
}

}  // namespace roamlink
