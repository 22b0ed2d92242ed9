#include "registry/membership.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamlink {
namespace {

bool is_departing(const ServerInfo& server) {
  return server.state == ServerState::kLeaving || server.state == ServerState::kLost;
}

}  // namespace

bool is_membership_changing(const PoolMapContents& contents) {
  return std::ranges::any_of(contents.servers, [](const ServerInfo& server) {
    return server.state != ServerState::kActive;
  });
}

Result<void> mark_servers_joining(const FleetAuthority& authority,
                                  std::span<const ServerSpec> specs, PoolMapContents& contents) {
  for (const ServerSpec& spec : specs) {
    const auto server = std::ranges::find(contents.servers, spec.name, &ServerInfo::name);
    if (server == contents.servers.end()) {
      authority.append_server(contents, spec, ServerState::kJoining);
    } else if (server->state != ServerState::kJoining || server->addresses != spec.addresses) {
      return make_error(
          ErrorCode::kAlreadyExists,
          fmt::format("the pool already has a server named '{}'; choose another name", spec.name));
    }
  }
  return {};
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
    if (server->state == ServerState::kJoining) {
      contents.servers.erase(server);
    } else if (server->state != ServerState::kLost) {
      server->state = state;
    }
  }
  if (std::ranges::all_of(contents.servers, is_departing)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "no server would remain; add one first with 'roamlink pool add'");
  }
  return {};
}

PoolMapContents complete_membership_change(PoolMapContents contents) {
  std::erase_if(contents.servers, is_departing);
  for (ServerInfo& server : contents.servers) server.state = ServerState::kActive;
  return contents;
}

}  // namespace roamlink
