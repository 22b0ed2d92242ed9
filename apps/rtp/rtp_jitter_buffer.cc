#include "rtp/rtp_jitter_buffer.h"

#include <algorithm>
#include <cassert>
#include <cmath>
#include <utility>

#include "audio/rtp_packet.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

/// How long a frame waits for a late or reordered packet. It counts against the frame's deadline.
constexpr Duration kMaxHold = milliseconds(30);
/// MAX_DROPOUT of RFC 3550, appendix A.1.
constexpr int kMaxDropout = 3000;
constexpr std::int64_t kFrameSize = kFrameSampleCount;
/// Senders round their timestamps, and Opus conceals multiples of this, which is 2.5 ms.
constexpr std::int64_t kMinGapSize = kFrameSize / 8;
constexpr std::int64_t kMaxConcealedCount = SampleCount(kMaxConcealedDuration).count();
/// Samples that stay queued for this many frames are no burst.
constexpr int kExcessWindowFrameCount = 100;
constexpr float kMaxQuietLevel = 0.02F;

}  // namespace

bool is_sequence_jump(std::int64_t step) { return step < -kMaxRtpMisorder || step > kMaxDropout; }

std::int64_t RtpJitterBuffer::get_step(std::uint16_t sequence) const {
  const std::int64_t newest = newest_sequence_.value_or(sequence);
  return expand_truncated(sequence, 16, newest) - newest;
}

bool RtpJitterBuffer::is_in_sequence(std::uint16_t sequence) const {
  return !is_sequence_jump(get_step(sequence));
}

bool RtpJitterBuffer::is_exhausted(TimePoint now) const {
  return packets_.empty() && (!talkspurt_ || now >= due_time_ + kMaxHold);
}

bool RtpJitterBuffer::add_packet(OpusRtpPacket packet) {
  const std::int64_t sequence =
      expand_truncated(packet.sequence, 16, newest_sequence_.value_or(packet.sequence));
  newest_sequence_ = std::max(sequence, newest_sequence_.value_or(sequence));
  if (queued_count_ >= kMaxQueuedCount) {
    return false;
  }
  const std::uint32_t sample_count = packet.sample_count;
  if (sequence > played_sequence_ && packets_.emplace(sequence, std::move(packet)).second) {
    queued_count_ += sample_count;
  }
  return true;
}

void RtpJitterBuffer::change_source() {
  assert(packets_.empty());
  decoder_ = SpeechDecoder();
  newest_sequence_.reset();
  played_sequence_ = INT64_MIN;
  if (talkspurt_) {
    talkspurt_->next_timestamp.reset();
  }
}

TimePoint RtpJitterBuffer::get_next_timeout(TimePoint now) const {
  if (is_idle()) {
    return kNever;
  }
  return now < due_time_ ? due_time_ : due_time_ + kMaxHold;
}

std::optional<RtpJitterBuffer::FrameInfo> RtpJitterBuffer::take_frame(std::span<float> samples,
                                                                      TimePoint now) {
  assert(samples.size() == kFrameSampleCount);
  if (is_idle() || now < due_time_) {
    return std::nullopt;
  }
  if (!talkspurt_) {
    talkspurt_ = {.clock = SampleClock(2 * kMaxHold, /*max_jitter=*/2 * kMaxHold)};
    due_time_ = std::max(due_time_, packets_.begin()->second.arrival_time);
  }
  Talkspurt& talkspurt = *talkspurt_;
  TimePoint completion_time = due_time_;
  while (talkspurt.samples.size() < kFrameSampleCount) {
    const std::int64_t gap = measure_gap(talkspurt).value_or(kFrameSize);
    if (gap < kMinGapSize) {
      completion_time = std::max(completion_time, packets_.begin()->second.arrival_time);
      decode_packet(talkspurt);
    } else if (now < due_time_ + kMaxHold) {
      return std::nullopt;
    } else {
      const std::int64_t missing_count = kFrameSize - std::ssize(talkspurt.samples);
      const std::int64_t count =
          (std::min(gap, missing_count) + kMinGapSize - 1) / kMinGapSize * kMinGapSize;
      const std::vector<float> concealed = decoder_.conceal_frame(static_cast<std::size_t>(count));
      talkspurt.samples.insert(talkspurt.samples.end(), concealed.begin(), concealed.end());
      talkspurt.concealed_count += count;
    }
  }
  std::copy_n(talkspurt.samples.begin(), kFrameSize, samples.begin());
  talkspurt.samples.erase(talkspurt.samples.begin(), talkspurt.samples.begin() + kFrameSize);
  measure_excess(talkspurt);

  // The clock moves the frames to a later time if all of them had to wait.
  const FrameInfo frame{
      .end_time = talkspurt.clock.date_block(kFrameDuration, completion_time - kFrameDuration) +
                  kFrameDuration,
      .ends_talkspurt = talkspurt.concealed_count >= kMaxConcealedCount};
  due_time_ = frame.end_time + kFrameDuration;
  if (frame.ends_talkspurt) {
    talkspurt_.reset();
  }
  return frame;
}

std::optional<std::int64_t> RtpJitterBuffer::measure_gap(const Talkspurt& talkspurt) const {
  if (packets_.empty() || packets_.begin()->second.arrival_time > due_time_ + kMaxHold) {
    return std::nullopt;
  }
  const auto& [sequence, packet] = *packets_.begin();
  // Without a lost packet, a gap is a pause, which has passed in real time, or an error of the
  // sender's clock. Concealing it would add delay, as would concealing before a packet that has
  // waited for longer than its lost predecessors could take.
  if (sequence == played_sequence_ + 1 || due_time_ - packet.arrival_time >= kMaxHold) {
    return 0;
  }
  return static_cast<std::int32_t>(packet.timestamp -
                                   talkspurt.next_timestamp.value_or(packet.timestamp)) -
         talkspurt.concealed_count;
}

void RtpJitterBuffer::decode_packet(Talkspurt& talkspurt) {
  const auto entry = packets_.extract(packets_.begin());
  const OpusRtpPacket& packet = entry.mapped();
  played_sequence_ = entry.key();
  queued_count_ -= packet.sample_count;
  talkspurt.next_timestamp = packet.timestamp + packet.sample_count;
  talkspurt.concealed_count = 0;
  const std::vector<float> decoded = decoder_.decode_frame(packet.payload);
  const auto is_quiet = [](float sample) { return std::abs(sample) < kMaxQuietLevel; };
  if (talkspurt.excess_count >= packet.sample_count && !packets_.empty() &&
      (std::ranges::all_of(decoded, is_quiet) || talkspurt.may_skip_sound)) {
    talkspurt.excess_count -= packet.sample_count;
    talkspurt.may_skip_sound = false;
  } else {
    talkspurt.samples.insert(talkspurt.samples.end(), decoded.begin(), decoded.end());
  }
}

void RtpJitterBuffer::measure_excess(Talkspurt& talkspurt) const {
  talkspurt.min_queued_count = std::min(talkspurt.min_queued_count, queued_count_);
  if (++talkspurt.window_frame_count < kExcessWindowFrameCount) {
    return;
  }
  // If a whole window had no pause to shorten, the next one loses one packet of sound.
  talkspurt.may_skip_sound = talkspurt.excess_count > 0;
  talkspurt.excess_count = std::exchange(talkspurt.min_queued_count, INT64_MAX) - kFrameSize;
  talkspurt.window_frame_count = 0;
}

}  // namespace roamlink
