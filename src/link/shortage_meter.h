#pragma once

#include "base/time_util.h"

namespace roamlink {

/// Measures by how much the talkspurts on a link exceed its capacity at their lowest level.
///
/// A brief queue is no reason to refuse any of them. The link is *saturated* once such queues have
/// added up to `saturation_delay`, and only then is a growing queue a *shortage*.
class ShortageMeter {
 public:
  explicit ShortageMeter(Duration saturation_delay) : saturation_delay_(saturation_delay) {}

  /// `excess` is the part of a queue that the level cannot drain, and `has_loss` says that the
  /// queue may be overflowing. Returns whether the depth has risen enough to be reported.
  bool add_sample(Duration excess, bool has_loss, TimePoint now);
  void assume_saturation(TimePoint now);

  [[nodiscard]] bool is_saturated(TimePoint now) const {
    return get_queued_duration(now) > saturation_delay_;
  }
  /// Returns 0 without a shortage, and at most 1.
  [[nodiscard]] float get_depth(TimePoint now) const;

 private:
  [[nodiscard]] Duration get_queued_duration(TimePoint now) const;
  [[nodiscard]] Duration get_max_queued_duration() const { return saturation_delay_ * 3 / 2; }

  Duration saturation_delay_;
  Duration queued_duration_{};           ///< At `queue_time_`.
  TimePoint queue_time_ = kDistantPast;  ///< Of the last sample with a queue.
  Duration route_excess_{};      ///< Follows the excess as fast as the delay of a route can drift.
  Duration reference_excess_{};  ///< At `reference_time_`. A lower one shows that the queue drains.
  TimePoint reference_time_ = kDistantPast;
  float depth_ = 0;  ///< At `depth_time_`.
  TimePoint depth_time_ = kDistantPast;
};

}  // namespace roamlink
