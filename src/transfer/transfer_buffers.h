#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "transfer/file_operations.h"
#include "transfer/range_set.h"

namespace roamlink {

/// The most bytes beyond the acknowledged offset that either end holds for one transfer. Covers
/// 100 Mbit/s on a satellite path, or several gigabits per second and one fsync.
inline constexpr std::uint64_t kMaxTransferWindow = 10 << 20;

/// The bytes of one outgoing attempt from the acknowledged offset to the end of what was read.
class SendBuffer {
 public:
  struct Segment {
    std::uint64_t offset = 0;
    ByteView data;
  };

  explicit SendBuffer(std::uint64_t offset)
      : acknowledged_offset_(offset), sent_offset_(offset), read_offset_(offset) {}

  void append(SharedBytes data);
  /// Releases the bytes below `offset`. Precondition: `offset` <= `get_sent_offset()`.
  void acknowledge(std::uint64_t offset);
  void mark_lost(IntegerRange range);
  /// Returns up to `max_size` lost bytes, or else new bytes below `limit`; empty if there are none.
  Segment take_segment(std::size_t max_size, std::uint64_t limit);

  /// Returns the size of the next read, or 0. Reads ahead by about as much as is unacknowledged,
  /// so that memory follows the rate.
  [[nodiscard]] std::size_t get_read_size(std::uint64_t limit) const;
  [[nodiscard]] std::uint64_t get_sent_offset() const { return sent_offset_; }
  [[nodiscard]] std::uint64_t get_read_offset() const { return read_offset_; }

 private:
  absl::btree_map<std::uint64_t, SharedBytes> chunks_;  ///< By the offset of their end.
  RangeSet lost_ranges_;
  std::uint64_t acknowledged_offset_;
  std::uint64_t sent_offset_;
  std::uint64_t read_offset_;
};

/// Reassembles the bytes of one incoming attempt until they are written.
class ReceiveBuffer {
 public:
  explicit ReceiveBuffer(std::uint64_t offset)
      : taken_offset_(offset), contiguous_offset_(offset) {}

  /// Returns false, and stores nothing, if the buffer is too fragmented.
  bool insert(std::uint64_t offset, ByteView data);
  /// Removes and returns the contiguous bytes.
  std::vector<SharedBytes> take_contiguous();

  [[nodiscard]] std::uint64_t get_contiguous_offset() const { return contiguous_offset_; }
  [[nodiscard]] std::uint64_t get_contiguous_size() const {
    return contiguous_offset_ - taken_offset_;
  }

 private:
  absl::btree_map<std::uint64_t, SharedBuffer> blocks_;  ///< By offset / block size.
  RangeSet later_ranges_;                                ///< Above `contiguous_offset_`.
  std::uint64_t taken_offset_;
  std::uint64_t contiguous_offset_;
};

}  // namespace roamlink
