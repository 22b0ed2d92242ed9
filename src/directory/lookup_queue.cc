#include "directory/lookup_queue.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace roamlink {
namespace {

/// Gives 1,600 lookups per second at an RTT of 80 ms.
constexpr std::size_t kMaxActiveLookupCount = 128;
/// Including the stalled ones. Bounds the retries, and the cost of each pass over the lookups.
constexpr std::size_t kMaxSentLookupCount = 2048;
/// After this time, an answer from a minority is final, unless the link is slow.
constexpr Duration kQuorumTimeout = 1s;
/// How long a server waits for a quorum before it refuses a lookup.
constexpr Duration kServerQuorumTimeout = 500ms;
/// For a lookup that waited in the queue while the pool answered others.
constexpr Duration kMinActiveDuration = 2s;
/// Allows a handshake and a few retries over a geostationary link.
constexpr Duration kLookupTimeout = 4s;

LookupQueue::Lookup* find_lookup(auto& lookups, DeviceId peer) {
  const auto lookup = std::ranges::find(lookups, peer, &LookupQueue::Lookup::peer);
  return lookup == lookups.end() ? nullptr : &*lookup;
}

/// Returns whether a request that was sent after the start of `waiter` may still be answered.
bool has_request(const RetryState& retry, const LookupQueue::Waiter& waiter) {
  return !retry.attempts.empty() && retry.attempts.back().request_id >= waiter.first_request_id;
}

/// After `kQuorumTimeout`, a refused lookup only waits for the replies that are in flight. More
/// requests would lengthen the queue that may be delaying them.
TimePoint get_retry_time(const LookupQueue::Lookup& lookup) {
  const LookupQueue::Waiter& newest = lookup.waiters.back();
  const bool is_over =
      newest.was_refused && lookup.retry.timeout >= newest.start_time + kQuorumTimeout;
  return is_over ? kNever : lookup.retry.timeout;
}

}  // namespace

void LookupQueue::start_lookup(DeviceId peer, TimePoint now, bool is_background) {
  Lookup* lookup = find_lookup(active_lookups_, peer);
  if (lookup == nullptr) lookup = find_lookup(waiting_lookups_, peer);
  if (lookup == nullptr) lookup = &waiting_lookups_.emplace_back(Lookup{.peer = peer});
  lookup->waiters.push_back(
      {now, channel_.nonces.get_next_counter(), is_background, now + kLookupTimeout});
  activate_lookups(now);
}

void LookupQueue::handle_reply(Lookup& lookup, const RegistryReply& reply, RequestAttempt attempt,
                               TimePoint now) {
  using enum RegistryReplyStatus;
  const std::span answered_waiters(
      lookup.waiters.begin(),
      std::ranges::upper_bound(lookup.waiters, attempt.request_id, {}, &Waiter::first_request_id));
  // With lost revocations, the peer's certificate cannot be checked until the map has arrived.
  if (answered_waiters.empty() || channel_.pool_map->has_lost_revocations()) return;
  const bool has_record = (reply.status == kRecord || reply.status == kStaleRecord) &&
                          accept_certificate(lookup.peer, reply);
  DirectoryRecord record{.version = reply.version,
                         .is_stale = reply.status == kStaleRecord,
                         .content = Bytes(reply.content.begin(), reply.content.end())};
  if (reply.status == kStaleRecord || reply.status == kUnavailable) {
    // The other homes get the time for a retry and its reply. A background lookup serves a
    // connection without a path, which is better off with any address soon.
    const Duration rtt = now - attempt.send_time - kServerQuorumTimeout;
    for (Waiter& waiter : answered_waiters) {
      if (std::exchange(waiter.was_refused, true)) continue;
      waiter.deadline =
          std::min(waiter.deadline, std::max(waiter.start_time + kQuorumTimeout,
                                             waiter.is_background ? now : now + rtt * 9 / 4));
    }
    if (has_record && (!lookup.stale_record || lookup.stale_record->version < record.version)) {
      lookup.stale_record = std::move(record);
      lookup.stale_origin_time = attempt.send_time - reply.age;
    }
    return;
  }
  if (reply.status != kRecord && reply.status != kNotFound && reply.status != kPeerRevoked) return;
  answer_time_ = now;
  answered_send_time_ = std::max(answered_send_time_, attempt.send_time);
  lookup.stale_record.reset();
  // The remaining waiters start with fresh retries; requests in flight can still answer them.
  lookup.retry = {.is_lookup = true, .attempts = std::move(lookup.retry.attempts)};
  if (has_record) return finish_waiters(lookup, answered_waiters.size(), record);
  const bool is_peer_revoked = reply.status == kPeerRevoked;
  // A single server cannot tell that it has lost records, or that its state directory is old.
  const char* const absence_message = reply.is_unreplicated
                                          ? "the pool's only server has no valid record of the peer"
                                          : "the peer has never registered, or it was revoked";
  finish_waiters(
      lookup, answered_waiters.size(),
      make_error(ErrorCode::kNotFound, is_peer_revoked ? kPeerRevokedMessage : absence_message),
      is_peer_revoked);
}

