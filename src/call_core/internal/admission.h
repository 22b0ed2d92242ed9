#pragma once

#include "base/time_util.h"
#include "roamlink/call_types.h"
#include "roamlink/environment.h"

namespace roamlink::call_core {

/// Decides whether the talkspurts of one call may be sent while its path has a shortage.
///
/// Senders cannot see each other, so each yields at random, at a rate that grows with the depth of
/// the shortage. Lower priorities and new talkspurts yield first. Emergency calls never do.
class Admission {
 public:
  /// Returns whether the frame that is submitted at `now`, on a path of `level`, may be sent.
  [[nodiscard]] bool admit_frame(float level, CallPriority priority, RandomSource& random,
                                 TimePoint now);
  /// Returns whether a refusal has begun with the last frame.
  [[nodiscard]] bool has_new_refusal() const { return has_new_refusal_; }
  /// Ends a refusal, because either end of the call has moved to another network.
  void end_refusal();

 private:
  TimePoint frame_time_ = kDistantPast;
  TimePoint talkspurt_time_ = kDistantPast;  ///< Or the end of the talkspurt's last refusal.
  TimePoint refusal_end_time_ = kNever;      ///< `kNever` unless the talkspurt is refused.
  Duration refusal_duration_{};              ///< The least of the talkspurt's last refusal.
  bool has_new_refusal_ = false;
};

}  // namespace roamlink::call_core
