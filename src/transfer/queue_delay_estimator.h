#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/time_util.h"

namespace roamlink {

/// A slow path sends packets of this size: a voice frame waits behind a whole packet, and each
/// packet gives a delay sample.
inline constexpr std::size_t kSmallPacketSize = 400;
/// Packets that are closer together wait for each other, which hides the jitter.
inline constexpr Duration kMinJitterGap = 4ms;

/// Estimates the queueing delay in the forward direction of one path from one-way delays that
/// include an unknown clock offset. All values are in seconds.
class QueueDelayEstimator {
 public:
  /// `send_gap` is the time since the previous packet on the path, and `send_rate` the pacing rate.
  void add_sample(double delay, std::size_t packet_size, TimePoint send_time, Duration send_gap,
                  double send_rate);
  /// Treats `amount` of the current queueing delay as propagation delay from now on.
  void raise_base(double amount);

  [[nodiscard]] double get_queue_delay() const { return queue_delay_; }
  /// Returns the growth of the queueing delay per second of sending.
  [[nodiscard]] double get_gradient() const { return gradient_; }
  /// Returns whether the base delay fell by more than the jitter within the last moments.
  [[nodiscard]] bool is_base_falling() const { return base_decrease_ > get_threshold(); }
  /// Returns the queueing delay above which the cause is congestion and not jitter.
  [[nodiscard]] double get_threshold() const;

 private:
  struct Sample {
    TimePoint time = kDistantPast;
    double delay = 0;
  };

  void update_jitter(double delay, Duration send_gap);
  void update_gradient(TimePoint send_time);

  // Each packet size has its own base, because it has its own serialization delay.
  std::optional<double> small_base_;
  std::optional<double> full_base_;
  std::size_t full_size_ = 0;
  std::vector<Sample> recent_samples_;
  Sample older_reference_;
  Sample newer_reference_;
  double queue_delay_ = 0;
  double gradient_ = 0;
  double base_decrease_ = 0;  ///< Decays with time.
  double latest_step_ = 0;
  double jitter_ = 0;
  unsigned jitter_sample_count_ = 0;
};

}  // namespace roamlink
