#include "daemon/daemon.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>

#include "base/overloaded.h"
#include "platform/control/control_socket.h"
#include "platform/driver/endpoint_driver.h"
#include "platform/io/clock.h"
#include "platform/state/file_io.h"
#include "platform/transfer_storage/posix_file_system.h"

namespace roamlink {
namespace {

/// Lets the loop read the bridges between batches of a long event queue.
constexpr int kMaxEventsPerWakeup = 64;
constexpr std::chrono::milliseconds kAcceptRetryInterval{200};

/// Creates `directory` if it is set, and checks that it is writable.
Result<void> prepare_output_directory(const std::string& directory, std::string_view option_name) {
  if (directory.empty()) {
    return {};
  }
  return create_private_directories(directory).and_then([&]() -> Result<void> {
    if (access((directory + "/").c_str(), W_OK) != 0) {
      return make_file_error(fmt::format("write to {}", option_name), directory);
    }
    return {};
  });
}

bool is_receive_mount_missing(Endpoint& endpoint) {
  PosixFileSystem file_system;
  return EndpointDriver::get_driver(endpoint)
      .get_core()
      .read_core([&](EndpointCore& core, TimePoint /*now*/) -> Result<bool> {
        return core.get_transfers().is_receive_mount_missing(file_system);
      })
      .value_or(false);
}

/// Creates an empty file if `path` is set, so that an unwritable path is reported at once.
Result<void> prepare_trace_file(const std::string& path) {
  return path.empty() ? Result<void>() : write_file_atomically(path, {});
}

Result<Endpoint> open_endpoint(const DaemonOptions& options) {
  EndpointOptions endpoint_options = options.endpoint;
  endpoint_options.transfer.resumes_stored_transfers = options.role == DaemonRole::kResident;
  endpoint_options.transfer.is_temporary = options.role != DaemonRole::kResident;
  // The short commands also run on the state directory of an application.
  endpoint_options.transfer.uses_queue_file = options.role != DaemonRole::kPrivate;
  endpoint_options.keeps_existing_record |= options.role == DaemonRole::kPrivate;
  endpoint_options.keeps_invitations = options.role != DaemonRole::kResident;
  endpoint_options.is_allowed_member = std::bind_front(is_allowed_caller, options);
  endpoint_options.serves_inspection = false;  // The Daemon serves the control socket itself.
  Result<Endpoint> endpoint = Endpoint::open(endpoint_options);
  for (const auto& [peer, address] : options.peer_addresses) {
    if (endpoint) {
      endpoint =
          endpoint->add_peer_candidate(peer, address).map([&] { return std::move(*endpoint); });
    }
  }
  return endpoint;
}

/// Returns an invalid descriptor if no other command can use the Endpoint.
FileDescriptor open_listener(const DaemonOptions& options) {
  if (options.role == DaemonRole::kPrivate) {
    return {};
  }
  Result<FileDescriptor> listener = listen_on_control_socket(options.endpoint.state_directory);
  if (!listener) {
    // A device with a full disk must still make calls and send its files.
    spdlog::warn("{}; other commands cannot use this Endpoint",
                 escape_text(listener.error().message));
    return {};
  }
  return std::move(*listener);
}

}  // namespace

Result<FileDescriptor> lock_state_directory(const std::filesystem::path& directory) {
  return lock_file(directory / "control.lock", LockMode::kFailIfLocked);
}

Result<std::unique_ptr<Daemon>> Daemon::start(const DaemonOptions& options, FileDescriptor lock,
                                              FileDescriptor owner_socket) {
  raise_descriptor_limit();  // Each attached `call` needs two or three.
  const Result<void> receive_directory =
      prepare_output_directory(options.endpoint.transfer.receive_directory, "--receive-dir");
  Result<AnswerMedia> media = prepare_output_directory(options.record_directory, "--record-dir")
                                  .and_then([&] { return prepare_trace_file(options.trace_path); })
                                  .and_then([&] { return prepare_answer_media(options); });
  if (!media) {
    return tl::unexpected(media.error());
  }
  Result<Endpoint> endpoint = open_endpoint(options);
  // Only the Endpoint knows whether the directory waits for a mount.
  if (!receive_directory && !(endpoint && is_receive_mount_missing(*endpoint))) {
    return tl::unexpected(receive_directory.error());
  }
  if (!endpoint) {
    return tl::unexpected(endpoint.error());
  }
  return std::unique_ptr<Daemon>(new Daemon(options, std::move(lock), std::move(*endpoint),
                                            open_listener(options), std::move(owner_socket),
                                            std::move(*media)));
}

Daemon::Daemon(DaemonOptions options, FileDescriptor lock, Endpoint endpoint,
               FileDescriptor listener, FileDescriptor owner_socket, AnswerMedia answer_media)
    : options_(std::move(options)),
      lock_(std::move(lock)),
      endpoint_(std::move(endpoint)),
      trace_writer_(options_.trace_path.empty()
                        ? nullptr
                        : std::make_unique<TraceWriter>(endpoint_, options_.trace_path)),
      calls_(context_, options_, std::move(answer_media),
             std::bind_front(&Daemon::emit_device_event, this)),
      listener_(std::move(listener)),
      event_watcher_(loop_, endpoint_.get_event_descriptor(), [this] { handle_events(); }) {
  if (options_.role == DaemonRole::kResident) {
    EndpointDriver::get_driver(endpoint_).get_core().update_core(
        [](EndpointCore& core, TimePoint /*now*/) {
          core.get_transfers().require_failure_confirmation();
        });
  }
  if (owner_socket.is_valid()) {
    owner_ = add_client(std::move(owner_socket));
  }
  watch_listener();
  emit_device_event({{"event", "ready"},
                     {"name", endpoint_.get_name()},
                     {"message", fmt::format("Device {} is up", endpoint_.get_name())}});
  if (options_.uses_time_reference) {
    time_reference_.emplace(loop_, endpoint_, options_.max_clock_error);
  }
  worker_thread_.emplace(worker_, "roamlink-worker");
  loop_thread_.emplace(loop_, "roamlink-media");
}

Daemon::~Daemon() { close(); }

void Daemon::close() {
  loop_thread_.reset();
  worker_thread_.reset();
  stop_listening();
  calls_.disconnect_groups();
  clients_.clear();
  endpoint_.close();
}

bool Daemon::stop_if_unused() {
  std::promise<bool> is_unused;
  loop_.post([&] {
    if (!has_active_client()) {
      stop_listening();
      if (has_active_client()) {  // A command has connected meanwhile, so the Endpoint stays.
        listener_ = open_listener(options_);
        watch_listener();
      }
    }
    is_unused.set_value(!has_active_client());
  });
  return is_unused.get_future().get();
}

std::shared_ptr<ClientHandler> Daemon::add_client(FileDescriptor socket) {
  const int key = socket.get();
  return clients_[key] = std::make_shared<ClientHandler>(context_, calls_, std::move(socket),
                                                         [this, key] { remove_client(key); });
}

void Daemon::remove_client(int key) {
  const auto entry = clients_.extract(key);
  // Only `up` prints the events of transfers that no command follows.
  if (entry && options_.role != DaemonRole::kResident) {
    entry.mapped()->get_sends().defer_failures(
        std::bind_front(&Daemon::is_transfer_followed, this));
  }
}

bool Daemon::is_transfer_followed(TransferId id) const {
  return std::ranges::any_of(
      clients_, [id](const auto& entry) { return entry.second->follows_transfer(id); });
}

void Daemon::watch_listener() {
  if (listener_.is_valid()) {
    listener_watcher_.emplace(loop_, listener_.get(), [this] { accept_clients(); });
  }
}

void Daemon::accept_clients() {
  while (true) {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_valid()) {
      if (errno == EMFILE || errno == ENFILE) {
        listener_watcher_.reset();
        accept_retry_timer_.set_deadline(read_clock() + kAcceptRetryInterval);
      }
      return;
    }
    add_client(std::move(socket));
  }
}

