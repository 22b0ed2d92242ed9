#pragma once

#include "base/time_util.h"
#include "directory/burst_timer.h"

namespace roamlink {

/// Learns how long one link's NAT keeps an idle mapping, from proofs that find a new one. A NAT
/// that gives an expired mapping its old port again goes unnoticed.
class MappingLifetime {
 public:
  /// Records the answer to a proof that followed `idle_time` without one.
  void record_proof(Duration idle_time, bool has_new_mapping, TimePoint now) {
    if (has_new_mapping && idle_time > BurstTimer::kSessionInterval) {
      keepalive_interval_ = std::min(keepalive_interval_, idle_time / 2);
      change_time_ = now;
    } else if (now - change_time_ >= kRetryInterval) {
      keepalive_interval_ = std::min(2 * keepalive_interval_, BurstTimer::kMaxIdleInterval);
      change_time_ = now;
    }
  }

  /// Returns the longest interval that is not known to lose the mapping.
  [[nodiscard]] Duration get_keepalive_interval() const { return keepalive_interval_; }

 private:
  /// The NAT may only have restarted. Each retry can leave the device unreachable for a few
  /// seconds.
  static constexpr Duration kRetryInterval = std::chrono::minutes(30);

  Duration keepalive_interval_ = BurstTimer::kMaxIdleInterval;
  TimePoint change_time_ = kDistantPast;
};

}  // namespace roamlink
