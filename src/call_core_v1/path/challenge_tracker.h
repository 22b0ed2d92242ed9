#pragma once

#include <vector>

#include "clock/peer_clock.h"
#include "path/path_table.h"
#include "wire/realtime_payload.h"

namespace roamlink {

/// Issues the challenges of one connection and turns their responses into leases.
class ChallengeTracker {
 public:
  /// The longest time for which a response may be deferred.
  static constexpr Duration kMaxDeferral = 100ms;

  ChallengeTracker(const PathTable& table, PeerClock& clock, RandomSource& random)
      : table_(table), clock_(clock), random_(random) {}

  /// Adds a fresh challenge to `payload`, which the caller must send on `path` and nowhere else.
  void attach_challenge(Path& path, RealtimePayload& payload, TimePoint now);
  /// Adds a challenge to `payload` if the lease of `path` is nearly due for renewal, or if
  /// `is_in_doubt` and unanswered media may soon suspend it.
  void attach_renewal(Path& path, RealtimePayload& payload, TimePoint now, bool is_in_doubt);
  /// Grants the lease of the path that `response` answers, whichever path it arrived on.
  /// `send_time` is the timestamp of its packet. Returns that path, or null if no such challenge is
  /// pending.
  Path* handle_response(const ChallengeResponse& response, PeerTime send_time, TimePoint now);
  /// With `fails_fast`, timeouts are short, and one of them instead of two makes a path overdue.
  void set_fails_fast(bool fails_fast) { fails_fast_ = fails_fast; }
  /// Counts overdue responses, and returns whether there were any.
  bool handle_timeouts(TimePoint now);

  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }
  /// Returns whether the response to the renewal of a selected path is awaited.
  [[nodiscard]] bool awaits_renewal() const;

 private:
  struct PendingChallenge {
    ChallengeToken token{};
    PathId path{};
    TimePoint send_time;
  };

  void update_timeout();

  const PathTable& table_;
  PeerClock& clock_;
  RandomSource& random_;
  std::vector<PendingChallenge> pending_;
  TimePoint timeout_ = kNever;
  bool fails_fast_ = false;
};

}  // namespace roamlink
