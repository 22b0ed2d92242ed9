#pragma once

#include <cstdint>

#include "link/link_estimator.h"

namespace roamlink::call_core {

/// Compares the transit times of a direct path's packets with their least. Challenges keep that
/// current in a silence, so the first frames do not take a queue for the base delay.
class DirectBaseline {
 public:
  /// Returns the delay above the baseline of the packet of `send_time`, which arrived `age` before
  /// the peer's `timestamp`.
  Duration add_sample(TimePoint send_time, std::uint32_t timestamp, Duration age, TimePoint now);

 private:
  TransitBaseline baseline_;
  TransitBaseline rtt_baseline_;
  std::int64_t clock_offset_ = 0;  ///< Of the peer's timestamps, in ticks.
};

/// Estimates the queue of a direct path from the peer's feedback on its voice.
///
/// A longer route counts as base delay until the delay falls again.
class DirectMeter {
 public:
  /// `delay` is from DirectBaseline.
  void add_sample(TimePoint send_time, TimePoint arrival_time, Duration delay);
  void record_delivery(bool has_arrived, TimePoint now) {
    estimator_.record_delivery(1, has_arrived ? 1 : 0, now);
  }
  /// Starts at the lowest level, because other devices may be moving to the same medium.
  /// With `expects_shortage`, the frames have left a shortage, whose cause this path may share.
  void restart_level(bool expects_shortage, TimePoint now);

  [[nodiscard]] LinkLimit get_limit(TimePoint now) const { return estimator_.get_limit(now); }
  /// Returns by how much the route is longer than at its fastest.
  [[nodiscard]] Duration get_route_delay() const { return route_delay_; }
  /// Returns whether the path has had a shortage since it was last found without a queue.
  [[nodiscard]] bool has_shortage() const { return has_shortage_; }

 private:
  /// The estimator of the link remembers the congestion of a shared tower, and a path's own queue
  /// is learned a round trip late.
  static constexpr LinkEstimator::Rules kRules{
      .max_congestion_duration = 2s, .saturation_delay = 600ms, .min_voice_duration = {}};

  LinkEstimator estimator_{kRules};
  Duration route_delay_{};
  StepDetector steps_;
  bool has_shortage_ = false;
};

}  // namespace roamlink::call_core
