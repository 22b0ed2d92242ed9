#include "transfer/space_reserve.h"

#include <fmt/format.h>

#include "crypto/random_sources.h"
#include "transfer/file_operations.h"

namespace roamlink {
namespace {

/// Other programs may take the space that is released, so it is released in parts. They are
/// separate files, because Btrfs frees an extent only as a whole.
constexpr std::size_t kPartCount = 8;
constexpr std::size_t kPartSize = 256 << 10;

std::string get_part_path(const std::string& directory, std::size_t index) {
  return fmt::format("{}/reserve-{}", directory, index);
}

std::size_t get_kept_part_count(ChangePriority priority) {
  if (priority == ChangePriority::kUpdate) return 0;
  return priority == ChangePriority::kNewOutgoingTransfer ? kPartCount / 2 : kPartCount;
}

}  // namespace

Result<void> fill_space_reserve(FileSystem& file_system, const std::string& directory) {
  for (std::size_t index = 0; index < kPartCount; ++index) {
    const std::string path = get_part_path(directory, index);
    if (file_system.get_info(path).value_or(FileInfo()).size == kPartSize) continue;
    // Random bytes are neither compressed nor deduplicated. A start replaces what a power loss
    // takes, so no sync is needed.
    Bytes content(kPartSize);
    SeededRandom(index).fill_bytes(content);
    Result<void> written = file_system.open_file(path, OpenMode::kWrite).and_then([&](auto file) {
      return file->write(0, content);
    });
    if (!written) {
      std::ignore = file_system.remove_file(path);
      return written;
    }
  }
  return {};
}

bool release_reserved_space(FileSystem& file_system, const std::string& directory,
                            ChangePriority priority) {
  for (std::size_t count = kPartCount; count > get_kept_part_count(priority); --count) {
    if (!file_system.remove_file(get_part_path(directory, count - 1))) continue;
    // A journaling file system reuses the blocks only after this.
    std::ignore = file_system.sync_directory(directory);
    return true;
  }
  return false;
}

}  // namespace roamlink
