#include "transfer/failover_guard.h"

#include <algorithm>

#include "base/random.h"

namespace roamlink {
namespace {

/// A burst of loss removes a path for less than this.
constexpr Duration kFailureConfirmationTime = 600ms;
/// A connection that gets more, 4 Mbit/s, is on links with capacity for dozens of further calls.
constexpr double kMaxCrowdedRate = 500'000;
/// Before this, a low rate shows only that the transfer is starting.
constexpr Duration kMinConnectionAge = 6s;
/// Phones take several seconds to attach and call again. The jitter spreads the restarts.
constexpr Duration kMinThrottleTime = 8s;
constexpr Duration kThrottleJitter = 4s;
/// A flapping link throttles files for at most about half of the time.
constexpr Duration kMinThrottleInterval = 10s;

}  // namespace

void FailoverGuard::handle_observation(const Observation& observation, RandomSource& random,
                                       TimePoint now) {
  LinkPairSet link_pairs;
  for (const FilePath& path : observation.paths) {
    link_pairs.set(to_underlying(path.local_link) * kMaxLinkCount +
                   to_underlying(path.remote_link));
  }
  // The calls of a crewmate that failed over arrive even if these paths never fail.
  const bool is_disturbed = now - observation.disturbance_time < kFailureConfirmationTime;
  if ((detect_failover(observation, link_pairs, now) || is_disturbed) && observation.is_in_group &&
      observation.remote_rate < kMaxCrowdedRate && now - start_time_ >= kMinConnectionAge &&
      now - throttle_end_ >= kMinThrottleInterval) {
    throttle_end_ = now + kMinThrottleTime + generate_jitter(random, kThrottleJitter);
  }
  if (now >= throttle_end_) {
    failed_link_pairs_.reset();
    return;
  }
  const bool has_recovered = failed_link_pairs_.any() && (failed_link_pairs_ & ~link_pairs).none();
  if (!has_recovered) return;
  failed_link_pairs_.reset();
  // The previous paths work again, so the outage was packet loss and no call changed its network.
  if (!observation.has_unused_path) throttle_end_ = now;
}

bool FailoverGuard::detect_failover(const Observation& observation, LinkPairSet link_pairs,
                                    TimePoint now) {
  known_link_pairs_ |= link_pairs;
  const bool is_pair_missing = known_link_pairs_ != link_pairs;
  missing_time_ = is_pair_missing ? std::min(missing_time_, now) : kNever;
  if (is_pair_missing || observation.has_unresponsive_path) suspicion_time_ = now;
  if (is_pair_missing && now - missing_time_ >= kFailureConfirmationTime) {
    failed_link_pairs_ |= known_link_pairs_ & ~link_pairs;
    known_link_pairs_ = link_pairs;
    return true;
  }
  return observation.has_new_path && now - suspicion_time_ < kFailureConfirmationTime;
}

}  // namespace roamlink
