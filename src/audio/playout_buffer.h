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
  Duration arrival_age{};
};

/// `now` is the time at which `frame` was received.
[[nodiscard]] inline EncodedFrame to_encoded_frame(Frame frame, TimePoint now) {
  return {frame.sequence, now - frame.age, std::move(frame.payload), frame.ends_talkspurt,
          frame.age};
}

/// The times of one block of output.
struct BlockTiming {
  TimePoint start_time;
  /// The most by which the device takes a sample ahead of its time.
  Duration lookahead{};
  Duration deadline_margin{};  ///< No frame starts later than this before its deadline.
};

/// Turns one call's frames into continuous audio. Reads no clock. Not thread-safe.
///
/// A frame normally starts 30 ms before its deadline. While frames arrive later than that allows,
/// the delay grows, but no frame starts after its deadline, and only such a frame is dropped.
/// Missing frames are concealed, and drift between the sample clocks is corrected.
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
  /// Adds the next samples to `output`.
  void mix_samples(const BlockTiming& timing, std::span<float> output);
  /// Returns the count of frames that were dropped since the last call.
  [[nodiscard]] std::uint32_t take_late_frame_count() { return std::exchange(late_count_, 0); }
  /// Returns true if no received or concealed audio remains to be played, and no frame is expected.
  [[nodiscard]] bool is_idle() const {
    return frames_.empty() && samples_.empty() && remaining_concealment_count_ == 0 &&
           !successor_expiry_time_;
  }

 private:
  /// Returns the highest age at which a frame may start.
  [[nodiscard]] Duration get_max_delay() const { return deadline_ - deadline_margin_; }
  /// Returns the lowest age at which `frame` and the recent frames can always start.
  [[nodiscard]] Duration get_required_delay(const EncodedFrame& frame) const;
  /// Returns the age at which `frame` starts unless it continues the audio.
  [[nodiscard]] Duration get_target_delay(const EncodedFrame& frame) const;
  [[nodiscard]] bool is_successor(const EncodedFrame& frame) const {
    return !played_frames_.empty() && frame.sequence == played_frames_.back().sequence + 1;
  }
  void drop_late_frames(TimePoint time);
  /// Discards what remains of the last frame and its concealment if a stall has outlasted them.
  void drop_stale_samples(TimePoint time);
  /// Returns whether the oldest frame starts at `time`, in place of any remaining samples.
  [[nodiscard]] bool is_frame_due(TimePoint time) const;
  /// Decodes the oldest frame, which starts at `time`.
  void play_frame(TimePoint time);
  void conceal_frame();
  void expect_successor(const EncodedFrame& frame);
  SpeechDecoder& ensure_unconcealed_decoder();

  Duration deadline_;
  Duration deadline_margin_{};
  Duration lookahead_{};
  SpeechDecoder decoder_;
  /// Set during a gap. It decodes the late frames and conceals nothing, so unless a frame is lost,
  /// the one after the gap is undistorted.
  std::optional<SpeechDecoder> unconcealed_decoder_;
  std::uint64_t next_sequence_ = 0;  ///< Follows the last frame that either decoder has had.
  std::optional<TimePoint> successor_expiry_time_;  ///< Set while that frame can still be in time.
  std::deque<EncodedFrame> frames_;
  std::deque<EncodedFrame> played_frames_;  ///< The latest few.
  std::deque<float> samples_;
  bool is_contiguous_ = false;  ///< The last sample was of a decoded frame.
  /// When the last frame would have ended if it had started at its deadline.
  TimePoint latest_end_time_;
  int remaining_concealment_count_ = 0;
  Duration required_delay_{};  ///< A decaying maximum over the played frames.
  Duration mean_delay_{};      ///< Of the current contiguous frames.
  std::uint32_t late_count_ = 0;
};

}  // namespace roamlink
