#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "path/packet_sender.h"
#include "path/path_selector.h"
#include "roamlink/tuning.h"

namespace roamlink {

/// One transmission of a frame.
struct FrameCopy {
  Path* path = nullptr;
  bool requests_feedback = false;
  bool is_urgent = false;
  /// The lease may be about to lapse, and only the response to a challenge revives it.
  bool renews_lease = false;
};

struct FramePlan {
  absl::InlinedVector<FrameCopy, 4> copies;  ///< Empty if no path can meet the deadline.
  /// The first copy's packet also repeats the previous frame.
  bool repeats_previous = false;
};

/// Decides on which paths each frame of one connection is sent, and when feedback is requested.
///
/// The gap after a path failure is the time to detect it and to rescue what can still arrive. Where
/// that would exceed the target, every n-th frame is copied to an independent standby, which bounds
/// the gap at n - 1 frames for 1/n of the bytes of full duplication.
class RedundancyPolicy {
 public:
  RedundancyPolicy(const PathSelector& selector, const PathContext& context)
      : selector_(selector), context_(context), tuning_(context.tuning) {}

  /// Plans a frame that must arrive within `time_left`. `is_active_doubted` says that the peer's
  /// frames over the links of the active path are overdue. With `tolerates_queue`, a frame that
  /// only a queue would make late is still sent, since the queue may have drained by now.
  /// Precondition: there is an active path.
  [[nodiscard]] FramePlan plan_frame(Duration time_left, bool is_active_doubted,
                                     bool tolerates_queue, TimePoint now);

  void record_skipped_frame() { ++frames_since_request_; }

  /// Returns whether a packet sent on `path` at `now` may arrive within `time_left`.
  [[nodiscard]] static bool can_meet_deadline(const Path& path, Duration time_left, TimePoint now) {
    return path.has_lease(now) && path.estimate.get_optimistic_delay(now) <= time_left;
  }

 private:
  struct Choice {
    Path* primary = nullptr;
    PathSelector::Paths alternatives;
    Duration time_left{};
  };

  [[nodiscard]] Choice choose_paths(Duration time_left, bool tolerates_queue, TimePoint now) const;
  void plan_recovery(const Choice& choice, FramePlan& plan, TimePoint now);
  /// Adds copies on the next fallback paths in rotation. Precondition: the selector is recovering.
  void plan_fan_out(const Choice& choice, FramePlan& plan, TimePoint now);
  void plan_talkspurt_start(const Choice& choice, FramePlan& plan, TimePoint now);
  void plan_steady(const Choice& choice, FramePlan& plan);

  const PathSelector& selector_;
  const PathContext& context_;
  const Tuning& tuning_;
  std::uint32_t frames_since_request_ = 0;
  std::uint32_t unconfirmed_frame_count_ = 0;
  std::uint32_t fan_out_count_ = 0;
};

}  // namespace roamlink
