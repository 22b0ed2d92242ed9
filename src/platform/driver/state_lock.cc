#include "platform/driver/state_lock.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "platform/state/file_io.h"

namespace roamlink {
namespace {

constexpr std::string_view kLockFileName = "endpoint.lock";
// The Endpoint's process of a killed `roamlink call` holds the lock briefly after that command's
// exit.
constexpr std::chrono::seconds kLockTimeout{1};
constexpr std::chrono::milliseconds kRetryInterval{10};

}  // namespace

Result<FileDescriptor> acquire_endpoint_lock(const std::filesystem::path& state_directory) {
  const auto try_lock = [&] {
    return lock_file(state_directory / kLockFileName, LockMode::kFailIfLocked);
  };
  Result<FileDescriptor> lock = try_lock();
  for (auto retry_count = kLockTimeout / kRetryInterval;
       retry_count > 0 && !lock && lock.error().code == ErrorCode::kUnavailable; --retry_count) {
    std::this_thread::sleep_for(kRetryInterval);
    lock = try_lock();
  }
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
