#include "transfer/file_operations.h"

#include <fmt/format.h>

#include "transfer/file_names.h"

namespace roamlink {
namespace {

/// Fits the processor's second-level cache.
constexpr std::uint64_t kHashBufferSize = 128 << 10;
/// About 20 ms on a phone's flash storage.
constexpr std::uint64_t kHashPartSize = 4 << 20;

}  // namespace

Result<void> create_directories(FileSystem& file_system, const std::string& path) {
  const std::string parent = get_parent_path(path);
  if (parent == path || file_system.get_info(path)) return {};
  return create_directories(file_system, parent).and_then([&]() -> Result<void> {
    auto result = file_system.create_directory(path);
    if (!result && result.error().code != ErrorCode::kAlreadyExists) return result;
    return file_system.sync_directory(parent);
  });
}

void sync_ancestors(FileSystem& file_system, std::string path) {
  while (get_parent_path(path) != path) {
    path = get_parent_path(path);
    // An ancestor that is missing or unreadable was not created by this program.
    std::ignore = file_system.sync_directory(path);
  }
}

Result<void> read_exactly(File& file, std::uint64_t offset, MutableByteView output) {
  return file.read(offset, output).and_then([&](std::size_t size) -> Result<void> {
    if (size == output.size()) return {};
    return make_error(ErrorCode::kCorruptData,
                      fmt::format("the file ends before offset {}", offset + output.size()));
  });
}

Result<bool> hash_next_part(File& file, std::uint64_t end, ContentHasher& hasher) {
  const std::uint64_t part_end = std::min(end, hasher.get_size() + kHashPartSize);
  Bytes buffer;
  while (hasher.get_size() < part_end) {
    buffer.resize(std::min(kHashBufferSize, part_end - hasher.get_size()));
    if (auto read = read_exactly(file, hasher.get_size(), buffer); !read) {
      return tl::unexpected(read.error());
    }
    hasher.append(buffer);
  }
  return part_end == end;
}

}  // namespace roamlink
