#include "link/link_estimator.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

// The baseline rises by one part in this many of the elapsed time: two clocks of 100 ppm each.
constexpr int kDriftDivisor = 5000;
// After this long, the drift may be half of the least threshold.
constexpr Duration kMaxBaselineAge = 10s;

// A decrease shows in the delay after about this long.
constexpr Duration kMinDecreaseInterval = 100ms;
// A decrease takes this fraction of the level, and all of it at about the given excess.
constexpr float kMinDecrease = 0.15F;
constexpr float kFullDecreaseExcessMs = 12;
// The level falls further than the ceiling, so that the queue drains.
constexpr float kFullCeilingDecreaseExcessMs = 24;
// A link stays congested for this long per millisecond of excess, and once more.
constexpr Duration kCongestionPerExcessMs = 1s;

// A queue at this level cannot be drained by a decrease.
constexpr float kMaxFloorLevel = 0.1F;
// Between the talkspurts of a conversation, other packets measure the queue.
constexpr Duration kMaxTalkPause = 10s;
// A false refusal costs more than a false decrease, so a shortage has a further margin for jitter.
constexpr int kShortageJitterFactor = 3;
// A queue that overflows loses more than a working radio does.
constexpr float kMinOverflowLossRatio = 0.03F;

constexpr float kFastIncreasePerS = 1;
// On a congested link, the level returns to the ceiling at this rate.
constexpr float kCongestedIncreasePerS = 0.3F;
// At the ceiling, a stream's bytes grow by these fractions: near congestion, and for a while
// after it. At level 0 they are 0.4 of their range.
constexpr float kSlowIncreasePerS = 0.08F;
constexpr float kContendedIncreasePerS = 0.17F;
constexpr float kFloorInLevels = 0.4F;
// Nothing measures the link in a silence.
constexpr float kSilentIncreasePerS = 0.02F;
// On a contended link, talkspurts start at this fraction of the ceiling once it has been measured.
constexpr float kStartFraction = 0.7F;
constexpr Duration kMinCeilingVoiceDuration = 1s;
// How long one delayed packet keeps the increase slow.
constexpr Duration kSpikeMemory = 1s;
// Two delayed packets within this time are contention.
constexpr Duration kMaxSpikeInterval = 300ms;
// A sample vouches for at most the longest interval between two reports.
constexpr Duration kMaxIncreaseStep = 160ms;

// The devices of a failed tower move within about 4 s, with their proofs and registrations.
// Meanwhile files do not grow, and voice stops at the level of full frames in pairs.
constexpr Duration kSettlingDuration = 5s;
constexpr float kMaxSettlingLevel = 0.9F;

// A crowd that has filled its previous link will congest the next one as it arrives.
constexpr Duration kCrowdCongestionDuration = 3s;

// A policer builds no queue, so its loss counts as this excess.
constexpr Duration kPolicerExcess = 4ms;

/// Shortens `duration` by up to a third, by the phase of the local clock within a millisecond. One
/// long queue congests all devices of a link, which must not resume their checks together.
Duration spread_duration(Duration duration, TimePoint now) {
  const double phase = to_milliseconds(std::chrono::abs(now.time_since_epoch() % 1ms));
  return std::chrono::duration_cast<Duration>(duration * (1 - phase / 3));
}

}  // namespace

Duration TransitBaseline::add_sample(Duration transit_time, Duration known_queue_delay,
                                     TimePoint now) {
  const Duration age = now - sample_time_;
  baseline_ = age > kMaxBaselineAge ? transit_time - known_queue_delay
                                    : std::min(transit_time, baseline_ + age / kDriftDivisor);
  sample_time_ = now;
  return transit_time - baseline_;
}

void TransitBaseline::restart_baseline() { sample_time_ = kDistantPast; }

