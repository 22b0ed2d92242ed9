#include "voice/overload_policy.h"

namespace roamlink {
namespace {

constexpr Duration kCongestionMemory = 5s;
// If a pair is slightly too slow, only its first frame is late, so pairing takes this risk.
constexpr Duration kPairingTolerance = 2ms;
// A path with this much slack sends pairs.
constexpr Duration kPairSlack = 24ms;
// The slowest streams have about 10 ms of slack, and senders hear of a queue 200 ms late. While the
// burst of checks lasts, they therefore yield a little to a queue that jitter could still explain.
constexpr Duration kOnsetDuration = 3500ms;
constexpr Duration kEarlyQueueMargin = 3ms;
// A queue that another connection or the peer's frames met this recently counts as measured.
constexpr Duration kFreshCongestionAge = 100ms;
// If all senders returned to the full rate together, the queue would form again at once.
constexpr Duration kReleaseDuration = 500ms;
// One packet in this many frames is followed by a skip, with a short queue and during the release.
constexpr std::uint64_t kShortQueueSkipPeriod = 4;
constexpr std::uint64_t kReleaseSkipPeriod = 6;
// A queue that grows at a tenth of the link's rate delays feedback by this much beyond its timeout.
constexpr Duration kOverloadFeedbackAllowance = 30ms;
// Delays spread over about this multiple of the mean difference between consecutive ones. The queue
// thresholds already allow for the usual range.
constexpr Duration kMaxUsualJitter = 3ms;
constexpr int kJitterFactor = 4;
constexpr Duration kUsualJitterRange = 10ms;

}  // namespace

bool OverloadPolicy::is_mass_failover(TimePoint now) const {
  return paths_.is_crew_call() && paths_.get_table().is_disturbed(now);
}

bool OverloadPolicy::is_shedding_allowed(TimePoint now) const {
  return tuning_.thins_frames && is_mass_failover(now);
}

bool OverloadPolicy::should_pair_frame(Duration time_left, Duration interval, TimePoint now) const {
  const PathSelector& selector = paths_.get_selector();
  const Path* active = selector.get_active();
  if (!tuning_.pairs_frames || active == nullptr || selector.is_recovering()) return false;
  const PathEstimate& estimate = active->estimate;
  const bool is_congested = now - active->get_congestion_time() < kCongestionMemory;
  const bool is_disturbed = paths_.get_table().is_disturbed(now);
  const bool is_in_group = paths_.is_in_group();
  // In a mass failover the headroom is being used, and single frames would only lengthen the queue.
  const Duration delay = is_congested && is_disturbed
                             ? estimate.get_current_delay()
                             : estimate.get_pessimistic_delay() - kPairingTolerance;
  if ((!is_congested && !is_disturbed) || estimate.is_local() || delay + interval > time_left)
    return false;
  // Outside a group, a short queue comes from files, which would take the capacity saved.
  if (!is_in_group && !is_disturbed && !estimate.is_overloaded()) return false;
  // Pairing slows the detection of a failure, which matters while a standby could take over.
  // A crew that has lost a tower is exposed only where it still uses cellular links.
  const bool is_off_cellular = is_in_group && is_disturbed && !active->uses_cellular_link();
  return !selector.has_independent_standby() || estimate.is_overloaded() || is_off_cellular;
}

std::uint8_t OverloadPolicy::get_skip_count(std::uint64_t sequence, Duration time_left,
                                            TimePoint now) const {
  if (!is_shedding_allowed(now)) return 0;
  const Path& active = *paths_.get_selector().get_active();
  const PathEstimate& estimate = active.estimate;
  const bool can_pair = estimate.get_current_delay() + kPairSlack <= time_left;
  // On links that were jittery before the storm, only a longer queue is evidence of an overload.
  const Duration jitter = paths_.get_steady_jitter();
  const bool is_jittery = jitter > kMaxUsualJitter;
  const Duration allowance = is_jittery ? kJitterFactor * jitter - kUsualJitterRange : Duration{};
  const Duration excess =
      estimate.is_stale(now) ? Duration::min() : estimate.get_queue_excess() - allowance;
  const bool is_onset =
      !is_jittery && now - paths_.get_table().get_disturbance_onset_time() < kOnsetDuration;
  const Duration congestion_age = now - active.get_congestion_time();
  const bool has_queue = is_onset ? excess > Duration{} || congestion_age < kFreshCongestionAge
                                  : excess > Duration{} && estimate.is_congested();
  // Even a frame that will be late is sent, so that the gap ends as soon as the queue has drained.
  if (has_queue) return can_pair || estimate.get_optimistic_delay(now) > time_left ? 2 : 1;

  const auto get_periodic_skip_count = [&](std::uint64_t period) -> std::uint8_t {
    return sequence % period < (can_pair ? 2U : 1U) ? 1 : 0;
  };
  if (excess > (is_onset ? -kEarlyQueueMargin : 0ms))
    return get_periodic_skip_count(kShortQueueSkipPeriod);
  return is_onset && congestion_age < kReleaseDuration ? get_periodic_skip_count(kReleaseSkipPeriod)
                                                       : 0;
}

Duration OverloadPolicy::get_feedback_allowance(TimePoint now) const {
  return is_mass_failover(now) && !paths_.get_selector().has_independent_standby()
             ? kOverloadFeedbackAllowance
             : Duration{};
}

}  // namespace roamlink
