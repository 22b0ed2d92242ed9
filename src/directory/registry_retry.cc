#include "directory/registry_retry.h"

#include <algorithm>
#include <cassert>
#include <numeric>
#include <tuple>

#include "base/random.h"
#include "directory/server_address.h"

namespace roamlink {
namespace {

/// The RTT of a link on which no server has answered yet: that of a slow cellular link.
constexpr Duration kInitialRtt = 80ms;
/// Covers a server's batching, its group commit and one exchange with another server.
constexpr Duration kServerTime = 30ms;
constexpr Duration kInitialBackoff = 200ms;
/// Bounds both the load during an outage and the time to register after it.
constexpr Duration kMaxBackoff = 3200ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kNaiveRetryInterval = 100ms;
/// Three retries of two datagrams each try every pair of three servers and two links.
constexpr double kFastRetryCount = 6;
constexpr double kFastRetriesPerSecond = 0.2;
/// What an acknowledgement earns. With a whole retry each, an overload would sustain its own
/// duplicates.
constexpr double kFastRetriesPerUpdate = 0.25;
/// A lookup has one second, so each of its retries tries every pair at once. Three of them leave
/// room for losses on the only pair that works.
constexpr double kFastLookupRetryCount = 3 * kFastRetryCount;
/// One retry for each lookup of a crew, and full again within 6 s of an outage.
constexpr double kLookupBudget = 8 * kFastRetryCount;
constexpr double kFastLookupRetriesPerSecond = kLookupBudget / 6;
/// An RTT estimate that exceeds the minimum by more than this comes from a server that was paused
/// or waited for a quorum, or from a queue that a retry on another link avoids.
constexpr Duration kMaxQueueingDelay = 200ms;
/// Above a geostationary round trip. Even the lowest RTT may be that of a paused server, and a
/// lookup must be retried within its lifetime.
constexpr Duration kMaxReplyTimeout = 1s;
/// Longer than the usual queue of a full link.
constexpr Duration kMinBackgroundTimeout = 500ms;
constexpr Duration kAvoidanceDuration = 10s;
/// How many attempts before the latest ones may still be answered.
constexpr std::ptrdiff_t kMaxEarlierAttemptCount = kMaxLinkCount;

}  // namespace

const RequestAttempt* RetryState::find_attempt(std::uint64_t request_id) const {
  const auto attempt = std::ranges::find(attempts, request_id, &RequestAttempt::request_id);
  return attempt == attempts.end() ? nullptr : &*attempt;
}

void RetryState::restart_rotation() {
  server_offset += std::exchange(datagram_count, 0);
  if (is_deferred) return;
  step = Step::kSend;
  timeout = kDistantPast;
  backoff_count = 0;
}

RetryScheduler::RetryScheduler(RandomSource& random, bool is_naive)
    : random_(random),
      is_naive_(is_naive),
      update_budget_(kFastRetriesPerSecond, kFastRetryCount),
      lookup_budget_(kFastLookupRetriesPerSecond, kLookupBudget) {}

bool RetryScheduler::add_link(LinkId link, const LinkConfig& config, TimePoint now) {
  const Link* known = find_link(link);
  if (known != nullptr && std::ranges::equal(known->addresses, config.addresses)) return false;
  remove_link(link);
  links_.push_back({.id = link,
                    .kind = config.kind,
                    .addresses = {config.addresses.begin(), config.addresses.end()},
                    .evidence_time = now});
  // Timeouts on the old links say nothing about the servers' load.
  update_budget_ = TokenBucket(kFastRetriesPerSecond, kFastRetryCount);
  return true;
}

void RetryScheduler::remove_link(LinkId link) {
  std::erase_if(links_, [&](const Link& known) { return known.id == link; });
}

bool RetryScheduler::set_link_health(LinkId link, std::optional<Duration> server_rtt,
                                     bool is_responsive, TimePoint now) {
  Link* known = find_link(link);
  if (known == nullptr) return false;
  const bool was_usable = known->is_usable();
  if (server_rtt) known->set_rtt(*server_rtt);
  known->is_responsive = is_responsive;
  if (was_usable || !known->is_usable()) return false;
  known->evidence_time = now;
  return true;
}

std::span<RequestAttempt> RetryScheduler::start_attempts(RetryState& state,
                                                         std::span<const ServerInfo* const> servers,
                                                         TimePoint now) {
  assert(now >= state.timeout);
  std::size_t attempt_count = 1;
  if (state.step == RetryState::Step::kAwaitReply && should_try_all_links(state)) {
    attempt_count = links_.size();
  } else if (state.step == RetryState::Step::kAwaitReply && !is_naive_) {
    if (state.datagram_count == 1 && !state.attempts.empty()) {
      avoided_server_ = state.attempts.back().server->id;
      avoidance_end_ = now + kAvoidanceDuration;
    }
    attempt_count = take_fast_retries(state, now);
    if (attempt_count == 0 && !find_proven_link(state)) {
      state.step = RetryState::Step::kSend;
      state.timeout = now + generate_backoff(state);
      return {};
    }
  }
  std::optional<LinkId> proven_link;
  if (attempt_count == 0 || state.backoff_count > 0) proven_link = find_proven_link(state);
  if (proven_link) {
    state.has_used_proven_link = true;
    attempt_count = servers.size();
  }
  if (const auto excess = std::ssize(state.attempts) - kMaxEarlierAttemptCount; excess > 0) {
    state.attempts.erase(state.attempts.begin(), state.attempts.begin() + excess);
  }
  const std::size_t first_index = state.attempts.size();
  Duration reply_timeout = state.is_background ? kMinBackgroundTimeout : Duration{};
  for (std::size_t index = 0; index < attempt_count; ++index) {
    const std::optional<RequestAttempt> attempt = select_attempt(state, servers, proven_link, now);
    if (!attempt) break;
    state.attempts.push_back(*attempt);
    reply_timeout = std::max(reply_timeout, compute_reply_timeout(attempt->route.link));
  }
  const std::span<RequestAttempt> attempts = std::span(state.attempts).subspan(first_index);
  state.is_deferred = false;
  state.step = attempts.empty() ? RetryState::Step::kSend : RetryState::Step::kAwaitReply;
  state.timeout = attempts.empty() ? kNever : now + reply_timeout;
  return attempts;
}

std::optional<LinkId> RetryScheduler::find_proven_link(const RetryState& state) const {
  if (!state.is_lookup || state.is_background || state.is_deferred || state.has_used_proven_link ||
      state.attempts.empty() || links_.empty()) {
    return std::nullopt;
  }
  const RequestAttempt& first = state.attempts.front();
  const Link& link = *std::ranges::max_element(links_, {}, &Link::reply_time);
  if (link.id == first.route.link || link.reply_time <= first.send_time) return std::nullopt;
  return link.id;
}

std::size_t RetryScheduler::take_fast_retries(const RetryState& state, TimePoint now) {
  // A request that has failed for long would take every token from the new ones.
  if (state.is_background || state.backoff_count > 0 ||
      state.datagram_count > (state.is_lookup ? kFastLookupRetryCount : kFastRetryCount)) {
    return 0;
  }
  const std::size_t max_count =
      state.is_lookup ? kHomeServerCount * std::min<std::size_t>(links_.size(), 2) : 2;
  std::size_t count = 0;
  while (count < max_count && get_budget(state).try_consume(1, now)) ++count;
  return count;
}

TokenBucket& RetryScheduler::get_budget(const RetryState& state) {
  return state.is_lookup ? lookup_budget_ : update_budget_;
}

bool RetryScheduler::should_try_all_links(const RetryState& state) const {
  return links_.size() > 2 && state.datagram_count < kHomeServerCount * links_.size() &&
         std::ranges::none_of(links_, [](const Link& link) { return link.rtt.has_value(); });
}

std::optional<RequestAttempt> RetryScheduler::select_attempt(
    RetryState& state, std::span<const ServerInfo* const> servers, std::optional<LinkId> only_link,
    TimePoint now) const {
  absl::InlinedVector<const Link*, 4> links;
  for (const Link& link : links_) {
    if (!only_link || link.id == *only_link) links.push_back(&link);
  }
  std::ranges::sort(links, std::greater(), [](const Link* link) {
    return std::tuple(link->is_usable(), link->evidence_time, -link->rtt.value_or(kInitialRtt),
                      -to_underlying(link->id));
  });
  // Links that seem unusable get a turn only after the fast retries.
  while (state.datagram_count <= kFastRetryCount && !links.empty() && links.front()->is_usable() &&
         !links.back()->is_usable()) {
    links.pop_back();
  }
  if (links.empty() || servers.empty()) return std::nullopt;

  if (state.datagram_count == 0 && now < avoidance_end_ &&
      servers[state.server_offset % servers.size()]->id == avoided_server_) {
    ++state.server_offset;
  }
  // Server and link advance together, and shift against each other after each common period.
  const std::size_t period = std::lcm(servers.size(), links.size());
  for (std::size_t remaining = servers.size() * links.size(); remaining > 0; --remaining) {
    const std::size_t turn = state.datagram_count++;
    const ServerInfo* server = servers[(turn + state.server_offset) % servers.size()];
    const Link* link = links[(turn + turn / period) % links.size()];
    const auto family = turn % 4 < 2 ? AddressFamily::kIpv4 : AddressFamily::kIpv6;
    const auto address =
        select_server_address(link->addresses, *server, ServerPort::kRegistry, family);
    if (address) return RequestAttempt{0, server, {link->id, *address}, now};
  }
  return std::nullopt;
}

void RetryScheduler::record_success(const RetryState& state, const RequestAttempt& attempt,
                                    TimePoint now) {
  get_budget(state).consume(state.is_lookup ? -1 : -kFastRetriesPerUpdate, now);
  if (attempt.server->id == avoided_server_) avoidance_end_ = kDistantPast;
  Link* link = find_link(attempt.route.link);
  if (link == nullptr) return;
  const Duration rtt = now - attempt.send_time;
  link->set_rtt(link->rtt ? (3 * *link->rtt + rtt) / 4 : rtt);
  link->is_responsive = true;
  link->evidence_time = now;
  link->reply_time = now;
}

void RetryScheduler::defer_request(RetryState& state, Duration retry_delay, TimePoint now) {
  if (is_naive_ || state.is_deferred) return;
  while (get_budget(state).try_consume(1, now)) {
  }
  state.is_deferred = true;
  state.step = RetryState::Step::kSend;
  state.timeout = now + std::min(retry_delay, kMaxRetryDelay) + generate_backoff(state);
}

RetryScheduler::Link* RetryScheduler::find_link(LinkId id) {
  const auto link = std::ranges::find(links_, id, &Link::id);
  return link == links_.end() ? nullptr : &*link;
}

Duration RetryScheduler::compute_reply_timeout(LinkId link) {
  if (is_naive_) return kNaiveRetryInterval;
  const Link& known = *find_link(link);
  const Duration rtt =
      known.rtt ? std::min(*known.rtt, known.min_rtt + kMaxQueueingDelay) : kInitialRtt;
  return std::min(rtt * 9 / 8 + kServerTime + 2 * known.queue_delay, kMaxReplyTimeout);
}

Duration RetryScheduler::generate_backoff(RetryState& state) {
  const Duration limit = kInitialBackoff * (1U << state.backoff_count);
  if (limit < kMaxBackoff) ++state.backoff_count;
  return generate_jitter(random_, limit);
}

}  // namespace roamlink
