#pragma once

#include <memory>
#include <string>

#include "common/program.h"
#include "fleet/fleet_directory.h"

namespace roamlink {

/// The options of every subcommand that works on a fleet directory.
struct FleetOptions {
  std::string fleet_directory;
  bool is_json = false;
};

/// The options of a subcommand that can revoke a certificate.
struct RevocationOptions : FleetOptions {
  bool skips_publication = false;
};

/// Adds `--no-publish`.
void add_publication_flag(CLI::App& command, RevocationOptions& options);
/// Opens the directory, and checks it against the pool unless `--no-publish` was given.
/// `names` are the devices that the command will enroll or revoke.
[[nodiscard]] Result<FleetDirectory> open_fleet(const RevocationOptions& options,
                                                std::span<const std::string> names,
                                                bool is_revocation);
/// Gives the pool the map that was just signed, unless `--no-publish` was given. Fails if the
/// revocation of `names` is unconfirmed, or applies to another device too.
[[nodiscard]] Result<void> publish_revocation(const RevocationOptions& options,
                                              std::span<const std::string> names);

/// Adds a subcommand with `--fleet-dir` and `--json`. `Options` derives from `FleetOptions`.
template <typename Options, typename Action>
CLI::App& add_fleet_subcommand(CLI::App& parent, const CommandHelp& help,
                               const std::shared_ptr<Options>& options, const Action& action) {
  CLI::App& command = add_command(parent, help);
  command.add_option("--fleet-dir", options->fleet_directory, "The fleet directory")
      ->type_name("DIR")
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "DIR is empty" : ""; });
  add_json_flag(command, options->is_json);
  set_action(command, [options, action] { return action(*options); });
  return command;
}

/// Adds `enroll` and `keygen` to the command `fleet`.
void add_enrollment_commands(CLI::App& fleet);

}  // namespace roamlink