bool LinkEstimator::add_sample(const Sample& sample) {
  const TimePoint now = sample.arrival_time;
  const Duration silence = now - voice_time_;
  if (silence > kMaxSampleAge) {
    level_ = get_start_level(now);
    if (sample.has_voice) ceiling_ = get_ceiling(now);
  }
  if (sample.has_voice) voice_time_ = std::max(voice_time_, now);
  const bool was_fresh = queue_.is_fresh(now);
  if (!was_fresh) steps_.record_pause();
  steps_.add_sample(sample.send_time, sample.extra_delay, queue_.get_jitter());

  const bool is_spike =
      queue_.add_sample(sample.send_time, sample.extra_delay, shortage_.is_saturated(now), now);
  const Duration excess = queue_.get_queue_delay() - queue_.get_threshold();
  // Refusing talkspurts would shorten neither a route nor the queue of a link without voice.
  const bool is_at_floor = now - voice_time_ <= kMaxTalkPause && level_ <= kMaxFloorLevel &&
                           steps_.get_step_time() == kNever;
  bool has_decreased = shortage_.add_sample(
      is_at_floor ? excess - kShortageJitterFactor * queue_.get_jitter() : Duration{},
      loss_.get_loss_ratio(now) > kMinOverflowLossRatio, now);
  // The first sample after a pause shows no queue, and does not disprove one either.
  const bool is_idle = excess <= Duration{} && (was_fresh || !is_spike);
  if (is_idle || excess > Duration{}) contention_.add_sample(!is_idle, now);
  // Every radio delays a packet now and then. A link that is nearly full does so repeatedly.
  const bool is_repeated = is_spike && now - std::exchange(spike_time_, now) < kMaxSpikeInterval;
  if (is_repeated) contention_.record_spikes(now);
  if (expects_contention_ && (is_repeated || excess > Duration{}))
    contention_.assume_contention(now);
  if (is_idle && !is_spike) files_.restore_rate(now);
  if (!is_contended(now)) {
    if (is_idle) lift_restrictions();
  } else if (is_repeated) {
    has_decreased |= files_.decrease_rate(excess > Duration{}, now);
  }
  if (excess > Duration{}) {
    has_decreased |= decrease_level(excess, now) && silence <= kMaxSampleAge;
  } else if (sample.has_voice && silence <= kMaxSampleAge) {
    const Duration elapsed = std::clamp(silence, Duration{}, kMaxIncreaseStep);
    voice_duration_ += elapsed;
    increase_level(elapsed, now);
  }
  return has_decreased;
}

bool LinkEstimator::decrease_level(Duration excess, TimePoint now) {
  const auto excess_ms = static_cast<float>(to_milliseconds(excess));
  const auto duration =
      std::chrono::duration_cast<Duration>(kCongestionPerExcessMs * (excess_ms + 1));
  if (!is_congested(now))
    max_congestion_duration_ = spread_duration(rules_.max_congestion_duration, now);
  const Duration max_duration =
      is_contended(now) ? max_congestion_duration_ : kMaxSampleAge + queue_.get_queue_delay();
  congestion_end_time_ = std::max(congestion_end_time_, now + std::min(duration, max_duration));
  const Duration interval = now - decrease_time_;
  const bool is_draining =
      interval < kMaxSampleAge && queue_.get_queue_delay() < decrease_queue_delay_;
  if (interval < kMinDecreaseInterval || is_draining) return false;

  const auto get_factor = [excess_ms](float full_excess_ms) {
    return std::max(0.F, 1 - kMinDecrease - excess_ms / full_excess_ms);
  };
  const bool has_level = level_ > 0;
  level_ *= get_factor(kFullDecreaseExcessMs);
  ceiling_ *= get_factor(kFullCeilingDecreaseExcessMs);
  decrease_time_ = now;
  decrease_queue_delay_ = queue_.get_queue_delay();
  return has_level;
}

void LinkEstimator::lift_restrictions() {
  congestion_end_time_ = kDistantPast;
  files_.lift_limit();
  shortage_ = ShortageMeter(rules_.saturation_delay);
}

void LinkEstimator::increase_level(Duration elapsed, TimePoint now) {
  if (shortage_.get_depth(now) > 0) return;
  const auto elapsed_s = static_cast<float>(to_seconds(elapsed));
  const float size = kFloorInLevels + ceiling_;
  const bool is_cautious =
      (is_contended(now) && now - spike_time_ < rules_.max_congestion_duration) ||
      now < settled_time_;
  float ceiling_slope = is_cautious ? kContendedIncreasePerS * size : kFastIncreasePerS;
  float slope = kFastIncreasePerS;
  if ((expects_contention_ || is_contended(now)) && now - spike_time_ < kSpikeMemory) {
    ceiling_slope = slope = kSlowIncreasePerS * size;
  } else if (is_congested(now)) {
    ceiling_slope = kSlowIncreasePerS * size;
    slope = kCongestedIncreasePerS;
  }
  ceiling_ = std::min(1.F, ceiling_ + ceiling_slope * elapsed_s);
  level_ = std::min(
      {now < settled_time_ ? kMaxSettlingLevel : 1.F, ceiling_, level_ + slope * elapsed_s});
}

