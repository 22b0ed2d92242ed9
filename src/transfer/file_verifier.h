#pragma once

#include <memory>
#include <string>

#include "transfer/file_operations.h"

namespace roamlink {

/// Compares the bytes that a path names on disk with a digest. All methods block.
class FileVerifier {
 public:
  enum class Verdict : std::uint8_t { kUnfinished, kMatches, kDiffers };

  FileVerifier(std::string path, const PrefixDigest& digest)
      : path_(std::move(path)), digest_(digest) {}

  /// Reads the next few megabytes. A missing file, another type and another size are differences.
  Result<Verdict> verify_next_part(FileSystem& file_system);
  /// Returns whether the path still names the file that was read, with no change since the first
  /// read. Precondition: `verify_next_part` returned Verdict::kMatches.
  [[nodiscard]] bool is_unchanged(FileSystem& file_system) const;

 private:
  std::string path_;
  PrefixDigest digest_;
  std::unique_ptr<File> file_;
  FileInfo initial_info_;  ///< Valid while `file_` is not null.
  ContentHasher hasher_;
};

}  // namespace roamlink
