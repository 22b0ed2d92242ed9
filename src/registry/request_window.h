#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/time_util.h"

namespace roamlink {

/// Limits the requests that an operator's command has in flight to all servers together, so that a
/// long query builds no queue on a link that also carries calls.
class RequestWindow {
 public:
  explicit RequestWindow(std::size_t max_size) : max_size_(static_cast<double>(max_size)) {}

  [[nodiscard]] std::size_t get_size() const { return static_cast<std::size_t>(size_); }

  /// `min_rtt` is the lowest RTT of the server that has replied, including `rtt`.
  void handle_reply(Duration rtt, Duration min_rtt, TimePoint now) {
    queueing_delays_.at(reply_count_++ % queueing_delays_.size()) = rtt - min_rtt;
    if (std::ranges::min(queueing_delays_) > kTargetDelay) return reduce_size(kMinSize, rtt, now);
    size_ = std::min(size_ + (recovery_time_ == kDistantPast ? 0.25 : 0.0625), max_size_);
  }

  /// A loss may be random, so it does not reduce the window to its minimum.
  void handle_loss(Duration rtt, TimePoint now) { reduce_size(kMinSizeAfterLoss, rtt, now); }

 private:
  static constexpr Duration kTargetDelay = 15ms;
  static constexpr double kMinSize = 1;
  static constexpr double kMinSizeAfterLoss = 16;

  void reduce_size(double min_size, Duration rtt, TimePoint now) {
    if (now < recovery_time_ || size_ <= min_size) return;
    size_ = std::max(size_ * 0.75, min_size);
    recovery_time_ = now + rtt;
  }

  double max_size_;
  double size_ = 4;
  std::array<Duration, 4> queueing_delays_{};  ///< Of the last replies. Their minimum omits jitter.
  std::size_t reply_count_ = 0;
  TimePoint recovery_time_ = kDistantPast;  ///< When the replies show the last reduction.
};

}  // namespace roamlink
