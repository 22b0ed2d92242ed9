#include "audio/playout_buffer.h"

#include <algorithm>
#include <cassert>
#include <cmath>

#include "audio/sample_format.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

/// Leaves room for audio device buffers within the mouth-to-ear budget.
constexpr Duration kDeadlineMargin = milliseconds(30);
/// A contiguous frame plays up to this early, so that jitter in submit times is inaudible.
constexpr Duration kContiguousAdvance = milliseconds(60);
/// A frame that waits for its target time leaves this much of its deadline to the device's jitter.
constexpr Duration kJitterReserve = milliseconds(5);
/// Concealment ends on a frame boundary that is this near to the next frame's target time. A frame
/// loses at most this much of its end so that the next one starts in time.
constexpr Duration kHalfFrameDuration = kFrameDuration / 2;
constexpr std::size_t kCrossfadeSampleCount = kFrameSampleCount / 8;
/// For each frame, which is 10 ms in a second.
constexpr Duration kRequiredDelayDecay = std::chrono::microseconds(200);
constexpr int kMaxConcealedFrameCount = kMaxConcealedDuration / kFrameDuration;
/// Above the longest deadline at 2.5 ms per frame. Bounds memory if the sink stalls.
constexpr std::size_t kMaxQueuedFrameCount = 1024;
/// Covers the time by which a frame may play before its deadline.
constexpr std::size_t kMaxPlayedFrameCount = 8;
/// Drift is averaged over about this many frames, and corrected once it exceeds `kMaxDrift`, so
/// that jitter in submit times changes no sample.
constexpr int kDriftFrameCount = 32;
constexpr Duration kMaxDrift = milliseconds(5);
/// A delay that is over twice this much too long is reduced by it, at the end of a frame.
constexpr Duration kDelayReduction = kMaxDrift;

/// Repeats or removes the sample where the signal is flattest. One sample in 20 ms corrects a clock
/// error of 0.1%.
void resize_by_one_sample(std::vector<float>& samples, bool is_longer) {
  const auto get_change = [](auto sample) {
    return std::abs(sample[1] - sample[0]) + std::abs(sample[0] - sample[-1]);
  };
  auto flattest = samples.begin() + 1;
  for (auto sample = flattest; sample + 1 != samples.end(); ++sample) {
    flattest = get_change(sample) < get_change(flattest) ? sample : flattest;
  }
  if (is_longer) {
    samples.insert(flattest, *flattest);
  } else {
    samples.erase(flattest);
  }
}

/// Makes `samples` begin as `interrupted` does.
void apply_crossfade(const std::deque<float>& interrupted, std::span<float> samples) {
  const std::size_t count = std::min({interrupted.size(), samples.size(), kCrossfadeSampleCount});
  for (std::size_t index = 0; index < count; ++index) {
    samples[index] = std::lerp(interrupted[index], samples[index],
                               static_cast<float>(index + 1) / static_cast<float>(count + 1));
  }
}

bool is_copy(const EncodedFrame& first, const EncodedFrame& second) {
  return std::chrono::abs(first.submit_time - second.submit_time) < kFrameDuration / 2 &&
         first.packet == second.packet;
}

}  // namespace

void PlayoutBuffer::add_frame(EncodedFrame frame) {
  assert(frames_.empty() || frame.sequence > frames_.back().sequence);
  if (frames_.size() == kMaxQueuedFrameCount) {
    frames_.pop_front();
    ++late_count_;
  }
  frames_.push_back(std::move(frame));
}

bool PlayoutBuffer::has_copy(const EncodedFrame& frame) const {
  const auto matches = [&](const EncodedFrame& other) { return is_copy(frame, other); };
  return std::ranges::any_of(frames_, matches) || std::ranges::any_of(played_frames_, matches);
}

void PlayoutBuffer::remove_copy(const EncodedFrame& frame) {
  std::erase_if(frames_, [&](const EncodedFrame& other) { return is_copy(frame, other); });
}

void PlayoutBuffer::mix_samples(const BlockTiming& timing, std::span<float> output) {
  deadline_margin_ = timing.deadline_margin;
  lookahead_ = timing.lookahead;
  drop_stale_samples(timing.start_time);
  for (std::size_t index = 0; index < output.size() && !is_idle(); ++index) {
    // Only concealment and the second half of a frame can be interrupted.
    if (!is_contiguous_ || to_duration(samples_.size()) <= kHalfFrameDuration) {
      const TimePoint time = timing.start_time + to_duration(index);
      drop_late_frames(time);
      if (!frames_.empty() && is_frame_due(time)) {
        play_frame(time);
      } else if (samples_.empty()) {
        conceal_frame();
      }
    }
    if (!samples_.empty()) {
      output[index] += samples_.front();
      samples_.pop_front();
    }
  }
}

