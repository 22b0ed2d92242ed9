#include "platform/transfer_storage/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <utility>

#include "platform/fleet/file_io.h"

namespace roamlink {
namespace {

/// The process's umask restricts these.
constexpr mode_t kFileMode = 0666;
constexpr mode_t kDirectoryMode = 0777;
constexpr mode_t kPrivateDirectoryMode = 0700;
/// Senders leave this fraction of a file system, up to this size, to the device's other data.
constexpr std::uint64_t kKeptFreeDivisor = 50;
constexpr std::uint64_t kMaxKeptFreeSize = 256 << 20;
/// A quarter of Linux's usual limit. Further files are opened again for each operation.
constexpr std::size_t kMaxKeptDescriptorCount = 256;
/// STATX_MNT_ID_UNIQUE of Linux 6.8. Other mount ids are reused.
constexpr unsigned kUniqueMountIdMask = 0x4000;

/// Applies the error codes that FileSystem specifies.
tl::unexpected<Error> make_storage_error(std::string_view operation, const std::string& path) {
  const int error_number = errno;
  Error error = make_file_error(operation, path).value();
  if (error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG) {
    error.code = ErrorCode::kLimitExceeded;
  } else if (error_number == EINVAL || error_number == EILSEQ || error_number == ENAMETOOLONG) {
    error.code = ErrorCode::kInvalidArgument;
  } else if (error.code == ErrorCode::kLimitExceeded) {
    error.code = ErrorCode::kIo;
  }
  return tl::unexpected(std::move(error));
}

/// For a name that they do not permit, exfat-fuse gives ENOENT and Android's storage EPERM.
Result<void> check_creation_status(int status, const std::string& path) {
  if (status == 0) return {};
  const bool may_be_invalid_name = errno == ENOENT || errno == EPERM;
  tl::unexpected<Error> error = make_storage_error("create", path);
  if (may_be_invalid_name) error.value().code = ErrorCode::kInvalidArgument;
  return error;
}

Result<void> check_status(int status, std::string_view operation, const std::string& path) {
  if (status != 0) return make_storage_error(operation, path);
  return {};
}

/// Returns nanoseconds modulo 2^64.
std::uint64_t to_stamp(const timespec& time) {
  return static_cast<std::uint64_t>(time.tv_sec) * std::nano::den + time.tv_nsec;
}

FileInfo to_file_info(const struct stat& status) {
  FileType type = FileType::kOther;
  if (S_ISREG(status.st_mode)) type = FileType::kRegular;
  if (S_ISDIR(status.st_mode)) type = FileType::kDirectory;
  return {.type = type,
          .size = static_cast<std::uint64_t>(status.st_size),
          .device = status.st_dev,
          .inode = status.st_ino,
          .modification_stamp = to_stamp(status.st_mtim),
          .change_stamp = to_stamp(status.st_ctim)};
}

Result<FileDescriptor> open_descriptor(const std::string& path, int flags) {
  // O_NONBLOCK keeps a FIFO from blocking the worker, and has no effect on a regular file.
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC | O_NONBLOCK, kFileMode));
  if (!descriptor.is_valid()) return make_storage_error("open", path);
  return descriptor;
}

Result<void> sync_path(const std::string& directory, int (*sync_function)(int)) {
  return open_descriptor(directory, O_RDONLY | O_DIRECTORY).and_then([&](const auto& descriptor) {
    return check_status(sync_function(descriptor.get()), "synchronize", directory);
  });
}

/// Fails if `target` exists. Only a program that takes no flock on its directory can create it
/// between that check and the rename.
Result<void> rename_under_lock(const std::string& source, const std::string& target) {
  const std::string directory = (std::filesystem::path(".") / target).parent_path();
  return open_descriptor(directory, O_RDONLY | O_DIRECTORY)
      .and_then([&](const FileDescriptor& descriptor) -> Result<void> {
        if (TEMP_FAILURE_RETRY(flock(descriptor.get(), LOCK_EX)) != 0) {
          return make_storage_error("lock", directory);
        }
        struct stat info {};
        if (lstat(target.c_str(), &info) == 0) errno = EEXIST;
        const int status =
            errno == ENOENT ? renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), 0) : -1;
        Result<void> result = check_creation_status(status, target);
        flock(descriptor.get(), LOCK_UN);  // A child of fork() may share `descriptor`.
        return result;
      });
}

