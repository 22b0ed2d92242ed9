#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "base/time_util.h"
#include "common/output.h"
#include "common/server_child.h"
#include "common/termination_signal.h"
#include "fleet/fleet_directory.h"
#include "platform/io/clock.h"
#include "pool_command.h"
#include "server/registry_service/pool_query.h"

namespace roamlink {
namespace {

constexpr auto kStartPollInterval = 10ms;
constexpr auto kExitPollInterval = 100ms;
// Servers relay while they recover, so a slower recovery does not delay the ready line.
constexpr Duration kRecoveryTimeout = 5s;
constexpr Duration kQueryTimeout = 200ms;

struct RunningServer {
  RunningServer(const ServerInfo& server, const std::string& fleet_directory)
      : info(server), child(get_server_directory(fleet_directory, server.name)) {}

  const ServerInfo& info;
  ServerChild child;
};

/// Returns early, with success, on a termination signal.
Result<void> wait_until_listening(std::list<RunningServer>& servers,
                                  const TerminationSignal& termination) {
  for (RunningServer& server : servers) {
    while (!server.child.is_ready() && !termination.wait_for(kStartPollInterval)) {
      if (const std::optional<std::string>& exit = server.child.poll_exit()) {
        return make_error(ErrorCode::kUnavailable,
                          fmt::format("server {} did not start ({}); its message is above",
                                      server.info.name, *exit));
      }
    }
  }
  return {};
}

void wait_until_recovered(const ServerIdentity& identity, const TerminationSignal& termination) {
  const auto has_recovered = [](const std::optional<RegistryStatus>& status) {
    return status && !status->is_recovering();
  };
  const TimePoint deadline = read_clock() + kRecoveryTimeout;
  while (!termination.wait_for(kStartPollInterval) && read_clock() < deadline) {
    const auto statuses = query_pool_status(identity, kQueryTimeout);
    if (statuses && std::ranges::all_of(*statuses, has_recovered)) return;
  }
}

void print_ready(const std::list<RunningServer>& servers, bool is_json) {
  for (const RunningServer& server : servers) {
    const std::string address = server.info.get_address(ServerPort::kRegistry).to_string();
    const pid_t process_id = server.child.get_process_id();
    print_record(
        is_json,
        {{"event", "server_started"},
         {"name", server.info.name},
         {"address", address},
         {"pid", process_id}},
        fmt::format("Started server {} at {}, pid {}", server.info.name, address, process_id));
  }
  const bool tolerates_crash = servers.size() >= kHomeServerCount;
  print_record(
      is_json,
      {{"event", "ready"}, {"server_count", servers.size()}, {"tolerates_crash", tolerates_crash}},
      fmt::format("The pool is ready. Press Ctrl-C to stop it.{}",
                  tolerates_crash ? "" : " A pool of fewer than 3 servers tolerates no crash."));
}

void remove_exited(std::list<RunningServer>& servers, const PoolOptions& options) {
  servers.remove_if([&](RunningServer& server) {
    const std::optional<std::string>& exit = server.child.poll_exit();
    if (!exit) return false;
    const std::string& name = server.info.name;
    print_record(
        options.is_json, {{"event", "server_exited"}, {"name", name}, {"reason", *exit}},
        fmt::format("Server {} ended with {}. Start it again with: roamlink-server "
                    "--state-dir {}",
                    name, *exit, get_server_directory(options.fleet_directory, name).string()));
    return true;
  });
}

}  // namespace

Result<void> run_pool_up(const PoolOptions& options) {
  const TerminationSignal termination;
  const Result<FleetAuthority> authority = load_fleet_authority(options.fleet_directory);
  if (!authority) return tl::unexpected(authority.error());
  std::list<RunningServer> servers;
  for (const ServerInfo& server : authority->get_pool_map()->get_servers()) {
    if (server.state != ServerState::kLost) servers.emplace_back(server, options.fleet_directory);
  }
  if (Result<void> started = wait_until_listening(servers, termination); !started) return started;
  wait_until_recovered(authority->get_server_identity(servers.front().info.id), termination);
  if (!termination.wait_for(0ms)) print_ready(servers, options.is_json);

  while (!termination.wait_for(kExitPollInterval)) {
    remove_exited(servers, options);
    if (servers.empty()) return make_error(ErrorCode::kUnavailable, "every server has ended");
  }
  for (const RunningServer& server : servers) server.child.request_stop();
  return {};
}

}  // namespace roamlink
