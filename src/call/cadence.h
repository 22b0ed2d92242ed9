#pragma once

#include "link/duration_estimator.h"

namespace roamlink {

/// Learns the interval between the frames of a talkspurt, and says when the next one is overdue.
class Cadence {
 public:
  [[nodiscard]] bool is_in_talkspurt() const { return is_in_talkspurt_; }
  [[nodiscard]] Duration get_interval() const { return interval_.get_mean(); }
  [[nodiscard]] TimePoint get_frame_time() const { return frame_time_; }

  /// Returns `kNever` outside a talkspurt.
  [[nodiscard]] TimePoint get_overdue_time(Duration margin) const {
    if (!is_in_talkspurt_) return kNever;
    return frame_time_ + interval_.get_mean() + 4 * interval_.get_deviation() + margin;
  }

  /// `is_consecutive` is false if frames were lost since the last call. `age` is how long the frame
  /// waited at its sender.
  void record_frame(bool is_consecutive, TimePoint now, Duration age = {}) {
    // Opus packets hold at most 120 ms, so a longer interval is a pause. Frames that were submitted
    // together count as one.
    const Duration interval = now - age - origin_time_;
    if (is_consecutive && interval > Duration{} && interval <= 130ms)
      interval_.add_sample(interval);
    origin_time_ = now - age;
    frame_time_ = now;
    is_in_talkspurt_ = true;
  }

  void end_talkspurt() { is_in_talkspurt_ = false; }

 private:
  static DurationEstimator make_initial_estimator() {
    DurationEstimator estimator(20ms, 2ms);
    while (!estimator.is_settled()) estimator.add_sample(20ms);
    return estimator;
  }

  DurationEstimator interval_ = make_initial_estimator();
  TimePoint frame_time_ = kDistantPast;
  /// When the last frame would have come, had it not waited.
  TimePoint origin_time_ = kDistantPast;
  bool is_in_talkspurt_ = false;
};

}  // namespace roamlink
