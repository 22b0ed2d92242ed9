#include "transfer/file_mover.h"

#include <algorithm>

#include "transfer/file_names.h"

namespace roamlink {
namespace {

constexpr std::uint64_t kCopyPartSize = 4 << 20;
constexpr const char* kCopyExtension = ".copy";

}  // namespace

Result<bool> FileMover::move_next_part(FileSystem& file_system) {
  // The target exists after an interrupted move, and if both paths name the same directory.
  const Result<bool> has_target = check_existence(file_system, target_);
  if (has_target.value_or(true)) return has_target;
  const Result<bool> has_source = check_existence(file_system, source_);
  has_source_failed_ = !has_source;
  if (!has_source.value_or(false)) return has_source.map([](bool /*exists*/) { return true; });
  const auto sync_directories = [&] {
    return file_system.sync_directory(get_parent_path(target_)).map([&] {
      std::ignore = file_system.remove_file(source_);
      std::ignore = file_system.sync_directory(get_parent_path(source_));
      return true;
    });
  };
  if (copied_size_ == 0 && file_system.rename_file(source_, target_)) return sync_directories();
  const std::string copy_path = target_ + kCopyExtension;
  Result<bool> is_done = copy_next_part(file_system, copy_path);
  if (is_done.value_or(false)) {
    is_done = file_system.rename_file(copy_path, target_).and_then(sync_directories);
  }
  if (!is_done) std::ignore = file_system.remove_file(copy_path);
  return is_done;
}

void FileMover::remove_target(FileSystem& file_system, const std::string& target) {
  std::ignore = file_system.remove_file(target);
  std::ignore = file_system.remove_file(target + kCopyExtension);
}

Result<bool> FileMover::copy_next_part(FileSystem& file_system, const std::string& copy_path) {
  const std::uint64_t part_size = std::min(kCopyPartSize, size_ - copied_size_);
  Bytes data(part_size);
  return file_system.open_file(source_, OpenMode::kRead)
      .and_then([&](const auto& file) { return file->read(copied_size_, data); })
      .or_else([&](const Error& /*error*/) { has_source_failed_ = true; })
      .and_then([&](std::size_t size) {
        data.resize(size);
        return write_durably(file_system, copy_path, copied_size_, data);
      })
      .map([&] {
        copied_size_ += data.size();
        return copied_size_ == size_ || data.size() < part_size;
      });
}

}  // namespace roamlink
