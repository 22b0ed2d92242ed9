#pragma once

#include <sys/types.h>

#include "device_options.h"

namespace roamlink {

/// Runs a shared Endpoint in a child process, so that pausing this process pauses no call of
/// another command. Construct it before any thread starts.
class EndpointProcess {
 public:
  /// Starts nothing if an Endpoint is running or cannot start; DeviceSession::open then tells
  /// which.
  explicit EndpointProcess(DeviceOptions options);
  /// Waits for the other commands that use the Endpoint, or for a signal.
  ~EndpointProcess();
  EndpointProcess(const EndpointProcess&) = delete;
  EndpointProcess& operator=(const EndpointProcess&) = delete;

  [[nodiscard]] bool is_running() const { return process_id_ > 0; }

 private:
  pid_t process_id_ = -1;
};

}  // namespace roamlink
