#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "roamlink/call.h"

namespace roamlink {

/// Merges the frames that one speaker sends on several calls into one stream, without copies and in
/// order. Two calls count as one stream until one has a frame that the other cannot have lost.
class FrameCopyFilter {
 public:
  /// Returns false for a copy of an admitted frame, and for a frame that another call of the same
  /// stream has skipped.
  [[nodiscard]] bool admit_frame(CallId call, const Frame& frame, TimePoint now);
  /// Call it when `speaker` disconnects, because `Frame::sequence` omits the frames until it
  /// returns.
  void remove_speaker(CallId call, const std::string& speaker);
  void remove_call(CallId call);

 private:
  /// An admitted frame.
  struct Record {
    std::uint64_t index = 0;  ///< In the order of admission, from 1.
    std::size_t payload_hash = 0;
    TimePoint submit_time;
    /// A repeated or a fallback payload, which may lack its copy although no call has lost it.
    bool is_ambiguous = false;
    absl::InlinedVector<CallId, 2> calls;  ///< Those that have delivered the frame.
  };

  /// A call's latest run of admitted frames and copies with consecutive sequence numbers.
  struct Run {
    bool follows_loss = false;
    std::uint64_t first_record_index = 0;
    std::uint64_t last_record_index = 0;
    TimePoint first_submit_time;
    TimePoint last_submit_time;
    std::uint64_t next_sequence = 0;
  };

  /// The evidence that two calls carry different streams.
  struct Divergence {
    TimePoint submit_time;  ///< Of the latest frame that was sent on only one of them.
    std::optional<std::size_t> common_payload_hash;  ///< Of a frame that both have had since.
    bool has_ended = false;  ///< Both have had two different frames since, so not just keepalives.
  };

  struct Speaker {
    std::deque<Record> records;  ///< Oldest first.
    std::map<CallId, Run> runs;
    std::map<std::pair<CallId, CallId>, Divergence> divergences;  ///< The lower id comes first.

    [[nodiscard]] Record* find_original(CallId call, const Record& frame);
    [[nodiscard]] bool is_overtaken(CallId call, TimePoint submit_time) const;
    void add_copy(CallId call, Record& original);
    void detect_divergences();
    void remove_call(CallId call);
  };

  std::map<std::string, Speaker> speakers_;
  std::uint64_t record_count_ = 0;
};

}  // namespace roamlink
