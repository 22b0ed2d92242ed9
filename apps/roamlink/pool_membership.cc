#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/time_util.h"
#include "certificate_import.h"
#include "common/output.h"
#include "common/termination_signal.h"
#include "fleet/fleet_directory.h"
#include "fleet/revocation_plan.h"
#include "fleet/server_spec.h"
#include "map_distribution.h"
#include "platform/io/clock.h"
#include "pool_command.h"
#include "registry/membership.h"

namespace roamlink {
namespace {

constexpr Duration kQueryTimeout = 500ms;
/// For a server that did not answer within `kQueryTimeout`, as over a satellite link.
constexpr Duration kSlowQueryTimeout = 3s;
constexpr auto kPollInterval = 100ms;
/// For devices to download the joint map, bind at their new homes and tell their peers, over TCP.
constexpr auto kRelayMigrationDelay = 3s;

struct MembershipOptions {
  std::vector<std::string> servers;
  bool is_lost = false;
  bool skips_wait = false;
  unsigned timeout_s = 600;
};

/// Distributes the map, and repeats that with a higher `timeout` if no server answered.
Result<PoolSnapshot> query_pool(const PoolOptions& options, Duration& timeout) {
  Result<PoolSnapshot> pool = distribute_map(options.fleet_directory, timeout);
  if (!pool || pool->has_any_status() || timeout >= kSlowQueryTimeout) return pool;
  timeout = kSlowQueryTimeout;
  return distribute_map(options.fleet_directory, timeout);
}

/// Returns the names of the servers that keep the final map from being in effect. One that is
/// silent or cannot write gets it from the others, provided that one of them has stored it.
std::vector<std::string> list_servers_without_final_map(const PoolSnapshot& pool) {
  std::vector<std::string> unconfirmed_names;
  std::vector<std::string> downloading_names;
  for (std::size_t index = 0; index < pool.statuses.size(); ++index) {
    if (pool.is_map_stored(index)) continue;
    const std::optional<RegistryStatus>& status = pool.statuses[index];
    unconfirmed_names.push_back(pool.map->get_servers()[index].name);
    if (status && (status->epoch != pool.map->get_epoch() || status->storage_error.empty())) {
      downloading_names.push_back(unconfirmed_names.back());
    }
  }
  return unconfirmed_names.size() == pool.statuses.size() ? unconfirmed_names : downloading_names;
}

/// Returns the names of the servers that keep the change from its next step: the pending servers
/// must have recovered before they join, and all must have merged before the final map.
std::vector<std::string> list_blocking_servers(const PoolSnapshot& pool) {
  const bool has_pending = has_pending_servers(pool.map->get_contents());
  std::vector<std::string> silent_names;
  std::vector<std::string> merging_names;
  for (std::size_t index = 0; index < pool.statuses.size(); ++index) {
    const ServerInfo& server = pool.map->get_servers()[index];
    const std::optional<RegistryStatus>& status = pool.statuses[index];
    if (server.state == ServerState::kLost) continue;
    if (!status) {
      silent_names.push_back(server.name);
    } else if (status->epoch != pool.map->get_epoch() ||
               (has_pending ? status->is_recovering() || !status->storage_error.empty()
                            : !status->is_handoff_complete)) {
      merging_names.push_back(server.name);
    }
  }
  return silent_names.empty() ? merging_names : silent_names;
}

bool has_registered_devices(const PoolSnapshot& pool) {
  return std::ranges::any_of(pool.statuses,
                             [](const auto& status) { return status && status->record_count > 0; });
}

/// Signs the map of the next step, unless another command has changed the map since
/// `checked_epoch`.
Result<void> publish_next_map(const PoolOptions& options, std::uint64_t checked_epoch) {
  Result<FleetDirectory> fleet = FleetDirectory::open(options.fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  PoolMapContents contents = fleet->get_authority().get_pool_map()->get_contents();
  if (contents.epoch != checked_epoch) return {};
  if (has_pending_servers(contents)) {
    mark_pending_servers_joining(contents);
  } else {
    contents = complete_membership_change(contents);
  }
  return fleet->publish_pool_map(contents);
}

/// The names of the servers that a command adds and removes.
struct ExpectedChange {
  std::vector<std::string> added_names;
  std::vector<std::string> removed_names;
};

/// Fails if another command has cancelled a part of `change`.
Result<void> check_change_is_in_map(const ExpectedChange& change, const PoolMap& map) {
  for (const std::string& name : change.added_names) {
    if (map.find_server(name) != nullptr) continue;
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("another command cancelled the addition of {}", name));
  }
  for (const std::string& name : change.removed_names) {
    const ServerInfo* server = map.find_server(name);
    if (server == nullptr || server->state != ServerState::kActive) continue;
    return make_error(
        ErrorCode::kUnavailable,
        fmt::format("another command cancelled the removal of {}; keep it running", name));
  }
  return {};
}

/// Does not hold the fleet's lock while it waits, so that a phone can be revoked meanwhile.
Result<void> finish_change(const PoolOptions& options, const MembershipOptions& membership,
                           const ExpectedChange& change) {
  const TerminationSignal termination;
  const TimePoint deadline = read_clock() + membership.timeout_s * 1s;
  std::vector<std::string> reported_names;
  Duration query_timeout = kQueryTimeout;
  std::uint64_t delivered_epoch = 0;
  std::vector<ServerInfo> migrated_servers;
  bool has_lost_server = false;
  while (true) {
    const Result<PoolSnapshot> pool = query_pool(options, query_timeout);
    if (pool && pool->has_accepting_server() && delivered_epoch != pool->map->get_epoch()) {
      delivered_epoch = pool->map->get_epoch();
      store_pending_tombstones(options.fleet_directory, *pool);
    }
    if (auto result = pool.and_then(&PoolSnapshot::check_directory_is_current); !result)
      return result;
    if (Result<void> result = check_change_is_in_map(change, *pool->map); !result) return result;
    const PoolMapContents& contents = pool->map->get_contents();
    has_lost_server |=
        std::ranges::count(contents.servers, ServerState::kLost, &ServerInfo::state) > 0;
    const bool is_final = !is_membership_changing(contents) && !has_pending_servers(contents);
    const std::vector<std::string> blocking_names =
        is_final ? list_servers_without_final_map(*pool) : list_blocking_servers(*pool);
    if (is_final && blocking_names.empty()) {
      print_record(
          options.is_json,
          {{"event", "membership_changed"},
           {"epoch", contents.epoch},
           {"server_count", contents.servers.size()}},
          fmt::format("The pool has {} servers in epoch {}.{}", contents.servers.size(),
                      contents.epoch,
                      contents.servers.size() < kHomeServerCount ? " It tolerates no crash." : ""));
      return has_lost_server ? restore_tombstones(options.fleet_directory) : Result<void>();
    }
    if (membership.skips_wait) return {};
    if (blocking_names.empty()) {
      if (!has_pending_servers(contents) && has_registered_devices(*pool) &&
          std::exchange(migrated_servers, contents.servers) != contents.servers) {
        if (!termination.wait_for(kRelayMigrationDelay)) continue;
        return make_error(ErrorCode::kUnavailable,
                          "the handoff was interrupted; run 'roamlink pool finish'");
      }
      if (has_lost_server && !has_pending_servers(contents)) {
        // The final map lists no lost server, so a command that resumes from it restores nothing.
        // The call after the final map reports a failure.
        std::ignore = restore_tombstones(options.fleet_directory);
      }
      if (Result<void> result = publish_next_map(options, contents.epoch); !result) return result;
      continue;
    }
    if (!pool->statuses[pool->map->find_server(blocking_names.front()) -
                        pool->map->get_servers().data()]) {
      query_timeout = kSlowQueryTimeout;
    }
    const std::string names = fmt::format("{}", fmt::join(blocking_names, ", "));
    if (std::exchange(reported_names, blocking_names) != blocking_names) {
      print_record(options.is_json, {{"event", "handoff_waiting"}, {"servers", blocking_names}},
                   fmt::format("Waiting for {}", names));
    }
    if (termination.wait_for(kPollInterval) || read_clock() >= deadline) {
      return make_error(
          ErrorCode::kUnavailable,
          fmt::format("the handoff still waits for {}; start them and run 'roamlink "
                      "pool finish', or give one up with 'roamlink pool remove --lost'",
                      names));
    }
  }
}

/// Applies `edit_servers` to the current map, and publishes the result if it differs.
Result<void> begin_change(
    const PoolOptions& options,
    const std::function<Result<void>(const FleetAuthority&, PoolMapContents&)>& edit_servers) {
  Duration query_timeout = kQueryTimeout;
  Result<FleetDirectory> fleet = query_pool(options, query_timeout).and_then([&](const auto&) {
    return open_current_fleet(options.fleet_directory, query_timeout);
  });
  if (!fleet) return tl::unexpected(fleet.error());
  const PoolMapContents previous = fleet->get_authority().get_pool_map()->get_contents();
  PoolMapContents contents = previous;
  return edit_servers(fleet->get_authority(), contents).and_then([&] {
    return contents == previous ? Result<void>() : fleet->publish_pool_map(contents);
  });
}

/// Lets the pending servers join if they are ready, so that they can replace all of the others.
Result<void> admit_ready_servers(const PoolOptions& options) {
  const Result<FleetAuthority> authority = load_fleet_authority(options.fleet_directory);
  if (!authority) return tl::unexpected(authority.error());
  if (!has_pending_servers(authority->get_pool_map()->get_contents())) return {};
  Duration query_timeout = kQueryTimeout;
  return query_pool(options, query_timeout).and_then([&](const auto& pool) {
    const bool is_ready = has_pending_servers(pool.map->get_contents()) &&
                          pool.check_directory_is_current() && list_blocking_servers(pool).empty();
    return is_ready ? publish_next_map(options, pool.map->get_epoch()) : Result<void>();
  });
}

Result<void> run_pool_add(const PoolOptions& options, const MembershipOptions& membership) {
  std::vector<ServerSpec> specs;
  for (const std::string& text : membership.servers) {
    Result<ServerSpec> spec = resolve_server_spec(text);
    if (!spec) return tl::unexpected(spec.error());
    specs.push_back(*std::move(spec));
  }
  const Result<void> begun =
      begin_change(options, [&](const FleetAuthority& authority, PoolMapContents& contents) {
        return add_pending_servers(authority, specs, contents);
      });
  if (!begun) return begun;
  ExpectedChange change;
  for (const ServerSpec& spec : specs) {
    change.added_names.push_back(spec.name);
    const std::string path = get_server_directory(options.fleet_directory, spec.name);
    print_record(options.is_json,
                 {{"event", "server_created"}, {"name", spec.name}, {"state_dir", path}},
                 fmt::format("Created server {}. Copy {} to its machine, and start it with "
                             "'roamlink-server --state-dir DIR'.",
                             spec.name, path));
  }
  return finish_change(options, membership, change);
}

Result<void> run_pool_remove(const PoolOptions& options, const MembershipOptions& membership) {
  const ServerState state = membership.is_lost ? ServerState::kLost : ServerState::kLeaving;
  std::vector<std::string> retained_names;
  const auto remove_servers = [&](const FleetAuthority& authority, PoolMapContents& contents) {
    return mark_servers_removed(membership.servers, state, contents).map([&] {
      start_generation_if_rebuilt(authority.get_pool_map()->get_contents(), read_unix_time_ms(),
                                  contents);
      for (const ServerInfo& server : contents.servers) {
        if (server.state == ServerState::kActive &&
            authority.get_pool_map()->find_server(server.id)->state == ServerState::kLeaving) {
          retained_names.push_back(server.name);
        }
      }
    });
  };
  const Result<void> begun =
      admit_ready_servers(options).and_then([&] { return begin_change(options, remove_servers); });
  if (!begun) return begun;
  if (!retained_names.empty()) {
    print_record(options.is_json, {{"event", "removal_cancelled"}, {"servers", retained_names}},
                 fmt::format("Cancelled the removal of {}, because no other server would remain.",
                             fmt::join(retained_names, ", ")));
  }
  return finish_change(options, membership, {.removed_names = membership.servers});
}

Result<void> run_pool_finish(const PoolOptions& options, const MembershipOptions& membership) {
  if (Result<void> result = recover_fleet_directory(options.fleet_directory); !result)
    return result;
  const Result<FleetAuthority> authority = load_fleet_authority(options.fleet_directory);
  if (!authority) return tl::unexpected(authority.error());
  ExpectedChange change;
  for (const ServerInfo& server : authority->get_pool_map()->get_servers()) {
    if (server.state == ServerState::kLeaving) change.removed_names.push_back(server.name);
    if (server.state == ServerState::kPending || server.state == ServerState::kJoining) {
      change.added_names.push_back(server.name);
    }
  }
  return finish_change(options, membership, change);
}

}  // namespace

void add_membership_subcommands(CLI::App& pool) {
  const auto membership = std::make_shared<MembershipOptions>();
  const auto add_subcommand = [&](const CommandHelp& help, auto action) -> CLI::App& {
    CLI::App& command = add_pool_subcommand(
        pool, help, [=](const PoolOptions& options) { return action(options, *membership); });
    command.add_option("--timeout", membership->timeout_s, "How long to wait for the handoff")
        ->type_name("SECONDS")
        ->capture_default_str();
    command.add_flag("--no-wait", membership->skips_wait,
                     "Return once the change is signed; complete it with 'roamlink pool finish'");
    return command;
  };
  add_subcommand(
      {"add", "Add servers to a running pool, and wait until they hold their records.",
       "roamlink pool add --fleet-dir fleet --server d=192.0.2.4:7400,zone=east --no-wait\n"
       "roamlink-server --state-dir fleet/servers/d &\n"
       "roamlink pool finish --fleet-dir fleet"},
      run_pool_add)
      .add_option("--server,SERVER", membership->servers, "A new server")
      ->type_name("NAME=HOST:PORT[,zone=ZONE]")
      ->required();
  CLI::App& remove = add_subcommand(
      {"remove", "Move the records off servers. Stop them when this command has succeeded.",
       "roamlink pool remove --fleet-dir fleet a\nroamlink pool remove --fleet-dir fleet --lost b"},
      run_pool_remove);
  remove.add_option("--server,NAME", membership->servers, "Server names")->required();
  remove.add_flag(
      "--lost", membership->is_lost,
      "Declare the servers gone for good, so that nothing waits for them or their disks");
  add_subcommand({"finish", "Complete a 'pool add' or 'pool remove' that was left waiting.",
                  "roamlink pool finish --fleet-dir fleet"},
                 run_pool_finish);
}

}  // namespace roamlink
