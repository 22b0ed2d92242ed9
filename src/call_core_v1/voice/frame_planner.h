#pragma once

#include <cstdint>

#include "path/packet_sender.h"
#include "path/path_selector.h"
#include "roamlink/call_types.h"
#include "voice/voice_scheduler.h"

namespace roamlink {

/// Connects the voice scheduler to the paths of one connection: selects the paths that may meet a
/// frame's deadline, and tracks the phase.
class FramePlanner {
 public:
  struct Result {
    PathSelector::Paths paths;  ///< What `FrameCopy::path_index` refers to.
    FramePlan plan;             ///< Has no copy if no path can meet the deadline.
  };

  FramePlanner(const PathSelector& selector, const PacketSender& sender, const Tuning& tuning)
      : selector_(selector), sender_(sender), tuning_(tuning) {}

  /// Plans a frame that must arrive within `time_left`. `is_active_suspect` says that the peer's
  /// frames over the links of the active path are overdue.
  /// Precondition: there is an active path.
  [[nodiscard]] Result plan_frame(Duration time_left, bool has_fallback_payload,
                                  bool is_active_suspect, CallPriority priority, TimePoint now);

  /// Returns whether a packet sent on `path` at `now` may arrive within `time_left`.
  [[nodiscard]] bool can_meet_deadline(const Path& path, Duration time_left, TimePoint now) const {
    return path.has_lease(now) && predict_delay(path, now) <= time_left;
  }
  /// Returns whether it may do so once the queues on `path` have drained.
  [[nodiscard]] bool can_meet_deadline_unloaded(const Path& path, Duration time_left,
                                                TimePoint now) const;
  [[nodiscard]] static PathSnapshot take_snapshot(const Path& path, const Path& primary,
                                                  TimePoint now);

 private:
  /// Returns the least delay that a packet sent on `path` at `now` may have.
  [[nodiscard]] Duration predict_delay(const Path& path, TimePoint now) const;
  /// Returns the primary path and its standbys.
  [[nodiscard]] PathSelector::Paths select_paths(Duration time_left, bool is_recovering,
                                                 CallPriority priority, TimePoint now) const;

  const PathSelector& selector_;
  const PacketSender& sender_;
  const Tuning& tuning_;
  TimePoint send_time_ = kDistantPast;  ///< Of the last frame that got a path.
  VoicePhase phase_ = VoicePhase::kSteady;
  std::uint32_t phase_frame_count_ = 0;
  std::uint32_t frames_since_request_ = 0;
};

}  // namespace roamlink
