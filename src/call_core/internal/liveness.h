#pragma once

#include <optional>

#include "call_core/internal/packet_builder.h"

namespace roamlink::call_core {

/// Finds out whether the peer can be reached, with one mechanism for keepalives, announcements, the
/// clock's round trips and the search in a hold.
///
/// A *check* is a challenge that is repeated until the peer answers anything. The first attempt
/// takes the control path. The others are addressed, and take the relayed and the direct paths in
/// turn. Every attempt carries the state that the peer has not acknowledged.
///
/// The channel is *recovering* from construction until the first answer, while a check is overdue,
/// and while it lacks a path.
class Liveness {
 public:
  struct Demand {
    bool has_sessions = false;
    bool needs_path = false;  ///< A frame or a new call is waiting.
    bool lacks_path = false;  ///< No link is up, or no path takes the frames that are submitted.
    bool is_crew_moving = false;  ///< See LinkTable.
    /// The priority of a check for state or for the clock, if one is needed.
    std::optional<Priority> check;
    /// The way back to a challenge that has just arrived.
    std::optional<PathId> reply_path;
  };

  Liveness(const CoreContext& context, DeviceId peer, PathSet& paths, PacketBuilder& builder,
           TimePoint now);

  /// Records a challenge of the peer that came through `relay`. Returns the path for its response,
  /// given `reverse_path`.
  [[nodiscard]] PathId handle_challenge(const RealtimePayload& payload,
                                        std::optional<ServerId> relay, PathId reverse_path,
                                        TimePoint now);
  /// Makes the next attempt due, because the state or the links have changed.
  void expedite_attempt() { attempt_time_ = kDistantPast; }
  void advance(const Demand& demand, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

  [[nodiscard]] bool has_check() const { return check_time_ != kNever; }
  /// Returns whether an attempt has gone unanswered, which the next challenges tell the peer.
  [[nodiscard]] bool is_in_doubt() const { return attempt_count_ > 1; }
  [[nodiscard]] bool has_sessions() const { return has_sessions_; }
  [[nodiscard]] bool has_confirmed_path() const { return recovery_time_ == kNever; }
  [[nodiscard]] bool has_confirmed_path_before() const { return answer_time_ != kDistantPast; }
  [[nodiscard]] TimePoint get_evidence_time() const;
  [[nodiscard]] TimePoint get_recovery_time() const { return recovery_time_; }
  [[nodiscard]] TimePoint get_hold_time() const;

 private:
  void apply_answer();
  void apply_sessions(bool has_sessions, TimePoint now);
  void update_recovery(const Demand& demand, TimePoint now);
  [[nodiscard]] TimePoint get_overdue_time(const Demand& demand) const;
  [[nodiscard]] TimePoint get_keepalive_time() const;
  [[nodiscard]] TimePoint get_attempt_time(const Demand& demand) const;
  [[nodiscard]] Duration get_retry_interval(const Demand& demand) const;
  [[nodiscard]] Priority select_priority(const Demand& demand, TimePoint now) const;
  void send_attempt(const Demand& demand, TimePoint now);

  const InputClock& input_clock_;
  LinkTable& links_;
  PathSet& paths_;
  PacketBuilder& builder_;
  TimePoint answer_time_ = kDistantPast;
  /// When the peer last showed that it hears this end, or when the sessions started.
  TimePoint evidence_time_;
  TimePoint recovery_time_;
  TimePoint check_time_ = kNever;  ///< Of the first attempt of the unanswered check.
  TimePoint attempt_time_ = kDistantPast;
  TimePoint timeout_ = kNever;
  Duration rtt_{};  ///< Of the path of the check's first attempt.
  std::uint32_t attempt_count_ = 0;
  std::uint16_t next_relay_index_ = 0;
  std::uint8_t reply_count_ = 0;
  bool is_congested_ = false;  ///< The path of the first attempt is.
  bool has_lower_id_;
  bool has_sessions_ = false;
  bool needs_answer_ = true;  ///< Only an answer ends the recovery.
};

}  // namespace roamlink::call_core
