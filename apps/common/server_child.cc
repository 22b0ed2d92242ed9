#include "common/server_child.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>
#include <thread>

#include "base/time_util.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

constexpr Duration kStopTimeout = 5s;
constexpr Duration kStopPollInterval = 5ms;

}  // namespace

ServerChild::ServerChild(const std::filesystem::path& state_directory,
                         const std::vector<std::string>& extra_arguments) {
  const std::filesystem::path program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("roamlink-server");
  std::array<int, 2> pipe_ends{};
  if (access(program.c_str(), X_OK) != 0 || pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot run " + program.string());
  }
  output_ = FileDescriptor(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  std::vector<const char*> arguments = {program.c_str(), "--state-dir", state_directory.c_str()};
  for (const std::string& argument : extra_arguments) arguments.push_back(argument.c_str());
  arguments.push_back(nullptr);
  const pid_t parent_id = getpid();
  process_id_ = fork();
  if (process_id_ < 0) throw std::system_error(errno, std::generic_category(), "cannot fork");
  if (process_id_ > 0) return;

  // The inherited signal mask keeps a SIGTERM pending until the server reads it.
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() == parent_id && dup2(write_end.get(), STDOUT_FILENO) >= 0) {
    execv(program.c_str(), const_cast<char* const*>(arguments.data()));
  }
  _exit(EXIT_FAILURE);
}

ServerChild::~ServerChild() {
  request_stop();
  const TimePoint deadline = read_clock() + kStopTimeout;
  while (!poll_exit()) {
    if (read_clock() > deadline) kill(process_id_, SIGKILL);
    std::this_thread::sleep_for(kStopPollInterval);
  }
}

bool ServerChild::is_ready() const {
  pollfd request{.fd = output_.get(), .events = POLLIN};
  return poll(&request, 1, 0) > 0 && (request.revents & POLLIN) != 0;
}

const std::optional<std::string>& ServerChild::poll_exit() {
  int status = 0;
  if (!exit_description_ && waitpid(process_id_, &status, WNOHANG) != 0) {
    exit_description_ = WIFSIGNALED(status) ? fmt::format("signal {}", WTERMSIG(status))
                                            : fmt::format("exit status {}", WEXITSTATUS(status));
  }
  return exit_description_;
}

void ServerChild::request_stop() const {
  if (exit_description_) return;
  kill(process_id_, SIGTERM);
  kill(process_id_, SIGCONT);
}

}  // namespace roamlink
