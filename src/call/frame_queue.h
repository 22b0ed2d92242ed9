#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "call/call_table.h"

namespace roamlink {

/// A submitted frame that has not expired.
struct PendingFrame {
  CallId call{};
  std::uint64_t sequence = 0;
  TimePoint enqueue_time;
  TimePoint submit_time;  ///< `enqueue_time` minus `FrameOptions::age`.
  TimePoint deadline;
  bool ends_talkspurt = false;
  bool is_new = true;         ///< No path has been sought for it yet.
  bool is_scheduled = false;  ///< A path was found for it.
  bool is_sent = false;
  /// No earlier frame of the call was sent and can still arrive in time.
  bool has_no_predecessor = false;
  FramePayload payload;
  absl::InlinedVector<std::uint8_t, 40> fallback_payload;

  /// Returns whether the frame has waited here for so long that its delay says nothing of a path.
  [[nodiscard]] bool has_waited(TimePoint now) const {
    return now - enqueue_time > kMinFrameDeadline / 2;
  }
};

/// The submitted frames of all calls with one peer, oldest first. It outlives handshakes.
class FrameQueue {
 public:
  /// Refuses a frame that exceeds a limit.
  [[nodiscard]] Result<void> validate_frame(ByteView payload, const FrameOptions& options) const;
  /// Precondition: `validate_frame` accepts the frame.
  void submit_frame(CallState& call, ByteView payload, const FrameOptions& options, TimePoint now);
  /// Drops the frames whose deadline has passed, and counts those that were never sent. A frame
  /// that was submitted after its deadline stays until the sender has seen it.
  void drop_expired_frames(const CallTable& calls, TimePoint now);
  /// As `drop_expired_frames`, for all frames.
  void drop_frames(const CallTable& calls, TimePoint now);
  /// Makes all frames unsent again, because packet numbers start anew.
  void forget_transmissions();
  [[nodiscard]] std::vector<PendingFrame>& get_frames() { return frames_; }

 private:
  std::vector<PendingFrame> frames_;
};

}  // namespace roamlink
