#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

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

/// With --peer, a transfer that is or may be delivered is only a warning.
void record_failure(const CancelOptions& options, const std::string& message,
                    std::vector<std::string>& failures) {
  if (options.peer.empty()) {
    failures.push_back(message);
  } else {
    spdlog::warn("{}", message);
  }
}

/// Returns whether a cancellation that ends with `event` may be too late. Only a delivered file is
/// still compared with its source.
bool may_be_delivered(const Json& event) {
  const std::string reason = event.value("reason", "");
  if (event.value("direction", "") == "incoming") {
    return reason == to_string(TransferFailure::kReceiverIoError);
  }
  return reason == to_string(TransferFailure::kPeerUnreachable) ||
         reason == to_string(TransferFailure::kSourceChanged) ||
         reason == to_string(TransferFailure::kSourceUnreadable);
}

/// Reports each of `ids` once its cancellation is durable and the peer has had time to learn of it.
Result<void> wait_for_cancellations(DeviceSession& session, const CancelOptions& options,
                                    std::set<std::string> ids, std::vector<std::string> failures) {
  while (!ids.empty()) {
    const Result<Json> event = session.receive_event(kReplyTimeout);
    if (!event) {
      return tl::unexpected(event.error());
    }
    const std::string name = get_event_name(*event);
    const std::string id = event->value("id", "");
    if (name == "timeout" || name == "interrupted") {
      failures.push_back(
          fmt::format("{} cancellations are unconfirmed; check 'roamlink status'", ids.size()));
      break;
    }
    if (may_be_delivered(*event) && ids.erase(id) > 0) {
      record_failure(options, event->at("message"), failures);
    } else if (name == "transfer_failed" && ids.erase(id) > 0) {
      print_event(options.device.is_json,
                  {{"event", "transfer_cancelled"}, {"id", id}, {"message", "Cancelled " + id}});
    } else if ((name == "transfer_completed" || name.ends_with("_received")) && ids.erase(id) > 0) {
      record_failure(options, fmt::format("transfer {} is already complete", id), failures);
    }
  }
  if (!failures.empty()) {
    return make_error(ErrorCode::kUnavailable, absl::StrJoin(failures, "; "));
  }
  return {};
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
  std::set<std::string> pending_ids;
  std::vector<std::string> failures;
  for (std::string& id : *ids) {
    absl::AsciiStrToLower(&id);
    if (pending_ids.contains(id)) {
      continue;
    }
    const Result<Json> reply = session.execute_request({{"command", "cancel_transfer"}, {"id", id}},
                                                       OnSignal::kQueueEvent);
    if (reply) {
      pending_ids.insert(id);
      continue;
    }
    // Only an error about this transfer is followed by the reply to a ping.
    const bool has_ended =
        reply.error().code == ErrorCode::kNotFound || reply.error().code == ErrorCode::kClosed;
    if (!has_ended || !session.execute_request({{"command", "ping"}}, OnSignal::kQueueEvent)) {
      return tl::unexpected(reply.error());
    }
    if (options.peer.empty() || reply.error().code == ErrorCode::kClosed) {
      record_failure(options, reply.error().message, failures);
    }
  }
  if (!pending_ids.empty()) {
    const Result<Json> reply = session.execute_request(
        {{"command", "sync_transfers"}}, OnSignal::kQueueEvent, /*timeout=*/std::nullopt);
    if (!reply) {
      return make_error(
          ErrorCode::kIo,
          "the cancellations may not outlast the Endpoint's process: " + reply.error().message);
    }
  }
  return wait_for_cancellations(session, options, std::move(pending_ids), std::move(failures));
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
