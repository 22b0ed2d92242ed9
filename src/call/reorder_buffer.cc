#include "call/reorder_buffer.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

// A sender has at most half as many unexpired frames.
constexpr std::size_t kMaxStoredFrameCount = 1024;
// A fallback waits for its original until this long before it expires, which leaves the application
// time to take it.
constexpr Duration kFallbackReleaseLead = 8ms;
// A reader that polls less often than once per frame misses frames in any case.
constexpr Duration kMaxPollInterval = 20ms;
// The longest interval between polls is forgotten at this fraction of the time that passes.
constexpr int kPollIntervalDecayDivisor = 8;
// The frames of one reception report, so that a long stall of the playout spoils no later reports.
constexpr std::uint32_t kMaxUnreportedLateCount = 50;

}  // namespace

ReorderBuffer::Outcome ReorderBuffer::insert_frame(const VoiceFrame& frame, bool has_full_sequence,
                                                   const Timing& timing, TimePoint now) {
  const std::int64_t sequence = expand_sequence(frame, has_full_sequence);
  newest_sequence_ = std::max(newest_sequence_, sequence);
  Outcome outcome = Outcome::kBehind;
  if (!frame.is_fallback && sequence > newest_original_sequence_) {
    outcome = sequence == newest_original_sequence_ + 1 ? Outcome::kNext : Outcome::kAhead;
    newest_original_sequence_ = sequence;
  }
  drop_expired_frames(now);
  store_frame(frame, sequence, timing, now);
  return outcome;
}

void ReorderBuffer::retry_frame(const VoiceFrame& frame, bool has_full_sequence,
                                const Timing& timing, TimePoint now) {
  const std::int64_t sequence = expand_sequence(frame, has_full_sequence);
  if (now > timing.expiry_time || sequence < store_limit_) return;
  release_limit_ = std::min(release_limit_, sequence);
  store_frame(frame, sequence, timing, now);
}

std::int64_t ReorderBuffer::expand_sequence(const VoiceFrame& frame, bool has_full_sequence) const {
  return has_full_sequence
             ? std::int64_t{frame.sequence_wrap_count} << kFrameSequenceBits | frame.sequence
             : expand_truncated(frame.sequence, kFrameSequenceBits, newest_sequence_ + 1);
}

void ReorderBuffer::store_frame(const VoiceFrame& frame, std::int64_t sequence,
                                const Timing& timing, TimePoint now) {
  auto position = std::ranges::lower_bound(frames_, sequence, {}, &StoredFrame::sequence);
  const bool is_stored = position != frames_.end() && position->sequence == sequence;
  if (now > timing.expiry_time) {
    ++stats_.late_copy_count;
    // Its predecessors are late as well, so its successor need not wait.
    if (position == frames_.begin() && !is_stored) {
      release_limit_ = std::max(release_limit_, sequence + 1);
    }
    return;
  }
  if (!is_stored) {
    if (sequence < release_limit_ || frames_.size() == kMaxStoredFrameCount) return;
    position = frames_.insert(position, {.sequence = sequence});
    store_limit_ = std::max(store_limit_, sequence + 1);
    if (unreported_late_count_ > 0) {
      --unreported_late_count_;
    } else {
      ++on_time_count_;
    }
  } else if (frame.is_fallback || !position->is_fallback) {
    return;
  }
  position->payload.assign(frame.payload.begin(), frame.payload.end());
  position->is_fallback = frame.is_fallback;
  position->ends_talkspurt = frame.ends_talkspurt;
  position->timing = timing;
  if (frame.is_fallback) {
    position->timing.hold_time = timing.expiry_time - kFallbackReleaseLead;
  } else if (frame.has_no_predecessor) {
    position->timing.hold_time = now;
  }
}

ReceptionReport ReorderBuffer::make_report(CallNumber call) const {
  return {call, static_cast<std::uint32_t>(newest_sequence_ + 1), on_time_count_};
}

void ReorderBuffer::record_playout(Duration margin, std::uint32_t late_frame_count) {
  playout_margin_ = margin;
  stats_.missed_frame_count += late_frame_count;
  stats_.late_copy_count += late_frame_count;
  unreported_late_count_ +=
      std::min(late_frame_count, kMaxUnreportedLateCount - unreported_late_count_);
}

bool ReorderBuffer::release_frames(TimePoint now) {
  if (now < min_release_time_) return false;
  const std::int64_t previous_limit = release_limit_;
  for (const StoredFrame& frame : frames_) {
    if ((frame.sequence == release_limit_ && !frame.is_fallback) ||
        (frame.sequence >= release_limit_ && now >= frame.timing.hold_time)) {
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

void ReorderBuffer::shorten_deadline(Duration reduction) {
  for (StoredFrame& frame : frames_) {
    frame.timing.expiry_time -= reduction;
    frame.timing.hold_time -= reduction;
  }
}

void ReorderBuffer::drop_expired_frames(TimePoint now) {
  std::erase_if(frames_,
                [now](const StoredFrame& frame) { return now > frame.timing.expiry_time; });
}

void ReorderBuffer::record_poll(TimePoint now) {
  const Duration interval = now - std::exchange(poll_time_, now);
  // The next interval may be somewhat longer.
  poll_interval_ = std::max(std::min(interval + interval / 4, kMaxPollInterval),
                            poll_interval_ - interval / kPollIntervalDecayDivisor);
}

std::optional<ReceivedFrame> ReorderBuffer::take_frame(FramePayload& storage, TimePoint now) {
  drop_expired_frames(now);
  record_poll(now);
  // The reader may not ask again before the fallback expires.
  if (!frames_.empty() && frames_.front().is_fallback &&
      now >= frames_.front().timing.expiry_time - poll_interval_)
    frames_.front().timing.hold_time = now;
  release_frames(now);
  if (frames_.empty() || frames_.front().sequence >= release_limit_) return std::nullopt;
  StoredFrame& stored = frames_.front();
  storage = std::move(stored.payload);
  const ReceivedFrame frame{.sequence = static_cast<std::uint64_t>(stored.sequence),
                            .age = std::max(now - stored.timing.submit_time, Duration{}),
                            .payload = storage,
                            .is_fallback = stored.is_fallback,
                            .ends_talkspurt = stored.ends_talkspurt,
                            .remaining_time = stored.timing.expiry_time - now};
  ++stats_.delivered_frame_count;
  stats_.missed_frame_count += stored.sequence - delivery_limit_;
  delivery_limit_ = stored.sequence + 1;
  frames_.erase(frames_.begin());
  return frame;
}

}  // namespace roamlink
