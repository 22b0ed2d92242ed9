#pragma once

#include <span>
#include <vector>

#include "call_core/internal/challenge_schedule.h"

namespace roamlink::call_core {

/// A probe or a challenge that `path` needs.
struct DueCheck {
  PathId path{};
  Priority priority{};
  bool is_probe = false;  ///< An empty flow packet. Otherwise, a full packet with a challenge.
  /// The packet sets `RealtimePayload::requests_challenge`, for hole punching.
  bool requests_challenge = false;
};

/// Lists the probes and challenges that the paths of one connection need now.
class PathChecks {
 public:
  /// The first exploration is due at `exploration_time`.
  PathChecks(const PathTable& table, const PathMetrics& metrics, const PathDemand& demand,
             TimePoint exploration_time)
      : table_(table), metrics_(metrics), demand_(demand), exploration_time_(exploration_time) {}

  void plan_checks(TimePoint now);
  /// Records that the check of `path` was sent.
  void record_check(PathId path, bool is_probe, TimePoint now);

  [[nodiscard]] std::span<const DueCheck> get_due_checks() const { return due_checks_; }
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  /// Returns whether `time` has come. If not, the next timeout is no later.
  bool await_time(TimePoint time, TimePoint now);
  /// Adds the challenge, and for hole punching a request for one from the peer.
  void add_challenge(const Path& path, Priority priority, TimePoint now);
  /// Plans the checks that no media needs now.
  void plan_spare_checks(const CheckSituation& situation);
  void plan_all_checks(TimePoint now);

  const PathTable& table_;
  const PathMetrics& metrics_;
  const PathDemand& demand_;
  std::vector<DueCheck> due_checks_;
  TimePoint timeout_ = kNever;
  TimePoint exploration_time_;
};

}  // namespace roamlink::call_core
