#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time_util.h"

namespace roamlink {

/// Recognizes a delay that rises at once and then stays constant. That is a longer route, as after
/// a handover or when a mesh adds a hop, whereas a queue grows packet by packet.
class StepDetector {
 public:
  /// `extra_delay` is above the baseline, and `jitter` is the mean change of earlier samples.
  void add_sample(TimePoint send_time, Duration extra_delay, Duration jitter) {
    const Duration previous_delay = std::exchange(last_delay_, extra_delay);
    const Duration tolerance = std::max(kMinTolerance, kJitterFactor * jitter);
    if (extra_delay - previous_delay > tolerance && previous_delay <= tolerance) {
      start_step(send_time, extra_delay, jitter);
    } else if (step_ && std::chrono::abs(extra_delay - step_->delay) > step_->tolerance) {
      step_.reset();
    }
  }

  /// Takes a sample for a step whatever its size, because the delay before it was not observed.
  void start_step(TimePoint send_time, Duration extra_delay, Duration jitter) {
    step_ = {send_time, extra_delay,
             std::min(std::max({kMinTolerance, kJitterFactor * jitter,
                                extra_delay / kStepToleranceDivisor}),
                      extra_delay / 2)};
  }

  /// Returns when the step occurred, or `kNever` unless every sample since has had its delay.
  [[nodiscard]] TimePoint get_step_time() const { return step_ ? step_->time : kNever; }
  /// Makes the next sample no step, because a queue may have built up unseen.
  void record_pause() {
    if (!step_) last_delay_ = Duration::max() / 2;
  }

 private:
  struct Step {
    TimePoint time;
    Duration delay{};
    Duration tolerance{};
  };

  /// The baselines of several relays differ by a few milliseconds.
  static constexpr Duration kMinTolerance = 6ms;
  static constexpr int kJitterFactor = 3;
  /// The baseline of a relay that is first used after the step is only an estimate.
  static constexpr int kStepToleranceDivisor = 5;

  Duration last_delay_{};
  std::optional<Step> step_;
};

}  // namespace roamlink
