#include "call/frame_queue.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamlink {
namespace {

// With the default deadline, this allows over 4,000 frames per second to one peer.
constexpr std::size_t kMaxPendingFrameCount = 512;

}  // namespace

Result<void> FrameQueue::validate_frame(ByteView payload, const FrameOptions& options) const {
  const std::size_t size = std::max(payload.size(), options.fallback_payload.size());
  if (size > kMaxFrameSize) {
    return make_error(
        ErrorCode::kLimitExceeded,
        fmt::format("frame size {} exceeds the limit of {} bytes", size, kMaxFrameSize));
  }
  if (frames_.size() >= kMaxPendingFrameCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("{} frames to this peer are within their deadline, which is the "
                                  "limit; submit frames at a lower rate",
                                  frames_.size()));
  }
  return {};
}

void FrameQueue::submit_frame(CallState& call, ByteView payload, const FrameOptions& options,
                              TimePoint now) {
  // A second encoding that is not smaller saves nothing.
  const ByteView fallback =
      options.fallback_payload.size() < payload.size() ? options.fallback_payload : ByteView{};
  const Duration age = std::clamp(options.age, Duration{}, 2 * kMaxFrameDeadline);
  call.send_cadence.record_frame(true, now);
  if (options.ends_talkspurt) call.send_cadence.end_talkspurt();
  ++call.stats.submitted_frame_count;
  frames_.push_back({.call = call.id,
                     .sequence = call.next_sequence++,
                     .enqueue_time = now,
                     .submit_time = now - age,
                     .deadline = now - age + call.entry.options.deadline,
                     .ends_talkspurt = options.ends_talkspurt,
                     .payload = FramePayload(payload.begin(), payload.end()),
                     .fallback_payload = {fallback.begin(), fallback.end()}});
}

void FrameQueue::drop_expired_frames(const CallTable& calls, TimePoint now) {
  for (PendingFrame& frame : frames_) {
    // The call's deadline may have become shorter.
    if (const CallState* call = calls.find_call(frame.call)) {
      frame.deadline = std::min(frame.deadline, frame.submit_time + call->entry.options.deadline);
    }
  }
  std::erase_if(frames_, [&](const PendingFrame& frame) {
    if (now < frame.deadline || (frame.is_new && !frame.has_waited(now))) return false;
    CallState* call = frame.is_sent ? nullptr : calls.find_call(frame.call);
    if (call != nullptr) ++call->stats.unsent_frame_count;
    return true;
  });
  // The queue is empty only between talkspurts, and most connections are silent.
  if (frames_.empty()) frames_.shrink_to_fit();
}

void FrameQueue::drop_frames(const CallTable& calls, TimePoint now) {
  for (PendingFrame& frame : frames_) {
    frame.deadline = now;
    frame.is_new = false;
  }
  drop_expired_frames(calls, now);
}

void FrameQueue::forget_transmissions() {
  for (PendingFrame& frame : frames_) frame.is_scheduled = false;
}

}  // namespace roamlink
