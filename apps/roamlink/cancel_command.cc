#include "command.h"
#include "device_session.h"

namespace roamlink {
namespace {

struct CancelOptions {
  DeviceOptions device;
  std::vector<std::string> transfer_ids;
};

Result<void> cancel_transfers(DeviceSession& session, const CancelOptions& options) {
  for (const std::string& id : options.transfer_ids) {
    const Result<Json> event =
        session.execute_request({{"command", "cancel_transfer"}, {"id", id}});
    if (!event) {
      return tl::unexpected(event.error());
    }
    print_event(options.device.is_json, *event);
  }
  return {};
}

}  // namespace

void add_cancel_command(CLI::App& app) {
  auto options = std::make_shared<CancelOptions>();
  CLI::App& command = add_command(
      app, {.name = "cancel",
            .description = "Cancel transfers in either direction and delete their partial data.",
            .example = "roamlink cancel --state-dir fleet/devices/alice 5f1d0c9a7be34260"});
  command.add_option("ID", options->transfer_ids, "Transfer ids, as 'roamlink status' lists them")
      ->required()
      ->type_name("")
      ->check([](const std::string& text) {
        return parse_transfer_id(text) ? "" : "'" + text + "' is not 16 hexadecimal digits";
      });
  add_device_options(command, options->device);
  set_action(command, [options] {
    return DeviceSession::open(options->device).and_then([&](const auto& session) {
      return cancel_transfers(*session, *options);
    });
  });
}

}  // namespace roamlink
