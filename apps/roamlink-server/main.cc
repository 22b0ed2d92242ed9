#include <algorithm>
#include <thread>

#include "common/core_count.h"
#include "common/program.h"
#include "server/relay_service/relay_service.h"
#include "server_process.h"

int main(int argument_count, char** arguments) {
  const roamlink::CommandHelp help{
      .name = "roamlink-server",
      .description = "Run one rendezvous server of a pool: its registry and its relay.",
      .example = "roamlink-server --state-dir fleet/servers/a"};
  // One core is left for the registry. Three relay about half a million packets per second.
  roamlink::ServerOptions options{.relay_thread_count =
                                      std::clamp(roamlink::count_usable_cores(), 2U, 4U) - 1};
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
    app.add_option("--relay-threads", options.relay_thread_count,
                   "Threads that forward (default: one fewer than the cores, from 1 to 3)")
        ->type_name("COUNT")
        ->check(CLI::Range(std::size_t{1}, roamlink::kMaxRelayThreadCount));
    app.add_option("--relay-xdp", options.xdp_interface,
                   "Relay through AF_XDP sockets on this Ethernet interface. Saves CPU time, needs "
                   "privileges, and bypasses the firewall for the relay's port")
        ->type_name("INTERFACE");
    app.add_option("--metrics", options.metrics_address,
                   "Serve /metrics and /healthz here (default: the server's PORT + 3 on loopback)")
        ->type_name("IP:PORT");
    app.add_flag("--no-shedding", options.skips_shedding,
                 "Serve every registry request however late it is. Only for overload experiments");
    roamlink::add_json_flag(app, options.is_json);
    roamlink::set_action(app, [&] { return roamlink::run_server(options); });
  });
}
