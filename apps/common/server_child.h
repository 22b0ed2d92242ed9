#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "platform/io/file_descriptor.h"
#include "roamlink/types.h"

namespace roamlink {

/// A roamlink-server process that shares this process's stderr and never outlives it.
class ServerChild {
 public:
  /// Starts the roamlink-server that is in the directory of this program. The calling thread must
  /// outlive the child. Throws std::system_error if no process can be created.
  explicit ServerChild(const std::filesystem::path& state_directory,
                       const std::vector<std::string>& extra_arguments = {});
  ServerChild(const ServerChild&) = delete;
  ServerChild& operator=(const ServerChild&) = delete;
  /// Stops the process and waits for it. One that ignores SIGTERM for 5 s is killed.
  ~ServerChild();

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }
  /// Returns whether the server has printed its ready line.
  [[nodiscard]] bool is_ready() const;
  /// Returns how the process ended, such as "exit status 1", if it has.
  const std::optional<std::string>& poll_exit();
  /// Sends SIGTERM without waiting.
  void request_stop() const;

 private:
  pid_t process_id_ = 0;
  FileDescriptor output_;
  std::optional<std::string> exit_description_;
};

}  // namespace roamlink
