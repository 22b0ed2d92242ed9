#include "call_core/internal/state_exchange.h"

#include <algorithm>
#include <utility>

namespace roamlink::call_core {

std::optional<PeerState> decode_peer_state(const RealtimePayload& payload) {
  PeerState state;
  if (!payload.candidate_set.empty()) {
    state.candidates = decode_candidate_set(payload.candidate_set);
    if (!state.candidates) return std::nullopt;
  }
  if (!payload.call_list.empty()) {
    state.calls = decode_call_list(payload.call_list);
    if (!state.calls) return std::nullopt;
  }
  return state;
}

StateExchange::StateExchange(const CoreContext& context, CallTable& calls, PathSet& paths,
                             const CompletedHandshake& handshake)
    : context_(context),
      calls_(calls),
      paths_(paths),
      acknowledged_candidate_version_(handshake.paths.announced_version),
      max_peer_priority_(handshake.peer_certificate.allows_emergency ? CallPriority::kEmergency
                                                                     : CallPriority::kHigh) {}

void StateExchange::handle_state(PeerState state, TimePoint now) {
  if (state.candidates) paths_.set_peer_candidates(std::move(*state.candidates), now);
  if (!state.calls) return;
  for (CallEntry& entry : state.calls->calls)
    entry.options.priority = std::min(entry.options.priority, max_peer_priority_);
  calls_.handle_peer_list(*state.calls, now);
}

void StateExchange::handle_acknowledgement(const StateAcknowledgement& acknowledgement) {
  calls_.handle_acknowledgement(acknowledgement.call_version);
  if (acknowledgement.call_version >= call_version_) call_list_ = Bytes();
  acknowledged_candidate_version_ =
      std::max(acknowledged_candidate_version_, acknowledgement.candidate_version);
}

StateAcknowledgement StateExchange::make_acknowledgement() const {
  return {paths_.get_peer_candidates().version, calls_.get_peer_version()};
}

bool StateExchange::update_call_list(TimePoint now) {
  const std::optional<CallList> list = calls_.poll_changed_list();
  if (list) {
    call_version_ = list->version;
    call_list_ = encode_call_list(*list);
  }
  is_withheld_ =
      has_unacknowledged_calls() && calls_.has_expiring_offer(paths_.get_answer_time(), now);
  return list.has_value();
}

bool StateExchange::has_due_candidates() const {
  return context_.links.get_candidate_set().version > acknowledged_candidate_version_ &&
         !context_.defects.waits_for_registry;
}

void StateExchange::attach_call_list(RealtimePayload& payload) const {
  if (!payload.call_list.empty() || !payload.candidate_set.empty()) return;
  if (has_due_calls() &&
      estimate_encoded_size(payload) + call_list_.size() <= kMaxRealtimePayloadSize)
    payload.call_list = call_list_;
}

void StateExchange::attach_candidates(RealtimePayload& payload) {
  if (!has_due_candidates() || !payload.candidate_set.empty()) return;
  const ByteView candidates = context_.links.get_encoded_candidate_set();
  const auto fits = [&](std::size_t limit) {
    return estimate_encoded_size(payload) + candidates.size() <= limit;
  };
  if (!payload.call_list.empty() && !fits(kMinMtuPayloadSize)) {
    if (!std::exchange(prefers_candidates_, !prefers_candidates_)) return;
    payload.call_list = {};
  }
  if (fits(kMaxRealtimePayloadSize)) payload.candidate_set = candidates;
}

}  // namespace roamlink::call_core
