#include <fmt/format.h>
#include <unistd.h>

#include <map>

#include "command.h"
#include "device_session.h"
#include "progress_bar.h"
#include "source_files.h"
#include "text_format.h"

namespace roamlink {
namespace {

using std::chrono::steady_clock;

constexpr double kMaxTimeoutSeconds = 365.0 * 24 * 3600;

struct SendCommandOptions {
  DeviceOptions device;
  std::string peer;
  std::vector<std::string> paths;
  double timeout_seconds = kMaxTimeoutSeconds;
};

/// Returns true if `reason` applies to every transfer to the peer.
bool affects_all_transfers(std::string_view reason) {
  return reason == to_string(TransferFailure::kUnknownPeer) ||
         reason == to_string(TransferFailure::kRevoked) ||
         reason == to_string(TransferFailure::kRefused);
}

/// Submits the files of one `send` and follows them until each has completed or failed.
class SendOperation {
 public:
  SendOperation(DeviceSession& session, const SendCommandOptions& options)
      : session_(session), options_(options) {}

  Result<void> submit_files(const std::vector<SourceFile>& sources) {
    for (const SourceFile& source : sources) {
      const Result<Json> id = session_.execute_request({{"command", "send_file"},
                                                        {"peer", options_.peer},
                                                        {"path", source.path},
                                                        {"name", source.name},
                                                        {"has_more", &source != &sources.back()}});
      if (!id) {
        return tl::unexpected(id.error());
      }
      if (transfers_.try_emplace(*id, TrackedTransfer{.name = source.name}).second) {
        progress_.size_bytes += source.size_bytes;
        ++progress_.file_count;
      }
    }
    last_progress_time_ = steady_clock::now();
    return {};
  }

  Result<void> wait_for_completion() {
    const bool shows_bar = !options_.device.is_json && isatty(STDOUT_FILENO) != 0;
    while (progress_.completed_file_count + failures_.size() < progress_.file_count) {
      Result<void> result =
          session_.receive_event(ProgressBar::kRefreshInterval).and_then([this](Json event) {
            return handle_event(event);
          });
      if (!result) {
        return result;
      }
      if (shows_bar) {
        bar_.update_progress(progress_, steady_clock::now());
      }
    }
    bar_.clear_line();
    return failures_.empty() ? confirm_transfers() : report_failures();
  }

 private:
  struct TrackedTransfer {
    std::string name;
    std::uint64_t acknowledged_bytes = 0;
    bool has_started = false;
    bool is_finished = false;
  };

  [[nodiscard]] tl::unexpected<Error> make_stop_error(std::string_view cause) const {
    return make_error(ErrorCode::kClosed,
                      fmt::format("{}; {}", cause,
                                  session_.owns_endpoint()
                                      ? "the unsent files stay queued: run 'roamlink up', or the "
                                        "same command again to resume"
                                      : "the running Endpoint continues the transfer: run the same "
                                        "command again to follow it, or use 'roamlink cancel'"));
  }

  Result<void> handle_event(Json& event) {
    const std::string name = get_event_name(event);
    if (name == "interrupted") {
      return make_stop_error("interrupted by a signal");
    }
    if (steady_clock::now() - last_progress_time_ > convert_seconds(options_.timeout_seconds)) {
      return make_stop_error(
          fmt::format("no progress with {} for {} s", options_.peer, options_.timeout_seconds));
    }
    const auto entry = transfers_.find(event.value("id", ""));
    if (entry == transfers_.end() || entry->second.is_finished) {
      return {};
    }
    TrackedTransfer& transfer = entry->second;
    transfer.has_started |= name == "transfer_started";
    // Such an event precedes this submission, after which the source is checked again.
    if (name == "transfer_completed" && !transfer.has_started) {
      return {};
    }
    event["name"] = transfer.name;
    if (name == "transfer_interrupted") {
      event["message"] = fmt::format(
          "{} is unreachable or not receiving; waiting for it (the transfer stays queued)",
          options_.peer);
    }
    if (options_.device.is_json) {
      print_line(format_json(event));
    } else {
      print_text(name, event);
    }
    if (name == "transfer_failed") {
      transfer.is_finished = true;
      failures_.push_back(event.at("message"));
      if (affects_all_transfers(event.at("reason").get<std::string>())) {
        return make_error(ErrorCode::kUnavailable, failures_.back());
      }
    }
    record_progress(transfer, name, event);
    return {};
  }

