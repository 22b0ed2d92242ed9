#pragma once

#include <deque>
#include <map>
#include <optional>

#include "audio/playout_buffer.h"

namespace roamlink {

/// What one call of a device has played within the longest deadline. Until then, another call of
/// the device can deliver the same frames.
class PlayoutHistory {
 public:
  void add_frame(const EncodedFrame& frame);
  /// Records that the frame with `sequence` has `other_sequence` on `other_call`.
  void add_common_frame(std::uint64_t sequence, CallId other_call, std::uint64_t other_sequence);
  /// Returns the sequence with which this call has played `frame` of `other_call`.
  [[nodiscard]] std::optional<std::uint64_t> find_copy(CallId other_call,
                                                       const EncodedFrame& frame) const;
  /// Returns true if this call has missed `frame` of `other_call`, and has played a later one.
  [[nodiscard]] bool has_skipped(CallId other_call, const EncodedFrame& frame) const;
  /// Returns the submit time of the last played frame.
  [[nodiscard]] std::optional<TimePoint> get_last_submit_time() const;

 private:
  struct Record {
    std::uint64_t sequence = 0;
    std::uint64_t skipped_count = 0;  ///< Of the frames just before it.
    TimePoint submit_time;
    std::size_t packet_hash = 0;
  };

  /// Returns the sequence that `frame` has on this call if both calls still carry the same audio.
  [[nodiscard]] std::optional<std::uint64_t> convert_sequence(CallId other_call,
                                                              const EncodedFrame& frame) const;

  std::deque<Record> records_;  ///< By ascending sequence.
  /// This call's sequence less the other's, modulo 2^64, at their latest common frame.
  std::map<CallId, std::uint64_t> sequence_offsets_;
};

}  // namespace roamlink
