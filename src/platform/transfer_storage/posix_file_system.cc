#include "platform/transfer_storage/posix_file_system.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <utility>

#include "platform/state/file_io.h"
#include "platform/transfer_storage/posix_entry.h"

namespace roamlink {
namespace {

/// Senders leave this fraction of a file system, up to this size, to the device's other data.
constexpr std::uint64_t kKeptFreeDivisor = 50;
constexpr std::uint64_t kMaxKeptFreeSize = 256 << 20;
/// STATX_MNT_ID_UNIQUE of Linux 6.8. Other mount ids are reused.
constexpr unsigned kUniqueMountIdMask = 0x4000;

/// Returns whether `path`, relative to `directory`, is the root of a mount. Needs Linux 5.8.
std::optional<bool> is_mount_root(int directory, const char* path) {
  struct statx status {};
  if (statx(directory, path, 0, 0, &status) != 0 ||
      (status.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) == 0) {
    return std::nullopt;
  }
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

/// This is true for a Btrfs subvolume, and false for a bind mount within one file system.
bool has_own_device(int directory, const std::string& path) {
  struct stat status {};
  struct stat parent_status {};
  return fstatat(directory, path.c_str(), &status, 0) == 0 &&
         fstatat(directory, (path + "/..").c_str(), &parent_status, 0) == 0 &&
         status.st_dev != parent_status.st_dev;
}

/// Walks from the open `directory` to the root, so that no change of its path affects the result.
std::optional<std::uint16_t> measure_mount_depth(int directory) {
  const auto is_same_inode = [&](const std::string& first, const std::string& second) {
    struct stat first_status {};
    struct stat second_status {};
    return fstatat(directory, first.c_str(), &first_status, 0) == 0 &&
           fstatat(directory, second.c_str(), &second_status, 0) == 0 &&
           first_status.st_dev == second_status.st_dev &&
           first_status.st_ino == second_status.st_ino;
  };
  std::uint16_t depth = 0;
  for (std::string path = "."; path.size() < PATH_MAX; path += "/..") {
    // Like the root directory, the root of a detached mount is its own parent.
    if (is_same_inode(path, path + "/..")) {
      return is_same_inode(path, "/") ? std::optional(depth) : std::nullopt;
    }
    const std::optional<bool> is_root = depth > 0 ? true : is_mount_root(directory, path.c_str());
    if (is_root ? *is_root : has_own_device(directory, path)) ++depth;
  }
  return std::nullopt;
}

bool has_ext4_journal(const std::string& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) return false;
  std::error_code ignored;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)), ignored);
  std::string task_id;
  std::ifstream("/sys/fs/ext4" / device.filename() / "journal_task") >> task_id;
  return !task_id.empty() && task_id != "<none>";
}

class PosixDirectory final : public Directory {
 public:
  PosixDirectory(FileDescriptor descriptor, std::string path, std::weak_ptr<void> token)
      : descriptor_(std::make_shared<FileDescriptor>(std::move(descriptor))),
        path_(std::move(path)),
        token_(std::move(token)) {}

  [[nodiscard]] const std::string& get_path() const override { return path_; }

