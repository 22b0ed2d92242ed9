#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "path/failure_domains.h"
#include "path/path_table.h"

namespace roamlink {

/// What a connection carries, which decides how quickly it reacts and how much it may check.
struct PathDemand {
  bool has_sessions = false;
  bool has_transfers = false;
  /// This device submitted a frame within the last moments.
  bool is_talking = false;
  /// This device talks or is setting up a call, so that every moment without a path costs audio.
  bool needs_path = false;
  /// Either end talks, or did a moment ago.
  bool has_voice = false;
  /// The longest one-way delay with which the frames of every call are delivered.
  Duration delay_limit = 95ms;
  /// The peer is one of several listeners of a group call, which can share packets through relays.
  bool prefers_fan_out = false;

  [[nodiscard]] bool has_media() const { return has_voice || has_transfers; }

  friend bool operator==(const PathDemand&, const PathDemand&) = default;
};

/// Chooses the active path and the standbys of one connection.
///
/// When the active path fails, the selector is *recovering* until a path is confirmed: until the
/// peer answers a packet that was sent on it after the failure.
class PathSelector {
 public:
  using Paths = absl::InlinedVector<Path*, 3>;

  /// A failure has made the traffic leave a pair of links, or has interrupted it.
  struct Move {
    TimePoint time;
    std::uint32_t local_generation = 0;  ///< Of the link that it used before.
  };

  /// `follows_peer` is true at one end of a connection. That end prefers the paths that its peer
  /// keeps, so that one exchange renews the leases of both directions.
  PathSelector(const PathTable& table, bool follows_peer, TimePoint now)
      : table_(table), follows_peer_(follows_peer), recovery_(Recovery{now, kDistantPast}) {}

  /// Selects again if the table, the health of a selected path or `demand` changed, or if the
  /// selection is old. Returns whether it selected.
  bool update_selection(const PathDemand& demand, TimePoint now);
  /// Makes the next `update_selection` select, because a path gained or lost its lease or health.
  void invalidate_selection() { review_time_ = kDistantPast; }
  /// Records that the peer answered on some path.
  void record_answer(TimePoint now) { answer_time_ = now; }
  [[nodiscard]] TimePoint get_answer_time() const { return answer_time_; }
  /// Returns the time of the last answer before the active relay path was taken without a check.
  [[nodiscard]] TimePoint get_inherited_answer_time() const { return inherited_answer_time_; }
  /// Starts a recovery, because no path has been checked for a long time.
  void restart_recovery(TimePoint now);

  /// Returns the path that carries voice, or null if no path has a lease.
  [[nodiscard]] Path* get_active() const {
    drop_removed_paths();
    return active_;
  }
  /// Returns the path that is or last was active, or null if it has been removed.
  [[nodiscard]] const Path* find_last_active() const { return table_.find_path(active_id_); }
  /// Returns healthy paths that are as independent of the active one as possible, best first.
  [[nodiscard]] const Paths& get_standbys() const {
    drop_removed_paths();
    return standbys_;
  }
  /// Returns whether the first standby takes copies that guard against the loss of a radio link.
  [[nodiscard]] bool has_independent_standby() const;
  /// Returns whether calls can use the links of the direct `path` only directly, because every
  /// relay path between them misses the deadline even without a queue, or the pool is unreachable.
  [[nodiscard]] bool replaces_slow_relays(const Path& path) const;
  /// Returns whether calls may need a direct path between some pair of links for that reason.
  [[nodiscard]] bool may_have_slow_relays() const;
  /// Returns whether frames on the active path would miss their deadline even without a queue.
  [[nodiscard]] bool exceeds_delay_limit() const {
    return get_active() != nullptr && active_->estimate.get_base_delay() > demand_.delay_limit;
  }
  /// Returns whether this device talks on such a path.
  [[nodiscard]] bool is_active_too_slow() const {
    return demand_.is_talking && exceeds_delay_limit();
  }
  /// Returns a standby on other radio links with room for the voice that the active path's budget
  /// would refuse, or null. The next selection makes it active.
  [[nodiscard]] Path* find_uncongested_standby(TimePoint now) const;
  /// Makes the next selection leave the active path, on which a call would be refused, for a
  /// standby with room. Returns false if there is none.
  [[nodiscard]] bool request_standby(TimePoint now);
  /// Returns when this device's last talkspurt began.
  [[nodiscard]] TimePoint get_talk_time() const { return talk_time_; }
  [[nodiscard]] bool is_recovering() const { return recovery_.has_value(); }
  /// Returns whether a path has failed and none is confirmed. A new connection merely awaits its
  /// first answer.
  [[nodiscard]] bool has_failed() const {
    const Path* active = get_active();
    return is_recovering() &&
           (has_confirmed_path_before() || active == nullptr || active->is_overdue());
  }
  /// Returns when the current recovery started, or `kNever`.
  [[nodiscard]] TimePoint get_recovery_time() const {
    return recovery_ ? recovery_->start_time : kNever;
  }
  /// Returns false until the first path of the connection is confirmed.
  [[nodiscard]] bool has_confirmed_path_before() const {
    return !recovery_ || recovery_->failure_time != kDistantPast;
  }
  /// Returns whether a path on `link` has failed during the current recovery.
  [[nodiscard]] bool is_suspect_link(const SupervisedLink& link) const;
  /// Returns when the active path was last replaced because it had failed, if that was recently.
  [[nodiscard]] TimePoint get_failover_time() const {
    return last_failure_ ? last_failure_->time : kDistantPast;
  }
  [[nodiscard]] const std::optional<Move>& get_move() const { return move_; }
  [[nodiscard]] TimePoint get_move_time() const { return move_ ? move_->time : kDistantPast; }
  /// Returns when the selection changes if nothing is answered, or `kNever`.
  [[nodiscard]] TimePoint get_next_timeout() const { return failover_time_; }

