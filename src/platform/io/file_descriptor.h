#pragma once

#include <cerrno>
#include <string_view>
#include <utility>

#include "roamlink/error.h"

namespace roamlink {

/// Owns a file descriptor and closes it on destruction.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  /// A negative `descriptor`, as returned by a failed system call, gives an invalid object.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept { *this = std::move(other); }
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(closes_on_fork_, other.closes_on_fork_);
    return *this;
  }
  FileDescriptor(const FileDescriptor&) = delete;
  FileDescriptor& operator=(const FileDescriptor&) = delete;
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_valid() const { return descriptor_ >= 0; }
  [[nodiscard]] int release();
  /// In a child of fork(), the descriptor then refers to /dev/null, so that the child holds no
  /// port, connection or lock of this process.
  void set_close_on_fork();

 private:
  int descriptor_ = -1;
  bool closes_on_fork_ = false;
};

/// Returns the error "`operation`: <description of `error_number`>" with the closest ErrorCode.
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view operation,
                                                      int error_number = errno);

/// Raises the soft limit of open descriptors, usually 1,024, to the hard limit.
void raise_descriptor_limit();

/// Opens /dev/null on each closed descriptor from 0 to 2, in the direction in which it still fails.
/// Otherwise output to stdout would reach a file or socket, and libuv aborts when it closes one.
void reserve_standard_descriptors();

/// Takes ownership of the result of `operation`. Throws std::system_error if it is negative.
[[nodiscard]] FileDescriptor require_descriptor(int descriptor, const char* operation);

}  // namespace roamlink
