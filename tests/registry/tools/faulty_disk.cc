// Disk faults for a roamlink-server that preloads this library. Files beside the data directory
// control them:
//   disk-full   while it exists, writes fail with ENOSPC
//   disk-slow   while it exists, each sync takes 300 ms
//   synced/     receives what was synchronized, which is all that a power loss is sure to keep

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr std::chrono::milliseconds kSlowSyncTime{300};

struct Write {
  off64_t offset;
  std::string bytes;
};

struct UnsyncedWrites {
  std::mutex mutex;
  std::map<std::filesystem::path, std::vector<Write>> by_path;
};

UnsyncedWrites& get_unsynced_writes() {
  static UnsyncedWrites writes;
  return writes;
}

std::filesystem::path get_path(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
}

std::optional<std::filesystem::path> find_data_file(int descriptor) {
  std::filesystem::path path = get_path(descriptor);
  if (path.parent_path().filename() != "data") return std::nullopt;
  return path;
}

std::filesystem::path get_control_path(const std::filesystem::path& data_file, const char* name) {
  return data_file.parent_path().parent_path() / name;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

extern "C" ssize_t pwrite64(int descriptor, const void* data, size_t size, off64_t offset) {
  if (const auto path = find_data_file(descriptor)) {
    if (exists(get_control_path(*path, "disk-full"))) {
      errno = ENOSPC;
      return -1;
    }
    UnsyncedWrites& writes = get_unsynced_writes();
    const std::scoped_lock lock(writes.mutex);
    writes.by_path[*path].push_back({offset, std::string(static_cast<const char*>(data), size)});
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

extern "C" int fdatasync(int descriptor) {
  const auto path = find_data_file(descriptor);
  if (!path) return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  if (exists(get_control_path(*path, "disk-slow"))) std::this_thread::sleep_for(kSlowSyncTime);
  const std::filesystem::path copy_path = get_control_path(*path, "synced") / path->filename();
  const int copy = open(copy_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  UnsyncedWrites& writes = get_unsynced_writes();
  const std::scoped_lock lock(writes.mutex);
  for (const Write& write : writes.by_path[*path]) {
    syscall(SYS_pwrite64, copy, write.bytes.data(), write.bytes.size(), write.offset);
  }
  writes.by_path.erase(*path);
  return close(copy);
}

/// A deletion becomes durable only when the directory is synchronized.
extern "C" int fsync(int descriptor) {
  const std::filesystem::path path = get_path(descriptor);
  if (path.filename() != "data") return fdatasync(descriptor);
  for (const auto& copy : std::filesystem::directory_iterator(path.parent_path() / "synced")) {
    if (!exists(path / copy.path().filename())) remove(copy.path());
  }
  return 0;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
