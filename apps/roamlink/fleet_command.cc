#include "fleet_command.h"

#include <fmt/format.h>

#include <memory>
#include <string>
#include <vector>

#include "base/time_util.h"
#include "certificate_import.h"
#include "command.h"
#include "common/output.h"
#include "crypto/random_sources.h"
#include "fleet/fleet_directory.h"
#include "fleet/server_spec.h"
#include "map_distribution.h"

namespace roamlink {
namespace {

/// An enrollment often precedes the servers, so it waits less.
constexpr Duration kEnrollmentCheckTimeout = 300ms;
constexpr Duration kRevocationCheckTimeout = 1s;

struct InitOptions : FleetOptions {
  std::vector<std::string> servers;
};

struct RevokeOptions : RevocationOptions {
  std::vector<std::string> names;
  bool allows_unknown_names = false;
};

Result<void> run_init(const InitOptions& options) {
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

Result<void> sign_revocation(const RevokeOptions& options) {
  auto fleet = open_fleet(options, options.names, /*is_revocation=*/true);
  if (!fleet) return tl::unexpected(fleet.error());
  return fleet->revoke_devices(options.names, options.allows_unknown_names).map([&] {
    const std::uint64_t epoch = fleet->get_authority().get_pool_map()->get_epoch();
    print_record(
        options.is_json, {{"event", "devices_revoked"}, {"names", options.names}, {"epoch", epoch}},
        fmt::format("Pool map epoch {} revokes {}.", epoch, fmt::join(options.names, ", ")));
  });
}

Result<void> run_revoke(const RevokeOptions& options) {
  return sign_revocation(options).and_then(
      [&] { return publish_revocation(options, options.names); });
}

Result<void> run_list(const FleetOptions& options) {
  return FleetDirectory::open(options.fleet_directory).map([&](const FleetDirectory& fleet) {
    for (const auto& [name, certificate] : fleet.get_certificates()) {
      const bool is_revoked = fleet.get_authority().get_pool_map()->is_revoked(certificate);
      Json record{{"name", name},
                  {"serial", certificate.serial},
                  {"revoked", is_revoked},
                  {"public_key", format_public_key(certificate.public_key)}};
      if (certificate.allows_emergency) record["emergency"] = true;
      print_record(options.is_json, record,
                   fmt::format("{}{}{}", name, certificate.allows_emergency ? " (emergency)" : "",
                               is_revoked ? " (revoked)" : ""));
    }
  });
}

void add_init_command(CLI::App& fleet) {
  const auto options = std::make_shared<InitOptions>();
  add_fleet_subcommand(
      fleet,
      {"init", "Create the fleet's authority, and a state directory DIR/servers/NAME per server.",
       "roamlink fleet init --fleet-dir fleet --server a=127.0.0.1:7400 --server b=127.0.0.1:7410 "
       "--server c=127.0.0.1:7420"},
      options, run_init)
      .add_option("--server", options->servers,
                  "A server, which uses four ports from PORT. Three or more tolerate a crash")
      ->type_name("NAME=HOST:PORT[,zone=ZONE][,tls_port=PORT]")
      ->required();
}

void add_revoke_command(CLI::App& fleet) {
  const auto options = std::make_shared<RevokeOptions>();
  CLI::App& command = add_fleet_subcommand(
      fleet,
      {"revoke", "Exclude devices from the fleet, and give the pool the new map.",
       "roamlink fleet revoke --fleet-dir fleet alice"},
      options, run_revoke);
  command.add_option("NAME", options->names, "Device names")->required();
  command.add_flag("--unknown", options->allows_unknown_names,
                   "Also accept names that neither the fleet directory nor the pool knows, such as "
                   "those enrolled after a backup");
  add_publication_flag(command, *options);
}

}  // namespace

void add_publication_flag(CLI::App& command, RevocationOptions& options) {
  command.add_flag(
      "--no-publish", options.skips_publication,
      "Do not contact the servers. A revocation takes effect with 'roamlink pool publish'");
}

Result<FleetDirectory> open_fleet(const RevocationOptions& options,
                                  std::span<const std::string> names, bool is_revocation) {
  if (options.skips_publication) return FleetDirectory::open(options.fleet_directory);
  return open_current_fleet(options.fleet_directory,
                            is_revocation ? kRevocationCheckTimeout : kEnrollmentCheckTimeout,
                            names);
}

Result<void> publish_revocation(const RevocationOptions& options,
                                std::span<const std::string> names) {
  const std::string& directory = options.fleet_directory;
  const Result<void> published = options.skips_publication
                                     ? Result<void>()
                                     : deliver_revocation(directory, options.is_json).and_then([&] {
                                         return verify_revocations(directory);
                                       });
  return published.and_then([&] { return FleetDirectory::open(directory); })
      .and_then(
          [&](const FleetDirectory& fleet) { return fleet.check_serials_are_distinct(names); });
}

void add_fleet_command(CLI::App& app) {
  CLI::App& fleet =
      add_command(app, {"fleet", "Create a fleet and manage its devices.",
                        "roamlink fleet init --fleet-dir fleet --server a=127.0.0.1:7400\n"
                        "roamlink fleet enroll --fleet-dir fleet alice bob"});
  add_init_command(fleet);
  add_enrollment_commands(fleet);
  add_revoke_command(fleet);
  add_fleet_subcommand(
      fleet,
      {"list", "List the enrolled and revoked devices.", "roamlink fleet list --fleet-dir fleet"},
      std::make_shared<FleetOptions>(), run_list);
}

}  // namespace roamlink
