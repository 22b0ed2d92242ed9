#pragma once

#include <deque>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "audio/opus_codec.h"
#include "roamlink/call.h"

namespace roamlink {

struct EncodedFrame {
  std::uint64_t sequence = 0;
  TimePoint submit_time;  ///< When the peer submitted the frame, on the local clock.
  Bytes packet;
  bool ends_talkspurt = false;
};

/// `now` is the time at which `frame` was received.
[[nodiscard]] inline EncodedFrame to_encoded_frame(Frame frame, TimePoint now) {
  return {frame.sequence, now - frame.age, std::move(frame.payload), frame.ends_talkspurt};
}

/// Turns one call's frames into continuous audio. A frame normally starts 30 ms before its deadline
/// and never after it. Missing frames are concealed, and drift between the sample clocks is
/// corrected. Reads no clock. Not thread-safe.
class PlayoutBuffer {
 public:
  explicit PlayoutBuffer(Duration deadline) : deadline_(deadline) {}

  /// Precondition: sequences increase.
  void add_frame(EncodedFrame frame);
  [[nodiscard]] Duration get_deadline() const { return deadline_; }
  void set_deadline(Duration deadline) { deadline_ = deadline; }
  /// Returns true if a frame with the packet and the submit time of `frame` waits or was just
  /// played.
  [[nodiscard]] bool has_copy(const EncodedFrame& frame) const;
  /// Removes such a frame if it still waits.
  void remove_copy(const EncodedFrame& frame);
  /// Adds the audio from `start_time` onward to `output`. Drops a frame that would start less than
  /// `deadline_margin` before its deadline.
  void mix_samples(TimePoint start_time, std::span<float> output, Duration deadline_margin = {});
  /// Returns true if no received or concealed audio remains to be played.
  [[nodiscard]] bool is_idle() const {
    return frames_.empty() && samples_.empty() && remaining_concealment_count_ == 0;
  }

 private:
  [[nodiscard]] TimePoint get_target_time(const EncodedFrame& frame) const;
  void drop_overdue_frames(TimePoint time, Duration deadline_margin);
  /// Appends decoded, concealed or silent samples that start at `time`. Silence ends where the next
  /// frame is due, or after `max_silence_count` samples.
  void produce_samples(TimePoint time, std::size_t max_silence_count);
  /// Decodes the oldest frame, which starts `advance` before its target time.
  void play_frame(Duration advance);

  Duration deadline_;
  SpeechDecoder decoder_;
  std::deque<EncodedFrame> frames_;
  std::deque<EncodedFrame> played_frames_;  ///< The latest few.
  std::deque<float> samples_;
  /// The sequence that continues the audio with no gap; empty unless a frame was just decoded.
  std::optional<std::uint64_t> contiguous_sequence_;
  int remaining_concealment_count_ = 0;
  Duration initial_advance_{};  ///< Of the first of the current contiguous frames.
  Duration drift_{};            ///< The mean by which their advance exceeds that.
};

}  // namespace roamlink
