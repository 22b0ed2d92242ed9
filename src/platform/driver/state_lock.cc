#include "platform/driver/state_lock.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/file.h>

#include <mutex>
#include <set>

#include "platform/fleet/file_io.h"

namespace roamlink {
namespace {

constexpr std::string_view kLockFileName = "endpoint.lock";

struct HeldLocks {
  std::mutex mutex;
  std::set<FileDescriptor*> descriptors;
};

// Never destroyed, because an Endpoint with static storage duration may be closed later.
HeldLocks& get_held_locks() {
  static auto* const locks = new HeldLocks;
  return *locks;
}

void close_inherited_locks() {
  for (FileDescriptor* descriptor : get_held_locks().descriptors) *descriptor = FileDescriptor();
  get_held_locks().mutex.unlock();
}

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
  HeldLocks& locks = get_held_locks();
  static std::once_flag registration;
  std::call_once(registration, [] {
    pthread_atfork([] { get_held_locks().mutex.lock(); }, [] { get_held_locks().mutex.unlock(); },
                   close_inherited_locks);
  });
  const std::scoped_lock guard(locks.mutex);
  locks.descriptors.insert(&lock_);
}

ProcessLock::~ProcessLock() {
  // A child that has not yet run its fork handler or exec() still has a copy of the descriptor.
  flock(lock_.get(), LOCK_UN);
  const std::scoped_lock guard(get_held_locks().mutex);
  get_held_locks().descriptors.erase(&lock_);
}

}  // namespace roamlink
