#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "roamlink/error.h"

// Command line conventions of every Roamlink program.

namespace roamlink {

/// The text that `--help` shows for a program or a subcommand.
struct CommandHelp {
  std::string name;
  std::string description;
  std::string example;  ///< One or more complete command lines.
};

/// Adds a subcommand. If it gets subcommands of its own, one of them is required.
CLI::App& add_command(CLI::App& parent, const CommandHelp& help);

/// Sets the function that runs after a successful parse that selected `command`. An error is
/// printed to stderr; the exit status is 2 for `ErrorCode::kInvalidArgument` and 1 for any other
/// code.
void set_action(CLI::App& command, std::function<Result<void>()> action);

/// Adds the flag `--json`. `is_json` must outlive the parse.
void add_json_flag(CLI::App& command, bool& is_json);

/// The body of `main`. Calls `configure` to add options, subcommands and actions, parses the
/// arguments and runs the selected action. Adds `--help`, `--version` and `--log-level`, sends
/// spdlog's default logger to stderr and ignores SIGPIPE. Returns the exit status: 0 on success, 2
/// for a usage error and 1 otherwise.
[[nodiscard]] int run_program(const CommandHelp& help, int argument_count, char** arguments,
                              const std::function<void(CLI::App&)>& configure);

}  // namespace roamlink
