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

Result<void> write_durably(FileSystem& file_system, const std::string& path, std::uint64_t offset,
                           ByteView data) {
  return file_system.open_file(path, OpenMode::kWrite).and_then([&](const auto& file) {
    return file->write(offset, data).and_then([&] { return file->sync(); });
  });
}

Result<void> remove_existing_file(FileSystem& file_system, const std::string& path) {
  const Result<void> removed = file_system.remove_file(path);
  return removed || removed.error().code != ErrorCode::kNotFound ? removed : Result<void>();
}

Result<bool> check_existence(FileSystem& file_system, const std::string& path) {
  const Result<FileInfo> info = file_system.get_info(path);
  if (info || info.error().code == ErrorCode::kNotFound) return info.has_value();
  return tl::unexpected(info.error());
}

std::uint16_t find_mount_depth(FileSystem& file_system, std::string path) {
  while (!file_system.get_info(path) && get_parent_path(path) != path) path = get_parent_path(path);
  return file_system.get_mount_depth(path).value_or(0);
}

Result<bool> remove_if_present(FileSystem& file_system, const std::string& path) {
  const Result<void> removed = file_system.remove_file(path);
  // A read-only file system gives the same error for a missing file.
  if (!removed && !check_existence(file_system, path).value_or(true)) return false;
  return removed.map([] { return true; });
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

Result<ContentHasher> hash_prefix(File& file, std::uint64_t size) {
  ContentHasher hasher;
  Result<bool> is_done = false;
  while (is_done && !*is_done) is_done = hash_next_part(file, size, hasher);
  return is_done.map([&](bool /*is_done*/) { return std::move(hasher); });
}

}  // namespace roamlink
