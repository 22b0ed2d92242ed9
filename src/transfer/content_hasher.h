#pragma once

#include <xxhash.h>

#include <memory>

#include "wire/transfer_messages.h"

namespace roamlink {

/// Computes XXH3-128 incrementally. The hash detects a changed source and a damaged disk; packet
/// protection, not this hash, authenticates the bytes.
class ContentHasher {
 public:
  ContentHasher();

  void append(ByteView data);
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  /// Returns the digest of the bytes appended so far.
  [[nodiscard]] PrefixDigest get_digest() const;

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_;
  std::uint64_t size_ = 0;
};

[[nodiscard]] ContentHash compute_content_hash(ByteView data);

}  // namespace roamlink
