#include "platform/io/file_descriptor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <mutex>
#include <set>
#include <system_error>
#include <tuple>

namespace roamlink {
namespace {

ErrorCode to_error_code(int error_number) {
  switch (error_number) {
    case ENOENT:
    case ENODEV:
    case ENOTDIR:
      return ErrorCode::kNotFound;
    case EEXIST:
    case EADDRINUSE:
      return ErrorCode::kAlreadyExists;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case EMFILE:
    case ENFILE:
      return ErrorCode::kLimitExceeded;
    case EAGAIN:
    case EADDRNOTAVAIL:
    case EAFNOSUPPORT:
    case ENETUNREACH:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kIo;
  }
}

struct CloseOnForkSet {
  std::mutex mutex;
  std::set<int> descriptors;
};

// Never destroyed, because an Endpoint with static storage duration may be closed later.
CloseOnForkSet& get_close_on_fork_set() {
  static auto* const set = new CloseOnForkSet;
  return *set;
}

// The numbers stay in use, because their FileDescriptor objects still own them.
void replace_inherited_descriptors() {
  CloseOnForkSet& set = get_close_on_fork_set();
  for (const int descriptor : set.descriptors) {
    close(descriptor);
    const int placeholder = open("/dev/null", O_RDONLY | O_CLOEXEC);
    if (placeholder == descriptor) continue;
    dup3(placeholder, descriptor, O_CLOEXEC);
    close(placeholder);
  }
  set.mutex.unlock();
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (is_valid()) close(release());
}

int FileDescriptor::release() {
  if (std::exchange(closes_on_fork_, false)) {
    const std::scoped_lock lock(get_close_on_fork_set().mutex);
    get_close_on_fork_set().descriptors.erase(descriptor_);
  }
  return std::exchange(descriptor_, -1);
}

void FileDescriptor::set_close_on_fork() {
  static std::once_flag registration;
  std::call_once(registration, [] {
    pthread_atfork([] { get_close_on_fork_set().mutex.lock(); },
                   [] { get_close_on_fork_set().mutex.unlock(); }, replace_inherited_descriptors);
  });
  if (!is_valid()) return;
  const std::scoped_lock lock(get_close_on_fork_set().mutex);
  get_close_on_fork_set().descriptors.insert(descriptor_);
  closes_on_fork_ = true;
}

tl::unexpected<Error> make_system_error(std::string_view operation, int error_number) {
  return make_error(
      to_error_code(error_number),
      fmt::format("{}: {}", operation, std::generic_category().message(error_number)));
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    const int mode = descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY;
    FileDescriptor placeholder(open("/dev/null", mode | O_CLOEXEC));
    if (placeholder.get() <= STDERR_FILENO) std::ignore = placeholder.release();
  }
}

FileDescriptor require_descriptor(int descriptor, const char* operation) {
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), operation);
  return FileDescriptor(descriptor);
}

}  // namespace roamlink
