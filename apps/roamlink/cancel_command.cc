#include "command.h"
#include "device_session.h"

namespace roamlink {
namespace {

struct CancelOptions {
  DeviceOptions device;
  std::vector<std::string> transfer_ids;
  std::string peer;
};

/// Returns the ids of the unfinished transfers with `peer`. Those with partial data come first,
/// because the peer hears only of the first few in time.
std::vector<std::string> list_unfinished_ids(const Json& status, const std::string& peer) {
  std::vector<std::string> ids;
  for (const bool has_bytes : {true, false}) {
    for (const Json& transfer : status.at("transfers")) {
      if (transfer.at("peer") == peer && transfer.at("state") != "completed" &&
          (transfer.at("acknowledged_bytes") != 0) == has_bytes) {
        ids.push_back(transfer.at("id"));
      }
    }
  }
  return ids;
}

Result<void> cancel_transfers(DeviceSession& session, const CancelOptions& options) {
  Result<std::vector<std::string>> ids = options.transfer_ids;
  if (!options.peer.empty()) {
    ids = session.execute_request({{"command", "status"}}).map([&](const Json& status) {
      return list_unfinished_ids(status, options.peer);
    });
  }
  if (!ids) {
    return tl::unexpected(ids.error());
  }
  for (const std::string& id : *ids) {
    const Result<Json> event =
        session.execute_request({{"command", "cancel_transfer"}, {"id", id}});
    if (event) {
      print_event(options.device.is_json, *event);
      continue;
    }
    // A listed transfer may have ended since.
    if (options.peer.empty() || event.error().code != ErrorCode::kNotFound) {
      return tl::unexpected(event.error());
    }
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
      ->type_name("")
      ->check([](const std::string& text) {
        return parse_transfer_id(text) ? "" : "'" + text + "' is not 16 hexadecimal digits";
      });
  command.add_option("--peer", options->peer, "Every unfinished transfer to or from this device")
      ->type_name("PEER")
      ->check(make_peer_validator())
      ->excludes("ID");
  add_device_options(command, options->device);
  set_action(command, [options]() -> Result<void> {
    if (options->transfer_ids.empty() && options->peer.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "ID or --peer is required");
    }
    return DeviceSession::open(options->device).and_then([&](const auto& session) {
      return cancel_transfers(*session, *options);
    });
  });
}

}  // namespace roamlink
