#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time_util.h"

namespace roamlink {

/// Keeps what sockets have queued in the kernel to a few milliseconds of their interface's rate, so
/// that the backlog of a full uplink stays in the relay's queues, which know priority, age and
/// sender. Performs no I/O and reads no clock.
class BacklogLimiter {
 public:
  /// What the kernel charges for one datagram of the largest size.
  static constexpr std::size_t kDatagramCharge = 2304;

  /// Returns how many datagrams, up to `max_count`, may follow `backlog` bytes in the kernel.
  [[nodiscard]] std::size_t admit_datagrams(std::size_t backlog, std::size_t max_count,
                                            TimePoint now) {
    if (backlog < previous_backlog_ || backlog == 0) drain_time_ = now;
    previous_backlog_ = backlog;
    // Datagrams that wait for the link address of an absent neighbor delay no others.
    stuck_size_ = now - drain_time_ > kMaxDrainInterval && is_blocked_
                      ? backlog
                      : std::min(stuck_size_, backlog);
    backlog -= stuck_size_;
    if (backlog == 0) {
      if (is_limiting_) limit_ = std::min(2 * limit_, kMaxLimit);  // The interface has been idle.
      adjustment_time_ = now;
    } else if (now - adjustment_time_ > kTargetDelay) {
      limit_ = std::max(limit_ / 2, kMinLimit);
      adjustment_time_ = now;
    }
    const std::size_t count =
        std::min((limit_ - std::min(backlog, limit_)) / kDatagramCharge, max_count);
    is_limiting_ = count < max_count;
    if (count == 0 && !is_blocked_) drain_time_ = now;
    is_blocked_ = count == 0;
    return count;
  }

 private:
  static constexpr std::size_t kMinLimit = 8 * kDatagramCharge;
  static constexpr std::size_t kMaxLimit = 2048 * kDatagramCharge;
  static constexpr Duration kTargetDelay = 5ms;
  /// The time of one large datagram at 600 kbit/s.
  static constexpr Duration kMaxDrainInterval = 20ms;

  std::size_t limit_ = 256 * kDatagramCharge;
  std::size_t previous_backlog_ = 0;
  std::size_t stuck_size_ = 0;
  bool is_limiting_ = false;
  bool is_blocked_ = false;
  TimePoint drain_time_;
  TimePoint adjustment_time_;
};

}  // namespace roamlink
