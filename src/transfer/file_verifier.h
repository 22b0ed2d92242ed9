#pragma once

#include <memory>
#include <string>

#include "transfer/file_operations.h"

namespace roamlink {

/// Compares the bytes that an entry of a directory has on disk with a digest. All methods block.
class FileVerifier {
 public:
  enum class Verdict : std::uint8_t { kUnfinished, kMatches, kDiffers };

  FileVerifier(std::shared_ptr<Directory> directory, std::string name, const PrefixDigest& digest)
      : directory_(std::move(directory)), name_(std::move(name)), digest_(digest) {}

  /// Reads the next few megabytes. A missing file, another type and another size are differences.
  Result<Verdict> verify_next_part();
  /// Returns whether the entry is still the file that was read, with no change since the first
  /// read. Precondition: `verify_next_part` returned Verdict::kMatches.
  [[nodiscard]] bool is_unchanged() const;
  /// Renames the file within its directory, which does not count as a change.
  /// Precondition: `is_unchanged()` was true just before.
  Result<void> rename_file(const std::string& name);
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  std::shared_ptr<Directory> directory_;
  std::string name_;
  PrefixDigest digest_;
  std::unique_ptr<File> file_;
  FileInfo initial_info_;  ///< Valid while `file_` is not null.
  ContentHasher hasher_;
};

}  // namespace roamlink
