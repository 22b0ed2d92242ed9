#include "device_session.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <cstdlib>

#include "platform/control/control_socket.h"
#include "platform/control/protocol.h"
#include "platform/state/state_directory.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

/// Covers a `lookup` or a `doctor` that holds the state directory without serving other commands.
constexpr std::chrono::seconds kLockTimeout{30};
constexpr milliseconds kRetryInterval{20};
/// Covers closing the calls and finishing their recordings.
constexpr std::chrono::seconds kExitTimeout{5};
/// Covers finishing the recordings once the Endpoint is closed.
constexpr std::chrono::seconds kExitMargin{3};

/// Covers the exit of a killed process. An Endpoint that is silent for longer is paused or busy.
constexpr std::chrono::seconds kProbeTimeout{1};

/// Like `connect_to_control_socket`, but also fails with `kUnavailable` if the Endpoint's process
/// is exiting. That of a killed command keeps its socket for a moment after the command's exit.
Result<FileDescriptor> connect_to_running_endpoint(const std::filesystem::path& directory) {
  return connect_to_control_socket(directory).and_then([&](const FileDescriptor& probe)
                                                           -> Result<FileDescriptor> {
    send_control_message(probe.get(), {{"command", "ping"}, {"version", kControlProtocolVersion}});
    if (wait_for_descriptor(probe.get(), kProbeTimeout) &&
        !MessageReader().read_descriptor(probe.get())) {
      return make_error(ErrorCode::kUnavailable, "the Endpoint's process is exiting");
    }
    return connect_to_control_socket(directory);
  });
}

tl::unexpected<Error> make_interruption_error() {
  return make_error(ErrorCode::kClosed, "interrupted by a signal");
}

}  // namespace

void print_event(bool is_json, const Json& event) {
  const std::string message = event.value("message", "");
  const std::string name = get_event_name(event);
  if (!is_json && (name == "target_bitrate" || name == "reception_report")) {
    return;  // These repeat throughout a call on a busy link.
  }
  if (!is_json && name == "warning") {
    spdlog::warn("{}", escape_text(message));
  } else {
    print_record(is_json, event, message);
  }
}

Result<std::unique_ptr<DeviceSession>> DeviceSession::open(const DeviceOptions& options,
                                                           OnParentDeath on_parent_death) {
  std::unique_ptr<DeviceSession> session(new DeviceSession());
  return session->connect(options, on_parent_death).map([&] {
    // `connect` may fork, so no thread starts before it.
    session->exit_thread_ = std::jthread(&DeviceSession::handle_first_signal, session.get());
    return std::move(session);
  });
}

DeviceSession::~DeviceSession() {
  close_session();
  {
    std::unique_lock lock(close_mutex_);
    const std::unique_ptr<Daemon> daemon = std::move(daemon_);
    const std::unique_ptr<EndpointProcess> process = std::move(process_);
    lock.unlock();  // Their destructors may wait for an audio device.
  }
  is_closed_.set();
}

void DeviceSession::close_session() {
  const std::scoped_lock lock(close_mutex_);
  shutdown(socket_.get(), SHUT_RDWR);
  if (!owns_endpoint() || std::exchange(is_daemon_closed_, true)) {
    return;
  }
  if (daemon_) {
    daemon_->close();
    return;
  }
  // The signal that ended the command leaves the other commands running; a further one does not.
  const auto is_stop_requested = [this] {
    return wait_for_descriptor(has_signal_.get_descriptor(), {}) &&
           (!is_interrupted_ || termination_signal_.wait_for({}));
  };
  process_->request_close();
  while (!process_->wait_for_close(kRetryInterval)) {
    if (is_stop_requested()) {
      process_->request_close();
    }
  }
}

// Ends the process after a signal even if the main thread is blocked on stdout or on an audio
// device.
void DeviceSession::handle_first_signal() {
  std::array<pollfd, 2> requests{{{.fd = is_closed_.get_descriptor(), .events = POLLIN},
                                  {.fd = termination_signal_.get_descriptor(), .events = POLLIN}}};
  while (poll(requests.data(), requests.size(), -1) <= 0) {
  }
  if (requests[0].revents != 0) {
    return;
  }
  termination_signal_.consume_signal();
  has_signal_.set();
  if (wait_for_descriptor(is_closed_.get_descriptor(), kExitTimeout)) {
    return;
  }
  is_interrupted_ = true;
  is_exit_overdue_ = true;
  close_session();
  if (!wait_for_descriptor(is_closed_.get_descriptor(), kExitMargin)) {
    std::_Exit(EXIT_FAILURE);
  }
}

Result<void> DeviceSession::start_endpoint(const DaemonOptions& options, FileDescriptor lock,
                                           OnParentDeath on_parent_death) {
  FileDescriptor owner_socket;
  std::tie(socket_, owner_socket) = create_socket_pair();
  if (options.role != DaemonRole::kShared) {
    return Daemon::start(options, std::move(lock), std::move(owner_socket))
        .map([this](auto daemon) { daemon_ = std::move(daemon); });
  }
  socket_.set_close_on_fork();
  return EndpointProcess::start(options, std::move(lock), std::move(owner_socket), on_parent_death)
      .map([this](auto process) { process_ = std::move(process); });
}

