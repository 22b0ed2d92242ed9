#include <fmt/format.h>

#include <memory>
#include <string>
#include <vector>

#include "command.h"
#include "common/output.h"
#include "crypto/random_sources.h"
#include "platform/fleet/fleet_directory.h"
#include "platform/fleet/server_spec.h"

namespace roamlink {
namespace {

struct FleetOptions {
  std::string fleet_directory;
  std::vector<std::string> servers;
  std::vector<std::string> names;
  bool skips_enrolled = false;
  bool is_replacement = false;
  bool is_json = false;
};

Result<void> run_init(const FleetOptions& options) {
  std::vector<ServerSpec> servers;
  for (const std::string& text : options.servers) {
    Result<ServerSpec> server = resolve_server_spec(text);
    if (!server) return tl::unexpected(server.error());
    servers.push_back(*std::move(server));
  }
  SystemRandom random;
  const auto fleet = FleetDirectory::create(options.fleet_directory, servers, random);
  if (!fleet) return tl::unexpected(fleet.error());
  for (const ServerSpec& server : servers) {
    const std::string path = get_server_directory(options.fleet_directory, server.name);
    const std::string address = server.addresses.front().to_string();
    print_record(options.is_json,
                 {{"event", "server_created"},
                  {"name", server.name},
                  {"address", address},
                  {"state_dir", path}},
                 fmt::format("Created server {} at {} in {}", server.name, address, path));
  }
  const bool tolerates_crash = servers.size() >= kHomeServerCount;
  print_record(
      options.is_json,
      {{"event", "fleet_created"},
       {"server_count", servers.size()},
       {"tolerates_crash", tolerates_crash}},
      fmt::format("Created the fleet in {}. Back it up and keep it private.{}",
                  options.fleet_directory,
                  tolerates_crash ? "" : " A pool of fewer than 3 servers tolerates no crash."));
  return {};
}

Result<void> run_enroll(const FleetOptions& options) {
  std::vector<Enrollment> enrollments;
  for (const std::string& name : options.names) enrollments.push_back({name});
  ExistingNamePolicy policy = ExistingNamePolicy::kFail;
  if (options.skips_enrolled) policy = ExistingNamePolicy::kSkip;
  if (options.is_replacement) policy = ExistingNamePolicy::kReplace;

  auto fleet = FleetDirectory::open(options.fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  SystemRandom random;
  const auto names = fleet->enroll_devices(enrollments, policy, random);
  if (!names) return tl::unexpected(names.error());
  for (const std::string& name : *names) {
    const std::string path = get_device_directory(options.fleet_directory, name);
    print_record(options.is_json,
                 {{"event", "device_enrolled"}, {"name", name}, {"state_dir", path}},
                 fmt::format("Enrolled {} in {}", name, path));
  }
  return {};
}

CLI::App& add_fleet_subcommand(CLI::App& parent, const CommandHelp& help,
                               const std::shared_ptr<FleetOptions>& options,
                               Result<void> (*action)(const FleetOptions&)) {
  CLI::App& command = add_command(parent, help);
  command.add_option("--fleet-dir", options->fleet_directory, "The fleet directory")
      ->type_name("DIR")
      ->required();
  add_json_flag(command, options->is_json);
  set_action(command, [options, action] { return action(*options); });
  return command;
}

}  // namespace

void add_fleet_command(CLI::App& app) {
  const auto options = std::make_shared<FleetOptions>();
  CLI::App& fleet =
      add_command(app, {"fleet", "Create a fleet and manage its devices.",
                        "roamlink fleet init --fleet-dir fleet --server a=127.0.0.1:7400\n"
                        "roamlink fleet enroll --fleet-dir fleet alice bob"});

  CLI::App& init = add_fleet_subcommand(
      fleet,
      {"init", "Create the fleet's authority, and a state directory DIR/servers/NAME per server.",
       "roamlink fleet init --fleet-dir fleet --server a=127.0.0.1:7400 --server b=127.0.0.1:7410 "
       "--server c=127.0.0.1:7420"},
      options, run_init);
  init.add_option("--server", options->servers,
                  "A server, which uses four ports from PORT. Three or more tolerate a crash")
      ->type_name("NAME=HOST:PORT[,zone=ZONE][,tls_port=PORT]")
      ->required();

  CLI::App& enroll =
      add_fleet_subcommand(fleet,
                           {"enroll", "Create a state directory DIR/devices/NAME per device.",
                            "roamlink fleet enroll --fleet-dir fleet alice bob"},
                           options, run_enroll);
  enroll.add_option("NAME", options->names, "Device names")->required();
  CLI::Option* skip_flag = enroll.add_flag("--skip-enrolled", options->skips_enrolled,
                                           "Leave names that are already enrolled unchanged");
  enroll
      .add_flag("--replace", options->is_replacement,
                "Revoke each name's certificate and issue a new one, for a replacement phone")
      ->excludes(skip_flag);
}

}  // namespace roamlink