  void record_progress(TrackedTransfer& transfer, const std::string& name, const Json& event) {
    std::uint64_t offset = event.value("offset_bytes", transfer.acknowledged_bytes);
    if (name == "progress") {
      offset = event.at("acknowledged_bytes");
      progress_.transferred_bytes += offset - std::min(offset, transfer.acknowledged_bytes);
      if (!event.at("links").empty()) {
        progress_.links = format_cell(event.at("links"));
      }
    } else if (name == "transfer_completed") {
      offset = event.at("size_bytes");
      transfer.is_finished = true;
      ++progress_.completed_file_count;
    }
    if (offset != transfer.acknowledged_bytes || transfer.is_finished) {
      last_progress_time_ = steady_clock::now();
    }
    progress_.acknowledged_bytes += offset - transfer.acknowledged_bytes;
    transfer.acknowledged_bytes = offset;
  }

  void print_text(const std::string& name, const Json& event) {
    const std::string file_name = event.at("name");
    std::string text;
    if (name == "transfer_completed") {
      text = fmt::format("Sent {} ({})", file_name, format_size(event.at("size_bytes")));
    } else if (name == "transfer_started" && event.at("offset_bytes") != 0) {
      text = fmt::format("Resuming {} at {}", file_name, format_size(event.at("offset_bytes")));
    } else if (name == "receiver_data_lost") {
      text = fmt::format("{}: {}", file_name, event.at("message").get<std::string>());
    } else if (name == "transfer_interrupted" && !is_waiting_for_peer_) {
      text = event.at("message");
    }
    is_waiting_for_peer_ = name == "transfer_interrupted";
    if (!text.empty()) {
      bar_.clear_line();
      print_line(escape_text(text));
    }
  }

  /// Until this point, running the command again skips the files that were delivered.
  Result<void> confirm_transfers() {
    // The files are delivered, so a signal or a stopped Endpoint is no failure any more.
    std::ignore = session_.execute_request({{"command", "confirm_sent_files"}});
    return {};
  }

  Result<void> report_failures() {
    if (progress_.file_count == 1) {
      return make_error(ErrorCode::kIo, failures_.front());
    }
    for (const std::string& failure : failures_) {
      print_error("roamlink", failure);
    }
    return make_error(ErrorCode::kIo,
                      fmt::format("{} of {} files were not sent; the same command sends only those",
                                  failures_.size(), progress_.file_count));
  }

  DeviceSession& session_;
  const SendCommandOptions& options_;
  std::map<std::string, TrackedTransfer> transfers_;
  std::vector<std::string> failures_;
  SendProgress progress_;
  ProgressBar bar_;
  TimePoint last_progress_time_ = steady_clock::now();
  bool is_waiting_for_peer_ = false;
};

Result<void> run_send(SendCommandOptions options) {
  const Result<std::vector<SourceFile>> sources = list_source_files(options.paths);
  if (!sources) {
    return tl::unexpected(sources.error());
  }
  options.device.daemon.role = DaemonRole::kShared;
  return DeviceSession::open(options.device).and_then([&](const auto& session) {
    SendOperation operation(*session, options);
    return operation.submit_files(*sources).and_then(
        [&] { return operation.wait_for_completion(); });
  });
}

}  // namespace

void add_send_command(CLI::App& app) {
  auto options = std::make_shared<SendCommandOptions>();
  CLI::App& command = add_command(
      app, {.name = "send",
            .description = "Send files and directories, or queue them until the peer is online. "
                           "Running the same command again resumes.",
            .example = "roamlink send --state-dir fleet/devices/alice bob map.pdf photos/"});
  command.add_option("PEER", options->peer, "The receiver; it must run 'up' with --receive-dir")
      ->required()
      ->type_name("")
      ->check(make_peer_validator());
  command.add_option("FILE", options->paths, "Files and directories")->required()->type_name("");
  add_device_options(command, options->device);
  command
      .add_option("--timeout", options->timeout_seconds,
                  "Exit after this time without progress (default: wait for the peer)")
      ->type_name("SECONDS")
      ->transform(make_range_validator(0.001, kMaxTimeoutSeconds));
  set_action(command, [options] { return run_send(*options); });
}

}  // namespace roamlink
