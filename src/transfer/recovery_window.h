#pragma once

#include <cstddef>

#include "base/time_util.h"

namespace roamlink {

/// Limits the file packets in flight on all paths of one local link after repeated timeouts, as
/// TCP's loss window does. A link can be slower than a path's initial rate. Each path then times
/// out before it has a delay sample, and the next one starts at that rate again.
class RecoveryWindow {
 public:
  [[nodiscard]] bool is_full() const {
    return timeout_count_ >= kMinTimeoutCount &&
           in_flight_count_ > acknowledged_count_ / kAcknowledgementsPerIncrease;
  }

  void handle_packet_sent() { ++in_flight_count_; }

  void handle_packet_result(bool is_lost) {
    --in_flight_count_;
    if (!is_lost && ++acknowledged_count_ == kRecoveryPacketCount) timeout_count_ = 0;
  }

  /// Records that the packet sent at `send_time` timed out. Each flight counts once.
  void handle_timeout(TimePoint send_time, TimePoint now) {
    if (send_time < timeout_time_) return;
    timeout_time_ = now;
    acknowledged_count_ = 0;
    ++timeout_count_;
  }

 private:
  static constexpr std::size_t kMinTimeoutCount = 2;
  static constexpr std::size_t kAcknowledgementsPerIncrease = 4;
  static constexpr std::size_t kRecoveryPacketCount = 4 * kAcknowledgementsPerIncrease;

  std::size_t in_flight_count_ = 0;
  std::size_t acknowledged_count_ = 0;  ///< Since `timeout_time_`.
  std::size_t timeout_count_ = 0;
  TimePoint timeout_time_ = kDistantPast;
};

}  // namespace roamlink
