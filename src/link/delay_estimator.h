#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time_util.h"
#include "link/duration_estimator.h"

namespace roamlink {

/// The arrival of one packet, as the peer reported it.
struct DelaySample {
  TimePoint send_time;
  /// The peer's clock at the arrival minus the local clock at `send_time`. It includes the unknown
  /// clock offset, and is unaffected by changes of its estimate.
  Duration transit_time{};
  Duration delay{};             ///< `transit_time` corrected by the estimated clock offset.
  std::optional<Duration> rtt;  ///< If the peer answered at once.
};

/// The delay, queue and loss of one path, in the direction from this device to the peer. It takes
/// the feedback of voice, files and checks alike.
class DelayEstimator {
 public:
  [[nodiscard]] bool is_measured() const { return delay_.has_sample(); }
  /// Returns when the last sample was added.
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }
  /// Returns the send time of the newest sample's packet.
  [[nodiscard]] TimePoint get_sample_send_time() const { return send_time_; }
  /// Returns whether no recent sample exists.
  [[nodiscard]] bool is_stale(TimePoint now) const { return now - sample_time_ > kStaleAge; }
  /// Returns whether the samples are enough and recent enough to show a queue that exists now.
  [[nodiscard]] bool is_current(TimePoint now) const {
    return delay_.is_settled() && !is_stale(now);
  }

  [[nodiscard]] Duration get_delay() const { return delay_.get_mean(); }
  [[nodiscard]] Duration get_latest_delay() const { return latest_delay_; }
  [[nodiscard]] Duration get_jitter() const { return delay_.get_deviation(); }
  /// Returns the delay without queues.
  [[nodiscard]] Duration get_base_delay() const;
  /// Returns the delay that a packet may achieve.
  [[nodiscard]] Duration get_optimistic_delay(TimePoint now) const;
  /// Returns the delay that few packets exceed.
  [[nodiscard]] Duration get_pessimistic_delay() const;
  /// Returns the highest delay that a recent stall caused, less the longer ago it was.
  [[nodiscard]] Duration get_stall_delay() const { return stall_delay_; }
  /// Returns whether the path is within one local network, so that it crosses no uplink.
  [[nodiscard]] bool is_local() const;

  /// Returns the least time that the last few packets spent in queues. It follows a queue with
  /// little lag, and ignores a delay that only some packets met.
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  /// Returns the queue delay that jitter can explain.
  [[nodiscard]] Duration get_queue_threshold() const;
  /// Returns the growth of the queue delay per unit of time, which is the share by which a
  /// bottleneck's input exceeds its capacity.
  [[nodiscard]] float get_queue_gradient() const { return queue_gradient_; }
  [[nodiscard]] bool is_queue_growing() const { return queue_gradient_ > kGradientNoise; }
  [[nodiscard]] bool is_queue_draining() const { return queue_gradient_ < -kGradientNoise; }
  /// Returns whether several samples have come without a pause, as those of checks do not.
  [[nodiscard]] bool has_sample_series() const { return recent_count_ > 1; }
  /// Returns whether several packets in a row met a queue. A radio stall or wake-up is no queue:
  /// it releases its packets together.
  [[nodiscard]] bool has_queue() const {
    return queue_delay_ > get_queue_threshold() && has_sample_series() && !is_stalled_;
  }
  /// Returns whether the queue delay appeared at once and has neither grown nor caused excess loss
  /// since, so that it may be a slower route.
  [[nodiscard]] bool is_delay_step() const;
  /// Returns for how long every packet has met a queue.
  [[nodiscard]] Duration get_queue_duration() const { return send_time_ - empty_send_time_; }
  /// Returns whether the newest packet arrived right behind one that was sent much earlier.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

  /// Returns whether a delay has turned out, since the last call, to be a stall or a slower route.
  [[nodiscard]] bool poll_false_queue() { return std::exchange(has_false_queue_, false); }

