#pragma once

#include <vector>

#include "transfer/file_operations.h"

namespace roamlink {

/// Reads the spool file of a stream, and returns only bytes that match its record. It
/// compares each byte once with the record's hash, and then with a hash of its block.
class SpoolReader {
 public:
  /// Blocks. Fails with kCorruptData if `file` differs from `stored`.
  /// Precondition: the range is within `stored`, which extends that of each earlier call.
  Result<Bytes> read(File& file, const PrefixDigest& stored, std::uint64_t offset,
                     std::size_t size);

 private:
  Result<void> hash_blocks(File& file, const PrefixDigest& stored);

  ContentHasher hasher_;  ///< Of the bytes that `block_hashes_` covers.
  ContentHasher last_block_hasher_;
  std::vector<ContentHash> block_hashes_;
};

}  // namespace roamlink
