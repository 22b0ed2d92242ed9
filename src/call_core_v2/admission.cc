#include "call_core_v2/admission.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/random.h"
#include "link/link_estimator.h"

namespace roamlink::v2 {
namespace {

// A longer pause than any codec's frame starts a new talkspurt.
constexpr Duration kMinPause = 200ms;
// A talkspurt that is older at the start of a shortage yields only if the shortage lasts.
constexpr Duration kMaxNewTalkspurtAge = 2500ms;
constexpr Duration kPreemptionDelay = 1s;
// Most shortages are brief, so a talkspurt's first refusal is too. Each further one doubles it.
// One queue refuses many talkspurts at once, so each lasts up to twice as long at random.
constexpr Duration kMinRefusalDuration = 1s;
constexpr Duration kMaxRefusalDuration = 4s;

float draw_unit(RandomSource& random) {
  return static_cast<float>(generate_random<std::uint16_t>(random)) / (UINT16_MAX + 1);
}

/// Returns the level below which a talkspurt of `rank` yields: for a low priority in the first
/// third of the shortage's range, and for a high one in the last.
float get_refusal_level(float rank, CallPriority priority) {
  if (priority == CallPriority::kLow) return kMinLevel * rank / 3;
  if (priority == CallPriority::kHigh) return kMinLevel * (2 + rank) / 3;
  return kMinLevel * rank;
}

}  // namespace

bool Admission::admit_frame(float level, CallPriority priority, RandomSource& random,
                            TimePoint now) {
  const bool has_paused = now - std::exchange(frame_time_, now) >= kMinPause;
  if (has_paused) refusal_duration_ = {};
  if (has_paused || now >= refusal_end_time_) {
    talkspurt_time_ = now;
    shortage_time_ = refusal_end_time_ = kNever;
    rank_ = draw_unit(random);
  }
  if (refusal_end_time_ != kNever) return false;
  shortage_time_ = level < 0 ? std::min(shortage_time_, now) : kNever;
  if (priority == CallPriority::kEmergency || level >= get_refusal_level(rank_, priority))
    return true;
  if (shortage_time_ - talkspurt_time_ >= kMaxNewTalkspurtAge &&
      now - shortage_time_ < kPreemptionDelay) {
    return true;
  }
  refusal_duration_ = std::clamp(2 * refusal_duration_, kMinRefusalDuration, kMaxRefusalDuration);
  refusal_end_time_ =
      now + std::chrono::duration_cast<Duration>((1 + draw_unit(random)) * refusal_duration_);
  return false;
}

void Admission::end_refusal() {
  if (refusal_end_time_ != kNever) refusal_end_time_ = kDistantPast;
}

}  // namespace roamlink::v2
