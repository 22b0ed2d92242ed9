#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "common/termination_signal.h"
#include "daemon/daemon.h"
#include "device_options.h"
#include "endpoint_process.h"
#include "platform/control/message_codec.h"

namespace roamlink {

/// Far above the time that a running Endpoint needs to answer any request.
inline constexpr std::chrono::seconds kReplyTimeout{30};

/// Returns the name of `event`.
[[nodiscard]] inline std::string get_event_name(const Json& event) { return event.at("event"); }

/// Prints `event` as JSON or its "message" as text. Without `is_json`, a warning goes to stderr.
void print_event(bool is_json, const Json& event);

/// What a termination signal does to a request that waits for its reply.
enum class OnSignal : std::uint8_t { kFail, kQueueEvent };

/// A command's connection to the device's Endpoint, which runs in another process or in this one.
/// At most one may exist, and it must be opened before any thread starts.
class DeviceSession {
 public:
  /// Uses the Endpoint that is up, unless the role is `kResident`, or else starts one: with
  /// `kShared` in a child process, to which `on_parent_death` applies.
  [[nodiscard]] static Result<std::unique_ptr<DeviceSession>> open(
      const DeviceOptions& options, OnParentDeath on_parent_death = OnParentDeath::kKill);
  /// If other commands still use an Endpoint that this one started, waits for them or for a signal.
  ~DeviceSession();

  /// A failure shows in the next `receive_event`.
  void send_request(Json request);
  /// Returns the Endpoint's next event, {"event":"timeout"} after `timeout`, or
  /// {"event":"interrupted"}, once, for a termination signal. An "error" event becomes an error.
  [[nodiscard]] Result<Json> receive_event(std::optional<Duration> timeout = std::nullopt);
  /// Returns true if `receive_event` has an event that arrived before the last reply.
  [[nodiscard]] bool has_queued_event() const { return !queued_events_.empty(); }
  /// Sends `request` and returns the value of its "reply" event. Other events stay queued.
  [[nodiscard]] Result<Json> execute_request(Json request, OnSignal on_signal = OnSignal::kFail,
                                             std::optional<Duration> timeout = kReplyTimeout);

  /// Opens a session for one request.
  [[nodiscard]] static Result<Json> execute_single_request(const DeviceOptions& options,
                                                           Json request);

  [[nodiscard]] bool owns_endpoint() const { return daemon_ || process_; }
  [[nodiscard]] const std::filesystem::path& get_state_directory() const {
    return state_directory_;
  }

 private:
  DeviceSession() = default;
  Result<void> connect(const DeviceOptions& options, OnParentDeath on_parent_death);
  Result<void> start_endpoint(const DaemonOptions& options, FileDescriptor lock,
                              OnParentDeath on_parent_death);
  Result<Json> read_event(std::optional<Duration> timeout);
  /// Ends this command's calls, waits for the other commands and closes the Endpoint. Thread-safe.
  void close_session();
  void handle_first_signal();

  TerminationSignal termination_signal_;
  Notification has_signal_;
  std::atomic<bool> is_interrupted_ = false;   ///< The first signal was taken to end this command.
  std::atomic<bool> is_exit_overdue_ = false;  ///< `exit_thread_` closes the session.
  std::mutex close_mutex_;
  bool is_daemon_closed_ = false;
  std::unique_ptr<Daemon> daemon_;
  std::unique_ptr<EndpointProcess> process_;
  std::filesystem::path state_directory_;
  FileDescriptor socket_;
  MessageReader reader_;
  std::deque<Json> queued_events_;
  Notification is_closed_;
  std::jthread exit_thread_;
};

}  // namespace roamlink
