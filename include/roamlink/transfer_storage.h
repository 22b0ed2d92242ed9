#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "roamlink/error.h"
#include "roamlink/transfer_types.h"
#include "roamlink/types.h"

namespace roamlink {

enum class FileType : std::uint8_t { kRegular, kDirectory, kOther };

struct FileInfo {
  FileType type{};
  std::uint64_t size = 0;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  /// The modification time, which applications can set. Only compared for equality.
  std::uint64_t modification_stamp = 0;
  /// The status change time, which applications cannot set. Only compared for equality.
  std::uint64_t change_stamp = 0;

  friend bool operator==(const FileInfo&, const FileInfo&) = default;
};

/// An open file. Writes are durable only after `sync`.
class File {
 public:
  virtual ~File() = default;
  /// Fills `output` unless the file ends first. Returns the number of bytes read.
  virtual Result<std::size_t> read(std::uint64_t offset, MutableByteView output) = 0;
  virtual Result<void> write(std::uint64_t offset, ByteView data) = 0;
  virtual Result<void> truncate(std::uint64_t size) = 0;
  virtual Result<void> sync() = 0;
  virtual Result<FileInfo> get_info() = 0;
  /// Makes the next reads of synced bytes come from the disk.
  virtual void drop_cache() {}
  /// Keeps other processes from locking `size` bytes at `offset` exclusively, until the file is
  /// closed. Fails if one has done so.
  virtual Result<void> lock_shared(std::uint64_t /*offset*/, std::uint64_t /*size*/) { return {}; }
};

enum class OpenMode : std::uint8_t {
  kRead,   ///< Follows symbolic links.
  kWrite,  ///< Also permits reads. Creates a missing file and does not follow a symbolic link.
};

enum class DirectoryAccess : std::uint8_t { kDefault, kOwnerOnly };

/// An open directory, which stays the same one if it is renamed or a mount covers it. Each `name`
/// is one path component. Thread-safe. The errors are those of FileSystem, with kNotFound after the
/// directory was removed.
class Directory {
 public:
  virtual ~Directory() = default;
  /// Returns the path under which it was opened.
  [[nodiscard]] virtual const std::string& get_path() const = 0;
  /// Does not follow a symbolic link. The name "." is this directory.
  virtual Result<FileInfo> get_info(const std::string& name) = 0;
  virtual Result<std::unique_ptr<File>> open_file(const std::string& name, OpenMode mode) = 0;
  /// Fails with kAlreadyExists if `name` is another kind of entry, such as a symbolic link.
  virtual Result<std::shared_ptr<Directory>> open_subdirectory(const std::string& name) = 0;
  virtual Result<void> create_subdirectory(const std::string& name) = 0;
  /// Fails with kAlreadyExists instead of replacing an entry. Precondition: `target` comes from the
  /// same class of FileSystem.
  virtual Result<void> rename_file(const std::string& name, Directory& target,
                                   const std::string& target_name) = 0;
  /// Gives the file `name` the second name `link_name`. Not every file system can.
  virtual Result<void> link_file(const std::string& name, const std::string& link_name) = 0;
  virtual Result<void> remove_file(const std::string& name) = 0;
  /// Makes the entries durable.
  virtual Result<void> sync() = 0;
  /// Returns whether no file can be renamed between this directory and its parent.
  [[nodiscard]] virtual bool is_mount_point() = 0;
  /// As FileSystem::get_mount_depth. Returns `std::nullopt` once its mount is detached.
  virtual std::optional<std::uint16_t> get_mount_depth() { return std::nullopt; }
};

/// Blocking file operations. A change to a directory is durable only after `sync_directory`.
/// Errors: kNotFound, kAlreadyExists, kLimitExceeded for a full disk, kInvalidArgument for a name
/// that the file system does not permit, and any other code.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  /// Does not follow a symbolic link in the last component.
  virtual Result<FileInfo> get_info(const std::string& path) = 0;
  /// Returns the sorted names of the entries.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  /// Follows symbolic links. The default accesses each entry by its path, and refers to `*this`.
  virtual Result<std::shared_ptr<Directory>> open_directory(const std::string& path);
  virtual Result<void> create_directory(const std::string& path, DirectoryAccess access) = 0;
  virtual Result<void> sync_directory(const std::string& path) = 0;
  /// Makes `directory` and all files in it durable. The default syncs each of them.
  virtual Result<void> sync_file_system(const std::string& directory) {
    return list_directory(directory).and_then([&](const std::vector<std::string>& names) {
      for (const std::string& name : names) {
        auto synced = open_file((directory + "/").append(name), OpenMode::kRead)
                          .and_then([](const auto& file) { return file->sync(); });
        if (!synced && synced.error().code != ErrorCode::kNotFound) return synced;
      }
      return sync_directory(directory);
    });
  }
  /// Renames `source` over `target`. A crash may leave only `source`, as with the default.
  virtual Result<void> replace_file(const std::string& source, const std::string& target) {
    return remove_file(target).and_then([&] { return rename_file(source, target); });
  }
  /// Fails with kAlreadyExists instead of replacing `target`.
  virtual Result<void> rename_file(const std::string& source, const std::string& target) = 0;
  virtual Result<void> remove_file(const std::string& path) = 0;
  /// Returns the bytes that incoming transfers may still occupy.
  virtual Result<std::uint64_t> get_free_bytes(const std::string& directory) = 0;
  /// Returns a value that changes whenever `directory` may have lost unsynced changes, as at each
  /// boot and each mount, or 0 if that cannot be determined.
  virtual std::uint64_t get_mount_id(const std::string& /*directory*/) { return 0; }
  /// Returns whether a file in `directory` keeps one of its names if a power loss interrupts its
  /// rename.
  virtual bool has_atomic_rename(const std::string& /*directory*/) { return false; }
  /// Returns the number of path components of the mount point that contains `directory`, which is 0
  /// for the root file system, or `std::nullopt` if that cannot be determined.
  virtual std::optional<std::uint16_t> get_mount_depth(const std::string& /*directory*/) {
    return std::nullopt;
  }
};

/// Runs on the protocol thread after its task.
using StorageCallback = std::function<void(TimePoint now)>;
/// Runs where blocking is allowed, so it must not access protocol state.
using StorageTask = std::function<StorageCallback(FileSystem& file_system)>;

/// Runs the disk work of transfers off the protocol thread, so that it never delays a frame.
/// When a task finishes, the driver must call EndpointCore::advance.
class TransferStorage {
 public:
  virtual ~TransferStorage() = default;

  /// Queues `task`. The tasks of one transfer run one at a time, in submission order. Those of
  /// different transfers may run in parallel.
  virtual void submit_task(TransferId transfer, StorageTask task, TimePoint now) = 0;
  /// Queues a `task` that only reads, and may block indefinitely on an unresponsive mount. No other
  /// task should wait for it, nor should the destructor. By default, it has a queue of its own.
  virtual void submit_detached_task(StorageTask task, TimePoint now) {
    submit_task(TransferId{~std::uint64_t{0}}, std::move(task), now);
  }
  /// Returns the callback of the oldest finished task.
  [[nodiscard]] virtual std::optional<StorageCallback> poll_callback(TimePoint now) = 0;
  /// Returns when the next task finishes, or `kNever` if the storage wakes the driver by itself.
  [[nodiscard]] virtual TimePoint get_next_timeout() const = 0;
  /// For loading stored transfers at start. Precondition: no task is queued or running.
  [[nodiscard]] virtual FileSystem& get_file_system() = 0;
};

}  // namespace roamlink
