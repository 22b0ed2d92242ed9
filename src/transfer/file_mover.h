#pragma once

#include <memory>
#include <string>

#include "transfer/file_operations.h"

namespace roamlink {

/// Moves a partial file to another directory, by a copy if it is on another mount. After a crash
/// or an error at any instant, one of the two directories has the bytes. All methods block.
class FileMover {
 public:
  /// Only the first `size` bytes of the file `name` need to arrive.
  FileMover(std::shared_ptr<Directory> source, std::shared_ptr<Directory> target, std::string name,
            std::uint64_t size)
      : source_(std::move(source)),
        target_(std::move(target)),
        name_(std::move(name)),
        size_(size) {}

  /// Returns false if it must be called again. Moves nothing if the target has the file or the
  /// source does not.
  Result<bool> move_next_part();
  /// Returns whether an error came from reading the source.
  [[nodiscard]] bool has_source_failed() const { return has_source_failed_; }
  [[nodiscard]] const std::shared_ptr<Directory>& get_target() const { return target_; }

  /// Returns the name that an unfinished copy of the file `name` has in the target.
  [[nodiscard]] static std::string get_copy_name(const std::string& name) { return name + ".copy"; }

 private:
  Result<bool> copy_next_part();

  std::shared_ptr<Directory> source_;
  std::shared_ptr<Directory> target_;
  std::string name_;
  std::uint64_t size_;
  std::uint64_t copied_size_ = 0;
  bool has_source_failed_ = false;
};

}  // namespace roamlink
