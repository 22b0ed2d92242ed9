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
/// Concealment ends on the frame boundary that is nearest to the next frame's target time.
constexpr Duration kConcealedAdvance = kFrameDuration / 2;
constexpr int kMaxConcealedFrameCount = kMaxConcealedDuration / kFrameDuration;
/// Above the longest deadline at 2.5 ms per frame. Bounds memory if the sink stalls.
constexpr std::size_t kMaxQueuedFrameCount = 1024;
/// Covers the time by which a frame may play before its deadline.
constexpr std::size_t kMaxPlayedFrameCount = 8;
/// Drift is averaged over about this many frames, and corrected once it exceeds `kMaxDrift`, so
/// that jitter in submit times changes no sample.
constexpr int kDriftFrameCount = 32;
constexpr Duration kMaxDrift = milliseconds(5);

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

bool is_copy(const EncodedFrame& first, const EncodedFrame& second) {
  return std::chrono::abs(first.submit_time - second.submit_time) < kFrameDuration / 2 &&
         first.packet == second.packet;
}

}  // namespace

void PlayoutBuffer::add_frame(EncodedFrame frame) {
  assert(frames_.empty() || frame.sequence > frames_.back().sequence);
  if (frames_.size() == kMaxQueuedFrameCount) {
    frames_.pop_front();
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

void PlayoutBuffer::mix_samples(TimePoint start_time, std::span<float> output,
                                Duration deadline_margin) {
  for (std::size_t index = 0; index < output.size(); ++index) {
    if (samples_.empty()) {
      const TimePoint time = start_time + to_duration(index);
      drop_overdue_frames(time, deadline_margin);
      produce_samples(time, output.size() - index);
    }
    output[index] += samples_.front();
    samples_.pop_front();
  }
}

TimePoint PlayoutBuffer::get_target_time(const EncodedFrame& frame) const {
  return frame.submit_time + std::max(deadline_ - kDeadlineMargin, deadline_ / 2);
}

void PlayoutBuffer::drop_overdue_frames(TimePoint time, Duration deadline_margin) {
  // Skipping to a successor that is due too removes the delay that a slow period added.
  while (!frames_.empty() && (time + deadline_margin > frames_[0].submit_time + deadline_ ||
                              (frames_.size() > 1 && get_target_time(frames_[1]) <= time))) {
    frames_.pop_front();
  }
}

void PlayoutBuffer::play_frame(Duration advance) {
  EncodedFrame& frame = frames_.front();
  if (frame.sequence != contiguous_sequence_) {
    initial_advance_ = advance;
    drift_ = {};
  }
  drift_ += (advance - initial_advance_ - drift_) / kDriftFrameCount;
  std::vector<float> decoded = decoder_.decode_frame(frame.packet);
  if (std::chrono::abs(drift_) > kMaxDrift) {
    resize_by_one_sample(decoded, /*is_longer=*/drift_ > Duration{});
  }
  samples_.assign(decoded.begin(), decoded.end());
  contiguous_sequence_ = frame.sequence + 1;
  remaining_concealment_count_ = frame.ends_talkspurt ? 0 : kMaxConcealedFrameCount;
  played_frames_.push_back(std::move(frame));
  if (played_frames_.size() > kMaxPlayedFrameCount) {
    played_frames_.pop_front();
  }
  frames_.pop_front();
}

void PlayoutBuffer::produce_samples(TimePoint time, std::size_t max_silence_count) {
  std::size_t silence_count = max_silence_count;
  if (!frames_.empty()) {
    const EncodedFrame& frame = frames_.front();
    const Duration max_advance = frame.sequence == contiguous_sequence_ ? kContiguousAdvance
                                 : remaining_concealment_count_ > 0     ? kConcealedAdvance
                                                                        : to_duration(1);
    const Duration advance = get_target_time(frame) - time;
    if (advance <= max_advance) {
      play_frame(advance);
      return;
    }
    silence_count = std::min(
        silence_count, static_cast<std::size_t>(std::chrono::ceil<SampleCount>(advance).count()));
  }
  contiguous_sequence_.reset();
  if (remaining_concealment_count_ > 0) {
    --remaining_concealment_count_;
    const std::vector<float> concealed = decoder_.conceal_frame();
    samples_.assign(concealed.begin(), concealed.end());
  } else {
    samples_.assign(silence_count, 0);
  }
}

}  // namespace roamlink
