#include "registry/membership.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamlink {
namespace {

bool is_departing(const ServerInfo& server) {
  return server.state == ServerState::kLeaving || server.state == ServerState::kLost;
}

bool is_arriving(const ServerInfo& server) {
  return server.state == ServerState::kPending || server.state == ServerState::kJoining;
}

}  // namespace

bool is_membership_changing(const PoolMapContents& contents) {
  return std::ranges::any_of(contents.servers, [](const ServerInfo& server) {
    return server.state != ServerState::kActive && server.state != ServerState::kPending;
  });
}

Result<void> add_pending_servers(const FleetAuthority& authority, std::span<const ServerSpec> specs,
                                 PoolMapContents& contents) {
  for (const ServerSpec& spec : specs) {
    const auto server = std::ranges::find(contents.servers, spec.name, &ServerInfo::name);
    if (server == contents.servers.end()) {
      authority.append_server(contents, spec, ServerState::kPending);
    } else if (!is_arriving(*server) || server->addresses != spec.addresses) {
      return make_error(
          ErrorCode::kAlreadyExists,
          fmt::format("the pool already has a server named '{}'; choose another name", spec.name));
    }
  }
  return {};
}

bool has_pending_servers(const PoolMapContents& contents) {
  return std::ranges::count(contents.servers, ServerState::kPending, &ServerInfo::state) > 0;
}

void mark_pending_servers_joining(PoolMapContents& contents) {
  for (ServerInfo& server : contents.servers) {
    if (server.state == ServerState::kPending) server.state = ServerState::kJoining;
  }
}

Result<void> mark_servers_removed(std::span<const std::string> names, ServerState state,
                                  PoolMapContents& contents) {
  for (const std::string& name : names) {
    const auto server = std::ranges::find(contents.servers, name, &ServerInfo::name);
    if (server == contents.servers.end()) {
      return make_error(
          ErrorCode::kNotFound,
          fmt::format("the pool has no server named '{}'; see 'roamlink pool status'", name));
    }
    if (is_arriving(*server)) {
      contents.servers.erase(server);
    } else if (server->state != ServerState::kLost) {
      server->state = state;
    }
  }
  if (std::ranges::all_of(contents.servers, [](const ServerInfo& server) {
        return is_departing(server) || server.state == ServerState::kPending;
      })) {
    return make_error(
        ErrorCode::kLimitExceeded,
        "no server would remain; add one with 'roamlink pool add' and start it first");
  }
  return {};
}

PoolMapContents complete_membership_change(PoolMapContents contents) {
  std::erase_if(contents.servers, is_departing);
  for (ServerInfo& server : contents.servers) server.state = ServerState::kActive;
  return contents;
}

}  // namespace roamlink
