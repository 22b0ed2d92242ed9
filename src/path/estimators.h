#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time_util.h"
#include "path/clock_offset.h"

namespace roamlink {

/// A smoothed duration and its mean deviation, with the gains of RFC 6298.
class DurationEstimator {
 public:
  DurationEstimator(Duration initial_mean, Duration initial_deviation)
      : mean_(initial_mean), deviation_(initial_deviation) {}

  [[nodiscard]] bool has_sample() const { return sample_count_ > 0; }
  /// Returns whether there is more than the first sample, which may include a one-time wait.
  [[nodiscard]] bool is_settled() const { return sample_count_ > 1; }
  [[nodiscard]] Duration get_mean() const { return mean_; }
  [[nodiscard]] Duration get_deviation() const { return deviation_; }

  /// Sets the mean that is reported until the first sample.
  void set_initial_mean(Duration mean) {
    if (!has_sample()) mean_ = mean;
  }

  void add_sample(Duration sample) {
    if (!is_settled()) mean_ = sample_count_++ == 0 ? sample : std::min(mean_, sample);
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / 4;
    mean_ += (sample - mean_) / 8;
  }

  /// Adds a sample that is far newer than the others, and therefore outweighs them.
  void add_sparse_sample(Duration sample) {
    if (is_settled()) mean_ += (sample - mean_) / 2;
    add_sample(sample);
  }

 private:
  Duration mean_;
  Duration deviation_;
  std::uint8_t sample_count_ = 0;  ///< Stops at 2.
};

/// Detects a queue on the route of the peer's frames, a round trip before feedback could.
class InboundQueueDetector {
 public:
  /// `transit_time` includes the unknown clock offset. Returns whether this packet and the one
  /// before it have both met a queue.
  bool add_sample(Duration transit_time, TimePoint now) {
    if (now - sample_time_ > 1s) base_ = latest_ = transit_time;
    // The base rises by 10 ms per second, so a slower route soon stops counting as a queue.
    base_ = std::min(transit_time, base_ + (now - sample_time_) / 100);
    sample_time_ = now;
    const Duration queue_delay = std::min(transit_time, latest_) - base_;
    noise_ += (std::chrono::abs(transit_time - std::exchange(latest_, transit_time)) - noise_) / 16;
    return queue_delay > std::max<Duration>(9ms, 4 * noise_);
  }

 private:
  Duration base_{};
  TimePoint sample_time_ = kDistantPast;
  Duration latest_{};
  Duration noise_ = 2ms;  ///< The mean difference between consecutive samples.
};

/// The delay and loss of one path, in the direction from this device to the peer.
class PathEstimate {
 public:
  [[nodiscard]] bool is_measured() const { return delay_.has_sample(); }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }
  /// Returns whether no recent sample exists.
  [[nodiscard]] bool is_stale(TimePoint now) const { return now - sample_time_ > 500ms; }
  [[nodiscard]] bool is_outdated(TimePoint now) const { return now - sample_time_ > 6s; }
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
    return get_current_delay() - std::min<Duration>(get_jitter(), 3ms);
  }
  /// Returns the delay that few packets exceed.
  [[nodiscard]] Duration get_pessimistic_delay() const {
    return std::max(get_delay(), latest_delay_) + std::max<Duration>(3 * get_jitter(), 4ms);
  }
  /// Returns the time that packets spend in queues.
  [[nodiscard]] Duration get_queue_delay() const {
    return std::max(get_current_delay() - base_delay_, Duration{});
  }
  /// Returns whether the path is within one local network, where capacity is not scarce.
  [[nodiscard]] bool is_local() const { return get_delay() < 20ms; }
  /// Returns whether the path has a queue that jitter does not explain.
  [[nodiscard]] bool is_congested() const { return get_queue_delay() > get_queue_threshold(); }
  /// Returns by how much the last sample exceeds what jitter explains, which is negative without a
  /// queue. It shows a queue one sample sooner than `is_congested`.
  [[nodiscard]] Duration get_queue_excess() const {
    return (delay_.is_settled() ? latest_delay_ - base_delay_ : Duration{}) - get_queue_threshold();
  }
  /// Returns whether the queue is longer than transfers make it, so that copies should stay away.
  [[nodiscard]] bool is_overloaded() const {
    return get_queue_delay() > get_queue_threshold() + 12ms;
  }
  [[nodiscard]] bool is_return_congested() const {
    return latest_rtt_ - latest_delay_ > base_delay_ + get_queue_threshold() + 35ms;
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
    return std::max(get_rtt(), latest_rtt_) + std::max<Duration>(4 * rtt_.get_deviation(), 5ms);
  }
  [[nodiscard]] float get_loss_ratio() const { return loss_ratio_; }

  void set_initial_delay(Duration delay, bool is_pool_delay_known) {
    is_pool_delay_known_ = is_pool_delay_known;
    initial_delay_ = delay;
    delay_.set_initial_mean(delay);
  }

  void add_delay_sample(Duration delay, TimePoint now) {
    const bool is_sparse = is_stale(now);
    // The base delay rises by 1 ms per second, so a lasting change stops counting as a queue.
    const Duration risen_delay = base_delay_ + (now - sample_time_) / 1000;
    base_delay_ = is_measured() ? std::min(delay, risen_delay) : delay;
    // A queue lengthens the round trip too. Without that, the clock offset has changed.
    if (std::exchange(has_new_rtt_, false)) {
      const Duration delay_without_queue = delay - (latest_rtt_ - lowest_rtt_);
      if (delay_without_queue > base_delay_ + 14ms) base_delay_ = delay_without_queue;
    }
    sample_time_ = now;
    if (delay_.is_settled())
      sample_noise_ += (std::chrono::abs(delay - latest_delay_) - sample_noise_) / 32;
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

  void add_loss_sample(bool is_lost) { loss_ratio_ += ((is_lost ? 1.F : 0.F) - loss_ratio_) / 128; }
  /// Discounts old losses, because a check was answered.
  void decay_loss() { loss_ratio_ *= 0.75F; }

 private:
  [[nodiscard]] Duration get_queue_threshold() const {
    return std::max<Duration>(10ms, 3 * sample_noise_);
  }

  DurationEstimator delay_{60ms, 3ms};
  DurationEstimator rtt_{120ms, 5ms};
  Duration initial_delay_ = 60ms;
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
