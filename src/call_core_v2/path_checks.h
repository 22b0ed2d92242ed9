#pragma once

#include <optional>
#include <span>
#include <vector>

#include "call_core_v2/path_metrics.h"

namespace roamlink::v2 {

/// A probe or a challenge that `path` needs.
struct DueCheck {
  PathId path{};
  Priority priority{};
  bool is_probe = false;  ///< An empty flow packet. Otherwise, a full packet with a challenge.
  /// The packet sets `RealtimePayload::requests_challenge`, for hole punching.
  bool requests_challenge = false;
};

/// What a connection needs from its paths.
struct PathDemand {
  Activity activity = Activity::kIdle;
  Duration min_deadline{};              ///< Zero without a call.
  TimePoint media_time = kDistantPast;  ///< When `activity` last had media.
  std::optional<PathId> primary;
  bool prefers_fan_out = false;

  [[nodiscard]] bool has_media() const { return activity >= Activity::kTransferring; }
};

/// Decides which paths of one connection get a probe or a challenge, and when.
class PathChecks {
 public:
  /// The first exploration is due at `exploration_time`.
  PathChecks(const PathTable& table, const PathMetrics& metrics, const PathDemand& demand,
             TimePoint exploration_time)
      : table_(table), metrics_(metrics), demand_(demand), exploration_time_(exploration_time) {}

  /// The longest interval between two checks of one connection.
  static constexpr Duration kExplorationInterval = 120s;

  void plan_checks(TimePoint now);
  /// Records that the check of `path` was sent.
  void record_check(PathId path, bool is_probe, TimePoint now);

  [[nodiscard]] std::span<const DueCheck> get_due_checks() const { return due_checks_; }
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  /// The inputs of one `plan_checks` that hold for all paths.
  struct Situation {
    TimePoint now;
    bool needs_direct_path = false;  ///< No relay answers, or none meets the deadline.
    bool is_crowded = false;
    bool has_usable_path = false;
    /// The primary is suspect or has failed, by its own state or by that of its link or relay.
    bool lacks_working_primary = false;
    bool relays_files = false;
    bool had_media = false;  ///< Recently enough that more is likely.
    const Path* primary = nullptr;
    /// From then on, every path is tried, because none has replaced the primary.
    TimePoint search_time = kNever;
  };

  [[nodiscard]] Situation assess_situation(TimePoint now) const;
  [[nodiscard]] Priority select_priority(const Path& path, const Situation& situation) const;
  /// These return `kNever` if the path needs no check.
  [[nodiscard]] TimePoint get_probe_time(const Path& path, const Situation& situation) const;
  [[nodiscard]] TimePoint get_challenge_time(const Path& path, const Situation& situation) const;
  /// Returns whether `relayed` must measure its link for the file allowance, because direct paths
  /// have sent on that link since `request_time`.
  [[nodiscard]] bool has_unmeasured_files(const Path& relayed, TimePoint request_time,
                                          TimePoint now) const;
  /// Returns the time for a path that has a lease, or media that is unanswered.
  [[nodiscard]] TimePoint get_renewal_time(const Path& path, const Situation& situation) const;
  /// Returns the time for a path that is otherwise not needed, but has worked recently and can
  /// replace a primary that is in doubt.
  [[nodiscard]] TimePoint get_rescue_time(const Path& path, const Situation& situation) const;
  [[nodiscard]] TimePoint get_retry_time(const Path& path, const Situation& situation) const;
  /// Returns whether `path` meets the deadline without a queue.
  [[nodiscard]] bool is_timely(const Path& path) const;
  /// Returns whether `direct` would probably replace `primary` if it allowed media.
  [[nodiscard]] bool is_preferable(const Path& direct, const Path& primary, TimePoint now) const;
  /// Returns whether no relay joins the links of the direct `path` within the deadline.
  [[nodiscard]] bool lacks_timely_relay(const Path& path) const;
  /// Returns whether the connection keeps or seeks a lease for the direct `path`.
  [[nodiscard]] bool is_needed(const Path& path, const Situation& situation) const;
  /// Returns whether a better pair makes the check of `path` needless for now.
  [[nodiscard]] bool has_better_pair(const Path& path, const Situation& situation) const;
  void add_challenge(const Path& path, Priority priority, TimePoint now);
  /// Adds a challenge of `path` if `time` has come and none is due.
  void add_spare_check(const Path& path, TimePoint time, Priority priority, TimePoint now);
  /// Plans the checks that no media needs now.
  void plan_exploration(const Situation& situation);
  void plan_all_checks(TimePoint now);

  const PathTable& table_;
  const PathMetrics& metrics_;
  const PathDemand& demand_;
  std::vector<DueCheck> due_checks_;
  TimePoint timeout_ = kNever;
  TimePoint exploration_time_;
};

}  // namespace roamlink::v2
