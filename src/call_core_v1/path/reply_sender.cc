#include "path/reply_sender.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace roamlink {
namespace {

// A challenge is returned with a response if the last one on that path is older than this.
constexpr Duration kReturnChallengeAge = 2s;
constexpr Duration kUrgentReturnChallengeAge = 500ms;
// A relay releases the packets that it held together, and one challenge or copy serves them all.
constexpr Duration kMinRepeatSpacing = 90ms;

}  // namespace

Path* ReplySender::select_relay_path(const Arrival& arrival, const Path* excluded) {
  const auto get_rank = [this](const Path* path) {
    // The relay of the latest packet works. Without a clock offset, a lost reply costs frames.
    const bool is_unheard = path->remote->binding.server != table_.get_arrival_relay();
    return std::tuple(is_unheard && !clock_.is_bounded(), path->is_overdue(),
                      path->unanswered_challenge_count > 0, path->remote->binding.extra_delay,
                      is_unheard);
  };
  absl::InlinedVector<Path*, kHomeServerCount> paths;
  for (Path& path : table_.get_paths()) {
    if (!path.is_relayed() || !arrival.has_links_of(path) || &path == excluded) continue;
    if (!paths.empty() && get_rank(&path) < get_rank(paths.front())) paths.clear();
    if (paths.empty() || get_rank(&path) == get_rank(paths.front())) paths.push_back(&path);
  }
  // Replies rotate over equal relays, so that a failed one loses only a part of them.
  return paths.empty() ? nullptr : paths[return_count_++ % paths.size()];
}

Path* ReplySender::select_return_path(const Arrival& arrival, bool must_be_reverse) {
  Path* reverse = nullptr;
  if (arrival.direct_path) {
    reverse = table_.find_path(*arrival.direct_path);
  } else {
    reverse = select_relay_path(arrival, nullptr);
  }
  Path* active = selector_.get_active();
  const bool is_active_better = active != nullptr && !selector_.is_recovering() &&
                                (reverse == nullptr || (reverse->is_overdue() && !must_be_reverse));
  return is_active_better ? active : reverse;
}

void ReplySender::send_on_route(Path* path, LinkId link, RealtimePayload& payload, TimePoint now) {
  if (path != nullptr) {
    sender_.send_realtime(*path, payload, now);
  } else if (const SupervisedLink* local = sender_.get_context().links.find_link(link)) {
    sender_.send_addressed_realtime(*local, payload, now);
  }
}

bool ReplySender::should_challenge_back(const Path& path, const RealtimePayload& payload,
                                        const PathDemand& demand, TimePoint now) const {
  TimePoint challenge_time = path.challenge_time;
  bool awaits_response = path.challenge_timeout != kNever;
  for (const Path& other : table_.get_paths()) {
    if (!path.is_relayed() || !other.is_relayed() || !other.has_same_links(path)) continue;
    challenge_time = std::max(challenge_time, other.challenge_time);
    awaits_response |= other.challenge_timeout != kNever;
  }
  // Feedback on this end's own frames confirms a leased path.
  const bool is_unconfirmed = path.is_overdue() || selector_.is_recovering();
  if (!path.has_lease(now) || (is_unconfirmed && !demand.is_talking) ||
      payload.requests_challenge) {
    // The peer's own check may just have opened its NAT, or may have come from where it has just
    // moved to, so an earlier challenge does not count. A reply must not start an endless exchange.
    const bool is_new_route =
        payload.responses.empty() &&
        (payload.requests_challenge || (payload.challenge && !path.has_lease(now)));
    return is_new_route ? !path.is_relayed() || now - return_challenge_time_ >= kMinRepeatSpacing
                        : !awaits_response;
  }
  const Duration idle_time = now - challenge_time;
  if (payload.is_urgent && path.is_relayed()) {
    return now - std::max(challenge_time, path.answered_send_time) > kUrgentReturnChallengeAge &&
           !demand.is_talking;
  }
  return payload.challenge && idle_time > kReturnChallengeAge &&
         (!path.is_relayed() || path.role == PathRole::kActive);
}

