#pragma once

#include <span>
#include <vector>

#include "audio/opus_codec.h"
#include "audio/sample_format.h"

namespace roamlink {

/// Cuts blocks of samples of any size into frames of 20 ms, and encodes them. Reads no clock.
class FrameAssembler {
 public:
  struct Packet {
    Bytes payload;
    TimePoint end_time;  ///< The capture time of the last sample.
  };

  /// `end_time` is the capture time of the last of `samples`.
  void add_samples(std::span<const float> samples, TimePoint end_time);
  /// Appends silence up to the end of a frame, and enough of it that the decoder returns the last
  /// added sample.
  void add_final_silence();
  [[nodiscard]] bool has_frame() const { return samples_.size() >= kFrameSampleCount; }
  /// Returns the capture time of the oldest frame's last sample. Precondition: `has_frame()`.
  [[nodiscard]] TimePoint get_frame_end_time() const {
    return end_time_ - to_duration(samples_.size() - kFrameSampleCount);
  }
  /// Encodes and removes the oldest frame. Precondition: `has_frame()`.
  [[nodiscard]] Packet take_frame(std::uint32_t bitrate);

 private:
  SpeechEncoder encoder_;
  std::vector<float> samples_;
  TimePoint end_time_;
};

}  // namespace roamlink