bool LookupQueue::accept_certificate(DeviceId peer, const RegistryReply& reply) {
  std::optional<Certificate> certificate = decode_certificate(reply.certificate);
  if (!certificate || compute_device_id(certificate->name) != peer ||
      !is_trusted_certificate(*certificate, CertificateRole::kDevice,
                              channel_.identity.authority_key, *channel_.pool_map)) {
    return false;
  }
  channel_.events.emplace_back(directory_event::CertificateFound{*std::move(certificate)});
  return true;
}

void LookupQueue::fail_lookups(const Error& error) {
  std::ranges::move(waiting_lookups_, std::back_inserter(active_lookups_));
  waiting_lookups_.clear();
  while (!active_lookups_.empty()) {
    Lookup& lookup = active_lookups_.front();
    finish_waiters(lookup, lookup.waiters.size(), tl::unexpected(error));
  }
}

void LookupQueue::advance(TimePoint now) {
  std::size_t index = 0;
  do {
    while (index < active_lookups_.size()) {
      Lookup& lookup = active_lookups_[index];
      if (now >= get_deadline(lookup)) {
        expire_oldest_waiter(lookup, now);
        continue;
      }
      if (channel_.keys) send_requests(lookup, now);
      ++index;
    }
    activate_lookups(now);
  } while (index < active_lookups_.size());
}

void LookupQueue::send_requests(Lookup& lookup, TimePoint now) {
  RetryState& retry = lookup.retry;
  retry.is_background = std::ranges::all_of(lookup.waiters, &Waiter::is_background);
  if (retry.step == RetryState::Step::kSend && channel_.scheduler.find_proven_link(retry)) {
    retry.timeout = std::min(retry.timeout, now);
  }
  if (now >= get_retry_time(lookup)) {
    channel_.send_request(retry, channel_.get_home_servers(lookup.peer),
                          {.kind = RegistryRequestKind::kLookup, .peer = lookup.peer},
                          /*is_urgent=*/false, now);
  }
  // A new lookup does not inherit the backoff of an older one. Its request leaves at the next
  // `advance`.
  if (retry.step == RetryState::Step::kSend && retry.backoff_count > 0 &&
      !has_request(retry, lookup.waiters.back())) {
    retry.restart_rotation();
  }
}

TimePoint LookupQueue::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const Lookup& lookup : active_lookups_) {
    timeout =
        std::min({timeout, get_deadline(lookup), channel_.keys ? get_retry_time(lookup) : kNever});
  }
  return timeout;
}

TimePoint LookupQueue::get_deadline(const Lookup& lookup) {
  return lookup.waiters.front().deadline;
}

bool LookupQueue::is_stalled(const Lookup& lookup) const {
  const RetryState& retry = lookup.retry;
  return (retry.backoff_count > 0 || retry.datagram_count > 1) &&
         answered_send_time_ > lookup.activation_time;
}

void LookupQueue::expire_oldest_waiter(Lookup& lookup, TimePoint now) {
  if (lookup.stale_record) {
    lookup.stale_record->age = now - lookup.stale_origin_time;
    return finish_waiters(lookup, 1, *lookup.stale_record);
  }
  Error error{ErrorCode::kUnavailable, "none of the peer's home servers answered the lookup"};
  if (lookup.waiters.front().was_refused) {
    error.message = "the peer's home servers have no quorum";
  } else if (!channel_.version_mismatch.empty()) {
    error = {ErrorCode::kUnsupportedVersion, channel_.version_mismatch};
  }
  finish_waiters(lookup, 1, tl::unexpected(error));
}

void LookupQueue::finish_waiters(Lookup& lookup, std::size_t waiter_count,
                                 const Result<DirectoryRecord>& record, bool is_peer_revoked) {
  channel_.events.insert(channel_.events.end(), waiter_count,
                         directory_event::LookupCompleted{lookup.peer, record, is_peer_revoked});
  lookup.waiters.erase(lookup.waiters.begin(),
                       lookup.waiters.begin() + static_cast<std::ptrdiff_t>(waiter_count));
  if (!lookup.waiters.empty()) return;
  active_lookups_.erase(active_lookups_.begin() + (&lookup - active_lookups_.data()));
}

void LookupQueue::activate_lookups(TimePoint now) {
  if (waiting_lookups_.empty()) return;
  const auto stalled_count = static_cast<std::size_t>(
      std::ranges::count_if(active_lookups_, [&](const Lookup& each) { return is_stalled(each); }));
  const std::size_t limit = std::min(kMaxActiveLookupCount + stalled_count, kMaxSentLookupCount);
  while (!waiting_lookups_.empty() && active_lookups_.size() < limit) {
    Lookup& lookup = active_lookups_.emplace_back(std::move(waiting_lookups_.front()));
    waiting_lookups_.pop_front();
    lookup.activation_time = now;
    for (Waiter& waiter : lookup.waiters) {
      waiter.start_time = std::max(waiter.start_time, answer_time_);
      waiter.deadline = std::max(waiter.deadline, waiter.start_time + kMinActiveDuration);
    }
  }
}

}  // namespace roamlink
