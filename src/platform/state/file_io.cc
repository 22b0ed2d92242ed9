#include "platform/state/file_io.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <sstream>
#include <string>
#include <system_error>

namespace roamlink {
namespace {

constexpr mode_t kPrivateDirectoryMode = 0700;
constexpr std::size_t kReadSize = std::size_t{64} * 1024;

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

bool write_all(const FileDescriptor& file, ByteView contents) {
  while (!contents.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(file.get(), contents.data(), contents.size()));
    if (size < 0) return false;
    contents = contents.subspan(static_cast<std::size_t>(size));
  }
  return true;
}

Result<void> synchronize_path(const std::filesystem::path& path, int flags,
                              int (*sync_function)(int)) {
  return open_file(path, O_RDONLY | flags).and_then([&](const auto& file) -> Result<void> {
    if (sync_function(file.get()) != 0) return make_file_error("synchronize", path);
    return {};
  });
}

/// Returns the major and the minor number, or zeros if they are unknown.
std::pair<int, int> read_kernel_version() {
  utsname system{};
  uname(&system);
  std::istringstream release(std::data(system.release));
  std::pair<int, int> version;
  char separator = 0;
  release >> version.first >> separator >> version.second;
  return version;
}

/// On FUSE, syncfs(2) succeeds without reaching the daemon, and a network file system need not pass
/// it to its server. Before Linux 5.8, it reports no writeback error.
bool has_reliable_syncfs(const std::filesystem::path& path) {
  constexpr std::array<std::uint32_t, 6> kLocalTypes{EXT4_SUPER_MAGIC,  XFS_SUPER_MAGIC,
                                                     BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                                     TMPFS_MAGIC,       OVERLAYFS_SUPER_MAGIC};
  struct statfs status {};
  return statfs(path.c_str(), &status) == 0 &&
         std::ranges::count(kLocalTypes, static_cast<std::uint32_t>(status.f_type)) > 0 &&
         read_kernel_version() >= std::pair(5, 8);
}

/// Syncs each regular file and directory below `directory`, and then `directory`. Skips the entries
/// that this user cannot have written, and those that another process removes meanwhile.
Result<void> synchronize_tree(const std::filesystem::path& directory) {
  using std::filesystem::file_type;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    std::error_code ignored;  // The open reports the same error.
    const file_type type = entry->symlink_status(ignored).type();
    Result<void> result;
    if (type == file_type::directory) {
      result = synchronize_tree(entry->path());
    } else if (type == file_type::regular || type == file_type::none) {
      result = synchronize_path(entry->path(), O_NOFOLLOW | O_NONBLOCK, fsync);
    }
    if (!result && result.error().code != ErrorCode::kNotFound &&
        result.error().code != ErrorCode::kPermissionDenied) {
      return result;
    }
  }
  if (error) {
    return make_system_error(fmt::format("cannot list '{}'", directory.string()), error.value());
  }
  return sync_directory(directory);
}

}  // namespace

tl::unexpected<Error> make_file_error(std::string_view operation,
                                      const std::filesystem::path& path) {
  const int error_number = errno;
  return make_system_error(fmt::format("cannot {} '{}'", operation, path.string()), error_number);
}

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  FileDescriptor file(
      static_cast<int>(TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, mode))));
  if (!file.is_valid()) return make_file_error((flags & O_CREAT) != 0 ? "create" : "open", path);
  return file;
}

Result<Bytes> read_file(const std::filesystem::path& path, std::size_t max_size) {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  if (!file) return tl::unexpected(file.error());
  Bytes contents;
  while (contents.size() <= max_size) {
    const std::size_t offset = contents.size();
    contents.resize(offset + std::min(kReadSize - 1, max_size - offset) + 1);
    const ssize_t size =
        TEMP_FAILURE_RETRY(read(file->get(), &contents[offset], contents.size() - offset));
    if (size < 0) return make_file_error("read", path);
    contents.resize(offset + static_cast<std::size_t>(size));
    if (size == 0) return contents;
  }
  return make_error(ErrorCode::kLimitExceeded,
                    fmt::format("'{}' exceeds the limit of {} bytes", path.string(), max_size));
}

Result<void> write_new_file(const std::filesystem::path& path, ByteView contents, mode_t mode) {
  const Result<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, mode);
  if (!file) return tl::unexpected(file.error());
  if (!write_all(*file, contents)) return make_file_error("write", path);
  return {};
}

Result<void> write_file_atomically(const std::filesystem::path& path, ByteView contents,
                                   mode_t mode) {
  std::string temporary_path = path.string() + ".tmp-XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) return make_file_error("write", path);
  if (fchmod(file.get(), mode) != 0 || !write_all(file, contents) || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    auto error = make_file_error("write", path);
    unlink(temporary_path.c_str());
    return error;
  }
  return sync_directory(get_parent_directory(path));
}

Result<void> sync_directory(const std::filesystem::path& path) {
  return synchronize_path(path, O_DIRECTORY, fsync);
}

Result<void> sync_file_system(const std::filesystem::path& path) {
  return has_reliable_syncfs(path) ? synchronize_path(path, O_DIRECTORY, syncfs)
                                   : synchronize_tree(path);
}

Result<void> create_private_directories(const std::filesystem::path& path) {
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) return {};
  const std::filesystem::path parent = get_parent_directory(path);
  if (parent != path) {
    if (auto result = create_private_directories(parent); !result) return result;
  }
  if (mkdir(path.c_str(), kPrivateDirectoryMode) != 0) {
    auto error = make_file_error("create directory", path);
    if (!std::filesystem::is_directory(path, ignored)) return error;
  }
  return sync_directory(parent);
}

Result<FileDescriptor> lock_file(const std::filesystem::path& path, LockMode mode) {
  Result<FileDescriptor> file = open_file(path, O_RDWR | O_CREAT);
  const int operation = mode == LockMode::kWait ? LOCK_EX : LOCK_EX | LOCK_NB;
  if (file && TEMP_FAILURE_RETRY(flock(file->get(), operation)) != 0) {
    return make_file_error("lock", path);
  }
  return file;
}

}  // namespace roamlink