  Result<FileInfo> get_info(const std::string& name) override {
    return inspect_entry(make_entry(name));
  }

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenMode mode) override {
    return open_entry_as_file(make_entry(name), mode, token_.lock());
  }

  Result<std::shared_ptr<Directory>> open_subdirectory(const std::string& name) override {
    const PosixEntry entry = make_entry(name);
    FileDescriptor descriptor(
        openat(descriptor_->get(), name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (descriptor.is_valid()) {
      return std::make_shared<PosixDirectory>(std::move(descriptor), entry.path, token_);
    }
    if (errno == ENOTDIR || errno == ELOOP) errno = EEXIST;
    return tl::unexpected(check_storage_status(-1, "open", entry.path).error());
  }

  Result<void> create_subdirectory(const std::string& name) override {
    return create_directory_entry(make_entry(name), DirectoryAccess::kDefault);
  }

  Result<void> rename_file(const std::string& name, Directory& target,
                           const std::string& target_name) override {
    return rename_entry(make_entry(name),
                        dynamic_cast<PosixDirectory&>(target).make_entry(target_name));
  }

  Result<void> link_file(const std::string& name, const std::string& link_name) override {
    const int status =
        linkat(descriptor_->get(), name.c_str(), descriptor_->get(), link_name.c_str(), 0);
    return check_storage_status(status, "link a file in", path_);
  }

  Result<void> remove_file(const std::string& name) override {
    return remove_entry(make_entry(name));
  }

  Result<void> sync() override {
    return check_storage_status(fsync(descriptor_->get()), "synchronize", path_);
  }

  [[nodiscard]] bool is_mount_point() override {
    return is_mount_root(descriptor_->get(), ".").value_or(false) ||
           has_own_device(descriptor_->get(), ".");
  }

  std::optional<std::uint16_t> get_mount_depth() override {
    return measure_mount_depth(descriptor_->get());
  }

 private:
  [[nodiscard]] PosixEntry make_entry(const std::string& name) const {
    return {name, path_ + "/" + name, descriptor_};
  }

  std::shared_ptr<const FileDescriptor> descriptor_;
  std::string path_;
  std::weak_ptr<void> token_;  ///< For `open_entry_as_file`.
};

}  // namespace

Result<std::unique_ptr<File>> PosixFileSystem::open_file(const std::string& path, OpenMode mode) {
  return open_entry_as_file({path}, mode, descriptor_token_);
}

Result<FileInfo> PosixFileSystem::get_info(const std::string& path) {
  return inspect_entry({path});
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

Result<std::shared_ptr<Directory>> PosixFileSystem::open_directory(const std::string& path) {
  return open_entry({path}, O_RDONLY | O_DIRECTORY)
      .map([&](FileDescriptor descriptor) -> std::shared_ptr<Directory> {
        return std::make_shared<PosixDirectory>(std::move(descriptor), path, descriptor_token_);
      });
}

Result<void> PosixFileSystem::create_directory(const std::string& path, DirectoryAccess access) {
  return create_directory_entry({path}, access);
}

Result<void> PosixFileSystem::sync_directory(const std::string& path) {
  return open_entry({path}, O_RDONLY | O_DIRECTORY).and_then([&](const auto& descriptor) {
    return check_storage_status(fsync(descriptor.get()), "synchronize", path);
  });
}

Result<void> PosixFileSystem::sync_file_system(const std::string& directory) {
  return roamlink::sync_file_system(directory);
}

Result<void> PosixFileSystem::replace_file(const std::string& source, const std::string& target) {
  return check_storage_status(rename(source.c_str(), target.c_str()), "replace", target);
}

Result<void> PosixFileSystem::rename_file(const std::string& source, const std::string& target) {
  return rename_entry({source}, {target});
}

Result<void> PosixFileSystem::remove_file(const std::string& path) {
  return check_storage_status(unlink(path.c_str()), "remove", path);
}

Result<std::uint64_t> PosixFileSystem::get_free_bytes(const std::string& directory) {
  struct statvfs status {};
  return check_storage_status(statvfs(directory.c_str(), &status), "inspect", directory).map([&] {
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

bool PosixFileSystem::has_atomic_rename(const std::string& directory) {
  struct statfs status {};
  if (statfs(directory.c_str(), &status) != 0) return false;
  switch (static_cast<std::uint32_t>(status.f_type)) {
    case EXT4_SUPER_MAGIC:
      return has_ext4_journal(directory);
    case BTRFS_SUPER_MAGIC:
    case F2FS_SUPER_MAGIC:
    case XFS_SUPER_MAGIC:
      return true;
    default:  // FUSE, overlays and network file systems do not tell what stores their files.
      return false;
  }
}

std::optional<std::uint16_t> PosixFileSystem::get_mount_depth(const std::string& directory) {
  const Result<FileDescriptor> descriptor = open_entry({directory}, O_PATH | O_DIRECTORY);
  return descriptor ? measure_mount_depth(descriptor->get()) : std::nullopt;
}

}  // namespace roamlink
