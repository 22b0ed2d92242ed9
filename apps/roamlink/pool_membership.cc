#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/time_util.h"
#include "common/output.h"
#include "common/termination_signal.h"
#include "map_distribution.h"
#include "platform/fleet/fleet_directory.h"
#include "platform/fleet/server_spec.h"
#include "platform/io/clock.h"
#include "pool_command.h"
#include "registry/membership.h"

namespace roamlink {
namespace {

constexpr Duration kQueryTimeout = 500ms;
constexpr auto kPollInterval = 100ms;

struct MembershipOptions {
  std::vector<std::string> servers;
  bool is_lost = false;
  bool skips_wait = false;
  unsigned timeout_s = 600;
};

/// Returns the names of the servers that keep the change from completing.
Result<std::vector<std::string>> list_pending_servers(const FleetAuthority& authority) {
  const auto statuses = distribute_map(authority, kQueryTimeout);
  if (!statuses) return tl::unexpected(statuses.error());
  const PoolMap& map = *authority.get_pool_map();
  std::vector<std::string> silent_names;
  std::vector<std::string> merging_names;
  for (std::size_t index = 0; index < statuses->size(); ++index) {
    const ServerInfo& server = map.get_servers()[index];
    const std::optional<RegistryStatus>& status = (*statuses)[index];
    if (server.state == ServerState::kLost) continue;
    if (!status) {
      silent_names.push_back(server.name);
    } else if (status->epoch != map.get_epoch() || !status->is_handoff_complete) {
      merging_names.push_back(server.name);
    }
  }
  return silent_names.empty() ? merging_names : silent_names;
}

/// Signs the final map, unless another command has changed the map since `checked_epoch`.
Result<void> publish_final_map(const PoolOptions& options, std::uint64_t checked_epoch) {
  Result<FleetDirectory> fleet = FleetDirectory::open(options.fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  const PoolMapContents contents = fleet->get_authority().get_pool_map()->get_contents();
  if (contents.epoch != checked_epoch) return {};
  return fleet->publish_pool_map(complete_membership_change(contents))
      .and_then([&] { return distribute_map(fleet->get_authority(), kQueryTimeout); })
      .map([](const auto& /*statuses*/) {});
}

/// Does not hold the fleet's lock while it waits, so that a phone can be revoked meanwhile.
Result<void> finish_change(const PoolOptions& options, const MembershipOptions& membership) {
  const TerminationSignal termination;
  const TimePoint deadline = read_clock() + membership.timeout_s * 1s;
  std::vector<std::string> reported_names;
  while (true) {
    const Result<FleetAuthority> authority = load_fleet_authority(options.fleet_directory);
    if (!authority) return tl::unexpected(authority.error());
    const PoolMapContents& contents = authority->get_pool_map()->get_contents();
    if (!is_membership_changing(contents)) {
      print_record(
          options.is_json,
          {{"event", "membership_changed"},
           {"epoch", contents.epoch},
           {"server_count", contents.servers.size()}},
          fmt::format("The pool has {} servers in epoch {}.{}", contents.servers.size(),
                      contents.epoch,
                      contents.servers.size() < kHomeServerCount ? " It tolerates no crash." : ""));
      return {};
    }
    const auto pending_names = list_pending_servers(*authority);
    if (!pending_names) return tl::unexpected(pending_names.error());
    if (membership.skips_wait) return {};
    if (pending_names->empty()) {
      if (Result<void> result = publish_final_map(options, contents.epoch); !result) return result;
      continue;
    }
    const std::string names = fmt::format("{}", fmt::join(*pending_names, ", "));
    if (std::exchange(reported_names, *pending_names) != *pending_names) {
      print_record(options.is_json, {{"event", "handoff_waiting"}, {"servers", *pending_names}},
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
  Result<FleetDirectory> fleet = FleetDirectory::open(options.fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  const PoolMapContents previous = fleet->get_authority().get_pool_map()->get_contents();
  PoolMapContents contents = previous;
  return edit_servers(fleet->get_authority(), contents).and_then([&] {
    return contents == previous ? Result<void>() : fleet->publish_pool_map(contents);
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
        return mark_servers_joining(authority, specs, contents);
      });
  if (!begun) return begun;
  for (const ServerSpec& spec : specs) {
    const std::string path = get_server_directory(options.fleet_directory, spec.name);
    print_record(options.is_json,
                 {{"event", "server_created"}, {"name", spec.name}, {"state_dir", path}},
                 fmt::format("Created server {}. Copy {} to its machine, and start it with "
                             "'roamlink-server --state-dir DIR'.",
                             spec.name, path));
  }
  return finish_change(options, membership);
}

Result<void> run_pool_remove(const PoolOptions& options, const MembershipOptions& membership) {
  const ServerState state = membership.is_lost ? ServerState::kLost : ServerState::kLeaving;
  return begin_change(options,
                      [&](const FleetAuthority&, PoolMapContents& contents) {
                        return mark_servers_removed(membership.servers, state, contents);
                      })
      .and_then([&] { return finish_change(options, membership); });
}

Result<void> run_pool_publish(const PoolOptions& options) {
  const Result<MapDelivery> delivery = deliver_map(options.fleet_directory);
  if (!delivery) return tl::unexpected(delivery.error());
  if (!delivery->unconfirmed_names.empty()) {
    return make_error(
        ErrorCode::kUnavailable,
        fmt::format(
            "pool map epoch {} was not confirmed by {}; 'roamlink pool status' shows why. A "
            "stopped server gets the map from the others when it starts",
            delivery->epoch, fmt::join(delivery->unconfirmed_names, ", ")));
  }
  print_record(options.is_json, {{"event", "map_published"}, {"epoch", delivery->epoch}},
               fmt::format("Every server has pool map epoch {}.", delivery->epoch));
  return {};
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
                     "Return once the handoff has begun; complete it with 'roamlink pool finish'");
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
                 finish_change);
  add_pool_subcommand(
      pool,
      {"publish", "Give the current pool map, with its revocations, to every server.",
       "roamlink pool publish --fleet-dir fleet"},
      run_pool_publish);
}

}  // namespace roamlink
