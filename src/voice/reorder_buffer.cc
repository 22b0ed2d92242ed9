#include "voice/reorder_buffer.h"

#include <algorithm>

namespace roamlink {
namespace {

// A sender has at most half as many unexpired frames.
constexpr std::size_t kMaxStoredFrameCount = 1024;
// Two copies of a frame may state submit times that differ by rounding.
constexpr Duration kSubmitTimeTolerance = 1s;

}  // namespace

std::int64_t ReorderBuffer::expand_sequence(std::uint16_t truncated, PeerTime submit_time) const {
  const std::int64_t sequence =
      expand_truncated(truncated, kFrameSequenceBits, newest_sequence_ + 1);
  // After a long run of dropped frames, the nearest value may lie in the past.
  const bool is_newer = submit_time - kSubmitTimeTolerance > newest_submit_time_;
  return is_newer && sequence <= newest_sequence_ ? sequence + (1 << kFrameSequenceBits) : sequence;
}

ReorderBuffer::Outcome ReorderBuffer::insert_frame(const VoiceFrame& frame,
                                                   PeerTime peer_submit_time, const Timing& timing,
                                                   TimePoint now) {
  const std::int64_t sequence = expand_sequence(frame.sequence, peer_submit_time);
  Outcome outcome = Outcome::kBehind;
  if (sequence > newest_sequence_) {
    outcome = sequence == newest_sequence_ + 1 ? Outcome::kNext : Outcome::kAhead;
    newest_sequence_ = sequence;
    newest_submit_time_ = peer_submit_time;
  }
  drop_expired_frames(now);
  const auto position = std::ranges::lower_bound(frames_, sequence, {}, &StoredFrame::sequence);
  const bool is_stored = position != frames_.end() && position->sequence == sequence;
  if (now > timing.expiry_time) {
    ++stats_.late_copy_count;
    // Its predecessors are late as well, so its successor need not wait.
    if (position == frames_.begin() && !is_stored) {
      release_limit_ = std::max(release_limit_, sequence + 1);
    }
  } else if (sequence >= release_limit_ && !is_stored && frames_.size() < kMaxStoredFrameCount) {
    StoredFrame& stored = *frames_.insert(
        position, {sequence, timing, FramePayload(frame.payload.begin(), frame.payload.end())});
    if (frame.has_no_predecessor) stored.timing.hold_time = now;
  }
  return outcome;
}

bool ReorderBuffer::release_frames(TimePoint now) {
  const std::int64_t previous_limit = release_limit_;
  for (const StoredFrame& frame : frames_) {
    if (frame.sequence == release_limit_ ||
        (frame.sequence > release_limit_ && now >= frame.timing.hold_time)) {
      release_limit_ = frame.sequence + 1;
    }
  }
  return release_limit_ != previous_limit;
}

TimePoint ReorderBuffer::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const StoredFrame& frame : frames_) {
    if (frame.sequence >= release_limit_) timeout = std::min(timeout, frame.timing.hold_time);
  }
  return timeout;
}

void ReorderBuffer::drop_expired_frames(TimePoint now) {
  std::erase_if(frames_,
                [now](const StoredFrame& frame) { return now > frame.timing.expiry_time; });
}

std::optional<ReceivedFrame> ReorderBuffer::take_frame(FramePayload& storage, TimePoint now) {
  release_frames(now);
  drop_expired_frames(now);
  if (frames_.empty() || frames_.front().sequence >= release_limit_) return std::nullopt;
  StoredFrame& stored = frames_.front();
  storage = std::move(stored.payload);
  const ReceivedFrame frame{.sequence = static_cast<std::uint64_t>(stored.sequence),
                            .age = std::max(now - stored.timing.submit_time, Duration{}),
                            .payload = storage};
  ++stats_.delivered_frame_count;
  stats_.missed_frame_count += stored.sequence - delivery_limit_;
  delivery_limit_ = stored.sequence + 1;
  frames_.erase(frames_.begin());
  return frame;
}

}  // namespace roamlink
