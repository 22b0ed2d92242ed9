#pragma once
#include <array>

#include "base/time_util.h"

namespace roamlink {

/// A measurement of a queue says nothing after this long.
inline constexpr Duration kMaxSampleAge = 400ms;

/// Separates the delays of packets above their baseline into a queue, jitter and radio stalls.
class QueueFilter {
 public:
  /// Returns whether the sample is above the threshold, and not known to belong to a stall.
  /// The first sample after a pause shows a queue only with `expects_queue`.
  bool add_sample(TimePoint send_time, Duration extra_delay, bool expects_queue, TimePoint now);

  void copy_jitter(const QueueFilter& other) {
    jitter_ = other.jitter_;
    jitter_sample_count_ = other.jitter_sample_count_;
  }

  [[nodiscard]] bool is_fresh(TimePoint now) const {
    return now - sample_time_ <= kMaxSampleAge + queue_delay_;
  }
  /// Returns the queue at the last sample.
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  [[nodiscard]] Duration get_jitter() const { return jitter_; }
  /// Returns the delay that jitter alone rarely exceeds in consecutive samples.
  [[nodiscard]] Duration get_threshold() const;
  [[nodiscard]] Duration get_stall_delay(TimePoint now) const;

 private:
  struct Entry {
    TimePoint send_time = kDistantPast;
    Duration extra_delay{};
  };

  void update_jitter(const Entry& entry);
  /// Returns whether `entry` was released together with the previous packet, and records the stall.
  bool detect_stall(const Entry& entry, TimePoint now);

  Entry last_entry_;
  std::array<Entry, 2> entries_;  ///< The start and the least delay of each burst, newest first.
  TimePoint sample_time_ = kDistantPast;
  Duration queue_delay_{};
  Duration jitter_ = 1500us;
  int jitter_sample_count_ = 0;
  Duration stall_delay_{};  ///< At `stall_time_`.
  TimePoint stall_time_ = kDistantPast;
};

}  // namespace roamlink
