#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time_util.h"

namespace roamlink {

/// Measures the delay that a shared packet takes from the relay that copies it to the relay of one
/// listener. No check crosses that hop.
class DetourEstimator {
 public:
  /// A listener that avoids the hop gets no sample, and each new trial costs it a few frames.
  static constexpr Duration kMemory = 600s;

  /// Returns the hop's delay from `relay`, or else from the other relays, if that is known.
  [[nodiscard]] std::optional<Duration> get_delay(ServerId relay, TimePoint now) const {
    if (samples_.size() < kMinSampleCount || now - sample_time_ > kMemory) return std::nullopt;
    const bool is_measured =
        std::ranges::count(samples_, relay, &Sample::relay) >= std::ptrdiff_t{kMinSampleCount};
    Duration lowest = Duration::max();
    for (const Sample& sample : samples_) {
      if (!is_measured || sample.relay == relay) lowest = std::min(lowest, sample.delay);
    }
    return lowest;
  }

  /// Records a packet that `relay` copies. `uplink_queue_delay` is the queue that all listeners
  /// share.
  void record_packet(ServerId relay, Duration uplink_queue_delay, TimePoint now) {
    if (now - sample_time_ > kMemory) samples_.clear();
    uplink_queue_delay_ = uplink_queue_delay;
    if (packets_.size() == kMaxPacketCount) packets_.erase(packets_.begin());
    packets_.push_back({relay, now});
  }

  /// Records that the packet from `send_time` took `excess_delay` longer than the path's own route.
  void add_sample(TimePoint send_time, Duration excess_delay, TimePoint now) {
    const auto packet = std::ranges::find(packets_, send_time, &Packet::send_time);
    if (packet == packets_.end()) return;
    if (samples_.size() == kMaxSampleCount) samples_.erase(samples_.begin());
    samples_.push_back({packet->relay, std::max(excess_delay - uplink_queue_delay_, Duration{})});
    sample_time_ = now;
  }

 private:
  struct Packet {
    ServerId relay{};
    TimePoint send_time;
  };
  struct Sample {
    ServerId relay{};
    Duration delay{};
  };

  static constexpr std::size_t kMinSampleCount = 2;
  /// The least of these outlasts jitter and short queues.
  static constexpr std::size_t kMaxSampleCount = 16;
  static constexpr std::size_t kMaxPacketCount = 16;

  Duration uplink_queue_delay_{};
  std::vector<Packet> packets_;
  std::vector<Sample> samples_;
  TimePoint sample_time_ = kDistantPast;
};

}  // namespace roamlink