  /// Returns the delay of the route through the pool, if both links have measured their part.
  [[nodiscard]] std::optional<Duration> get_pool_delay() const {
    return is_pool_delay_known_ ? std::optional(initial_delay_) : std::nullopt;
  }
  [[nodiscard]] std::optional<Duration> get_lowest_rtt() const {
    return rtt_.has_sample() ? std::optional(lowest_rtt_) : std::nullopt;
  }
  [[nodiscard]] Duration get_rtt() const {
    return rtt_.has_sample() ? rtt_.get_mean() : 2 * get_delay();
  }
  [[nodiscard]] Duration get_latest_rtt() const { return latest_rtt_; }
  /// Returns the RTT without queues.
  [[nodiscard]] Duration get_base_rtt() const;
  /// Returns `get_base_rtt`, or a longer RTT that has stayed level without loss, as after a change
  /// to a slower route in either direction.
  [[nodiscard]] Duration get_route_rtt() const { return std::max(get_base_rtt(), route_rtt_); }
  /// Returns the time after which an immediate reply is overdue.
  [[nodiscard]] Duration get_reply_timeout() const;

  [[nodiscard]] float get_loss_ratio() const { return loss_ratio_; }
  /// The totals of `add_loss_sample`, for diagnostics.
  [[nodiscard]] std::uint32_t get_packet_count() const { return packet_count_; }
  [[nodiscard]] std::uint32_t get_lost_packet_count() const { return lost_packet_count_; }
  /// Returns whether the recent loss is far above the tolerated loss, as behind a policer.
  [[nodiscard]] bool has_excess_loss() const;
  /// Records that the recent loss does not follow the rate.
  void tolerate_recent_loss() { tolerated_loss_ratio_ = recent_loss_ratio_; }

  /// Sets the delay that is assumed until the first sample.
  void set_initial_delay(Duration delay, bool is_pool_delay_known);
  void add_sample(const DelaySample& sample, TimePoint now);
  /// Records the RTT of a packet whose transit time is not comparable to the others.
  void add_rtt_sample(Duration rtt, TimePoint now);
  void add_loss_sample(bool is_lost);
  /// Discounts old losses, because a check was answered.
  void decay_loss();

 private:
  static constexpr Duration kDefaultDelay = 60ms;  ///< Assumed until anything is measured.
  static constexpr Duration kStaleAge = 500ms;     ///< Several intervals of feedback.
  static constexpr float kGradientNoise = 0.04F;   ///< Jitter changes the gradient by less.

  void update_base(const DelaySample& sample);
  void update_queue(const DelaySample& sample);

  DurationEstimator delay_{kDefaultDelay, 3ms};
  DurationEstimator rtt_{2 * kDefaultDelay, 5ms};
  Duration initial_delay_ = kDefaultDelay;
  Duration latest_delay_{};
  Duration stall_delay_{};
  Duration latest_rtt_{};
  Duration lowest_rtt_ = Duration::max();
  TimePoint sample_time_ = kDistantPast;
  TimePoint send_time_ = kDistantPast;

  Duration base_transit_time_{};
  std::array<Duration, 2> recent_transit_times_{};  ///< Of the last samples, the newest first.
  Duration queue_delay_{};
  /// The lowest `queue_delay_` since it rose above the threshold, or the maximum if it has not.
  Duration lowest_queue_delay_ = Duration::max();
  /// The mean distance by which a sample lies outside its two neighbors.
  Duration sample_noise_ = 1ms;
  TimePoint empty_send_time_ = kDistantPast;  ///< Of the last packet that met no queue.
  /// The earlier sample from which the gradient is measured.
  TimePoint gradient_send_time_ = kDistantPast;
  Duration gradient_queue_delay_{};
  /// Since when the queue delay has stayed near `level_queue_delay_`.
  TimePoint level_send_time_ = kDistantPast;
  Duration level_queue_delay_{};
  /// Since when, and for how many samples, the RTT has stayed near `level_rtt_`.
  TimePoint level_rtt_time_ = kDistantPast;
  Duration level_rtt_{};
  std::uint32_t level_rtt_count_ = 0;
  Duration route_rtt_{};

  float queue_gradient_ = 0;
  std::uint32_t packet_count_ = 0;
  std::uint32_t lost_packet_count_ = 0;
  float loss_ratio_ = 0;
  float recent_loss_ratio_ = 0;
  float tolerated_loss_ratio_ = 0;
  std::uint8_t recent_count_ = 0;  ///< The samples since the last pause; stops at 3.
  bool is_stalled_ = false;
  bool has_false_queue_ = false;
  bool is_pool_delay_known_ = false;
};

}  // namespace roamlink
