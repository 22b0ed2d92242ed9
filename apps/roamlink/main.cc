#include "command.h"

int main(int argument_count, char** arguments) {
  const roamlink::CommandHelp help{
      .name = "roamlink",
      .description = "Calls and file transfers that survive network changes.",
      .example =
          "roamlink up --state-dir fleet/devices/bob --receive-dir inbox\n"
          "roamlink send --state-dir fleet/devices/alice bob map.pdf"};
  return roamlink::run_program(help, argument_count, arguments, [](CLI::App& app) {
    roamlink::add_fleet_command(app);
    roamlink::add_pool_command(app);
  });
}
