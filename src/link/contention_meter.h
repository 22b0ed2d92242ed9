#pragma once

#include "base/time_util.h"

namespace roamlink {

/// Longer than most pauses between the talkspurts of a device, in which it measures nothing.
inline constexpr Duration kContentionMemory = 60s;

/// Decides whether other traffic competes for a link.
///
/// Any link has a queue now and then, as in a handover or behind a busy processor, and one queue of
/// any length proves nothing. Queues that keep returning do. The link is then *contended* until it
/// has been measured without a queue for some seconds, or not at all for `kContentionMemory`.
class ContentionMeter {
 public:
  void add_sample(bool has_queue, TimePoint now);
  /// Records two delayed packets in short succession. They prolong a contention that queues have
  /// shown, since the senders now avoid those.
  void record_spikes(TimePoint now);
  /// Makes the link contended without a measured queue, as after a move.
  void assume_contention(TimePoint now);

  [[nodiscard]] bool is_contended(TimePoint now) const {
    return now - contention_time_ < kContentionMemory;
  }
  /// Returns the time of the last evidence of the current contention.
  [[nodiscard]] TimePoint get_contention_time() const { return contention_time_; }

 private:
  TimePoint sample_time_ = kDistantPast;
  TimePoint queue_time_ = kDistantPast;  ///< Of the last sample with a queue.
  TimePoint contention_time_ = kDistantPast;
  Duration queue_duration_{};  ///< What the current queue has added to `total_duration_`.
  Duration total_duration_{};  ///< Of the recent queues.
  Duration idle_duration_{};   ///< Measured without a queue since `contention_time_`.
  bool is_measured_ = false;   ///< Queues have shown the current contention.
};

}  // namespace roamlink
