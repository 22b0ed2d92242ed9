#pragma once

#include <optional>

#include "call_core/internal/path_metrics.h"

namespace roamlink::call_core {

/// No packet for this long means that media has paused. Packing waits for 60 ms at most.
inline constexpr Duration kPauseDuration = 70ms;
/// Talkspurts come in turns, so direct paths are kept for this long after one.
inline constexpr Duration kMediaMemory = 5s;
/// One lost report makes the primary suspect for less than this. Other paths are checked after it.
inline constexpr Duration kRescueDelay = 50ms;
/// The least interval between two checks of a path that is in doubt or suspended.
inline constexpr Duration kMinCheckInterval = 100ms;

/// What a connection needs from its paths.
struct PathDemand {
  Activity activity = Activity::kIdle;
  Duration min_deadline{};              ///< Zero without a call.
  TimePoint media_time = kDistantPast;  ///< When `activity` last had media.
  /// When the first session of an idle connection last suspended the peer's links at all relays.
  TimePoint suspension_time = kDistantPast;
  std::optional<PathId> primary;
  bool prefers_fan_out = false;

  [[nodiscard]] bool has_media() const { return activity >= Activity::kTransferring; }
  /// Returns whether a path with `base_delay` meets the deadline.
  [[nodiscard]] bool is_timely(Duration base_delay) const;
};

/// Returns whether the links of the direct `path` have fewer than two relays that meet the
/// deadline.
[[nodiscard]] bool lacks_timely_backup(const Path& path, const PathTable& table,
                                       const PathDemand& demand);

/// The inputs of the checks of one connection that hold for all its paths, at the time `now`.
struct CheckSituation {
  const PathTable& table;
  const PathMetrics& metrics;
  const PathDemand& demand;
  TimePoint now;

  const Path* primary = nullptr;
  /// When the primary of a talking connection became suspect, or `kNever`.
  TimePoint doubt_time = kNever;
  /// From then on, every direct pair is tried, because no path has replaced the primary.
  TimePoint search_time = kNever;
  bool needs_direct_path = false;  ///< No relay answers, or none meets the deadline.
  bool is_crowded = false;         ///< Checks that can wait would lengthen a queue.
  bool has_usable_path = false;
  /// The primary is suspect or has failed, by its own state or by that of its link or relay.
  bool lacks_working_primary = false;
  bool relays_files = false;
  bool had_media = false;  ///< Within `kMediaMemory`.

  [[nodiscard]] bool is_timely(const Path& path) const {
    return demand.is_timely(metrics.get_base_delay(path));
  }
};

[[nodiscard]] CheckSituation assess_situation(const PathTable& table, const PathMetrics& metrics,
                                              const PathDemand& demand, TimePoint now);

}  // namespace roamlink::call_core
