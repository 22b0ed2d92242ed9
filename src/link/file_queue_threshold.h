#pragma once

#include "base/time_util.h"

namespace roamlink {

/// The queue delay up to which files may send on one path. It is near zero on a smooth link, and
/// rises with the delay variation that the link causes by itself, at any load.
class FileQueueThreshold {
 public:
  /// Returns the threshold in seconds.
  [[nodiscard]] double get_seconds() const;
  /// Records a packet's `transit_time`, which may include a clock offset. `packet_interval` is the
  /// time between packets, in seconds, when it was sent.
  void add_sample(TimePoint send_time, Duration transit_time, double packet_interval);

 private:
  TimePoint send_time_ = kDistantPast;
  Duration transit_time_{};
  double step_ = 0;  ///< The last change of the transit time.
  /// The mean distance by which a transit time lies outside its two neighbors.
  double jitter_ = 0.001;
  double stall_wait_ = 0;  ///< Twice the mean time that a packet waits for the end of a stall.
  unsigned jitter_sample_count_ = 12;  ///< Includes the weight of the initial `jitter_`.
};

}  // namespace roamlink
