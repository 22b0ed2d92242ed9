#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time_util.h"

namespace roamlink {

/// Packets of different sizes have different serialization delays, so each size has its own base.
enum class PacketSizeClass : std::uint8_t { kSmall, kFull };

/// Estimates the queueing delay in the forward direction of one path from one-way delays that
/// include an unknown clock offset. All values are in seconds.
class QueueDelayEstimator {
 public:
  /// `send_gap` is the time since the previous packet on the path.
  void add_sample(double delay, PacketSizeClass size_class, TimePoint send_time, Duration send_gap);
  /// Treats `amount` of the current queueing delay as propagation delay from now on.
  void raise_base(double amount);
  void forget_base(PacketSizeClass size_class);

  [[nodiscard]] double get_queue_delay() const { return queue_delay_; }
  /// Returns the growth of the queueing delay per second of sending.
  [[nodiscard]] double get_gradient() const { return gradient_; }
  /// Returns the queueing delay above which the cause is congestion and not jitter.
  [[nodiscard]] double get_threshold() const;

 private:
  struct Sample {
    TimePoint time = kDistantPast;
    double delay = 0;
  };

  void update_jitter(double delay, Duration send_gap);
  void update_gradient(TimePoint send_time);

  std::array<std::optional<double>, 2> base_delays_;
  std::vector<Sample> recent_samples_;
  Sample older_reference_;
  Sample newer_reference_;
  double queue_delay_ = 0;
  double gradient_ = 0;
  double jitter_ = 0;
  unsigned jitter_sample_count_ = 0;
};

}  // namespace roamlink
