#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time_util.h"
#include "path/clock_offset.h"
#include "path/duration_estimator.h"

namespace roamlink {

/// The delay and loss of one path, in the direction from this device to the peer.
class PathEstimate {
 public:
  [[nodiscard]] bool is_measured() const { return delay_.has_sample(); }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }
  /// Returns whether no recent sample exists.
  [[nodiscard]] bool is_stale(TimePoint now) const { return now - sample_time_ > kStaleAge; }
  /// Returns whether even a periodic renewal would have given a newer sample.
  [[nodiscard]] bool is_outdated(TimePoint now) const { return now - sample_time_ > kOutdatedAge; }
  [[nodiscard]] Duration get_delay() const { return delay_.get_mean(); }
  [[nodiscard]] Duration get_base_delay() const { return base_delay_; }
  [[nodiscard]] Duration get_jitter() const { return delay_.get_deviation(); }
  /// Returns the lower of the last two samples, which follows a queue without lag and ignores a
  /// spike.
  [[nodiscard]] Duration get_current_delay() const {
    return std::min(latest_delay_, previous_delay_);
  }
  /// Returns the delay that a packet may achieve.
  [[nodiscard]] Duration get_optimistic_delay(TimePoint now) const {
    // The first challenge may have waited for a binding's proof, for ARP or for a radio to wake.
    if (!delay_.is_settled()) return std::min(get_delay(), initial_delay_);
    if (is_stale(now)) return base_delay_;
    return get_current_delay() - std::min(get_jitter(), kMaxOptimisticMargin);
  }
  /// Returns the delay that few packets exceed.
  [[nodiscard]] Duration get_pessimistic_delay() const {
    return std::max(get_delay(), latest_delay_) + std::max(3 * get_jitter(), kMinPessimisticMargin);
  }
  /// Returns the time that packets spend in queues.
  [[nodiscard]] Duration get_queue_delay() const {
    return std::max(get_current_delay() - base_delay_, Duration{});
  }
  /// Returns whether the path is within one local network, where capacity is not scarce.
  [[nodiscard]] bool is_local() const { return get_delay() < kMaxLocalDelay; }
  /// Returns whether the path has a queue that jitter does not explain.
  [[nodiscard]] bool is_congested() const { return get_queue_delay() > get_queue_threshold(); }
  /// Returns by how much the last sample exceeds what jitter explains, which is negative without a
  /// queue. It shows a queue one sample sooner than `is_congested`.
  [[nodiscard]] Duration get_queue_excess() const {
    return (delay_.is_settled() ? latest_delay_ - base_delay_ : Duration{}) - get_queue_threshold();
  }
  /// Returns whether the queue is longer than transfers make it, so that copies should stay away.
  [[nodiscard]] bool is_overloaded() const {
    return get_queue_delay() > get_queue_threshold() + kOverloadMargin;
  }
  /// Returns whether the last round trip met a queue on its way back from the peer.
  [[nodiscard]] bool is_return_congested() const {
    return latest_rtt_ - latest_delay_ > base_delay_ + get_queue_threshold() + kReturnQueueMargin;
  }
  /// Returns the delay of the route through the pool, if both links have measured their part.
  [[nodiscard]] std::optional<Duration> get_pool_delay() const {
    return is_pool_delay_known_ ? std::optional(initial_delay_) : std::nullopt;
  }
  [[nodiscard]] PathBaseline get_baseline() const {
    return {get_pool_delay(), rtt_.has_sample() ? std::optional(lowest_rtt_) : std::nullopt};
  }
  [[nodiscard]] Duration get_rtt() const {
    return rtt_.has_sample() ? rtt_.get_mean() : 2 * get_delay();
  }
  /// Returns the RTT without queues.
  [[nodiscard]] Duration get_base_rtt() const {
    return std::min({get_rtt(), 2 * base_delay_, 2 * get_pool_delay().value_or(base_delay_)});
  }
  /// Returns the time after which an immediate reply is overdue.
  [[nodiscard]] Duration get_reply_timeout() const {
    return std::max(get_rtt(), latest_rtt_) + std::max(4 * rtt_.get_deviation(), kMinReplyMargin);
  }
  [[nodiscard]] float get_loss_ratio() const { return loss_ratio_; }

