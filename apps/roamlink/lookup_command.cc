#include <fmt/format.h>

#include "command.h"
#include "device_session.h"
#include "text_format.h"

namespace roamlink {
namespace {

struct LookupOptions {
  DeviceOptions device;
  std::string peer;
};

void print_peer_record(const Json& record) {
  const std::string freshness =
      record.at("stale") ? fmt::format("stale, up to {} ms old", record.at("age_ms").dump())
                         : "current";
  print_line(fmt::format("{}: version {} ({})", format_cell(record.at("peer")),
                         format_cell(record.at("version")), freshness));
  const Json& candidates = record.at("candidates");
  print_line(candidates.empty() ? "No addresses are registered."
                                : format_table(candidates, {"kind", "link_kind", "address"}));
}

Result<void> run_lookup(const LookupOptions& options) {
  return DeviceSession::execute_single_request(options.device,
                                               {{"command", "lookup"}, {"peer", options.peer}})
      .map([&](const Json& record) {
        options.device.is_json ? print_line(format_json(record)) : print_peer_record(record);
      });
}

}  // namespace

void add_lookup_command(CLI::App& app) {
  auto options = std::make_shared<LookupOptions>();
  CLI::App& command =
      add_command(app, {.name = "lookup",
                        .description = "Print the addresses that a device registered in the pool.",
                        .example = "roamlink lookup --state-dir fleet/devices/alice bob"});
  command.add_option("PEER", options->peer, "The device to look up")
      ->required()
      ->type_name("")
      ->check(make_peer_validator());
  add_device_options(command, options->device);
  set_action(command, [options] { return run_lookup(*options); });
}

}  // namespace roamlink
