#pragma once

#include <cstddef>

#include "base/time_util.h"

namespace roamlink {

/// Decides from a request's queueing delay whether to serve it, and how long the queue may be. As
/// in CoDel, the server is overloaded when the minimum delay of a whole interval exceeds a target,
/// so a burst is served in full and a standing queue is not.
class LoadShedder {
 public:
  /// Over 100 ms of requests at the highest rate that a thread serves.
  static constexpr std::size_t kMaxQueueLength = 25'000;

  [[nodiscard]] bool should_shed(Duration queueing_delay, bool is_urgent, TimePoint now);
  /// Returns how many requests should be allowed to wait. Reading and dropping five times the
  /// capacity would take half of the thread, whereas a full queue refuses them at no cost to it.
  [[nodiscard]] std::size_t get_queue_limit(TimePoint now) const;

 private:
  struct Interval {
    TimePoint end = kDistantPast;
    Duration min_delay{};
    Duration total_delay{};
    std::size_t request_count = 0;
    std::size_t served_count = 0;
  };

  void finish_interval(TimePoint now);
  /// Returns whether no request has arrived for a whole interval.
  [[nodiscard]] bool is_idle(TimePoint now) const;

  Interval interval_;
  bool is_overloaded_ = false;
  double queue_limit_ = kMaxQueueLength;
};

}  // namespace roamlink
