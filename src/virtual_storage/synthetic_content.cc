#include "virtual_storage/synthetic_content.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace roamlink {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint64_t);
/// Odd, so that the words of one seed do not repeat.
constexpr std::uint64_t kWordIncrement = 0x9e3779b97f4a7c15;
constexpr std::size_t kBlockSize = 4096;

/// Returns the number of leading bytes of `data` that equal the content of `seed` at `offset`.
std::size_t count_matching_bytes(std::uint64_t seed, std::uint64_t offset, ByteView data) {
  std::array<std::uint8_t, kBlockSize> block{};
  for (std::size_t count = 0; count < data.size(); count += kBlockSize) {
    const ByteView actual = data.subspan(count, std::min(kBlockSize, data.size() - count));
    generate_synthetic_content(seed, offset + count, {block.data(), actual.size()});
    if (std::memcmp(actual.data(), block.data(), actual.size()) != 0) {
      return count + (std::ranges::mismatch(actual, block).in1 - actual.begin());
    }
  }
  return data.size();
}

}  // namespace

void generate_synthetic_content(std::uint64_t seed, std::uint64_t offset, MutableByteView output) {
  std::uint64_t word = seed + offset / kWordSize * kWordIncrement;
  const auto copy_part = [&](std::size_t begin) {
    const std::size_t size = std::min(kWordSize - begin, output.size());
    std::copy_n(reinterpret_cast<const std::uint8_t*>(&word) + begin, size, output.begin());
    output = output.subspan(size);
  };
  copy_part(offset % kWordSize);
  for (word += kWordIncrement; output.size() >= kWordSize; word += kWordIncrement) {
    std::memcpy(output.data(), &word, kWordSize);
    output = output.subspan(kWordSize);
  }
  copy_part(0);
}

std::uint64_t SparseContent::get_matching_size(std::uint64_t seed) const {
  if (seed == seed_ && suffix_.empty()) return synthetic_size_;
  if (seed == seed_) return synthetic_size_ + count_matching_bytes(seed, synthetic_size_, suffix_);
  // The first word is the seed, so the content of another seed differs within it.
  std::array<std::uint8_t, kWordSize> word{};
  return count_matching_bytes(seed, 0, {word.data(), read(0, word)});
}

std::size_t SparseContent::read(std::uint64_t offset, MutableByteView output) const {
  if (offset >= get_size()) return 0;
  output = output.first(std::min(output.size(), get_size() - offset));
  const std::size_t prefix_size =
      std::min(output.size(), synthetic_size_ - std::min(offset, synthetic_size_));
  generate_synthetic_content(seed_, offset, output.first(prefix_size));
  if (prefix_size < output.size()) {
    std::ranges::copy(ByteView(suffix_).subspan(offset + prefix_size - synthetic_size_,
                                                output.size() - prefix_size),
                      output.subspan(prefix_size).begin());
  }
  return output.size();
}

void SparseContent::write(std::uint64_t offset, ByteView data) {
  if (offset <= synthetic_size_ && suffix_.empty() && synthetic_size_ >= kWordSize) {
    const std::size_t count = count_matching_bytes(seed_, offset, data);
    synthetic_size_ = std::max(synthetic_size_, offset + count);
    offset += count;
    data = data.subspan(count);
  }
  if (data.empty()) return;
  const std::uint64_t kept_size = offset < kWordSize ? 0 : std::min(offset, synthetic_size_);
  Bytes materialized(synthetic_size_ - kept_size);
  read(kept_size, materialized);
  suffix_.insert(suffix_.begin(), materialized.begin(), materialized.end());
  synthetic_size_ = kept_size;
  suffix_.resize(std::max(suffix_.size(), offset + data.size() - kept_size));
  std::ranges::copy(data, MutableByteView(suffix_).subspan(offset - kept_size).begin());
  absorb_suffix();
}

void SparseContent::resize(std::uint64_t size) {
  synthetic_size_ = std::min(synthetic_size_, size);
  suffix_.resize(size - synthetic_size_);
}

void SparseContent::absorb_suffix() {
  if (synthetic_size_ == 0 && suffix_.size() >= kWordSize) {
    std::memcpy(&seed_, suffix_.data(), kWordSize);
  }
  const std::size_t count = count_matching_bytes(seed_, synthetic_size_, suffix_);
  if (count == 0) return;
  synthetic_size_ += count;
  suffix_ = Bytes(suffix_.begin() + static_cast<std::ptrdiff_t>(count), suffix_.end());
}

}  // namespace roamlink
