#pragma once

#include <chrono>

namespace roamlink {

/// Receives SIGINT, SIGTERM and SIGHUP synchronously. Construct it before any thread starts: it
/// blocks those signals for the rest of the process's life. A child process inherits the signal
/// mask and must reset it.
class TerminationSignal {
 public:
  /// Throws `std::system_error` if no descriptor is available.
  TerminationSignal();
  ~TerminationSignal();
  TerminationSignal(const TerminationSignal&) = delete;
  TerminationSignal& operator=(const TerminationSignal&) = delete;

  /// Returns a descriptor that becomes readable when a signal arrives, and stays readable.
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  /// Returns true if a signal has arrived or arrives within `timeout`.
  [[nodiscard]] bool wait_for(std::chrono::milliseconds timeout) const;
  void wait() const;
  /// Waits for a signal and removes it, so that the descriptor reports only the next one.
  void consume_signal() const;

 private:
  int descriptor_;
};

}  // namespace roamlink
