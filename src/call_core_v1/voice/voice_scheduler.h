#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/time_util.h"
#include "roamlink/link.h"
#include "roamlink/tuning.h"

namespace roamlink {

/// What the scheduler knows of a leased path.
struct PathSnapshot {
  Duration delay{};
  /// The delay that few packets exceed without a queue.
  Duration unloaded_delay{};
  Duration stall_delay{};
  Duration base_rtt{};
  Duration reply_timeout{};
  float loss_ratio = 0;
  bool has_spare_budget = true;
  /// The path avoids a radio link of the primary path, so a copy on it guards against a likely
  /// failure and adds no load to the link that carries the original.
  bool is_independent = false;
  bool is_congested = false;
  bool is_full = false;  ///< A lasting queue has brought its voice to the minimum bitrate.
  std::pair<LinkId, LinkId> links{};  ///< The local link and the peer's.
};

enum class VoicePhase : std::uint8_t {
  kStarting,    ///< The primary path has not answered lately, so it may have failed unnoticed.
  kSteady,      ///< The primary path answers.
  kRecovering,  ///< The primary path is in doubt.
};

struct FrameConditions {
  VoicePhase phase = VoicePhase::kSteady;
  std::uint32_t phase_frame_count = 0;  ///< The frames before this one in the phase.
  std::uint32_t frames_since_request = 0;
  Duration time_left{};  ///< Until the frame must have arrived.
  bool has_fallback_payload = false;
  /// Paths that may meet the deadline: the primary, then `standby_count` standbys, best first, then
  /// any paths that a recovery tries in rotation.
  std::span<const PathSnapshot> paths;
  std::size_t standby_count = 0;
};

/// One transmission of a frame.
struct FrameCopy {
  std::size_t path_index = 0;
  bool requests_feedback = false;
  /// The sender doubts its paths, and the lease may be about to lapse.
  bool is_urgent = false;
  /// Carries the frame's fallback payload if it has one.
  bool is_small = false;
  /// May wait for the next frame's copy and share its packet.
  bool may_wait = false;
};

struct FramePlan {
  absl::InlinedVector<FrameCopy, 4> copies;  ///< The first is on the primary path.
  /// The first copy's packet also repeats the previous frame.
  bool repeats_previous = false;
};

/// Decides on which paths a frame is sent, and whether it requests feedback.
///
/// The gap after a path failure is the time to detect it and to retransmit what can still arrive.
/// Where that would exceed the target, frames are copied to an independent standby from its spare
/// budget. The copies also show in advance that the standby has room for the stream.
///
/// Precondition: `conditions.paths` is not empty.
[[nodiscard]] FramePlan schedule_frame(const FrameConditions& conditions, const Tuning& tuning);

/// Returns whether a frame with `time_left` can wait `interval` for the next and then cross `path`.
[[nodiscard]] bool can_pair_frames(const PathSnapshot& path, Duration time_left, Duration interval);

}  // namespace roamlink
