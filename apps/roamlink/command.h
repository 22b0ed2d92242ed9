#pragma once

#include "common/program.h"

// Each function adds one subcommand of `roamlink`, and is defined in <name>_command.cc. It keeps
// its options in a shared_ptr that the action captures.

namespace roamlink {

void add_up_command(CLI::App& app);
void add_call_command(CLI::App& app);
void add_send_command(CLI::App& app);
void add_cancel_command(CLI::App& app);
void add_lookup_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_fleet_command(CLI::App& app);
void add_pool_command(CLI::App& app);

}  // namespace roamlink
