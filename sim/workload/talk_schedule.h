#pragma once

#include "sim/world/sampler.h"
#include "sim/world/world.h"

namespace roamlink::sim {

/// The times of one stream's frames: lognormal talkspurts between exponential silences. The process
/// starts in its stationary state, and depends only on the seed and the stream. For a pair of a
/// group call, they are the times of all its speakers together.
class TalkSchedule {
 public:
  TalkSchedule(const World& world, Index stream);

  /// Returns kEndOfTime if the stream never talks again.
  [[nodiscard]] RunTime get_frame_time() const { return frame_time_; }
  [[nodiscard]] bool is_last_of_talkspurt() const {
    return frame_time_ + kFrameInterval >= talkspurt_end_;
  }
  [[nodiscard]] bool is_in_radio_check() const { return is_in_radio_check_; }
  [[nodiscard]] std::uint64_t get_talkspurt_count() const { return talkspurt_count_; }
  void advance_frame();
  void extend_talkspurt(RunTime end) { talkspurt_end_ = std::max(talkspurt_end_, end); }

 private:
  void start_stationary(RunTime time);
  void start_talkspurt(RunTime time, Duration length);
  void start_after_silence(RunTime time);
  [[nodiscard]] Duration draw_talkspurt(bool is_length_biased);

  const VoiceSettings* voice_;
  double talk_share_;
  Sampler sampler_;
  std::uint64_t talkspurt_count_ = 0;
  bool is_in_radio_check_ = false;
  RunTime frame_time_ = kEndOfTime;
  RunTime talkspurt_end_{};
};

}  // namespace roamlink::sim
