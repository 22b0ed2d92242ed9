#pragma once

#include <algorithm>

#include "base/random.h"
#include "base/time_util.h"

namespace roamlink {

/// Schedules the bursts in which a device sends all its periodic datagrams, so that its radios wake
/// once per interval.
class BurstTimer {
 public:
  /// A relay forwards media for 4.7 s after a proof. The rest leaves time for three retries.
  static constexpr Duration kSessionInterval = 4s;
  /// Below the 30 s after which common NATs drop a mapping.
  static constexpr Duration kMinIdleInterval = 20s;
  static constexpr Duration kMaxIdleInterval = 25s;

  /// `random` must outlive the timer.
  BurstTimer(RandomSource& random, TimePoint now) : random_(random) {
    // The random phase keeps devices that start together from proving together.
    start_interval(now - generate_jitter(random, kSessionInterval / 2));
  }

  void set_has_sessions(bool has_sessions) { has_sessions_ = has_sessions; }
  [[nodiscard]] bool has_sessions() const { return has_sessions_; }

  /// Shortens the idle interval for a NAT that drops its mappings sooner.
  void set_idle_limit(Duration limit) { idle_limit_ = std::max(limit, kSessionInterval); }

  /// Returns true once per interval.
  bool poll_burst(TimePoint now) {
    if (now < get_next_timeout()) return false;
    start_interval(now);
    return true;
  }

  [[nodiscard]] TimePoint get_next_timeout() const {
    return burst_time_ + (has_sessions_ ? kSessionInterval : std::min(idle_interval_, idle_limit_));
  }

 private:
  void start_interval(TimePoint start_time) {
    burst_time_ = start_time;
    idle_interval_ =
        kMinIdleInterval + generate_jitter(random_, kMaxIdleInterval - kMinIdleInterval);
  }

  RandomSource& random_;
  bool has_sessions_ = false;
  TimePoint burst_time_;
  Duration idle_interval_{};
  Duration idle_limit_ = kMaxIdleInterval;
};

}  // namespace roamlink
