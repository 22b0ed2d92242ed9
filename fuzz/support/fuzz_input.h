#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "roamlink/error.h"
#include "wire/byte_io.h"

namespace roamlink::fuzz {

/// Aborts unless `condition` holds, so that libFuzzer saves the input.
inline void check_invariant(bool condition, std::string_view invariant) {
  if (condition) return;
  fmt::print(stderr, "violated invariant: {}\n", invariant);
  std::abort();
}

inline void check_success(const Result<void>& result) {
  if (!result) check_invariant(false, result.error().message);
}

/// Reads a length of `length_size` bytes and that many bytes, or as many as remain.
inline Bytes read_chunk(ByteReader& input, std::size_t length_size = 1) {
  const auto length = input.read<std::size_t>(length_size);
  const ByteView chunk = input.read_bytes(std::min(length, input.get_remaining_size()));
  return {chunk.begin(), chunk.end()};
}

/// Reads one edit from `input` and applies it to `target`. Edits of valid data reach states that
/// generated data does not, and need no seed corpus.
inline void apply_edit(ByteReader& input, Bytes& target) {
  enum class EditKind : std::uint8_t { kFlipBits, kOverwrite, kInsert, kErase, kSaturate, kCount };
  constexpr std::size_t kMaxEditSize = 16;
  const auto kind = static_cast<EditKind>(input.read<std::uint8_t>() %
                                          static_cast<std::uint8_t>(EditKind::kCount));
  const std::size_t offset = input.read<std::uint16_t>() % std::max<std::size_t>(target.size(), 1);
  const auto operand = input.read<std::uint8_t>();
  const std::size_t size = operand % kMaxEditSize + 1;
  const MutableByteView suffix = MutableByteView(target).subspan(offset);
  const MutableByteView range = suffix.first(std::min(size, suffix.size()));
  const auto position = target.begin() + offset;
  if (kind == EditKind::kFlipBits && !range.empty()) range[0] ^= operand;
  if (kind == EditKind::kOverwrite) std::ranges::copy(input.read_bytes(range.size()), position);
  if (kind == EditKind::kSaturate) std::ranges::fill(range, operand < 0x80 ? 0x00 : 0xff);
  if (kind == EditKind::kErase) {
    target.erase(position, position + std::min<std::size_t>(operand, suffix.size()));
  }
  if (kind == EditKind::kInsert) {
    const ByteView bytes = input.read_bytes(size);
    target.insert(position, bytes.begin(), bytes.end());
  }
}

/// Applies edits until `input` ends.
inline void apply_edits(ByteReader& input, Bytes& target) {
  while (input.get_remaining_size() > 0) apply_edit(input, target);
}

}  // namespace roamlink::fuzz
