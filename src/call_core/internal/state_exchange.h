#pragma once

#include <optional>

#include "call_core/internal/path_set.h"

namespace roamlink::call_core {

/// The decoded state of a payload.
struct PeerState {
  std::optional<CandidateSet> candidates;
  std::optional<CallList> calls;
};

/// Returns nothing if the candidate set or the call list of `payload` is malformed.
[[nodiscard]] std::optional<PeerState> decode_peer_state(const RealtimePayload& payload);

/// Exchanges the call lists and candidate sets of one connection.
///
/// It sends no packet and has no timer. State that the peer has not acknowledged travels with the
/// challenges of Liveness, which repeats them until one is answered, and with responses.
class StateExchange {
 public:
  StateExchange(const CoreContext& context, CallTable& calls, PathSet& paths,
                const CompletedHandshake& handshake);

  void handle_state(PeerState state, TimePoint now);
  void handle_acknowledgement(const StateAcknowledgement& acknowledgement);
  [[nodiscard]] StateAcknowledgement make_acknowledgement() const;

  /// Takes the call table's newest list. Returns whether that has changed.
  bool update_call_list(TimePoint now);
  [[nodiscard]] bool has_unacknowledged_calls() const { return !call_list_.empty(); }
  /// As `has_unacknowledged_calls`, but false while an offer in the list is about to time out.
  [[nodiscard]] bool has_due_calls() const { return has_unacknowledged_calls() && !is_withheld_; }
  [[nodiscard]] bool has_due_candidates() const;

  /// These add the state to `payload` if it is due and fits.
  void attach_call_list(RealtimePayload& payload) const;
  /// If both do not fit the smallest MTU, successive calls alternate between them.
  void attach_candidates(RealtimePayload& payload);

 private:
  const CoreContext& context_;
  CallTable& calls_;
  PathSet& paths_;
  Bytes call_list_;  ///< Encoded. Empty once it is acknowledged.
  std::uint32_t call_version_ = 0;
  std::uint32_t acknowledged_candidate_version_;
  CallPriority max_peer_priority_;
  bool is_withheld_ = false;
  bool prefers_candidates_ = false;
};

}  // namespace roamlink::call_core
