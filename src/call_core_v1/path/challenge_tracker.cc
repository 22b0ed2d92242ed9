#include "path/challenge_tracker.h"

#include <algorithm>

#include "base/random.h"
#include "path/check_policy.h"

namespace roamlink {
namespace {

// A renewal rides on another packet if it would be due within this time.
constexpr Duration kRenewalLead = 700ms;
// Doubted media carries a challenge if its lease would lapse this soon after the expected answer.
constexpr Duration kRescueChallengeLead = 100ms;
constexpr Duration kMinRescueChallengeAge = 70ms;
// Covers two satellite hops in each direction.
constexpr Duration kChallengeLifetime = 3s;
constexpr std::size_t kMaxPendingCount = 128;
// Enough for renewals. The memory that a search took is freed after it.
constexpr std::size_t kMaxIdleCapacity = 4;
constexpr Duration kInitialResponseTimeout = 220ms;
constexpr Duration kResponseMargin = 20ms;
constexpr Duration kQueueAllowance = 150ms;
// A direct lease ends after this many unanswered challenges.
constexpr std::uint8_t kMaxUnansweredCount = 3;

void increment_count(std::uint8_t& count) { count += count < UINT8_MAX ? 1 : 0; }

Duration get_response_timeout(const DelayEstimator& estimate) {
  if (!estimate.is_measured()) return std::max(kInitialResponseTimeout, estimate.get_rtt() * 3 / 2);
  return estimate.get_reply_timeout() + estimate.get_rtt() / 8 + kResponseMargin;
}

}  // namespace

void ChallengeTracker::attach_challenge(Path& path, RealtimePayload& payload, TimePoint now) {
  std::erase_if(pending_, [now](const PendingChallenge& challenge) {
    return now - challenge.send_time > kChallengeLifetime;
  });
  if (pending_.size() == kMaxPendingCount) pending_.erase(pending_.begin());
  payload.challenge = generate_random<ChallengeToken>(random_);
  payload.requests_clock_report = clock_.needs_report(now);
  pending_.push_back({*payload.challenge, path.id, now});
  path.is_check_requested = false;
  path.challenge_time = path.remote->challenge_time = now;
  if (path.challenge_timeout != kNever) return;
  path.awaited_challenge_time = now;
  path.challenge_timeout = now + get_response_timeout(path.estimate) +
                           (path.is_congested(now) ? kQueueAllowance : Duration{}) +
                           (payload.allows_deferral || !fails_fast_ ? kMaxDeferral : Duration{});
  timeout_ = std::min(timeout_, path.challenge_timeout);
}

void ChallengeTracker::attach_renewal(Path& path, RealtimePayload& payload, TimePoint now,
                                      bool is_in_doubt) {
  const bool is_due = !path.is_relayed() && path.role != PathRole::kOther &&
                      now - path.challenge_time > kRenewalInterval - kRenewalLead;
  const bool may_lapse =
      is_in_doubt && now - path.challenge_time > kMinRescueChallengeAge &&
      path.get_lease_end_time() - now < kRescueChallengeLead + path.estimate.get_rtt();
  if (is_due || may_lapse) attach_challenge(path, payload, now);
}

Path* ChallengeTracker::handle_response(const ChallengeResponse& response, PeerTime send_time,
                                        TimePoint now) {
  const auto pending = std::ranges::find(pending_, response.token, &PendingChallenge::token);
  if (pending == pending_.end()) return nullptr;
  const PendingChallenge challenge = *pending;
  pending_.erase(pending);
  if (pending_.empty() && pending_.capacity() > kMaxIdleCapacity) pending_.shrink_to_fit();
  Path* path = table_.find_path(challenge.path);
  if (path == nullptr || now - challenge.send_time > kChallengeLifetime) return nullptr;

  DelayEstimator& estimate = path->estimate;
  const bool is_immediate = response.delay == Duration{};
  add_delay_sample(*path, clock_, table_.get_baseline(*path), challenge.send_time,
                   send_time - response.delay,
                   is_immediate ? std::optional(now - challenge.send_time) : std::nullopt, now);
  estimate.decay_loss();

  const TimePoint expiry_time =
      path->is_relayed() ? kNever : challenge.send_time + kDirectLeaseDuration;
  path->get_lease().grant(challenge.send_time, expiry_time, estimate.get_base_rtt());
  if (path->get_lease().is_slowness_in_doubt()) path->is_check_requested = true;
  path->record_answer(challenge.send_time, now);
  path->answered_challenge_time = std::max(path->answered_challenge_time, challenge.send_time);
  path->unanswered_challenge_count = path->remote->unanswered_challenge_count = 0;
  path->challenge_timeout = kNever;
  update_timeout();
  return path;
}

bool ChallengeTracker::handle_timeouts(TimePoint now) {
  if (now < timeout_) return false;
  for (Path& path : table_.get_paths()) {
    if (now < path.challenge_timeout) continue;
    path.challenge_timeout = kNever;
    increment_count(path.unanswered_challenge_count);
    increment_count(path.remote->unanswered_challenge_count);
    if (fails_fast_ || path.unanswered_challenge_count > 1) {
      path.record_timeout(path.awaited_challenge_time, now);
    }
    if (path.unanswered_challenge_count >= kMaxUnansweredCount) path.direct_lease.revoke();
  }
  update_timeout();
  return true;
}

bool ChallengeTracker::awaits_renewal() const {
  return std::ranges::any_of(table_.get_paths(), [](const Path& path) {
    return path.challenge_timeout != kNever && path.role != PathRole::kOther;
  });
}

void ChallengeTracker::update_timeout() {
  timeout_ = kNever;
  for (const Path& path : table_.get_paths()) timeout_ = std::min(timeout_, path.challenge_timeout);
}

}  // namespace roamlink
