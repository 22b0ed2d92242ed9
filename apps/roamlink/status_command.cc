#include <fmt/format.h>
#include <unistd.h>

#include "command.h"
#include "device_session.h"
#include "text_format.h"

namespace roamlink {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";
constexpr double kMinIntervalSeconds = 0.05;
constexpr double kMaxIntervalSeconds = 3600;

struct StatusOptions {
  DeviceOptions device;
  bool is_watching = false;
  double interval_seconds = 1;
};

/// Returns the elements of the array `key` of every peer, each with the peer's name.
Json collect_peer_rows(const Json& peers, const char* key) {
  Json rows = Json::array();
  for (const Json& peer : peers) {
    for (Json row : peer.at(key)) {
      row["peer"] = peer.at("name");
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

Json format_transfer_rows(Json transfers) {
  for (Json& transfer : transfers) {
    transfer["progress"] = fmt::format("{} of {}", format_size(transfer.at("acknowledged_bytes")),
                                       format_size(transfer.at("size_bytes")));
    transfer["rate"] = format_size(transfer.at("bytes_per_second")) + "/s";
  }
  return transfers;
}

std::string format_status(const Json& status, bool owns_endpoint) {
  std::string text = fmt::format("Device {}{}", format_cell(status.at("name")),
                                 owns_endpoint ? " ('roamlink up' is not running)" : "");
  if (const Json error = status.value("pool_error", Json()); !error.is_null()) {
    text += "\nError: " + format_cell(error);
  }
  const auto append_section = [&](std::string_view title, const Json& rows,
                                  const std::vector<std::string>& columns) {
    text += rows.empty() ? fmt::format("\n\n{}: none", title)
                         : fmt::format("\n\n{}\n{}", title, format_table(rows, columns));
  };
  const Json& peers = status.at("peers");
  append_section("Links", status.at("links"),
                 {"name", "kind", "responsive", "metered", "server_rtt_ms", "addresses"});
  append_section("Peers", peers, {"name", "state", "ms_since_answer", "handshake_count"});
  Json paths = collect_peer_rows(peers, "paths");
  erase_if(paths.get_ref<Json::array_t&>(),
           [](const Json& path) { return path.at("role") == "other" && !path.at("has_lease"); });
  append_section("Paths", paths,
                 {"peer", "link", "kind", "remote", "role", "rtt_ms", "loss_ratio"});
  append_section("Calls", collect_peer_rows(peers, "calls"),
                 {"id", "peer", "submitted_frames", "delivered_frames", "missed_frames"});
  append_section("Transfers", format_transfer_rows(status.at("transfers")),
                 {"id", "direction", "peer", "state", "progress", "rate", "links", "name"});
  return text;
}

Result<void> print_statuses(DeviceSession& session, const StatusOptions& options) {
  const bool clears_screen = options.is_watching && isatty(STDOUT_FILENO) != 0;
  std::optional<Duration> interval;
  if (options.is_watching) {
    interval = convert_seconds(options.interval_seconds);
  }
  while (true) {
    const Result<Json> status =
        session.execute_request({{"command", "status"}, {"is_watching", options.is_watching}});
    if (!status) {
      return tl::unexpected(status.error());
    }
    print_line(options.device.is_json
                   ? format_json(*status)
                   : fmt::format("{}{}", clears_screen ? kClearScreen : "",
                                 format_status(*status, session.owns_endpoint())));
    if (!interval || get_output_status().failed_line_count > 0) {
      return {};
    }
    const Result<Json> event = session.receive_event(interval);
    if (!event || get_event_name(*event) == "interrupted") {
      return event.map([](const Json& /*event*/) {});
    }
  }
}

Result<void> run_status(StatusOptions options) {
  options.device.daemon.role = options.is_watching ? DaemonRole::kShared : DaemonRole::kPrivate;
  options.device.daemon.endpoint.keeps_existing_record = true;
  return DeviceSession::open(options.device, OnParentDeath::kCloseWhenUnused)
      .and_then([&](const auto& session) { return print_statuses(*session, options); });
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      add_command(app, {.name = "status",
                        .description = "Print this device's links, paths, calls and transfers.",
                        .example = "roamlink status --state-dir fleet/devices/alice --watch"});
  add_device_options(command, options->device);
  command.add_flag("--watch", options->is_watching, "Repeat until interrupted");
  command.add_option("--interval", options->interval_seconds, "The period of --watch (default: 1)")
      ->type_name("SECONDS")
      ->transform(make_range_validator(kMinIntervalSeconds, kMaxIntervalSeconds))
      ->needs("--watch");
  set_action(command, [options] { return run_status(*options); });
}

}  // namespace roamlink
