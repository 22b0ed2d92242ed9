#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "roamlink/address.h"
#include "roamlink/types.h"

namespace roamlink {

[[nodiscard]] inline ByteView as_byte_view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

[[nodiscard]] inline std::string_view as_string_view(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Reads big-endian fields. After any failure, reads return zeros and `is_valid()` is false, so a
/// decoder checks once, at its end.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : remaining_(input) {}

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  /// Returns whether all input was read without a failure.
  [[nodiscard]] bool is_complete() const { return is_valid_ && remaining_.empty(); }
  [[nodiscard]] std::size_t get_remaining_size() const { return remaining_.size(); }

  void invalidate() {
    is_valid_ = false;
    remaining_ = {};
  }

  ByteView read_bytes(std::size_t size) {
    if (size > remaining_.size()) {
      invalidate();
      return {};
    }
    const ByteView bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  ByteView read_remaining() { return read_bytes(remaining_.size()); }

  /// Reads an unsigned integer or an enumeration from `size` bytes.
  template <typename Value>
  Value read(std::size_t size = sizeof(Value)) {
    const ByteView bytes = read_bytes(size);
    if (bytes.empty()) return {};
    std::uint64_t value = 0;
    // The bound is `size`, which is usually a constant, so that the loop is unrolled.
    for (std::size_t index = 0; index < size; ++index) value = value << 8 | bytes[index];
    return static_cast<Value>(value);
  }

  template <std::size_t Size>
  std::array<std::uint8_t, Size> read_array() {
    std::array<std::uint8_t, Size> bytes{};
    std::ranges::copy(read_bytes(Size), bytes.begin());
    return bytes;
  }

  /// Reads an unsigned LEB128 integer.
  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const auto byte = read<std::uint8_t>();
      value |= static_cast<std::uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    invalidate();
    return 0;
  }

  /// Reads a varint length, at most `max_size`, and that many bytes.
  ByteView read_sized_bytes(std::size_t max_size) {
    const std::uint64_t size = read_varint();
    if (size > max_size) invalidate();
    return read_bytes(size);
  }

  /// Reads the size of the IP address (4 or 16), the IP address and the port.
  SocketAddress read_address() {
    const ByteView ip = read_sized_bytes(16);
    const auto port = read<std::uint16_t>();
    if (ip.size() != 4 && ip.size() != 16) invalidate();
    return is_valid_ ? SocketAddress(ip, port) : SocketAddress();
  }

 private:
  ByteView remaining_;
  bool is_valid_ = true;
};

/// Writes the fields that ByteReader reads. A field that does not fit makes `is_valid()` false.
class ByteWriter {
 public:
  explicit ByteWriter(MutableByteView output) : output_(output) {}

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::size_t get_remaining_size() const { return output_.size() - size_; }
  [[nodiscard]] MutableByteView get_written() const { return output_.first(size_); }

  /// Returns the next `size` bytes for the caller to fill, or an empty view if they do not fit.
  MutableByteView reserve_bytes(std::size_t size) {
    if (size > get_remaining_size()) {
      is_valid_ = false;
      return {};
    }
    size_ += size;
    return output_.subspan(size_ - size, size);
  }

  void write_bytes(ByteView bytes) {
    const MutableByteView target = reserve_bytes(bytes.size());
    std::copy_n(bytes.begin(), target.size(), target.begin());
  }

  /// Writes the low `size` bytes of an unsigned integer or an enumeration.
  template <typename Value>
  void write(Value value, std::size_t size = sizeof(Value)) {
    const MutableByteView bytes = reserve_bytes(size);
    if (bytes.empty()) return;
    for (std::size_t index = 0; index < size; ++index) {
      bytes[size - 1 - index] =
          static_cast<std::uint8_t>(static_cast<std::uint64_t>(value) >> (8 * index));
    }
  }

  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) write(value | 0x80, 1);
    write(value, 1);
  }

  void write_sized_bytes(ByteView bytes) {
    write_varint(bytes.size());
    write_bytes(bytes);
  }

  void write_address(const SocketAddress& address) {
    write_sized_bytes(address.get_ip());
    write(address.get_port());
  }

 private:
  MutableByteView output_;
  std::size_t size_ = 0;
  bool is_valid_ = true;
};

/// Returns the contribution of one flag to a mask.
[[nodiscard]] constexpr unsigned select_bit(bool condition, unsigned bit) {
  return condition ? bit : 0;
}

/// Returns the integer nearest to `expected` whose low `bit_count` bits equal `truncated`. The
/// result is negative only if `expected` is less than half of the range.
[[nodiscard]] constexpr std::int64_t expand_truncated(std::uint64_t truncated, unsigned bit_count,
                                                      std::int64_t expected) {
  const unsigned shift = 64 - bit_count;
  const std::uint64_t difference = truncated - static_cast<std::uint64_t>(expected);
  return expected + (static_cast<std::int64_t>(difference << shift) >> shift);
}

}  // namespace roamlink