void ReplySender::attach_deferred_responses(RealtimePayload& payload, TimePoint now) {
  for (const DeferredResponse& response : deferred_responses_) {
    const Duration delay =
        std::chrono::floor<std::chrono::milliseconds>(now - response.arrival_time);
    payload.responses.push_back({response.token, std::min(delay, kMaxReportedAge)});
  }
  deferred_responses_.clear();
}

void ReplySender::send_reply(const Arrival& arrival, const RealtimePayload& payload,
                             RealtimePayload& reply, const PathDemand& demand, TimePoint now) {
  if (sender_.get_context().links.get_input_clock().is_request_expired()) return;
  // No frame is delivered without a round trip, and the route of `payload` is known to work.
  const bool measures_clock =
      !clock_.is_bounded() && now - clock_challenge_time_ >= kMinRepeatSpacing;
  if (payload.challenge) {
    if (arrival.direct_path) table_.find_path(*arrival.direct_path)->peer_challenge_time = now;
    const bool can_defer = payload.allows_deferral && !reply.acknowledgement && !reply.feedback &&
                           !measures_clock && deferred_responses_.size() + 1 < kMaxResponseCount;
    if (can_defer && challenges_.awaits_renewal()) {
      deferred_responses_.push_back({*payload.challenge, now});
      deferred_arrival_ = arrival;
      return;
    }
    reply.responses.push_back({*payload.challenge});
  }
  // Every packet repeats the peer's state until the first acknowledgement has arrived.
  const bool is_acknowledgement_due =
      reply.acknowledgement && (reply.acknowledgement != acknowledgement_ ||
                                now - acknowledgement_time_ >= kMinRepeatSpacing);
  if (reply.responses.empty() && !reply.feedback && !is_acknowledgement_due &&
      !payload.requests_challenge && !measures_clock) {
    return;
  }
  if (reply.acknowledgement) {
    acknowledgement_ = *reply.acknowledgement;
    acknowledgement_time_ = now;
  }

  Path* path =
      select_return_path(arrival, payload.challenge || payload.is_urgent || measures_clock);
  attach_deferred_responses(reply, now);
  if (measures_clock) clock_challenge_time_ = now;
  if (path != nullptr && measures_clock) {
    challenges_.attach_challenge(*path, reply, now);
  } else if (path != nullptr && should_challenge_back(*path, payload, demand, now)) {
    if (path->is_relayed()) return_challenge_time_ = now;
    reply.allows_deferral = path->has_lease(now) && !selector_.is_recovering();
    challenges_.attach_challenge(*path, reply, now);
  } else if (path != nullptr) {
    challenges_.attach_renewal(*path, reply, now, /*is_in_doubt=*/false);
  }
  if (path != nullptr && !reply.challenge && reply.responses.empty() && !reply.feedback &&
      !reply.acknowledgement)
    return;
  // A reply to a reply would only repeat what the announcement just carried.
  if (demand.has_voice || !payload.acknowledgement) announcer_.attach_state(reply, now);
  send_on_route(path, arrival.link, reply, now);
  if (path != nullptr && payload.is_urgent && payload.challenge) repeat_reply(*path, reply, now);
}

void ReplySender::repeat_reply(const Path& path, const RealtimePayload& reply, TimePoint now) {
  if (!path.is_relayed() || now - repeat_time_ < kMinRepeatSpacing) return;
  repeat_time_ = now;
  if (Path* other = select_relay_path({path.local->get_id(), path.remote->link}, &path)) {
    RealtimePayload copy{.responses = reply.responses, .feedback = reply.feedback};
    sender_.send_realtime(*other, copy, now);
  }
}

void ReplySender::send_return(const Arrival& arrival, RealtimePayload& payload, TimePoint now) {
  send_on_route(select_return_path(arrival, /*must_be_reverse=*/false), arrival.link, payload, now);
}

void ReplySender::advance(TimePoint now) {
  if (deferred_responses_.empty() || (challenges_.awaits_renewal() && now < get_next_timeout()))
    return;
  RealtimePayload payload;
  attach_deferred_responses(payload, now);
  send_return(deferred_arrival_, payload, now);
}

TimePoint ReplySender::get_next_timeout() const {
  if (deferred_responses_.empty()) return kNever;
  return deferred_responses_.front().arrival_time + ChallengeTracker::kMaxDeferral;
}

}  // namespace roamlink
