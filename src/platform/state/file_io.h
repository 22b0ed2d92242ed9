#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <string_view>

#include "platform/io/file_descriptor.h"
#include "roamlink/error.h"
#include "roamlink/types.h"

// Blocking file operations. Every error message names the operation, the path and the cause.

namespace roamlink {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0644;

/// Returns "cannot `operation` 'PATH': CAUSE" with the code that corresponds to `errno`.
[[nodiscard]] tl::unexpected<Error> make_file_error(std::string_view operation,
                                                    const std::filesystem::path& path);

/// Calls open(2) with `flags` and O_CLOEXEC.
[[nodiscard]] Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags,
                                               mode_t mode = kPrivateFileMode);
/// Fails with `kNotFound` if the file is missing and `kLimitExceeded` if it exceeds `max_size`.
[[nodiscard]] Result<Bytes> read_file(const std::filesystem::path& path, std::size_t max_size);
/// Creates a file, which must not exist. The file is not durable until it is synchronized.
[[nodiscard]] Result<void> write_new_file(const std::filesystem::path& path, ByteView contents,
                                          mode_t mode = kPrivateFileMode);
/// Replaces or creates a file durably. After a crash it has its old or its new contents.
[[nodiscard]] Result<void> write_file_atomically(const std::filesystem::path& path,
                                                 ByteView contents, mode_t mode = kPrivateFileMode);

/// Makes the entries of a directory durable.
[[nodiscard]] Result<void> sync_directory(const std::filesystem::path& path);
/// Makes the directory `path` and everything below it on the same file system durable.
[[nodiscard]] Result<void> sync_file_system(const std::filesystem::path& path);
/// Durably creates a directory and its missing parents, with mode 0700. It may already exist.
[[nodiscard]] Result<void> create_private_directories(const std::filesystem::path& path);

enum class LockMode { kWait, kFailIfLocked };

/// Takes an exclusive flock(2) on the file, which is created if it is missing. The lock ends when
/// the descriptor is closed or the process dies. `kFailIfLocked` fails with `kUnavailable`.
[[nodiscard]] Result<FileDescriptor> lock_file(const std::filesystem::path& path, LockMode mode);

}  // namespace roamlink