float LinkEstimator::get_ceiling(TimePoint now) const {
  if (now - voice_time_ <= kMaxSampleAge) return ceiling_;
  if (!is_contended(now)) return 1;
  const Duration silence = now - std::max(voice_time_, contention_.get_contention_time());
  return std::min(1.F, ceiling_ + kSilentIncreasePerS * static_cast<float>(to_seconds(silence)));
}

float LinkEstimator::get_start_level(TimePoint now) const {
  if (!is_contended(now)) return voice_duration_ < rules_.min_voice_duration ? 0 : 1;
  const bool is_measured = voice_duration_ >= kMinCeilingVoiceDuration && now >= settled_time_;
  return is_measured ? kStartFraction * get_ceiling(now) : 0;
}

void LinkEstimator::record_delivery(std::size_t sent_count, std::size_t received_count,
                                    TimePoint now) {
  const LossMeter::Conditions conditions{.is_at_min_rate = level_ <= kMaxFloorLevel,
                                         .has_voice = now - voice_time_ <= kMaxSampleAge,
                                         .queue_delay = queue_.get_queue_delay()};
  if (!loss_.record_delivery(sent_count, received_count, conditions, now)) return;
  // Loss alone is no shortage: refusing talkspurts would not repair a bad radio.
  if (queue_.get_queue_delay() <= queue_.get_threshold()) contention_.assume_contention(now);
  decrease_level(kPolicerExcess, now);
  files_.decrease_rate(/*has_queue=*/true, now);
}

void LinkEstimator::record_file_bytes(std::size_t size, TimePoint now) {
  files_.record_bytes(size, !is_congested(now) && now >= settled_time_, now);
}

void LinkEstimator::restart_level(TimePoint now) {
  level_ = 0;
  start_settling(now);
}

void LinkEstimator::start_settling(TimePoint now) {
  contention_.assume_contention(now);
  settled_time_ = now + kSettlingDuration;
  files_.restart_rate(now);
}

void LinkEstimator::expect_crowd(float ceiling, bool is_saturated, TimePoint now) {
  contention_.assume_contention(now);
  if (is_saturated) shortage_.assume_saturation(now);
  if (ceiling >= kMinSpareCeiling && !is_saturated) return;
  congestion_end_time_ = std::max(congestion_end_time_, now + kCrowdCongestionDuration);
  // The crowd's proofs and registrations come on top of its voice.
  ceiling_ = std::min(ceiling_, ceiling / 3);
  level_ = std::min(level_, ceiling_);
}

void LinkEstimator::restart_route() {
  LinkEstimator restarted(rules_);
  restarted.queue_.copy_jitter(queue_);
  restarted.shortage_ = shortage_;
  if (!expects_contention_) restarted.contention_ = contention_;
  restarted.expects_contention_ = expects_contention_;
  *this = restarted;
}

LinkLimit LinkEstimator::get_limit(TimePoint now) const {
  const bool is_fresh = queue_.is_fresh(now);
  const bool is_silent = now - voice_time_ > kMaxSampleAge;
  const float level = is_silent ? get_start_level(now) : level_;
  const float shortage_depth = shortage_.get_depth(now);
  return {.level = shortage_depth > 0 ? kMinLevel * shortage_depth : level,
          .ceiling = get_ceiling(now),
          .queue_delay = is_fresh ? queue_.get_queue_delay() : Duration{},
          .jitter = queue_.get_jitter(),
          .threshold = queue_.get_threshold(),
          .stall_delay = queue_.get_stall_delay(now),
          .loss_ratio = loss_.get_loss_ratio(now),
          .is_lossy = loss_.is_lossy(now),
          .is_congested = is_congested(now),
          .is_saturated = shortage_.is_saturated(now),
          .is_contended = is_contended(now),
          .is_settling = now < settled_time_,
          .is_fresh = is_fresh,
          .file_bytes_per_s = files_.get_bytes_per_s(now),
          .voice_time = voice_time_,
          .voice_duration = voice_duration_};
}

}  // namespace roamlink
