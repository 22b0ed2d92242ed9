#include "endpoint_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "common/output.h"
#include "common/termination_signal.h"
#include "daemon/daemon.h"
#include "platform/control/control_socket.h"
#include "platform/control/message_codec.h"
#include "platform/control/protocol.h"

namespace roamlink {
namespace {

constexpr std::chrono::milliseconds kPollInterval{20};

/// Waits for one `request_close`. Returns false if the parent has exited.
bool read_close_request(int channel) {
  char byte = 0;
  return TEMP_FAILURE_RETRY(read(channel, &byte, 1)) == 1;
}

void wait_until_unused(Daemon& daemon, int channel) {
  const TerminationSignal termination_signal;
  bool has_parent = read_close_request(channel);
  for (int attempt = 0; !daemon.stop_if_unused(); ++attempt) {
    if (attempt == std::chrono::seconds(1) / kPollInterval) {
      spdlog::info(
          "finished; waiting for other commands that use this process's Endpoint, or for "
          "a signal to end them");
    }
    if (wait_for_descriptor(has_parent ? channel : termination_signal.get_descriptor(),
                            kPollInterval)) {
      if (!has_parent || read_close_request(channel)) {
        return;
      }
      has_parent = false;
    }
  }
}

Result<void> serve_commands(const DaemonOptions& options, FileDescriptor lock,
                            FileDescriptor owner_socket, int channel) {
  try {
    return Daemon::start(options, std::move(lock), std::move(owner_socket))
        .map([&](const std::unique_ptr<Daemon>& daemon) {
          send_control_message(channel, {{"event", "ready"}});
          wait_until_unused(*daemon, channel);
          daemon->close();
          shutdown(channel, SHUT_RDWR);
        });
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kIo, exception.what());
  }
}

Result<Json> read_start_result(int channel) {
  for (MessageReader reader; reader.read_descriptor(channel);) {
    if (const std::optional<Json> message = reader.poll_message().value_or(std::nullopt)) {
      return parse_error_event(*message);
    }
  }
  return make_error(ErrorCode::kClosed, "the Endpoint's process stopped during its start");
}

}  // namespace

Result<std::unique_ptr<EndpointProcess>> EndpointProcess::start(const DaemonOptions& options,
                                                                FileDescriptor lock,
                                                                FileDescriptor owner_socket,
                                                                OnParentDeath on_parent_death) {
  auto [parent_channel, child_channel] = create_socket_pair();
  parent_channel.set_close_on_fork();
  const pid_t parent_id = getpid();
  const pid_t child_id = fork();
  if (child_id < 0) {
    return make_system_error("cannot start the Endpoint's process");
  }
  if (child_id == 0) {
    setsid();  // Ctrl-Z and Ctrl-C go to the terminal's whole process group.
    if (on_parent_death == OnParentDeath::kKill) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
    }
    if (getppid() != parent_id) {
      std::_Exit(EXIT_FAILURE);
    }
    const Result<void> result =
        serve_commands(options, std::move(lock), std::move(owner_socket), child_channel.get());
    if (!result) {
      send_control_message(child_channel.get(), make_error_event(result.error()));
    }
    std::_Exit(result ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  child_channel = {};
  std::unique_ptr<EndpointProcess> process(
      new EndpointProcess(child_id, std::move(parent_channel)));
  return read_start_result(process->channel_.get()).map([&](const Json& /*event*/) {
    return std::move(process);
  });
}

EndpointProcess::~EndpointProcess() {
  channel_ = {};
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(process_id_, &status, 0));
  // The command itself reports an earlier failure.
  if (is_closing_ && status != 0) {
    print_error("roamlink", "the Endpoint's process stopped before it had closed its files");
    std::_Exit(EXIT_FAILURE);
  }
}

void EndpointProcess::request_close() {
  is_closing_ |= send(channel_.get(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT) == 1;
}

bool EndpointProcess::wait_for_close(std::chrono::milliseconds timeout) const {
  return wait_for_descriptor(channel_.get(), timeout);
}

}  // namespace roamlink