Duration PlayoutBuffer::get_required_delay(const EncodedFrame& frame) const {
  return std::max({deadline_ - kDeadlineMargin, deadline_ / 2,
                   std::min(std::max(required_delay_, frame.arrival_age + lookahead_), deadline_)});
}

Duration PlayoutBuffer::get_target_delay(const EncodedFrame& frame) const {
  return std::min(get_required_delay(frame), get_max_delay() - kJitterReserve);
}

void PlayoutBuffer::drop_late_frames(TimePoint time) {
  while (!frames_.empty() && time - frames_.front().submit_time > get_max_delay()) {
    const EncodedFrame& frame = frames_.front();
    required_delay_ = get_required_delay(frame);
    // Opus predicts from earlier frames, so the next one would be distorted without these.
    if (time - frame.submit_time < deadline_ + kMaxConcealedDuration) {
      (void)ensure_unconcealed_decoder().decode_frame(frame.packet);
      expect_successor(frame);
    }
    frames_.pop_front();
    ++late_count_;
  }
}

void PlayoutBuffer::drop_stale_samples(TimePoint time) {
  if (time > successor_expiry_time_) {
    successor_expiry_time_.reset();
  }
  if (time > latest_end_time_ + (is_contiguous_ ? Duration{} : kMaxConcealedDuration)) {
    remaining_concealment_count_ = 0;
    samples_.clear();
  }
}

bool PlayoutBuffer::is_frame_due(TimePoint time) const {
  const EncodedFrame& frame = frames_.front();
  const Duration delay = time - frame.submit_time;
  const Duration advance = get_target_delay(frame) - delay;
  if (samples_.empty()) {
    return advance <= (is_contiguous_ && is_successor(frame) ? kContiguousAdvance
                       : remaining_concealment_count_ > 0    ? kHalfFrameDuration
                                                             : Duration{});
  }
  const Duration remainder = to_duration(samples_.size());
  if (!is_contiguous_) {
    return advance <= Duration{} && (is_successor(frame) || remainder > kHalfFrameDuration ||
                                     delay + remainder > get_max_delay() - kJitterReserve);
  }
  const bool is_last_chance = delay + to_duration(2) > get_max_delay();
  return is_last_chance || (remainder <= kDelayReduction && advance <= Duration{} &&
                            mean_delay_ > get_required_delay(frame) + 2 * kDelayReduction);
}

void PlayoutBuffer::play_frame(TimePoint time) {
  EncodedFrame& frame = frames_.front();
  const Duration delay = time - frame.submit_time;
  if (is_contiguous_ && is_successor(frame)) {
    mean_delay_ -= to_duration(samples_.size());
    mean_delay_ += (delay - mean_delay_) / kDriftFrameCount;
  } else {
    mean_delay_ = delay;
  }
  if (unconcealed_decoder_ && frame.sequence == next_sequence_) {
    if (samples_.empty()) {
      conceal_frame();  // For the crossfade.
    }
    decoder_ = std::move(*unconcealed_decoder_);
  }
  unconcealed_decoder_.reset();
  expect_successor(frame);
  std::vector<float> decoded = decoder_.decode_frame(frame.packet);
  apply_crossfade(samples_, decoded);
  if (const bool is_early = mean_delay_ < get_target_delay(frame) - kMaxDrift;
      is_early || mean_delay_ > get_required_delay(frame) + kMaxDrift) {
    resize_by_one_sample(decoded, /*is_longer=*/is_early);
  }
  samples_.assign(decoded.begin(), decoded.end());
  is_contiguous_ = true;
  latest_end_time_ = frame.submit_time + deadline_ + to_duration(decoded.size());
  required_delay_ = get_required_delay(frame) - kRequiredDelayDecay;
  remaining_concealment_count_ = frame.ends_talkspurt ? 0 : kMaxConcealedFrameCount;
  played_frames_.push_back(std::move(frame));
  if (played_frames_.size() > kMaxPlayedFrameCount) {
    played_frames_.pop_front();
  }
  frames_.pop_front();
}

void PlayoutBuffer::expect_successor(const EncodedFrame& frame) {
  next_sequence_ = frame.sequence + 1;
  successor_expiry_time_ = frame.ends_talkspurt
                               ? std::nullopt
                               : std::optional(frame.submit_time + deadline_ + kFrameDuration);
}

SpeechDecoder& PlayoutBuffer::ensure_unconcealed_decoder() {
  return unconcealed_decoder_ ? *unconcealed_decoder_ : unconcealed_decoder_.emplace(decoder_);
}

void PlayoutBuffer::conceal_frame() {
  is_contiguous_ = false;
  if (remaining_concealment_count_ == 0) {
    return;
  }
  --remaining_concealment_count_;
  ensure_unconcealed_decoder();
  const std::vector<float> concealed = decoder_.conceal_frame();
  samples_.assign(concealed.begin(), concealed.end());
}

}  // namespace roamlink
