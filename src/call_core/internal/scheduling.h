#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "call/frame_queue.h"
#include "call_core/internal/link_monitor.h"
#include "call_core/internal/path_types.h"
#include "roamlink/tuning.h"

// Decides which paths a connection's frames take, and when they leave. These functions keep no
// state: each result follows from the snapshots and the previous plan.

namespace roamlink::call_core {

/// What the frames of a call, or of all calls of a connection, ask of paths.
struct StreamNeeds {
  Duration deadline{};  ///< Less the peer's margin.
  Duration frame_interval = 20ms;
  /// Between these the application encodes. They are equal for frames of a fixed size.
  std::size_t min_frame_size = 0;
  std::size_t max_frame_size = 0;
  /// The least time that recent frames had left at the listener, apart from their wait for packing.
  std::optional<Duration> reported_slack;
  std::optional<Duration> previous_slack{};  ///< Of the report before that.
  bool is_emergency = false;
  bool is_in_crew = false;       ///< See `LinkTable::is_in_crew`.
  bool has_failed_over = false;  ///< The frames have just left a link that has failed.
  /// The frames have recently met a queue that is longer than a burst of other packets.
  bool has_met_queue = false;
  /// A call yields to a queue on a LAN or mesh even if its deadline tolerates that.
  bool has_low_priority = false;
  /// The frames have recently left a direct or failed path, so a cost alone does not move them.
  bool has_moved = false;
  /// The listener has found frames late or nearly so, although they met no queue.
  bool has_late_frames = false;
  /// The frames also go to other listeners, in shared packets if they take a relay.
  bool prefers_fan_out = false;
  bool has_many_listeners = false;    ///< Their entries outweigh the frame in a fan-out request.
  bool has_thin_link = false;         ///< See `FanOutRouter::is_link_thin`.
  std::uint64_t sequence_offset = 0;  ///< See MemberCall.
};

struct PathPlan {
  std::optional<PathId> primary;  ///< Absent if no path allows media.
  absl::InlinedVector<PathId, 2> copies;
  /// Set only in the first plan of a recovery.
  absl::InlinedVector<PathId, 4> probes;
  /// A recovery has started since the previous plan, or has replaced the primary.
  bool needs_retransmission = false;
  /// When a primary became suspect, unless `primary` has answered since: the start of a recovery.
  TimePoint suspect_time = kNever;
};

/// How a stream spends its budget.
struct Encoding {
  std::uint8_t frames_per_packet = 1;
  /// Earlier frames that a packet carries again.
  std::uint8_t repeated_frame_count = 0;
  std::size_t target_frame_size = 0;
};

/// What is known of the last packet of a call.
struct PacketHistory {
  TimePoint send_time = kDistantPast;
  /// The frames that it announced for the next packet, which must not leave later than that.
  std::uint8_t announced_frame_count = 1;
};

struct FramePlan {
  enum class Action : std::uint8_t {
    kSend,
    kWait,
    kDropLate,        ///< A queue would make the frames late.
    kDropInfeasible,  ///< The path is too slow even without a queue.
  };

  Action action{};
  TimePoint send_time = kNever;  ///< With `kWait`.
  /// With `kSend`, the oldest waiting frames that are dropped because they cannot arrive in time.
  std::size_t expired_frame_count = 0;
  /// With `kSend`, the frames that the next packet will have; 0 if the talkspurt has ended.
  std::uint8_t next_frame_count = 0;
};

/// `paths` are sorted by ascending cost, and `links` have the preferred link first.
[[nodiscard]] PathPlan select_paths(std::span<const PathSnapshot> paths,
                                    std::span<const LinkSnapshot> links, const StreamNeeds& needs,
                                    const PathPlan& previous, const Tuning& tuning);

/// As the level falls, a stream sends two frames per packet, then smaller frames, then three frames
/// per packet, as far as the deadline allows.
[[nodiscard]] Encoding select_encoding(const PathSnapshot& primary, const StreamNeeds& needs,
                                       const Tuning& tuning);

/// `waiting` is the unsent frames of one call, oldest first, and is not empty.
[[nodiscard]] FramePlan schedule_frame(std::span<const PendingFrame* const> waiting,
                                       const PathSnapshot& primary, const StreamNeeds& needs,
                                       const Encoding& encoding, const PacketHistory& history,
                                       TimePoint now);

/// Returns the delay that a packet on `path` very likely has at least.
[[nodiscard]] Duration predict_min_delay(const PathSnapshot& path);

}  // namespace roamlink::call_core