  void set_initial_delay(Duration delay, bool is_pool_delay_known) {
    is_pool_delay_known_ = is_pool_delay_known;
    initial_delay_ = delay;
    delay_.set_initial_mean(delay);
  }

  void add_delay_sample(Duration delay, TimePoint now) {
    const bool is_sparse = is_stale(now);
    const Duration risen_delay = base_delay_ + (now - sample_time_) / kBaseRiseDivisor;
    base_delay_ = is_measured() ? std::min(delay, risen_delay) : delay;
    // A queue lengthens the round trip too. Without that, the clock offset has changed.
    if (std::exchange(has_new_rtt_, false)) {
      const Duration delay_without_queue = delay - (latest_rtt_ - lowest_rtt_);
      if (delay_without_queue > base_delay_ + kMinOffsetChange) base_delay_ = delay_without_queue;
    }
    sample_time_ = now;
    if (delay_.is_settled())
      sample_noise_ +=
          (std::chrono::abs(delay - latest_delay_) - sample_noise_) / kNoiseSampleCount;
    previous_delay_ = std::exchange(latest_delay_, delay);
    is_sparse ? delay_.add_sparse_sample(delay) : delay_.add_sample(delay);
  }

  /// Must precede the delay sample of the same packet.
  void add_rtt_sample(Duration rtt, TimePoint now) {
    const bool is_sparse = is_stale(now);
    latest_rtt_ = rtt;
    has_new_rtt_ = rtt >= lowest_rtt_;
    lowest_rtt_ = std::min(lowest_rtt_, rtt);
    is_sparse ? rtt_.add_sparse_sample(rtt) : rtt_.add_sample(rtt);
  }

  void add_loss_sample(bool is_lost) {
    loss_ratio_ += ((is_lost ? 1.F : 0.F) - loss_ratio_) / kLossSampleCount;
  }
  /// Discounts old losses, because a check was answered.
  void decay_loss() { loss_ratio_ *= kLossDecayFactor; }

 private:
  static constexpr Duration kDefaultDelay = 60ms;  ///< Assumed until anything is measured.
  static constexpr Duration kStaleAge = 500ms;
  static constexpr Duration kOutdatedAge = 6s;
  static constexpr Duration kMaxLocalDelay = 20ms;
  // Bounds on the margins that jitter gives.
  static constexpr Duration kMaxOptimisticMargin = 3ms;
  static constexpr Duration kMinPessimisticMargin = 4ms;
  static constexpr Duration kMinReplyMargin = 5ms;
  // The lowest queue threshold, and what an overload and a queue on the way back add to it. The
  // way back may be a slower path.
  static constexpr Duration kMinQueueDelay = 10ms;
  static constexpr Duration kOverloadMargin = 12ms;
  static constexpr Duration kReturnQueueMargin = 35ms;
  /// The base delay rises by 1 ms per second, so a lasting change stops counting as a queue.
  static constexpr int kBaseRiseDivisor = 1000;
  /// A smaller rise of the delay without a rise of the RTT is taken for jitter.
  static constexpr Duration kMinOffsetChange = 14ms;
  // The time constants of the moving averages, in samples.
  static constexpr int kNoiseSampleCount = 32;
  static constexpr float kLossSampleCount = 128;
  static constexpr float kLossDecayFactor = 0.75F;

  [[nodiscard]] Duration get_queue_threshold() const {
    return std::max(kMinQueueDelay, 3 * sample_noise_);
  }

  DurationEstimator delay_{kDefaultDelay, 3ms};
  DurationEstimator rtt_{2 * kDefaultDelay, 5ms};
  Duration initial_delay_ = kDefaultDelay;
  Duration latest_delay_{};
  Duration previous_delay_{};
  /// The mean difference between consecutive samples, which a growing queue barely changes.
  Duration sample_noise_ = 2ms;
  Duration latest_rtt_{};
  Duration lowest_rtt_ = Duration::max();
  Duration base_delay_{};
  TimePoint sample_time_ = kDistantPast;
  float loss_ratio_ = 0;
  bool is_pool_delay_known_ = false;
  bool has_new_rtt_ = false;  ///< The next delay sample comes from the packet of `latest_rtt_`.
};

}  // namespace roamlink
