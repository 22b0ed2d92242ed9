#include "call_core/internal/admission.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/random.h"
#include "link/link_estimator.h"

namespace roamlink::call_core {
namespace {

// A longer pause than any codec's frame starts a new talkspurt.
constexpr Duration kMinPause = 200ms;
// Covers the first reports of the speaker's uplink and the listener's downlink.
constexpr Duration kMaxNewTalkspurtAge = 400ms;
// The refusals per second of a talkspurt in the deepest shortage.
constexpr double kNewRefusalRate = 50;
constexpr double kEstablishedRefusalRate = 5;
// A first frame bears the risk of this time, so that a known shortage usually refuses it at once.
constexpr Duration kFirstFrameExposure = 100ms;
// Most shortages are brief, so a talkspurt's first refusal is too. Each further one doubles it,
// and a low priority has a longer one from the start.
// One queue refuses many talkspurts at once, so each lasts up to twice as long at random.
constexpr Duration kMinRefusalDuration = 1s;
constexpr Duration kMaxRefusalDuration = 2500ms;
constexpr Duration kLowPriorityRefusalDuration = 4s;

float draw_unit(RandomSource& random) {
  return static_cast<float>(generate_random<std::uint16_t>(random)) / (UINT16_MAX + 1);
}

/// Returns the depth of the shortage as it counts for `priority`: threefold for a low one, and
/// only in the last third of its range for a high one.
double get_shortage(float level, CallPriority priority) {
  const double depth = level / kMinLevel;
  if (priority == CallPriority::kEmergency) return 0;
  if (priority == CallPriority::kLow) return std::max(3 * depth, 0.);
  return std::max(priority == CallPriority::kHigh ? 3 * depth - 2 : depth, 0.);
}

}  // namespace

bool Admission::admit_frame(float level, CallPriority priority, RandomSource& random,
                            TimePoint now) {
  const Duration interval = now - std::exchange(frame_time_, now);
  has_new_refusal_ = false;
  if (interval >= kMinPause) refusal_duration_ = {};
  const bool is_first = interval >= kMinPause || now >= refusal_end_time_;
  if (is_first) {
    talkspurt_time_ = now;
    refusal_end_time_ = kNever;
  }
  if (refusal_end_time_ != kNever) return false;
  const double shortage = get_shortage(level, priority);
  if (shortage == 0) return true;
  const double rate =
      now - talkspurt_time_ < kMaxNewTalkspurtAge ? kNewRefusalRate : kEstablishedRefusalRate;
  const Duration exposure = is_first ? kFirstFrameExposure : interval;
  if (draw_unit(random) >= shortage * rate * to_seconds(exposure)) return true;
  has_new_refusal_ = true;
  refusal_duration_ =
      priority == CallPriority::kLow
          ? kLowPriorityRefusalDuration
          : std::clamp(2 * refusal_duration_, kMinRefusalDuration, kMaxRefusalDuration);
  refusal_end_time_ =
      now + std::chrono::duration_cast<Duration>((1 + draw_unit(random)) * refusal_duration_);
  return false;
}

void Admission::end_refusal() {
  if (refusal_end_time_ != kNever) refusal_end_time_ = kDistantPast;
}

}  // namespace roamlink::call_core