Result<void> DeviceSession::connect(const DeviceOptions& options, OnParentDeath on_parent_death) {
  const Result<DaemonOptions> daemon_options = resolve_daemon_options(options);
  if (!daemon_options) {
    return tl::unexpected(daemon_options.error());
  }
  const std::filesystem::path& directory = state_directory_ =
      daemon_options->endpoint.state_directory;
  // Leaves a directory that is no state directory unchanged.
  if (const Result<DeviceIdentity> identity = load_device_identity(directory); !identity) {
    return make_error(ErrorCode::kIo, identity.error().message);
  }
  const TimePoint deadline = steady_clock::now() + kLockTimeout;
  while (true) {
    Result<FileDescriptor> socket = connect_to_running_endpoint(directory);
    if (socket && daemon_options->role == DaemonRole::kResident) {
      return make_error(ErrorCode::kAlreadyExists,
                        fmt::format("an Endpoint is already running on state directory '{}'; stop "
                                    "it first, or use another --state-dir",
                                    directory.string()));
    }
    if (socket) {
      if (options.has_endpoint_options) {
        spdlog::warn("ignoring the Endpoint options, because an Endpoint is already running");
      }
      socket_ = std::move(*socket);
      return {};
    }
    Result<FileDescriptor> lock = lock_state_directory(directory);
    if (lock) {
      return start_endpoint(*daemon_options, std::move(*lock), on_parent_death);
    }
    // With the lock free, a socket that refuses this user would have been a stale one.
    if (socket.error().code != ErrorCode::kUnavailable) {
      return tl::unexpected(socket.error());
    }
    if (lock.error().code != ErrorCode::kUnavailable || steady_clock::now() > deadline) {
      return tl::unexpected(lock.error());
    }
    if (termination_signal_.wait_for(kRetryInterval)) {
      return make_interruption_error();
    }
  }
}

void DeviceSession::send_request(Json request) {
  request["version"] = kControlProtocolVersion;
  Bytes bytes;
  append_control_message(request, bytes);
  for (ByteView unsent = bytes; !unsent.empty();) {
    const ssize_t size = send(socket_.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (size < 0) {
      return;
    }
    unsent = unsent.subspan(static_cast<std::size_t>(size));
  }
}

Result<Json> DeviceSession::receive_event(std::optional<Duration> timeout) {
  if (queued_events_.empty()) {
    return read_event(timeout);
  }
  Result<Json> event(tl::in_place, std::move(queued_events_.front()));
  queued_events_.pop_front();
  return event;
}

Result<Json> DeviceSession::execute_request(Json request, OnSignal on_signal,
                                            std::optional<Duration> timeout) {
  send_request(std::move(request));
  while (true) {
    Result<Json> event = read_event(timeout);
    if (!event) {
      return event;
    }
    const std::string name = get_event_name(*event);
    if (name == "reply") {
      return Result<Json>(tl::in_place, std::move(event->at("value")));
    }
    if (name == "interrupted" && on_signal == OnSignal::kFail) {
      return make_interruption_error();
    }
    if (name == "timeout") {
      return make_error(
          ErrorCode::kUnavailable,
          fmt::format(
              "the Endpoint did not answer within {} s; check whether its "
              "process is paused",
              std::chrono::ceil<std::chrono::seconds>(timeout.value_or(Duration())).count()));
    }
    queued_events_.push_back(std::move(*event));
  }
}

Result<Json> DeviceSession::execute_single_request(const DeviceOptions& options, Json request) {
  return open(options).and_then([&](const std::unique_ptr<DeviceSession>& session) {
    return session->execute_request(std::move(request));
  });
}

Result<Json> DeviceSession::read_event(std::optional<Duration> timeout) {
  const TimePoint start_time = steady_clock::now();
  while (true) {
    const Result<std::optional<Json>> message = reader_.poll_message();
    if (!message) {
      return tl::unexpected(message.error());
    }
    if (message->has_value()) {
      return parse_error_event(**message);
    }
    std::array<pollfd, 2> requests{
        {{.fd = socket_.get(), .events = POLLIN},
         {.fd = is_interrupted_ ? -1 : has_signal_.get_descriptor(), .events = POLLIN}}};
    const Duration elapsed = steady_clock::now() - start_time;
    const auto timeout_ms =
        timeout ? std::chrono::ceil<milliseconds>(std::max(*timeout - elapsed, {})).count() : -1;
    if (poll(requests.data(), requests.size(), static_cast<int>(timeout_ms)) == 0) {
      return Json{{"event", "timeout"}};
    }
    if (requests[1].revents != 0) {
      is_interrupted_ = true;
      return Json{{"event", "interrupted"}};
    }
    if (requests[0].revents != 0 && !reader_.read_descriptor(socket_.get())) {
      if (is_exit_overdue_) {
        return make_interruption_error();
      }
      return make_error(ErrorCode::kClosed,
                        "the Endpoint's process stopped; run the command again to continue");
    }
  }
}

}  // namespace roamlink
