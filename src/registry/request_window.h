#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>
#include <vector>

#include "base/time_util.h"

namespace roamlink {

/// Limits the requests that an operator's command has in flight to all servers together, so that a
/// long query builds no queue on a link that also carries calls. If delays keep the window
/// small, it measures the link's jitter with one request at a time, and tolerates that much more.
class RequestWindow {
 public:
  explicit RequestWindow(std::size_t max_size) : max_size_(static_cast<double>(max_size)) {}

  [[nodiscard]] std::size_t get_size() const { return static_cast<std::size_t>(size_); }

  /// `min_rtt` is the lowest RTT of the server that has replied, including `rtt`.
  void handle_reply(Duration rtt, Duration min_rtt, TimePoint now) {
    const bool was_alone = now - rtt >= std::exchange(reply_time_, now);
    if (missing_sample_count_ > 0) {
      if (was_alone) add_idle_delay(rtt - min_rtt, now);
      return;
    }
    queueing_delays_.at(reply_count_++ % queueing_delays_.size()) = rtt - min_rtt;
    if (std::ranges::min(queueing_delays_) <= kTargetDelay + jitter_) {
      size_ = std::min(size_ + (recovery_time_ == kDistantPast ? 0.25 : 0.0625), max_size_);
    } else if (needs_jitter_samples(now)) {
      if (now >= jitter_expiry_time_) idle_delays_.clear();
      size_ = kMinSize;
      missing_sample_count_ = kSampleCountPerRound;
    } else {
      reduce_size(kMinSize, rtt, now);
    }
  }

  /// A loss may be random, so it does not reduce the window to its minimum.
  void handle_loss(Duration rtt, TimePoint now) { reduce_size(kMinSizeAfterLoss, rtt, now); }

 private:
  static constexpr Duration kTargetDelay = 15ms;
  static constexpr double kMinSize = 1;
  static constexpr double kMinSizeAfterLoss = 16;
  static constexpr Duration kJitterLifetime = 30s;
  static constexpr std::size_t kSampleCountPerRound = 8;
  static constexpr std::size_t kMaxSampleCount = 4 * kSampleCountPerRound;

  /// One round can underestimate a large jitter, so further rounds add to it.
  [[nodiscard]] bool needs_jitter_samples(TimePoint now) const {
    const bool is_small = size_ <= kMinSizeAfterLoss;
    const bool has_jitter = jitter_ > kTargetDelay;
    if (now >= jitter_expiry_time_) return is_small || has_jitter;
    return is_small && has_jitter && idle_delays_.size() < kMaxSampleCount;
  }

  void add_idle_delay(Duration delay, TimePoint now) {
    idle_delays_.push_back(delay);
    if (--missing_sample_count_ > 0) return;
    // A burst waits for its slowest packet, so its delay is near the true maximum, which exceeds
    // that of the samples. A standing queue of other traffic raises every sample, and is no jitter.
    const auto [min_delay, max_delay] = std::ranges::minmax(idle_delays_);
    jitter_ = std::min(max_delay * 5 / 4, 2 * (max_delay - min_delay));
    jitter_expiry_time_ = now + kJitterLifetime;
    queueing_delays_ = {};
    recovery_time_ = kDistantPast;
  }

  void reduce_size(double min_size, Duration rtt, TimePoint now) {
    if (now < recovery_time_ || size_ <= min_size) return;
    size_ = std::max(size_ * 0.75, min_size);
    recovery_time_ = now + rtt;
  }

  double max_size_;
  double size_ = 4;
  std::array<Duration, 4>
      queueing_delays_{};  ///< Of the last replies. Their minimum omits outliers.
  std::size_t reply_count_ = 0;
  TimePoint recovery_time_ = kDistantPast;  ///< When the replies show the last reduction.
  TimePoint reply_time_ = kDistantPast;
  std::vector<Duration> idle_delays_;  ///< Of requests that were alone in flight.
  std::size_t missing_sample_count_ = 0;
  Duration jitter_{};
  TimePoint jitter_expiry_time_ = kDistantPast;
};

}  // namespace roamlink
