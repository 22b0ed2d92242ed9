#include "path/reply_sender.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

// A challenge is returned with a response if the last one on that path is older than this.
constexpr Duration kReturnChallengeAge = 2s;
constexpr Duration kUrgentReturnChallengeAge = 500ms;

}  // namespace

Path* ReplySender::select_return_path(const Arrival& arrival, bool must_be_reverse) {
  Path* reverse = nullptr;
  if (arrival.direct_path) {
    reverse = table_.find_path(*arrival.direct_path);
  } else {
    // Replies alternate between the bindings, so that a failed relay loses only half of them.
    absl::InlinedVector<Path*, 2> paths;
    for (Path& path : table_.get_paths()) {
      if (path.is_relayed() && arrival.has_links_of(path)) {
        paths.push_back(&path);
      }
    }
    const auto get_failure_rank = [](const Path* path) {
      return std::pair(path->is_overdue(), path->unanswered_challenge_count > 0);
    };
    if (paths.size() == 2 && get_failure_rank(paths[0]) != get_failure_rank(paths[1])) {
      reverse = *std::ranges::min_element(paths, {}, get_failure_rank);
    } else if (!paths.empty()) {
      reverse = paths[return_count_++ % paths.size()];
    }
  }
  Path* active = selector_.get_active();
  const bool is_active_better = active != nullptr && !selector_.is_recovering() &&
                                (reverse == nullptr || (reverse->is_overdue() && !must_be_reverse));
  return is_active_better ? active : reverse;
}

void ReplySender::send_on_route(Path* path, LinkId link, RealtimePayload& payload, TimePoint now) {
  if (path != nullptr) {
    sender_.send_realtime(*path, payload, now);
  } else if (const LocalLink* local = sender_.get_context().links.find_link(link)) {
    sender_.send_addressed_realtime(*local, payload, now);
  }
}

bool ReplySender::should_challenge_back(const Path& path, const RealtimePayload& payload,
                                        TimePoint now) const {
  const Duration idle_time = now - path.challenge_time;
  if (!path.has_lease(now) || path.is_overdue() || selector_.is_recovering() ||
      payload.requests_challenge) {
    // The peer's own check may just have opened its NAT, or may have come from where it has just
    // moved to, so an earlier challenge does not count. A reply must not start an endless exchange.
    const bool is_new_route =
        payload.responses.empty() &&
        (payload.requests_challenge || (payload.challenge && !path.has_lease(now)));
    return is_new_route || path.challenge_timeout == kNever;
  }
  if (payload.is_urgent && path.is_relayed()) {
    return now - std::max(path.challenge_time, path.answered_send_time) > kUrgentReturnChallengeAge;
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
                             RealtimePayload& reply, bool has_voice, TimePoint now) {
  if (payload.challenge) {
    if (arrival.direct_path) table_.find_path(*arrival.direct_path)->peer_challenge_time = now;
    const bool can_defer = payload.allows_deferral && !reply.acknowledgement && !reply.feedback &&
                           deferred_responses_.size() + 1 < kMaxResponseCount;
    if (can_defer && challenges_.awaits_renewal()) {
      deferred_responses_.push_back({*payload.challenge, now});
      deferred_arrival_ = arrival;
      return;
    }
    reply.responses.push_back({*payload.challenge});
  }
  if (reply.responses.empty() && !reply.feedback && !reply.acknowledgement &&
      !payload.requests_challenge) {
    return;
  }

  Path* path = select_return_path(arrival, payload.challenge || payload.is_urgent);
  attach_deferred_responses(reply, now);
  if (path != nullptr && should_challenge_back(*path, payload, now)) {
    reply.allows_deferral = path->has_lease(now) && !selector_.is_recovering();
    challenges_.attach_challenge(*path, reply, now);
  } else if (path != nullptr) {
    challenges_.attach_renewal(*path, reply, now, /*is_in_doubt=*/false);
  }
  // A reply to a reply would only repeat what the announcement just carried.
  if (has_voice || !payload.acknowledgement) announcer_.attach_state(reply, now);
  send_on_route(path, arrival.link, reply, now);
  if (path != nullptr && payload.is_urgent && payload.challenge) repeat_reply(*path, reply, now);
}

void ReplySender::repeat_reply(const Path& path, const RealtimePayload& reply, TimePoint now) {
  for (Path& other : table_.get_paths()) {
    if (!path.is_relayed() || !other.is_relayed() || &other == &path || !other.has_same_links(path))
      continue;
    RealtimePayload copy{.responses = reply.responses, .feedback = reply.feedback};
    sender_.send_realtime(other, copy, now);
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