void Daemon::stop_listening() {
  if (listener_.is_valid()) {
    remove_control_socket(options_.endpoint.state_directory);
    accept_clients();  // Those that connected before the removal.
    listener_watcher_.reset();
    listener_ = {};
  }
}

bool Daemon::has_active_client() const {
  return std::ranges::any_of(clients_,
                             [](const auto& entry) { return !entry.second->is_watching(); });
}

bool Daemon::handle_events() {
  const Overloaded handle_event{
      [this](const RegisteredEvent& event) {
        emit_device_event({{"event", "registered"},
                           {"version", event.version},
                           {"message", "The pool has this device's current addresses"}});
      },
      [this](const TransferEvent& event) { handle_transfer_event(event); },
      [](const auto& /*call_event*/) {}};
  for (int index = 0; index < kMaxEventsPerWakeup; ++index) {
    const std::optional<Event> event = endpoint_.poll_event();
    if (!event) {
      return false;
    }
    calls_.handle_event(*event);
    std::visit(handle_event, *event);
  }
  return true;
}

void Daemon::handle_transfer_event(const TransferEvent& event) {
  const std::optional<Json> description = transfer_describer_.describe_event(event);
  if (!description) {
    return;
  }
  const TransferId id = std::visit([](const auto& specific) { return specific.transfer; }, event);
  for (const auto& [key, client] : clients_) {
    client->handle_transfer_event(id, event, *description);
  }
  // Such a failure preceded `remove_client`, or its transfer is not stored.
  if (const auto* failure = std::get_if<TransferFailedEvent>(&event);
      failure != nullptr && failure->direction == TransferDirection::kOutgoing &&
      options_.role != DaemonRole::kResident && !is_transfer_followed(id)) {
    spdlog::warn("{}", failure->message);
  }
  if (description->contains("message")) {
    emit_device_event(*description);
    if (context_.trace != nullptr) {
      context_.trace->record_event(description->at("message"), read_clock());
    }
  }
}

void Daemon::emit_device_event(const Json& event) {
  if (const auto owner = owner_.lock(); owner && options_.role == DaemonRole::kResident) {
    owner->send_event(event);
  }
}

}  // namespace roamlink
