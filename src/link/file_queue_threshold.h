#pragma once

#include "base/time_util.h"

namespace roamlink {

/// The queue delay up to which files may send on one path. It is near zero on a smooth link, and
/// rises with the jitter that the link causes by itself. It does not rise with stalls: a queue that
/// bridged them would delay the calls of other phones, which a sender cannot see. Delays of type
/// double are seconds.
class FileQueueThreshold {
 public:
  /// Returns the queue delay that jitter explains, plus a little.
  [[nodiscard]] double get_jitter_margin() const;
  /// Records a packet's `transit_time`, which may include a clock offset. `packet_interval` is the
  /// time between packets, in seconds, when it was sent.
  void add_sample(TimePoint send_time, Duration transit_time, double packet_interval);

 private:
  TimePoint send_time_ = kDistantPast;
  Duration transit_time_{};
  double step_ = 0;  ///< The last change of the transit time.
  /// The mean distance by which a transit time lies outside its two neighbors.
  double jitter_ = 0.001;
  unsigned jitter_sample_count_ = 12;  ///< Includes the weight of the initial `jitter_`.
};

}  // namespace roamlink
