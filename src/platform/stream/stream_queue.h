#pragma once

#include <array>
#include <deque>

#include "base/time_util.h"
#include "wire/stream_frame.h"

namespace roamlink {

/// In descending order of priority.
enum class FramePriority : std::uint8_t { kControl, kVoice, kFile };

/// Holds frames until a stream can transmit them, and drops those that waited too long.
/// Performs no I/O and reads no clock.
class StreamQueue {
 public:
  /// For each priority. Beyond it the oldest frames are dropped.
  static constexpr std::size_t kMaxByteCount = std::size_t{256} << 10;
  /// By priority. Control frames outlast the set-up of a stream. Older voice would miss its
  /// deadline, and older file data would hide congestion from its sender.
  static constexpr std::array<Duration, 3> kMaxDelays{1s, 60ms, 100ms};

  /// Drops a payload that is empty or exceeds `kMaxDatagramSize`.
  void push_frame(StreamChannel channel, FramePriority priority, ByteView payload, TimePoint now);
  /// Returns whole unexpired frames, by priority, until they fill `target_size` or none is left.
  [[nodiscard]] Bytes pop_frames(std::size_t target_size, TimePoint now);
  [[nodiscard]] bool is_empty() const;

 private:
  struct Entry {
    Bytes encoded;
    TimePoint expiry_time;
  };
  struct Level {
    std::deque<Entry> entries;
    std::size_t byte_count = 0;

    void pop_entry();
  };

  std::array<Level, kMaxDelays.size()> levels_;
};

}  // namespace roamlink
