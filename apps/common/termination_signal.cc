#include "common/termination_signal.h"

#include <poll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <system_error>
#include <tuple>

namespace roamlink {
namespace {

int open_signal_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(signal_number, nullptr, &action);
    // A blocked signal is queued even if it is ignored, which would defeat nohup.
    if (signal_number != SIGHUP || action.sa_handler != SIG_IGN) {
      sigaddset(&signals, signal_number);
    }
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const int descriptor = signalfd(-1, &signals, SFD_CLOEXEC);
  if (descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "signalfd");
  }
  return descriptor;
}

}  // namespace

TerminationSignal::TerminationSignal() : descriptor_(open_signal_descriptor()) {}

TerminationSignal::~TerminationSignal() { close(descriptor_); }

bool TerminationSignal::wait_for(std::chrono::milliseconds timeout) const {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  return poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

void TerminationSignal::consume_signal() const {
  signalfd_siginfo info{};
  std::ignore = read(descriptor_, &info, sizeof(info));
}

void TerminationSignal::wait() const {
  while (!wait_for(std::chrono::hours(1))) {
  }
}

}  // namespace roamlink
