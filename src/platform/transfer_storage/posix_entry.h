#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "platform/io/file_descriptor.h"
#include "roamlink/transfer_storage.h"

// The system calls of PosixFileSystem and its directories, with the error codes of FileSystem.

namespace roamlink {

/// The arguments of a system call such as openat(2).
struct PosixEntry {
  std::string name;
  std::string path = name;  ///< For messages.
  /// What `name` is relative to. Null for the working directory.
  std::shared_ptr<const FileDescriptor> directory;
};

/// Converts `errno` if `status` is not 0.
Result<void> check_storage_status(int status, std::string_view operation, const std::string& path);

Result<FileDescriptor> open_entry(const PosixEntry& entry, int flags);
/// The file keeps its descriptor between operations only if few others share `token`.
Result<std::unique_ptr<File>> open_entry_as_file(const PosixEntry& entry, OpenMode mode,
                                                 const std::shared_ptr<void>& token);
Result<FileInfo> inspect_entry(const PosixEntry& entry);
Result<void> create_directory_entry(const PosixEntry& entry, DirectoryAccess access);
/// Fails with kAlreadyExists instead of replacing `target`.
Result<void> rename_entry(const PosixEntry& source, const PosixEntry& target);
Result<void> remove_entry(const PosixEntry& entry);

}  // namespace roamlink
