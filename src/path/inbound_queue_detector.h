#pragma once

#include <optional>

#include "base/time_util.h"

namespace roamlink {

/// Detects a queue on the route of the peer's frames, a round trip before feedback could.
class InboundQueueDetector {
 public:
  /// `transit_time` includes the unknown clock offset. Returns whether this packet and the one
  /// before it have both met a queue.
  bool add_sample(Duration transit_time, TimePoint now);
  /// Returns how much the last sample differed from the one before it, unless it had none.
  [[nodiscard]] std::optional<Duration> get_last_difference() const { return last_difference_; }

 private:
  std::optional<Duration> last_difference_;
  Duration base_transit_time_{};
  TimePoint sample_time_ = kDistantPast;
  Duration latest_transit_time_{};
  Duration sample_noise_ = 2ms;  ///< The mean difference between consecutive samples.
};

}  // namespace roamlink
