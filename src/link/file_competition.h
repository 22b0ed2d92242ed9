#pragma once

#include <optional>

#include "base/time_util.h"

namespace roamlink {

/// Detects other traffic, such as TCP, whose queue makes frames late although the file yields, and
/// sets the file's rate beside it. Yielding to such a queue protects no call.
///
/// The rate does not fall with the delay, so it needs no queue. After a loss or a fall of the
/// delay, it grows only once other traffic has raised the delay again. Senders that are left among
/// themselves therefore all stop growing, and their queue drains.
///
/// Rates are IP bytes per second. Delays of type double are seconds.
class FileCompetition {
 public:
  struct Sample {
    double rtt = 0;
    double frame_delay = 0;    ///< The one-way delay that a frame would have.
    double queue_delay = 0;    ///< 0 unless a queue stands.
    bool has_yielded = false;  ///< The packet left at a small part of the rate before the queue.
    double elapsed_time = 0;   ///< For which the rate was used since the previous sample.
  };

  void handle_sample(const Sample& sample, TimePoint now);
  /// Precondition: `get_rate` has a value.
  void handle_loss(TimePoint send_time, TimePoint now);

  /// Returns nothing unless the file competes.
  [[nodiscard]] std::optional<double> get_rate() const { return rate_; }
  [[nodiscard]] double get_rtt() const { return rtt_; }

 private:
  /// Returns whether the file has yielded for long, and the queue has not drained.
  [[nodiscard]] bool detect_competitor(const Sample& sample, TimePoint now);
  void update_rate(const Sample& sample);

  TimePoint starvation_time_ = kNever;
  double starvation_delay_ = 0;  ///< The queue at `starvation_time_`.
  std::optional<double> rate_;
  TimePoint start_time_;
  TimePoint queue_time_;  ///< Of the last sample with a queue.
  TimePoint loss_time_ = kDistantPast;
  double rtt_ = 0;          ///< Smoothed.
  double turning_rtt_ = 0;  ///< The highest `rtt_` while `is_rising_`, and otherwise the lowest.
  bool is_rising_ = true;
};

}  // namespace roamlink
