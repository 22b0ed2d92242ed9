#pragma once

#include <memory>
#include <string>

#include "transfer/file_operations.h"
#include "transfer/transfer_store.h"

namespace roamlink {

/// Appends to the spool file of an outgoing stream, and hashes the application's bytes, so that a
/// change of the file is detected before the stream completes. All methods block.
class SpoolWriter {
 public:
  SpoolWriter(std::shared_ptr<TransferStore> store, std::string path)
      : store_(std::move(store)), path_(std::move(path)) {}

  /// Durably writes `data` after `stored`, and returns the hash of all bytes. Fails with
  /// kCorruptData if the file had to be read and differs from `stored`, whose hash may be unknown
  /// (zero). Also fails while the path does not lead to the directory of the store's database.
  Result<ContentHash> append(FileSystem& file_system, const PrefixDigest& stored, ByteView data);
  /// Returns the digest of the bytes up to the end of the last successful `append`.
  [[nodiscard]] PrefixDigest get_digest() const { return hasher_.get_digest(); }

 private:
  /// Fails if the file is missing or has fewer than `min_size` bytes.
  Result<void> check_size(FileSystem& file_system, std::uint64_t min_size) const;
  Result<void> restore_hasher(FileSystem& file_system, const PrefixDigest& stored);

  std::shared_ptr<TransferStore> store_;
  std::string path_;
  ContentHasher hasher_;
};

}  // namespace roamlink