class PosixFile final : public File {
 public:
  /// The file keeps its descriptor between operations only if few others share `token`.
  PosixFile(FileDescriptor descriptor, std::string path, int flags,
            const std::shared_ptr<void>& token)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), flags_(flags & ~O_CREAT) {
    if (std::cmp_less_equal(token.use_count(), kMaxKeptDescriptorCount)) token_ = token;
    release_descriptor();
  }

  Result<std::size_t> read(std::uint64_t offset, MutableByteView output) override {
    return use_descriptor([&](int descriptor) -> Result<std::size_t> {
      std::size_t size = 0;
      while (size < output.size()) {
        const ssize_t count = TEMP_FAILURE_RETRY(pread(
            descriptor, &output[size], output.size() - size, static_cast<off_t>(offset + size)));
        if (count < 0) return make_storage_error("read", path_);
        if (count == 0) break;
        size += count;
      }
      return size;
    });
  }

  Result<void> write(std::uint64_t offset, ByteView data) override {
    has_unsynced_write_ = true;
    return use_descriptor([&](int descriptor) -> Result<void> {
      while (!data.empty()) {
        const ssize_t count = TEMP_FAILURE_RETRY(
            pwrite(descriptor, data.data(), data.size(), static_cast<off_t>(offset)));
        if (count < 0) return make_storage_error("write", path_);
        offset += count;
        data = data.subspan(count);
      }
      return {};
    });
  }

  Result<void> truncate(std::uint64_t size) override {
    return use_descriptor([&](int descriptor) {
      return check_status(ftruncate(descriptor, static_cast<off_t>(size)), "truncate", path_);
    });
  }

  Result<void> sync() override {
    has_unsynced_write_ = false;
    return use_descriptor(
        [&](int descriptor) { return check_status(fdatasync(descriptor), "synchronize", path_); });
  }

  Result<FileInfo> get_info() override {
    return use_descriptor([&](int descriptor) {
      struct stat status {};
      return check_status(fstat(descriptor, &status), "inspect", path_).map([&] {
        return to_file_info(status);
      });
    });
  }

  void drop_cache() override {
    std::ignore = use_descriptor([](int descriptor) {
      posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      return Result<void>();
    });
  }

 private:
  template <typename Operation>
  std::invoke_result_t<Operation, int> use_descriptor(const Operation& operation) {
    if (!descriptor_.is_valid()) {
      Result<FileDescriptor> opened = open_descriptor(path_, flags_);
      if (!opened) return tl::unexpected(opened.error());
      descriptor_ = std::move(*opened);
    }
    auto result = operation(descriptor_.get());
    release_descriptor();
    return result;
  }

  /// Only the descriptor that wrote is sure to get the error of a failed writeback.
  void release_descriptor() {
    if (!token_ && !has_unsynced_write_) descriptor_ = FileDescriptor();
  }

  FileDescriptor descriptor_;
  std::string path_;
  int flags_;
  std::shared_ptr<void> token_;
  bool has_unsynced_write_ = false;
};

}  // namespace

Result<std::unique_ptr<File>> PosixFileSystem::open_file(const std::string& path, OpenMode mode) {
  const int flags = mode == OpenMode::kRead ? O_RDONLY : O_RDWR | O_CREAT | O_NOFOLLOW;
  return open_descriptor(path, flags).map([&](FileDescriptor descriptor) -> std::unique_ptr<File> {
    return std::make_unique<PosixFile>(std::move(descriptor), path, flags, descriptor_token_);
  });
}

Result<FileInfo> PosixFileSystem::get_info(const std::string& path) {
  struct stat status {};
  return check_status(lstat(path.c_str(), &status), "inspect", path).map([&] {
    return to_file_info(status);
  });
}

Result<std::vector<std::string>> PosixFileSystem::list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error); !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_system_error("cannot list " + path, error.value());
  std::ranges::sort(names);
  return names;
}

Result<void> PosixFileSystem::create_directory(const std::string& path, DirectoryAccess access) {
  const mode_t mode =
      access == DirectoryAccess::kOwnerOnly ? kPrivateDirectoryMode : kDirectoryMode;
  return check_creation_status(mkdir(path.c_str(), mode), path);
}

Result<void> PosixFileSystem::sync_directory(const std::string& path) {
  return sync_path(path, fsync);
}

Result<void> PosixFileSystem::sync_file_system(const std::string& directory) {
  return sync_path(directory, syncfs);
}

Result<void> PosixFileSystem::replace_file(const std::string& source, const std::string& target) {
  return check_status(rename(source.c_str(), target.c_str()), "replace", target);
}

Result<void> PosixFileSystem::rename_file(const std::string& source, const std::string& target) {
  const int status =
      renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE);
  if (status == 0 || errno != EINVAL) return check_creation_status(status, target);
  // NFS and many FUSE file systems reject the flag, but a hard link refuses an existing `target`.
  if (link(source.c_str(), target.c_str()) == 0) return remove_file(source);
  if (errno == EEXIST) return make_storage_error("create", target);
  return rename_under_lock(source, target);
}

Result<void> PosixFileSystem::remove_file(const std::string& path) {
  return check_status(unlink(path.c_str()), "remove", path);
}

Result<std::uint64_t> PosixFileSystem::get_free_bytes(const std::string& directory) {
  struct statvfs status {};
  return check_status(statvfs(directory.c_str(), &status), "inspect", directory).map([&] {
    const std::uint64_t free_size = std::uint64_t{status.f_bavail} * status.f_frsize;
    const std::uint64_t total_size = std::uint64_t{status.f_blocks} * status.f_frsize;
    return free_size - std::min({free_size, total_size / kKeptFreeDivisor, kMaxKeptFreeSize});
  });
}

std::uint64_t PosixFileSystem::get_mount_id(const std::string& directory) {
  struct statx status {};
  std::string boot_id;
  if (statx(AT_FDCWD, directory.c_str(), 0, kUniqueMountIdMask, &status) != 0 ||
      (status.stx_mask & kUniqueMountIdMask) == 0 ||
      !(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id)) {
    return 0;
  }
  return std::hash<std::string>()(boot_id) ^ status.stx_mnt_id;
}

std::optional<std::uint16_t> PosixFileSystem::get_mount_depth(const std::string& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  if (error) return std::nullopt;
  for (; path.has_relative_path(); path = path.parent_path()) {
    struct statx status {};
    if (statx(AT_FDCWD, path.c_str(), 0, 0, &status) != 0 ||
        (status.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) == 0) {
      return std::nullopt;
    }
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) break;
  }
  return static_cast<std::uint16_t>(std::distance(path.begin(), path.end()) - 1);
}

}  // namespace roamlink
