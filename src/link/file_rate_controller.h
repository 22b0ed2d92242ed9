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
};

/// Sets the rate of files on one path. The rate rises until a queue appears, and then falls until
/// the queue is empty. No sender holds a queue, so the queues of many senders do not add up. See
/// journal/file-congestion-control.md.
class FileRateController {
 public:
  /// `extra_queue_delay` is tolerated on top of the path's FileQueueThreshold.
  FileRateController(Duration rtt, Duration extra_queue_delay);

  /// `estimate` already includes `sample`.
  void handle_sample(const FileSample& sample, const DelayEstimator& estimate, TimePoint now);
  /// Records the fate of a packet that was sent at `send_time`, in the order of sending.
  void handle_packet_result(TimePoint send_time, bool is_lost, TimePoint now);
  /// Sends only a trickle for a few round trips, and less than before after that. For calls that
  /// need the path's links before a queue shows it, or that a queue already limits.
  void yield_to_voice(TimePoint now);
  /// Starts low again, because the path answers after an outage or an idle period.
  void restart();

  [[nodiscard]] double get_pacing_rate(TimePoint now) const;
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
    TimePoint decrease_time = kDistantPast;
  };

  /// A period in which the queue delay stays above the threshold.
  struct QueuePeriod {
    TimePoint start_time;
    Setting previous_setting;
    /// The queue delay has stayed near `level_delay` for the packets sent since `level_time`.
    TimePoint level_time;
    double level_delay = 0;
    unsigned level_sample_count = 0;
  };

  void increase_rate(const FileSample& sample, double elapsed_time);
  void decrease_rate(double available_rate, TimePoint now);
  void handle_queue(const FileSample& sample, double queue_delay, double gradient, TimePoint now);
  /// Returns whether the decreases of `queue_` have left `queue_delay` unchanged.
  [[nodiscard]] bool detect_level_delay(const FileSample& sample, double queue_delay);
  void update_competition(const FileSample& sample, double elapsed_time, TimePoint now);
  [[nodiscard]] double get_threshold() const;
  [[nodiscard]] double get_feedback_delay() const;
  [[nodiscard]] double get_initial_rate() const;

  double extra_queue_delay_;
  double lowest_rtt_;
  double rtt_;
  double queue_delay_ = 0;
  /// The part of the estimated queue delay that no decrease removes.
  double residual_delay_ = 0;
  FileQueueThreshold threshold_;
  PolicerDetector policer_;
  Setting setting_;
  std::optional<QueuePeriod> queue_;
  double max_delivery_rate_ = 0;  ///< Since the startup began.
  TimePoint sample_time_ = kDistantPast;
  TimePoint loss_time_ = kDistantPast;  ///< Of the last decrease for loss.
  /// Since when the RTT has been too long for voice and the rate a trickle; or when competing
  /// began.
  TimePoint starvation_time_ = kNever;
  double max_rtt_ = 0;  ///< While competing.
  TimePoint trickle_end_time_ = kDistantPast;
};

}  // namespace roamlink
