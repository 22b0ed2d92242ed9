#include "platform/transfer_storage/posix_entry.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <utility>

#include "platform/state/file_io.h"

namespace roamlink {
namespace {

/// The process's umask restricts these.
constexpr mode_t kFileMode = 0666;
constexpr mode_t kDirectoryMode = 0777;
constexpr mode_t kPrivateDirectoryMode = 0700;
/// A quarter of Linux's usual limit. Further files are opened again for each operation.
constexpr std::size_t kMaxKeptDescriptorCount = 256;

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

int get_directory_descriptor(const PosixEntry& entry) {
  return entry.directory ? entry.directory->get() : AT_FDCWD;
}

bool is_in_removed_directory(const PosixEntry& entry) {
  char unused = 0;
  return entry.directory && syscall(SYS_getdents64, entry.directory->get(), &unused, 0) < 0 &&
         errno == ENOENT;
}

/// For a name that they do not permit, exfat-fuse gives ENOENT and Android's storage EPERM.
Result<void> check_creation_status(int status, const PosixEntry& entry,
                                   const PosixEntry* source = nullptr) {
  if (status == 0) return {};
  const int error_number = errno;
  tl::unexpected<Error> error = make_storage_error("create", entry.path);
  if (error_number == EPERM || (error_number == ENOENT && !is_in_removed_directory(entry) &&
                                (source == nullptr || inspect_entry(*source)))) {
    error.value().code = ErrorCode::kInvalidArgument;
  }
  return error;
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

int call_rename(const PosixEntry& source, const PosixEntry& target, unsigned flags) {
  return renameat2(get_directory_descriptor(source), source.name.c_str(),
                   get_directory_descriptor(target), target.name.c_str(), flags);
}

/// Fails if `target` exists. Only a program that takes no flock on its directory can create it
/// between that check and the rename.
Result<void> rename_under_lock(const PosixEntry& source, const PosixEntry& target) {
  // A lock of `target.directory` would not exclude the other threads that use that descriptor.
  const PosixEntry parent{(std::filesystem::path(".") / target.name).parent_path(),
                          std::filesystem::path(target.path).parent_path(), target.directory};
  return open_entry(parent, O_RDONLY | O_DIRECTORY)
      .and_then([&](const FileDescriptor& descriptor) -> Result<void> {
        if (TEMP_FAILURE_RETRY(flock(descriptor.get(), LOCK_EX)) != 0) {
          return make_storage_error("lock", parent.path);
        }
        struct stat info {};
        if (fstatat(get_directory_descriptor(target), target.name.c_str(), &info,
                    AT_SYMLINK_NOFOLLOW) == 0) {
          errno = EEXIST;
        }
        const int status = errno == ENOENT ? call_rename(source, target, 0) : -1;
        Result<void> result = check_creation_status(status, target, &source);
        flock(descriptor.get(), LOCK_UN);  // A child of fork() may share `descriptor`.
        return result;
      });
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, PosixEntry entry, int flags,
            const std::shared_ptr<void>& token)
      : descriptor_(std::move(descriptor)), entry_(std::move(entry)), flags_(flags & ~O_CREAT) {
    if (std::cmp_less_equal(token.use_count(), kMaxKeptDescriptorCount)) token_ = token;
    release_descriptor();
  }

  Result<std::size_t> read(std::uint64_t offset, MutableByteView output) override {
    return use_descriptor([&](int descriptor) -> Result<std::size_t> {
      std::size_t size = 0;
      while (size < output.size()) {
        const ssize_t count = TEMP_FAILURE_RETRY(pread(
            descriptor, &output[size], output.size() - size, static_cast<off_t>(offset + size)));
        if (count < 0) return make_storage_error("read", entry_.path);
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
        if (count < 0) return make_storage_error("write", entry_.path);
        offset += count;
        data = data.subspan(count);
      }
      return {};
    });
  }

  Result<void> truncate(std::uint64_t size) override {
    return use_descriptor([&](int descriptor) {
      return check_storage_status(ftruncate(descriptor, static_cast<off_t>(size)), "truncate",
                                  entry_.path);
    });
  }

  Result<void> sync() override {
    has_unsynced_write_ = false;
    return use_descriptor([&](int descriptor) {
      return check_storage_status(fdatasync(descriptor), "synchronize", entry_.path);
    });
  }

  Result<FileInfo> get_info() override {
    return use_descriptor([&](int descriptor) {
      struct stat status {};
      return check_storage_status(fstat(descriptor, &status), "inspect", entry_.path).map([&] {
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

  Result<void> lock_shared(std::uint64_t offset, std::uint64_t size) override {
    is_locked_ = true;
    return use_descriptor([&](int descriptor) {
      // Closing another descriptor of the file would release a lock of F_SETLK.
      const struct flock range {
        .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset),
        .l_len = static_cast<off_t>(size)
      };
      return check_storage_status(fcntl(descriptor, F_OFD_SETLK, &range), "lock", entry_.path);
    });
  }

 private:
  template <typename Operation>
  std::invoke_result_t<Operation, int> use_descriptor(const Operation& operation) {
    if (!descriptor_.is_valid()) {
      Result<FileDescriptor> opened = open_entry(entry_, flags_);
      if (!opened) return tl::unexpected(opened.error());
      descriptor_ = std::move(*opened);
    }
    auto result = operation(descriptor_.get());
    release_descriptor();
    return result;
  }

  /// Only the descriptor that wrote is sure to get the error of a failed writeback.
  void release_descriptor() {
    if (!token_ && !has_unsynced_write_ && !is_locked_) descriptor_ = FileDescriptor();
  }

  FileDescriptor descriptor_;
  PosixEntry entry_;
  int flags_;
  std::shared_ptr<void> token_;
  bool has_unsynced_write_ = false;
  bool is_locked_ = false;
};

}  // namespace

Result<void> check_storage_status(int status, std::string_view operation, const std::string& path) {
  if (status != 0) return make_storage_error(operation, path);
  return {};
}

Result<FileDescriptor> open_entry(const PosixEntry& entry, int flags) {
  // O_NONBLOCK keeps a FIFO from blocking the worker, and has no effect on a regular file.
  FileDescriptor descriptor(openat(get_directory_descriptor(entry), entry.name.c_str(),
                                   flags | O_CLOEXEC | O_NONBLOCK, kFileMode));
  if (!descriptor.is_valid()) return make_storage_error("open", entry.path);
  return descriptor;
}

Result<std::unique_ptr<File>> open_entry_as_file(const PosixEntry& entry, OpenMode mode,
                                                 const std::shared_ptr<void>& token) {
  const int flags = mode == OpenMode::kRead ? O_RDONLY : O_RDWR | O_CREAT | O_NOFOLLOW;
  return open_entry(entry, flags).map([&](FileDescriptor descriptor) -> std::unique_ptr<File> {
    return std::make_unique<PosixFile>(std::move(descriptor), entry, flags, token);
  });
}

Result<FileInfo> inspect_entry(const PosixEntry& entry) {
  struct stat info {};
  const int status =
      fstatat(get_directory_descriptor(entry), entry.name.c_str(), &info, AT_SYMLINK_NOFOLLOW);
  return check_storage_status(status, "inspect", entry.path).map([&] {
    return to_file_info(info);
  });
}

Result<void> create_directory_entry(const PosixEntry& entry, DirectoryAccess access) {
  const mode_t mode =
      access == DirectoryAccess::kOwnerOnly ? kPrivateDirectoryMode : kDirectoryMode;
  return check_creation_status(mkdirat(get_directory_descriptor(entry), entry.name.c_str(), mode),
                               entry);
}

Result<void> rename_entry(const PosixEntry& source, const PosixEntry& target) {
  const int status = call_rename(source, target, RENAME_NOREPLACE);
  if (status == 0 || errno != EINVAL) return check_creation_status(status, target, &source);
  // NFS and many FUSE file systems reject the flag, but a hard link refuses an existing `target`.
  if (linkat(get_directory_descriptor(source), source.name.c_str(),
             get_directory_descriptor(target), target.name.c_str(), 0) == 0) {
    // The file has its new name, whatever happens to the old one.
    std::ignore = remove_entry(source);
    return {};
  }
  if (errno == EEXIST) return make_storage_error("create", target.path);
  return rename_under_lock(source, target);
}

Result<void> remove_entry(const PosixEntry& entry) {
  return check_storage_status(unlinkat(get_directory_descriptor(entry), entry.name.c_str(), 0),
                              "remove", entry.path);
}

}  // namespace roamlink
