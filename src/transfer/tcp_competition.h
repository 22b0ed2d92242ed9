#pragma once

#include <optional>

#include "transfer/congestion_controller.h"

namespace roamlink {

/// Sets the rate of a path while other traffic keeps a queue that is too long for voice anyway. A
/// sender that yields to delay would starve there, so only loss counts, as in TCP Reno.
class TcpCompetition {
 public:
  explicit TcpCompetition(TimePoint now) : unstarved_time_(now) {}

  /// Records a sample of a sender that yields at `rate`. Returns whether it should compete.
  [[nodiscard]] bool detect_starvation(double rate, const QueueDelayEstimator& queue,
                                       TimePoint now);
  /// Forgets the starvation so far.
  void reset_starvation(TimePoint now) { unstarved_time_ = now; }

  /// Starts a competition and returns its first rate, which is at least `min_rate`.
  [[nodiscard]] double start(double min_rate, double queue_delay, TimePoint now);
  // These return the rate that follows `rate`, or `std::nullopt` if the competition ends.
  [[nodiscard]] std::optional<double> handle_acknowledgement(double rate,
                                                             const AcknowledgementSample& sample,
                                                             double queue_delay,
                                                             double elapsed_time);
  [[nodiscard]] std::optional<double> handle_loss_interval(double rate,
                                                           const LossInterval& interval);

 private:
  TimePoint unstarved_time_;
  TimePoint queue_time_ = kDistantPast;  ///< Of the last sample above the threshold.

  TimePoint start_time_;
  double max_delay_ = 0;
  TimePoint long_queue_time_ = kDistantPast;  ///< When the queue was last near `max_delay_`.
  double final_rate_ = 0;                     ///< Where a competition that follows soon starts.
  bool has_seen_loss_ = false;
  unsigned overloaded_interval_count_ = 0;
};

}  // namespace roamlink
