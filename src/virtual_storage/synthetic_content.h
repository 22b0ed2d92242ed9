#pragma once

#include <cstdint>
#include <optional>

#include "roamlink/types.h"

namespace roamlink {

/// Fills `output` with the bytes at `offset` of the unbounded content that `seed` defines. The
/// content starts with the seed, and no 8-byte word repeats.
void generate_synthetic_content(std::uint64_t seed, std::uint64_t offset, MutableByteView output);

/// The bytes of a virtual file. A prefix that equals synthetic content takes no memory, also when
/// it was written byte by byte.
class SparseContent {
 public:
  SparseContent() = default;
  SparseContent(std::uint64_t seed, std::uint64_t size) : seed_(seed), synthetic_size_(size) {}

  [[nodiscard]] std::uint64_t get_size() const { return synthetic_size_ + suffix_.size(); }
  /// Returns the length of the longest prefix that equals the synthetic content of `seed`.
  [[nodiscard]] std::uint64_t get_matching_size(std::uint64_t seed) const;

  std::size_t read(std::uint64_t offset, MutableByteView output) const;
  void write(std::uint64_t offset, ByteView data);
  void resize(std::uint64_t size);

 private:
  void absorb_suffix();

  std::uint64_t seed_ = 0;
  std::uint64_t synthetic_size_ = 0;
  Bytes suffix_;
};

}  // namespace roamlink
