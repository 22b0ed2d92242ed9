#pragma once

#include <string>

#include "transfer/file_operations.h"

namespace roamlink {

/// Moves a partial file to another directory, by a copy if it is on another mount. After a crash
/// or an error at any instant, one of the two paths has the bytes. All methods block.
class FileMover {
 public:
  /// Only the first `size` bytes of `source` need to arrive.
  FileMover(std::string source, std::string target, std::uint64_t size)
      : source_(std::move(source)), target_(std::move(target)), size_(size) {}

  /// Returns false if it must be called again. Does nothing if `target` exists or `source` does
  /// not.
  Result<bool> move_next_part(FileSystem& file_system);
  /// Returns whether an error came from reading `source`.
  [[nodiscard]] bool has_source_failed() const { return has_source_failed_; }

  /// Deletes whatever an interrupted move to `target` has left there.
  static void remove_target(FileSystem& file_system, const std::string& target);

 private:
  Result<bool> copy_next_part(FileSystem& file_system, const std::string& copy_path);

  std::string source_;
  std::string target_;
  std::uint64_t size_;
  std::uint64_t copied_size_ = 0;
  bool has_source_failed_ = false;
};

}  // namespace roamlink
