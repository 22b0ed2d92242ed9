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
/// After a failure that affects all transfers, those that do not follow within this time stay
/// queued.
constexpr Duration kPeerFailureTimeout = std::chrono::seconds(5);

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

  Result<void> send_files(const SourceList& sources) {
    failures_ = sources.omissions;
    omission_count_ = sources.omissions.size();
    Result<void> result =
        submit_files(sources.files).and_then([this] { return follow_transfers(); });
    bar_.clear_line();
    if (!result) {
      print_failures();
      return result;
    }
    if (get_unfinished_count() > 0) {
      const Result<void> stored = store_queue();
      if (get_unfinished_count() > 0) {
        print_failures();
        return make_stop_error(stored);
      }
    }
    return failures_.empty() ? confirm_transfers() : report_failures();
  }

 private:
  struct TrackedTransfer {
    std::string name;
    std::uint64_t acknowledged_bytes = 0;
    bool has_started = false;
    bool was_delivered = false;  ///< The receiver had the file when this command first reached it.
    bool is_finished = false;
  };

  [[nodiscard]] std::size_t get_unfinished_count() const {
    return progress_.file_count - progress_.completed_file_count - failure_count_;
  }

  Result<void> submit_files(const std::vector<SourceFile>& sources) {
    for (const SourceFile& source : sources) {
      const Result<Json> id =
          session_.execute_request({{"command", "send_file"},
                                    {"peer", options_.peer},
                                    {"path", source.path},
                                    {"name", source.name},
                                    {"size_bytes", source.size_bytes},
                                    {"modification_time_ns", source.modification_time_ns}});
      if (!id) {
        return make_submission_error(id.error(), sources.size());
      }
      if (transfers_.try_emplace(*id, TrackedTransfer{.name = source.name}).second) {
        progress_.size_bytes += source.size_bytes;
        ++progress_.file_count;
      }
    }
    last_progress_time_ = steady_clock::now();
    return {};
  }

  [[nodiscard]] tl::unexpected<Error> make_submission_error(Error error,
                                                            std::size_t source_count) const {
    if (progress_.file_count > 0) {
      error.message += fmt::format(
          "; only the first {} of {} files were submitted: run the same "
          "command again to send all, or use 'roamlink cancel'",
          progress_.file_count, source_count);
    }
    return tl::unexpected(std::move(error));
  }

  /// Returns when every transfer has finished, or with `stop_cause_` set.
  Result<void> follow_transfers() {
    const bool shows_bar = !options_.device.is_json && isatty(STDOUT_FILENO) != 0;
    while (get_unfinished_count() > 0 && stop_cause_.empty()) {
      const Duration timeout =
          std::min(convert_seconds(options_.timeout_seconds),
                   peer_failure_.empty() ? Duration::max() : kPeerFailureTimeout);
      const bool is_overdue = steady_clock::now() - last_progress_time_ > timeout;
      // Events that wait, as after Ctrl-Z, may show progress.
      Result<Json> event =
          session_.receive_event(is_overdue ? Duration::zero() : ProgressBar::kRefreshInterval);
      if (!event) {
        return tl::unexpected(event.error());
      }
      if (is_overdue && get_event_name(*event) == "timeout") {
        stop_cause_ = fmt::format("no progress with {} for {} s", options_.peer,
                                  std::chrono::duration<double>(timeout).count());
      }
      handle_event(*event);
      if (shows_bar) {
        bar_.update_progress(progress_, steady_clock::now());
      }
    }
    return {};
  }

  /// Waits until the unfinished transfers are durable, and learns which of them have ended.
  Result<void> store_queue() {
    const Result<Json> reply =
        session_.execute_request({{"command", "sync_transfers"}}, OnSignal::kQueueEvent);
    while (session_.has_queued_event()) {
      Json event = session_.receive_event().value();
      handle_event(event);
    }
    return reply.map([](const Json& /*value*/) {});
  }

  [[nodiscard]] tl::unexpected<Error> make_stop_error(const Result<void>& stored) const {
    std::string text = stop_cause_;
    if (failure_count_ > 0) {
      text += fmt::format("; {} of {} files have failed", failure_count_, progress_.file_count);
    }
    if (!stored) {
      text += fmt::format(
          "; the unsent files may not outlast the Endpoint's process ({}): run the "
          "same command again to send them",
          stored.error().message);
    } else if (session_.owns_endpoint()) {
      text +=
          "; the unsent files stay queued: run 'roamlink up', or the same command again to resume";
    } else {
      text +=
          "; the running Endpoint continues the transfer: run the same command again to follow "
          "it, or use 'roamlink cancel'";
    }
    return make_error(ErrorCode::kClosed, text);
  }

  void handle_event(Json& event) {
    const std::string name = get_event_name(event);
    if (name == "interrupted") {
      stop_cause_ = "interrupted by a signal";
    }
    const auto entry = transfers_.find(event.value("id", ""));
    if (entry == transfers_.end() || entry->second.is_finished) {
      return;
    }
    TrackedTransfer& transfer = entry->second;
    if (name == "transfer_started" && !std::exchange(transfer.has_started, true)) {
      transfer.was_delivered = event.value("is_delivered", false);
    }
    // Such an event precedes this submission, after which the source is checked again.
    if (name == "transfer_completed" && !transfer.has_started) {
      return;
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
      print_text(transfer, name, event);
    }
    if (name == "transfer_failed") {
      transfer.is_finished = true;
      record_failure(event.at("reason"), event.at("message"));
    }
    record_progress(transfer, name, event);
  }

  /// Keeps one message for all transfers that fail because of the peer.
  void record_failure(const std::string& reason, const std::string& message) {
    ++failure_count_;
    if (!affects_all_transfers(reason) || std::exchange(peer_failure_, reason) != reason) {
      failures_.push_back(message);
    }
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
    // The event "progress" repeats its offset while either end hashes the file.
    if (name == "progress" || offset != transfer.acknowledged_bytes || transfer.is_finished) {
      last_progress_time_ = steady_clock::now();
    }
    progress_.acknowledged_bytes += offset - transfer.acknowledged_bytes;
    transfer.acknowledged_bytes = offset;
  }

  void print_text(const TrackedTransfer& transfer, const std::string& name, const Json& event) {
    const std::string file_name = event.at("name");
    std::string text;
    if (name == "transfer_completed") {
      text = fmt::format(
          "Sent {} ({}){}", file_name, format_size(event.at("size_bytes")),
          transfer.was_delivered ? " for an earlier 'send'; this one made no new copy" : "");
    } else if (name == "transfer_started" && event.at("offset_bytes") != 0 &&
               !transfer.was_delivered) {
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
    if (get_output_status().has_write_error()) {
      return {};  // The exit status is 1, so the repeated command must not send new copies.
    }
    const Result<Json> reply = session_.execute_request(
        {{"command", "confirm_sent_files"}}, OnSignal::kQueueEvent, /*timeout=*/std::nullopt);
    if (reply) {
      return {};
    }
    return make_error(ErrorCode::kClosed,
                      fmt::format("all files were delivered, but that may not be recorded: {}",
                                  reply.error().message));
  }

  void print_failures() const {
    for (const std::string& failure : failures_) {
      print_error("roamlink", failure);
    }
  }

  [[nodiscard]] Result<void> report_failures() const {
    if (failures_.size() == 1 && omission_count_ == 0 && failure_count_ == progress_.file_count) {
      return make_error(ErrorCode::kIo, failures_.front());
    }
    print_failures();
    return make_error(
        ErrorCode::kIo,
        fmt::format("{} of {} files were not sent; the same command sends only those",
                    failure_count_ + omission_count_, progress_.file_count + omission_count_));
  }

  DeviceSession& session_;
  const SendCommandOptions& options_;
  std::map<std::string, TrackedTransfer> transfers_;
  std::vector<std::string> failures_;
  std::size_t failure_count_ = 0;
  std::size_t omission_count_ = 0;  ///< Entries that were never submitted.
  std::string peer_failure_;        ///< The last reason for which `affects_all_transfers` is true.
  std::string stop_cause_;
  SendProgress progress_;
  ProgressBar bar_;
  TimePoint last_progress_time_ = steady_clock::now();
  bool is_waiting_for_peer_ = false;
};

Result<void> run_send(SendCommandOptions options) {
  const Result<SourceList> sources = list_source_files(options.paths);
  if (!sources) {
    return tl::unexpected(sources.error());
  }
  options.device.daemon.role = DaemonRole::kShared;
  return DeviceSession::open(options.device).and_then([&](const auto& session) {
    return SendOperation(*session, options).send_files(*sources);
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
