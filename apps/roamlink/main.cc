#include "command.h"

int main(int argument_count, char** arguments) {
  const roamlink::CommandHelp help{
      .name = "roamlink",
      .description = "Calls and file transfers that survive network changes.",
      .example =
          "roamlink up --state-dir fleet/devices/bob --receive-dir inbox\n"
          "roamlink send --state-dir fleet/devices/alice bob map.pdf"};
  return roamlink::run_program(help, argument_count, arguments, [](CLI::App& app) {
    roamlink::add_up_command(app);
    roamlink::add_call_command(app);
    roamlink::add_send_command(app);
    roamlink::add_cancel_command(app);
    roamlink::add_lookup_command(app);
    roamlink::add_status_command(app);
    roamlink::add_doctor_command(app);
    roamlink::add_fleet_command(app);
    roamlink::add_pool_command(app);
  });
}
