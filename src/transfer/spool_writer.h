#pragma once

#include <string>

#include "transfer/file_operations.h"

namespace roamlink {

/// Appends to the spool file of an outgoing stream, and hashes the application's bytes, so that a
/// change of the file is detected before the stream completes. All methods block.
class SpoolWriter {
 public:
  explicit SpoolWriter(std::string path) : path_(std::move(path)) {}

  /// Durably writes `data` after `stored`, and returns the hash of all bytes. Fails with
  /// kCorruptData if the file had to be read and differs from `stored`, whose hash may be unknown
  /// (zero).
  Result<ContentHash> append(FileSystem& file_system, const PrefixDigest& stored, ByteView data);
  /// Returns the digest of the bytes up to the end of the last successful `append`.
  [[nodiscard]] PrefixDigest get_digest() const { return hasher_.get_digest(); }

 private:
  Result<void> restore_hasher(FileSystem& file_system, const PrefixDigest& stored);

  std::string path_;
  ContentHasher hasher_;
};

}  // namespace roamlink
