#pragma once

#include <memory>
#include <optional>

#include "transfer/file_operations.h"
#include "transfer/spool_reader.h"
#include "transfer/transfer_error.h"

namespace roamlink {

/// Returns the kind, the size and the stamp of the source that `record` names.
[[nodiscard]] TransferResult<TransferRecord> inspect_source(FileSystem& file_system,
                                                            TransferRecord record);

/// Returns the failure that `error` means for a source or a spool file.
[[nodiscard]] TransferError to_source_error(const Error& error);

/// Reads a source in order, for one attempt, and detects that it changed. All methods block.
class SourceReader {
 public:
  struct Chunk {
    SharedBytes data;
    std::optional<PrefixDigest> final_digest;
  };

  explicit SourceReader(TransferRecord record) : record_(std::move(record)) {}

  /// Compares the start of the source with `prefix`. Returns false if it must be called again.
  TransferResult<bool> verify_prefix(FileSystem& file_system, const PrefixDigest& prefix);
  /// With `is_last`, it must be called again with a `size` of 0 until the chunk has the digest.
  /// A stream's bytes are compared with `stored`, unless its hash is zero.
  /// Precondition: `verify_prefix` returned true.
  TransferResult<Chunk> read_chunk(FileSystem& file_system, std::size_t size, bool is_last,
                                   const PrefixDigest& stored);
  void close() { file_.reset(); }

 private:
  /// Fails unless the size and the modification time are as recorded.
  TransferResult<void> check_metadata();
  /// Returns whether the path names another version than the open file, as after an editor's
  /// rename.
  [[nodiscard]] bool is_replaced(FileSystem& file_system) const;
  /// Reads the source a second time. Returns false if it must be called again.
  TransferResult<bool> verify_whole_source();

  TransferRecord record_;
  std::unique_ptr<File> file_;  ///< Null for a directory.
  ContentHasher hasher_;
  ContentHasher verification_hasher_;
  SpoolReader spool_reader_;
};

}  // namespace roamlink
