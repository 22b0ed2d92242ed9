#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <string>

#include "roamlink/call.h"

namespace roamlink {

/// Merges the frames that one speaker sends on several calls into one stream, without copies and in
/// order. Calls of a speaker that have no frame in common do not affect each other.
class FrameCopyFilter {
 public:
  /// Returns false for a copy of an admitted frame, and for a frame that an admitted one follows.
  [[nodiscard]] bool admit_frame(CallId call, const Frame& frame, TimePoint now);

 private:
  struct Record {
    std::size_t payload_hash = 0;
    TimePoint submit_time;
    absl::InlinedVector<CallId, 2> calls;  ///< Those that have delivered the frame.
  };

  /// By speaker, oldest first.
  std::map<std::string, std::deque<Record>> records_;
};

}  // namespace roamlink
