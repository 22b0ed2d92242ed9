#include "common/program.h"
#include "server_process.h"

int main(int argument_count, char** arguments) {
  const roamlink::CommandHelp help{
      .name = "roamlink-server",
      .description = "Run one rendezvous server of a pool: its registry and its relay.",
      .example = "roamlink-server --state-dir fleet/servers/a"};
  roamlink::ServerOptions options;
  return roamlink::run_program(help, argument_count, arguments, [&](CLI::App& app) {
    app.add_option("--state-dir", options.state_directory,
                   "The server's directory from 'roamlink fleet init'")
        ->type_name("DIR")
        ->envname("ROAMLINK_STATE_DIR")
        ->required();
    app.add_option("--bind", options.bind_ips,
                   "A local IP address to listen on, at most one per family (default: the address "
                   "in the pool map if it is local, else every address)")
        ->type_name("IP");
    app.add_flag("--no-shedding", options.skips_shedding,
                 "Serve every registry request however late it is. Only for overload experiments");
    roamlink::add_json_flag(app, options.is_json);
    roamlink::set_action(app, [&] { return roamlink::run_server(options); });
  });
}