  /// Returns the cost of using `path`, as a delay. Includes its health, but not its lease.
  [[nodiscard]] Duration get_cost(const Path& path, TimePoint now) const;
  /// Returns the leased path with the lowest cost of each pair of links, lowest first.
  /// `get_bias`, if not null, adds to each path's cost.
  [[nodiscard]] Paths get_link_pair_paths(TimePoint now,
                                          Duration (*get_bias)(const Path&,
                                                               TimePoint) = nullptr) const;
  /// Returns the leased paths that may work if the active one has failed, the likeliest first and
  /// then one of every pair of links. A path that was overdue before the failure is included,
  /// because only the answer may have been lost.
  [[nodiscard]] Paths get_fallback_paths(TimePoint now) const;

 private:
  struct Recovery {
    TimePoint start_time;
    /// A path is confirmed by the answer to a packet that was sent at this time or later.
    TimePoint failure_time;
  };
  struct Failure {
    FailureDomains domains;
    TimePoint time;

    explicit Failure(const Path& path) : domains(path), time(path.overdue_send_time) {}
  };

  /// Returns the path with the lowest `get_cost` among those that satisfy `is_eligible`, or null.
  template <typename Predicate>
  [[nodiscard]] Path* find_cheapest_eligible_path(TimePoint now,
                                                  const Predicate& is_eligible) const;
  /// Returns a standby on other radio links with room for voice that meets the deadline, or null.
  [[nodiscard]] Path* find_available_standby(TimePoint now) const;
  /// Returns the part of the cost that applies only to the frames of a group call.
  [[nodiscard]] Duration get_fan_out_cost(const Path& path) const;
  /// Returns whether a path with a base delay of `delay` leaves frames no room for jitter.
  [[nodiscard]] bool is_near_delay_limit(Duration delay) const;
  /// Returns whether `path` is relayed, and unanswered since the pool became unreachable.
  [[nodiscard]] bool has_lost_relay(const Path& path) const;
  [[nodiscard]] bool is_selection_current(const PathDemand& demand, TimePoint now) const;
  /// Forgets the selected paths that the table has removed since the last call.
  void drop_removed_paths() const {
    if (resolved_revision_ != table_.get_revision()) resolve_paths();
  }
  void resolve_paths() const;
  /// Ends the recovery, and records a move if it has changed the links or interrupted the traffic.
  void end_recovery(TimePoint now);
  void select_active(TimePoint now);
  void recover_active(TimePoint now);
  void improve_active(TimePoint now);
  void switch_active(Path* path, TimePoint now);
  void select_standbys(TimePoint now);
  [[nodiscard]] std::optional<Duration> get_standby_cost(const Path& path, TimePoint now) const;

  const PathTable& table_;
  bool follows_peer_;
  PathDemand demand_;
  // Only the ids outlive a change of the table.
  PathId active_id_{};
  std::optional<PathId> congested_id_;  ///< The last path that voice left because of its queue.
  absl::InlinedVector<PathId, 3> standby_ids_;
  mutable Path* active_ = nullptr;
  mutable Paths standbys_;
  mutable std::uint32_t resolved_revision_ = 0;
  /// The links of the last active path.
  std::optional<std::pair<std::uint32_t, LinkId>> active_links_;
  std::optional<Move> move_;
  TimePoint improvement_time_ = kDistantPast;  ///< When a healthy active path was last replaced.
  std::optional<Recovery> recovery_;
  std::optional<Failure> last_failure_;
  bool was_active_healthy_ = false;
  bool is_standby_requested_ = false;
  std::uint32_t table_revision_ = 0;
  TimePoint review_time_ = kDistantPast;
  TimePoint failover_time_ = kNever;
  TimePoint talk_time_ = kDistantPast;
  TimePoint answer_time_ = kDistantPast;
  TimePoint inherited_answer_time_ = kDistantPast;
};

}  // namespace roamlink
