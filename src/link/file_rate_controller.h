#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "link/delay_estimator.h"
#include "link/file_queue_threshold.h"
#include "link/policer_detector.h"

// Rates are IP bytes per second. Delays of type double are seconds.

namespace roamlink {

/// What one acknowledgement tells about its newest file packet.
struct FileSample {
  TimePoint send_time;
  Duration transit_time{};  ///< As in DelaySample.
  std::size_t packet_size = 0;
  double send_rate = 0;  ///< The pacing rate when the packet was sent.
  double delivery_rate = 0;
  /// The sum of the rates of the connection's paths that leave the local network.
  double connection_rate = 0;
  /// This device has talked within the last minute, so other phones' calls are likely too.
  bool serves_calls = false;
  bool is_capped = false;  ///< `send_rate` was a cap, so the packet has not tested the rate.
};

/// Sets the rate of files on one path. The rate rises until a queue appears, and then falls until
/// the queue is empty. No sender holds a queue, so the queues of many senders do not add up.
///
/// A queue that returns at the same rate is the sender's own, and it stays just below that rate.
/// Any other queue shows other traffic, for which it leaves *headroom* for several seconds. See
/// journal/file-congestion-control.md.
class FileRateController {
 public:
  /// `extra_queue_delay` is tolerated on top of the path's FileQueueThreshold.
  FileRateController(Duration rtt, Duration extra_queue_delay);

  /// `estimate` already includes `sample`.
  void handle_sample(const FileSample& sample, const DelayEstimator& estimate, TimePoint now);
  /// Records the fate of a packet that was sent at `send_time`, in the order of sending.
  void handle_packet_result(TimePoint send_time, bool is_lost, TimePoint now);
  /// Frees capacity for the calls that began to move onto the path's links at `move_time`, before a
  /// queue shows them. Has no effect if that move is known.
  void handle_move(TimePoint move_time);
  /// Sends only a trickle for a few round trips, because a queue is limiting a call.
  void yield_to_voice(TimePoint now);
  /// Records that other traffic has met a queue on the link.
  void record_sharing(TimePoint now) { setting_.sharing_time = now; }
  /// Starts low again, because the path answers after an outage or an idle period.
  void restart();

  [[nodiscard]] double get_pacing_rate(TimePoint now) const;
  /// Returns the pacing rate, lowered toward `cap` if the link has recently had other traffic or a
  /// move, or is thin.
  [[nodiscard]] double get_capped_rate(double cap, TimePoint now) const;
  /// Returns the most bytes in flight. The path allows a few packets even if this is 0.
  [[nodiscard]] double get_window() const;

 private:
  enum class State : std::uint8_t {
    kStartup,    ///< No decrease yet, so the capacity is unknown.
    kProbing,    ///< Near the capacity.
    kCompeting,  ///< Other traffic keeps a queue that no call can use, so only loss counts.
  };

  /// What a decrease changes.
  struct Setting {
    State state = State::kStartup;
    double rate = 0;
    double queue_rate = 0;        ///< The rate at which a recent queue appeared, or 0.
    bool is_rate_stable = false;  ///< The last queue appeared near `queue_rate` again.
    TimePoint decrease_time = kDistantPast;
    TimePoint headroom_end_time = kDistantPast;
    TimePoint sharing_time = kDistantPast;  ///< Of the last sign of other traffic.
  };

  /// A period in which the queue delay stays above the threshold.
  struct QueuePeriod {
    TimePoint start_time;
    TimePoint first_send_time;
    Setting previous_setting;
    double max_rate = 0;  ///< After the first decrease.
    double max_delay = 0;
  };

  /// A part of a QueuePeriod in which the queue delay does not change.
  struct LevelPeriod {
    TimePoint send_time;
    double delay = 0;
    double rate = 0;
    unsigned sample_count = 0;
  };

  /// Returns the relative growth of the rate per second, given a packet that met no queue.
  [[nodiscard]] double get_growth(TimePoint send_time) const;
  void decrease_rate(double available_rate, TimePoint now);
  /// Gives up `ratio` of the rate, and takes it back only slowly.
  void leave_headroom(double ratio, TimePoint now);
  void start_queue_period(const FileSample& sample, TimePoint now);
  /// Leaves headroom unless the queue that appeared at `rate`, which is 0 if unknown, is the
  /// sender's own. One exception is allowed after a stable rate.
  void classify_queue(double rate, TimePoint now);
  void continue_queue_period(const FileSample& sample, double gradient, TimePoint now);
  /// Returns whether `queue_`, which ends with `sample`, was a stall or jitter.
  [[nodiscard]] bool is_false_queue(const FileSample& sample) const;
  /// Returns whether the decreases of `queue_` have left the queue delay unchanged.
  [[nodiscard]] bool detect_level_delay(const FileSample& sample);
  void update_competition(const FileSample& sample, double elapsed_time, TimePoint now);
  [[nodiscard]] double get_threshold() const;
  /// Returns how many times faster than on a smooth link the rate must follow the capacity.
  [[nodiscard]] double get_speedup() const;
  [[nodiscard]] double get_total_rate() const { return std::max(setting_.rate, connection_rate_); }
  [[nodiscard]] double get_feedback_delay() const;
  [[nodiscard]] double get_initial_rate() const;

  double extra_queue_delay_;
  double lowest_rtt_;
  double rtt_;
  double queue_delay_ = 0;
  double mean_delay_ = 0;  ///< Of the last values of `queue_delay_` below the threshold.
  /// The part of the estimated queue delay that no decrease removes.
  double residual_delay_ = 0;
  FileQueueThreshold threshold_;
  PolicerDetector policer_;
  Setting setting_;
  std::optional<QueuePeriod> queue_;
  LevelPeriod level_;
  double max_delivery_rate_ = 0;  ///< Since the startup began.
  TimePoint sample_time_ = kDistantPast;
  TimePoint move_time_ = kDistantPast;
  bool serves_calls_ = false;
  TimePoint trickle_end_time_ = kDistantPast;
  /// Since when the RTT has been too long for voice, and the sender starved or competing.
  TimePoint starvation_time_ = kNever;
  double max_rtt_ = 0;  ///< While competing.
  double connection_rate_ = 0;
};

}  // namespace roamlink
