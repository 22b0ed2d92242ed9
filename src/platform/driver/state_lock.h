#pragma once

#include <filesystem>

#include "platform/io/file_descriptor.h"

namespace roamlink {

/// Fails with kAlreadyExists if another Endpoint has locked `state_directory`.
[[nodiscard]] Result<FileDescriptor> acquire_endpoint_lock(
    const std::filesystem::path& state_directory);

/// Owns an flock(2) for this process alone: a child of fork() closes its copy at once.
class ProcessLock {
 public:
  explicit ProcessLock(FileDescriptor lock);
  ProcessLock(const ProcessLock&) = delete;
  ProcessLock& operator=(const ProcessLock&) = delete;
  ~ProcessLock();

 private:
  FileDescriptor lock_;
};

}  // namespace roamlink
