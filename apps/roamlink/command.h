#pragma once

#include "common/program.h"

// Each function adds one subcommand of `roamlink`, and is defined in <name>_command.cc. It keeps
// its options in a shared_ptr that the action captures.

namespace roamlink {

void add_fleet_command(CLI::App& app);
void add_pool_command(CLI::App& app);

}  // namespace roamlink
