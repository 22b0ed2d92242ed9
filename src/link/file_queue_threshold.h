#pragma once

#include "base/time_util.h"

namespace roamlink {

/// The queue delay up to which files may send on one path. It is near zero on a smooth link, and
/// rises with the delay variation that the link causes by itself, at any load. Delays of type
/// double are seconds.
class FileQueueThreshold {
 public:
  /// Returns the queue delay that jitter explains, plus a little.
  [[nodiscard]] double get_jitter_margin() const;
  /// Returns the further queue delay that keeps a link busy between its stalls, and that densely
  /// sent packets add to the jitter. A call on the link cannot afford it.
  [[nodiscard]] double get_stall_margin() const;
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
  bool is_dense_ = false;  ///< The last packet was sent too close to others to show the jitter.
  unsigned jitter_sample_count_ = 12;  ///< Includes the weight of the initial `jitter_`.
};

}  // namespace roamlink
