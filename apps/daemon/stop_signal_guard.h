#pragma once

#include <csignal>
#include <memory>

namespace roamlink {

/// Makes the process ignore Ctrl-Z for its lifetime.
class StopSignalGuard {
 public:
  StopSignalGuard() : previous_handler_(std::signal(SIGTSTP, SIG_IGN)) {}
  ~StopSignalGuard() { (void)std::signal(SIGTSTP, previous_handler_); }
  StopSignalGuard(const StopSignalGuard&) = delete;
  StopSignalGuard& operator=(const StopSignalGuard&) = delete;

  /// Returns the guard that all callers share. Call it on one thread only.
  [[nodiscard]] static std::shared_ptr<StopSignalGuard> acquire_guard() {
    static std::weak_ptr<StopSignalGuard> current;
    std::shared_ptr<StopSignalGuard> guard = current.lock();
    current = guard = guard ? guard : std::make_shared<StopSignalGuard>();
    return guard;
  }

 private:
  void (*previous_handler_)(int);
};

}  // namespace roamlink
