#include "transfer/file_mover.h"

#include <algorithm>

#include "transfer/directory_chain.h"

namespace roamlink {
namespace {

constexpr std::uint64_t kCopyPartSize = 4 << 20;

}  // namespace

Result<bool> FileMover::move_next_part() {
  // The target has the file after an interrupted move, and if both are the same directory.
  const Result<bool> has_target = check_existence(*target_, name_);
  if (!has_target) return has_target;
  if (*has_target) return target_->sync().map([] { return true; });
  const Result<bool> has_source = check_existence(*source_, name_);
  has_source_failed_ = !has_source;
  if (!has_source.value_or(false)) return has_source.map([](bool /*exists*/) { return true; });
  const auto sync_directories = [&] {
    return target_->sync().map([&] {
      std::ignore = source_->remove_file(name_);
      std::ignore = source_->sync();
      return true;
    });
  };
  if (copied_size_ == 0 && source_->rename_file(name_, *target_, name_)) return sync_directories();
  Result<bool> is_done = copy_next_part();
  if (is_done.value_or(false)) {
    is_done =
        target_->rename_file(get_copy_name(name_), *target_, name_).and_then(sync_directories);
  }
  if (!is_done) std::ignore = target_->remove_file(get_copy_name(name_));
  return is_done;
}

Result<bool> FileMover::copy_next_part() {
  const std::uint64_t part_size = std::min(kCopyPartSize, size_ - copied_size_);
  Bytes data(part_size);
  return source_->open_file(name_, OpenMode::kRead)
      .and_then([&](const auto& file) { return file->read(copied_size_, data); })
      .or_else([&](const Error& /*error*/) { has_source_failed_ = true; })
      .and_then([&](std::size_t size) {
        data.resize(size);
        return target_->open_file(get_copy_name(name_), OpenMode::kWrite);
      })
      .and_then([&](const auto& file) {
        return file->write(copied_size_, data).and_then([&] { return file->sync(); });
      })
      .map([&] {
        copied_size_ += data.size();
        return copied_size_ == size_ || data.size() < part_size;
      });
}

}  // namespace roamlink
