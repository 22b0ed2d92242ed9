#pragma once

#include "base/time_util.h"
#include "roamlink/call_types.h"
#include "roamlink/environment.h"

namespace roamlink::v2 {

/// Decides whether the talkspurts of one call may be sent while its path has a shortage.
///
/// Senders cannot see each other, so each talkspurt draws a rank: the deeper the shortage, the more
/// of them yield. Lower priorities and younger talkspurts yield first. Emergency calls never do.
class Admission {
 public:
  /// Returns whether the frame that is submitted at `now`, on a path of `level`, may be sent.
  [[nodiscard]] bool admit_frame(float level, CallPriority priority, RandomSource& random,
                                 TimePoint now);
  /// Ends a refusal, because the call has moved to another link.
  void end_refusal();

 private:
  TimePoint frame_time_ = kDistantPast;
  TimePoint talkspurt_time_ = kDistantPast;
  TimePoint shortage_time_ = kNever;     ///< Since when the level has been below 0.
  TimePoint refusal_end_time_ = kNever;  ///< `kNever` unless the talkspurt is refused.
  Duration refusal_duration_{};          ///< The least of the talkspurt's last refusal.
  float rank_ = 0;                       ///< From 0 to 1. The lower, the sooner it yields.
};

}  // namespace roamlink::v2
