#pragma once

#include <sys/types.h>

#include <chrono>
#include <memory>

#include "daemon/daemon_options.h"
#include "platform/io/file_descriptor.h"

namespace roamlink {

/// What an EndpointProcess does when the command that started it is killed.
enum class OnParentDeath : std::uint8_t { kKill, kCloseWhenUnused };

/// Runs a shared Daemon in a child process, so that pausing this process pauses no other command.
/// The child leaves termination signals to this process.
class EndpointProcess {
 public:
  /// Takes the arguments of `Daemon::start`, and returns its error. Precondition: this process has
  /// one thread.
  [[nodiscard]] static Result<std::unique_ptr<EndpointProcess>> start(
      const DaemonOptions& options, FileDescriptor lock, FileDescriptor owner_socket,
      OnParentDeath on_parent_death);
  /// Waits for the child, which completes its recordings. Exits with 1 if the child fails to.
  ~EndpointProcess();
  EndpointProcess(const EndpointProcess&) = delete;
  EndpointProcess& operator=(const EndpointProcess&) = delete;

  /// The first request closes the Endpoint once no command uses it, and the second at once.
  void request_close();
  /// Returns true if the Endpoint is closed or closes within `timeout`.
  [[nodiscard]] bool wait_for_close(std::chrono::milliseconds timeout) const;

 private:
  EndpointProcess(pid_t process_id, FileDescriptor channel)
      : process_id_(process_id), channel_(std::move(channel)) {}

  pid_t process_id_;
  /// Carries one byte per `request_close`. The child sends the result of `Daemon::start`, and shuts
  /// the socket down when the Endpoint is closed.
  FileDescriptor channel_;
  bool is_closing_ = false;
};

}  // namespace roamlink
