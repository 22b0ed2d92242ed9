#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/ids.h"
#include "base/time_util.h"

namespace roamlink {

/// Measures the delay that a shared packet takes from the relay that copies it to the relay of one
/// listener. No check crosses that hop.
class DetourEstimator {
 public:
  /// A listener that avoids the hop gets no sample, and each new trial costs it a few frames.
  static constexpr Duration kMemory = 600s;

  /// Returns the hop's delay from `relay`, if it is known.
  [[nodiscard]] std::optional<Duration> get_delay(ServerId relay, TimePoint now) const {
    if (relay != relay_ || samples_.size() < kMinSampleCount || now - sample_time_ > kMemory)
      return std::nullopt;
    return std::ranges::min(samples_);
  }

  /// Records a packet that `relay` copies. `uplink_queue_delay` is the queue that all listeners
  /// share.
  void record_packet(ServerId relay, Duration uplink_queue_delay, TimePoint now) {
    if (relay != relay_) send_times_.clear();
    if (relay != relay_ || now - sample_time_ > kMemory) samples_.clear();
    relay_ = relay;
    uplink_queue_delay_ = uplink_queue_delay;
    if (send_times_.size() == kMaxPacketCount) send_times_.pop_front();
    send_times_.push_back(now);
  }

  /// Records that the packet from `send_time` took `excess_delay` longer than the path's own route.
  void add_sample(TimePoint send_time, Duration excess_delay, TimePoint now) {
    if (!std::ranges::binary_search(send_times_, send_time)) return;
    if (samples_.size() == kMaxSampleCount) samples_.pop_front();
    samples_.push_back(std::max(excess_delay - uplink_queue_delay_, Duration{}));
    sample_time_ = now;
  }

 private:
  static constexpr std::size_t kMinSampleCount = 2;
  /// The least of these outlasts jitter and short queues.
  static constexpr std::size_t kMaxSampleCount = 32;
  static constexpr std::size_t kMaxPacketCount = 32;

  ServerId relay_{};
  Duration uplink_queue_delay_{};
  std::deque<TimePoint> send_times_;
  std::deque<Duration> samples_;
  TimePoint sample_time_ = kDistantPast;
};

}  // namespace roamlink
