#pragma once

#include <algorithm>
#include <optional>

#include "base/time_util.h"
#include "path/delay_plateau.h"

namespace roamlink {

/// Keeps a trusted clock offset from decaying on a route that has become slower than its baseline.
///
/// The trusted offset shows how long outbound packets take. While that delay is constant, any
/// change of their bounds is the actual drift, which replaces the worst case. An inbound queue does
/// not change those bounds, so it gains no trust however long it lasts.
class OutboundDelayTracker {
 public:
  /// Records the worst-case `drift` since the last call.
  void apply_drift(Duration drift) {
    drift_ += drift;
    if (trip_count_ > 0) lower_bound_ -= drift;
  }

  /// Records a round trip. At the end of a window, returns the offset that its trips support, which
  /// exceeds `trusted_offset` by no more than drift explains.
  std::optional<Duration> add_round_trip(Duration lower_bound, Duration rtt,
                                         Duration trusted_offset) {
    lower_bound_ = trip_count_ == 0 ? lower_bound : std::max(lower_bound_, lower_bound);
    rtt_ = trip_count_ == 0 ? rtt : std::min(rtt_, rtt);
    if (++trip_count_ < kMinTripCount || drift_ < kMinDrift) return std::nullopt;
    const Duration observed_delay = trusted_offset - lower_bound_;
    // Each window lowers the observed delay by the assumed drift and by the actual one.
    const Duration max_rise = 3 * drift_;
    if (delay_ > observed_delay + max_rise + DelayPlateau::kTolerance) delay_ = observed_delay;
    delay_ = std::min(std::max(delay_, observed_delay - DelayPlateau::kTolerance), rtt_ / 2);
    trip_count_ = 0;
    drift_ = {};
    return std::min(lower_bound_ + delay_, trusted_offset + max_rise);
  }

 private:
  /// A window has enough round trips that one of them met little jitter, and lasts at least 5 s.
  static constexpr int kMinTripCount = 4;
  static constexpr Duration kMinDrift = 1ms;

  Duration delay_{};
  // The best bound, the lowest RTT and the drift of the current window.
  Duration lower_bound_{};
  Duration rtt_{};
  Duration drift_{};
  int trip_count_ = 0;
};

}  // namespace roamlink
