#pragma once

#include <cstdint>

#include "path/challenge_tracker.h"
#include "path/check_policy.h"
#include "path/packet_sender.h"
#include "path/state_announcer.h"

namespace roamlink {

/// Sends the challenges of one connection: those that the CheckPolicy plans, within each link's
/// budget, and the rounds of the search for a path while none is confirmed.
class PathChecker {
 public:
  PathChecker(const PathContext& context, const PathTable& table, const PathSelector& selector,
              ChallengeTracker& challenges, StateAnnouncer& announcer, PacketSender& sender,
              bool follows_peer);

  /// Makes the next `advance` plan again, because a path or the selection changed.
  void invalidate_plan() { plan_time_ = kDistantPast; }
  /// Starts the search again at its fastest rate, because a link has changed.
  void restart_search() { search_round_count_ = 0; }
  /// Restarts the search. A silent connection sends nothing at first, since its routes still work.
  void handle_new_link(TimePoint now);

  void advance(const PathDemand& demand, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min({plan_time_, search_time_, early_request_time_});
  }

 private:
  void send_planned_checks(const PathDemand& demand, TimePoint now);
  /// Of the due checks with one purpose, those with the lowest rank get the budget first.
  [[nodiscard]] Duration get_check_rank(const Path& path, TimePoint now) const;
  [[nodiscard]] ControlClass classify_check(const Path& path, CheckPurpose purpose,
                                            const PathDemand& demand, TimePoint now) const;
  [[nodiscard]] PlannedCheck plan_check(const CheckPolicy& policy, const Path& path) const;

  void advance_search(const PathDemand& demand, TimePoint now);
  [[nodiscard]] TimePoint get_search_start_time(const PathDemand& demand) const;
  /// Returns from when the search of a silent connection no longer waits for links to settle.
  [[nodiscard]] TimePoint get_overdue_time() const;
  /// Renews the bindings and proofs on which the standbys depend, when a talking connection fails.
  void prepare_failover(const PathDemand& demand, TimePoint now);
  void probe_links(bool has_voice, TimePoint now);
  /// Sends one addressed request ahead of the background search, when `early_request_time_` is due.
  void send_early_request(TimePoint now);
  void search_for_voice(TimePoint now);
  void search_in_background(TimePoint now);
  /// Asks the peer, wherever it is bound now, to challenge `link`.
  void request_challenge(const SupervisedLink& link, TimePoint now);
  [[nodiscard]] Path* select_search_path(const SupervisedLink& link, bool is_relayed,
                                         TimePoint now) const;
  void send_challenge(Path& path, bool is_urgent, TimePoint now);

  const PathContext& context_;
  const PathTable& table_;
  const PathSelector& selector_;
  ChallengeTracker& challenges_;
  StateAnnouncer& announcer_;
  PacketSender& sender_;
  bool follows_peer_;
  Duration exploration_jitter_;
  bool is_voice_search_ = false;
  std::uint32_t challenge_count_ = 0;
  std::uint32_t search_round_count_ = 0;
  std::uint32_t background_round_count_ = 0;  ///< Counts the rounds that the pacer admitted.
  TimePoint new_link_time_ = kDistantPast;    ///< Of the first new link during a recovery.
  TimePoint probed_recovery_time_ = kNever;
  TimePoint background_search_time_ = kDistantPast;
  TimePoint relay_challenge_time_ = kDistantPast;
  TimePoint plan_time_ = kDistantPast;
  TimePoint search_time_ = kNever;
  TimePoint early_request_time_ = kNever;
};

}  // namespace roamlink
