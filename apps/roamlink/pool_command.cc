#include "pool_command.h"

#include "command.h"

namespace roamlink {

CLI::App& add_pool_subcommand(CLI::App& pool, const CommandHelp& help,
                              const std::function<Result<void>(const PoolOptions&)>& action) {
  return add_fleet_subcommand(pool, help, std::make_shared<PoolOptions>(), action);
}

void add_pool_command(CLI::App& app) {
  CLI::App& pool = add_command(app, {"pool", "Run and inspect the pool of rendezvous servers.",
                                     "roamlink pool up --fleet-dir fleet\n"
                                     "roamlink pool status --fleet-dir fleet"});
  add_pool_subcommand(pool,
                      {"up", "Run every server of the pool on this machine, one process each.",
                       "roamlink pool up --fleet-dir fleet"},
                      run_pool_up);
  add_pool_subcommand(pool,
                      {"status", "Show the state of every server. Fails if none answers.",
                       "roamlink pool status --fleet-dir fleet --json"},
                      run_pool_status);
  add_membership_subcommands(pool);
  add_sync_subcommands(pool);
}

}  // namespace roamlink
