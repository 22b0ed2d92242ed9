#pragma once

#include <functional>
#include <memory>
#include <string>

#include "fleet_command.h"

namespace roamlink {

/// The options of every subcommand of `roamlink pool`.
using PoolOptions = FleetOptions;

/// Adds a subcommand with `--fleet-dir` and `--json`.
CLI::App& add_pool_subcommand(CLI::App& pool, const CommandHelp& help,
                              const std::function<Result<void>(const PoolOptions&)>& action);

/// Adds `add`, `remove` and `finish`.
void add_membership_subcommands(CLI::App& pool);
/// Adds `publish` and `sync`.
void add_sync_subcommands(CLI::App& pool);

/// Runs every server of the pool until a termination signal, or until none is left.
[[nodiscard]] Result<void> run_pool_up(const PoolOptions& options);
/// Prints the state of every server. Fails if none answers.
[[nodiscard]] Result<void> run_pool_status(const PoolOptions& options);

}  // namespace roamlink
