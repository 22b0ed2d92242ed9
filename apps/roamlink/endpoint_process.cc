#include "endpoint_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "device_session.h"
#include "platform/control/control_socket.h"

namespace roamlink {
namespace {

constexpr std::chrono::milliseconds kPollInterval{10};

/// Writes one byte to `ready_descriptor` once it serves, and serves until a signal.
void serve_commands(const DeviceOptions& options, int ready_descriptor) noexcept {
  const auto session = DeviceSession::open(options);
  if (session && (*session)->owns_endpoint() &&
      connect_to_control_socket((*session)->get_state_directory()) &&
      write(ready_descriptor, "", 1) == 1) {
    std::ignore = (*session)->receive_event();
  }
}

}  // namespace

EndpointProcess::EndpointProcess(DeviceOptions options) {
  options.daemon.role = DaemonRole::kShared;
  options.has_endpoint_options = false;  // The parent warns if they are ignored.
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return;
  }
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const pid_t parent_id = getpid();
  const pid_t child_id = fork();
  if (child_id == 0) {
    setsid();  // Ctrl-Z and Ctrl-C go to the terminal's whole process group.
    dup2(STDERR_FILENO, STDOUT_FILENO);
    if (prctl(PR_SET_PDEATHSIG, SIGTERM) == 0 && getppid() == parent_id) {
      serve_commands(options, write_end.get());
    }
    std::_Exit(EXIT_SUCCESS);
  }
  write_end = {};
  if (char byte = 0; TEMP_FAILURE_RETRY(read(read_end.get(), &byte, 1)) == 1) {
    process_id_ = child_id;
  } else if (child_id > 0) {
    waitpid(child_id, nullptr, 0);
  }
}

EndpointProcess::~EndpointProcess() {
  if (!is_running()) {
    return;
  }
  const TerminationSignal termination_signal;
  kill(process_id_, SIGTERM);
  while (waitpid(process_id_, nullptr, WNOHANG) == 0) {
    if (termination_signal.wait_for(kPollInterval)) {
      termination_signal.consume_signal();
      kill(process_id_, SIGTERM);
    }
  }
}

}  // namespace roamlink
