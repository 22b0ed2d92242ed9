#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/time_util.h"
#include "link/duration_estimator.h"

namespace roamlink {

/// The arrival of one packet, as the peer reported it.
struct DelaySample {
  TimePoint send_time;
  /// The peer's clock at the arrival minus the local clock at `send_time`. It includes the unknown
  /// clock offset, and is unaffected by changes of its estimate.
  Duration transit_time{};
  std::optional<Duration> rtt;  ///< If the peer answered at once.
};

/// The RTT and the queue of one file path, from which its timeouts follow.
class DelayEstimator {
 public:
  /// Returns the least time that the last few packets spent in queues. It follows a queue with
  /// little lag, and ignores a delay that only some packets met.
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  /// Returns whether several packets in a row met a queue. A radio stall or wake-up is no queue:
  /// it releases its packets together.
  [[nodiscard]] bool has_queue() const {
    return queue_delay_ > get_queue_threshold() && recent_count_ > 1 && !is_stalled_;
  }

  [[nodiscard]] Duration get_rtt() const { return rtt_.get_mean(); }
  /// Returns the time after which an immediate reply is overdue.
  [[nodiscard]] Duration get_reply_timeout() const;

  /// Sets the delay that is assumed until the first sample.
  void set_initial_delay(Duration delay);
  void add_sample(const DelaySample& sample, TimePoint now);
  /// Records the RTT of a packet whose transit time is not comparable to the others.
  void add_rtt_sample(Duration rtt, TimePoint now);

 private:
  static constexpr Duration kDefaultDelay = 60ms;  ///< Assumed until anything is measured.
  static constexpr Duration kStaleAge = 500ms;     ///< Several intervals of feedback.

  [[nodiscard]] bool is_measured() const { return sample_time_ != kDistantPast; }
  [[nodiscard]] bool is_stale(TimePoint now) const { return now - sample_time_ > kStaleAge; }
  /// Returns the queue delay that jitter can explain.
  [[nodiscard]] Duration get_queue_threshold() const;
  void update_base(const DelaySample& sample);
  void update_queue(const DelaySample& sample);

  DurationEstimator rtt_{2 * kDefaultDelay, 5ms};
  Duration latest_rtt_{};
  Duration lowest_rtt_ = Duration::max();
  TimePoint sample_time_ = kDistantPast;
  TimePoint send_time_ = kDistantPast;

  Duration base_transit_time_{};
  std::array<Duration, 2> recent_transit_times_{};  ///< Of the last samples, the newest first.
  Duration queue_delay_{};
  /// The mean distance by which a sample lies outside its two neighbors.
  Duration sample_noise_ = 1ms;
  /// Since when the queue delay has stayed near `level_queue_delay_`.
  TimePoint level_send_time_ = kDistantPast;
  Duration level_queue_delay_{};

  std::uint8_t recent_count_ = 0;  ///< The samples since the last pause; stops at 3.
  bool is_stalled_ = false;
};

}  // namespace roamlink
