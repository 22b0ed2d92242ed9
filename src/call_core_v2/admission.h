#pragma once

#include "base/time_util.h"
#include "roamlink/call_types.h"
#include "roamlink/environment.h"

namespace roamlink::v2 {

/// Decides whether the talkspurts of one call may be sent while its path has a shortage.
///
/// Senders cannot see each other, so each yields at random, at a rate that grows with the depth of
/// the shortage. Lower priorities and new talkspurts yield first. Emergency calls never do.
class Admission {
 public:
  /// Returns whether the frame that is submitted at `now`, on a path of `level`, may be sent.
  [[nodiscard]] bool admit_frame(float level, CallPriority priority, RandomSource& random,
                                 TimePoint now);
  /// Ends a refusal, because the call has moved to another link.
  void end_refusal();

 private:
  TimePoint frame_time_ = kDistantPast;
  TimePoint talkspurt_time_ = kDistantPast;  ///< Or the end of the talkspurt's last refusal.
  TimePoint refusal_end_time_ = kNever;      ///< `kNever` unless the talkspurt is refused.
  Duration refusal_duration_{};              ///< The least of the talkspurt's last refusal.
};

}  // namespace roamlink::v2
