#pragma once

#include "path/estimators.h"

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

  /// `is_consecutive` is false if frames were lost since the last call.
  void record_frame(bool is_consecutive, TimePoint now) {
    // Opus packets hold at most 120 ms, so a longer interval is a pause. Frames that come together
    // count as one.
    if (is_consecutive && now != frame_time_ && now - frame_time_ <= 130ms)
      interval_.add_sample(now - frame_time_);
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
  bool is_in_talkspurt_ = false;
};

}  // namespace roamlink
