#include "platform/driver/state_lock.h"

#include <fmt/format.h>
#include <sys/file.h>

#include "platform/fleet/file_io.h"

namespace roamlink {
namespace {

constexpr std::string_view kLockFileName = "endpoint.lock";

}  // namespace

Result<FileDescriptor> acquire_endpoint_lock(const std::filesystem::path& state_directory) {
  Result<FileDescriptor> lock = lock_file(state_directory / kLockFileName, LockMode::kFailIfLocked);
  if (lock || lock.error().code != ErrorCode::kUnavailable) return lock;
  return make_error(ErrorCode::kAlreadyExists,
                    fmt::format("another Endpoint is running on the state directory {:?}; stop "
                                "it or use the state directory of another device",
                                state_directory.string()));
}

ProcessLock::ProcessLock(FileDescriptor lock) : lock_(std::move(lock)) {
  lock_.set_close_on_fork();
}

ProcessLock::~ProcessLock() {
  // A child that has not yet run its fork handler or exec() still has a copy of the descriptor.
  flock(lock_.get(), LOCK_UN);
}

}  // namespace roamlink
