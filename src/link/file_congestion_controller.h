#pragma once

#include <cstddef>
#include <optional>

#include "link/file_competition.h"
#include "link/file_queue_meter.h"
#include "link/policer_detector.h"

// Rates are IP bytes per second. Delays of type double are seconds.

namespace roamlink {

/// Sets the pacing rate and the window of files on one path. The rate rises while packets meet no
/// queue, and falls below the delivery rate while a queue stands. No sender holds a queue, so the
/// queues of many senders do not add up. A stall fills the window, which pauses the sender and
/// leaves its rate as it is. See journal/file-controller.md.
class FileCongestionController {
 public:
  /// What the device knows of the path and its links.
  struct Conditions {
    Duration idle_rtt{};                 ///< An estimate of the RTT from before any queue.
    TimePoint move_time = kDistantPast;  ///< When traffic last moved onto the links.
    bool has_own_queue = false;          ///< No other phone's frames wait behind the file.
    bool serves_calls = false;           ///< The device has calls, or has had voice lately.
    bool is_link_shared = false;         ///< Other phones' calls are assumed on the link.
    bool has_voice = false;              ///< The device is talking or listening.
    bool limits_voice = false;           ///< That voice lacks capacity.
    std::optional<double> allowance;     ///< The path's part of the link's FileAllowance.
    std::optional<double> ceiling;       ///< See RateCeiling.
  };

  /// What one acknowledgement tells about its newest file packet.
  struct Sample {
    TimePoint send_time;
    Duration transit_time{};  ///< May include a clock offset.
    Duration rtt{};
    std::size_t packet_size = 0;
    double send_rate = 0;    ///< `get_pacing_rate` when the packet was sent.
    double target_rate = 0;  ///< `get_target_rate` then.
    double delivery_rate = 0;
  };

  /// `extra_queue_delay` is tolerated on top of the path's jitter.
  FileCongestionController(Duration rtt, Duration extra_queue_delay, const Conditions& conditions,
                           TimePoint now);

  void set_conditions(const Conditions& conditions, TimePoint now);
  /// Takes over the rate of `predecessor`, whose path has the same links. Unless that rate
  /// `is_current` and that of a similar route, it applies only if it is lower.
  void inherit_rate(const FileCongestionController& predecessor, bool is_current);
  /// Starts low again, because the rate is outdated.
  void restart_rate(TimePoint now);
  /// Frees capacity for the calls that began to move onto the path's links at `move_time`, before a
  /// queue shows them. Has no effect if that move is known.
  void handle_move(TimePoint move_time);
  void handle_sample(const Sample& sample, TimePoint now);
  /// Records the RTTs of an empty probe and of the packet right behind it.
  void handle_packet_pair(Duration probe_rtt, Duration rtt, std::size_t packet_size);
  /// Records the fate of a packet that was sent at `send_time`, in the order of sending.
  void handle_packet_result(TimePoint send_time, bool is_lost, TimePoint now);

  /// Returns whether an empty probe should precede a packet; see `handle_packet_pair`.
  [[nodiscard]] bool needs_packet_pair() const {
    return !conditions_.is_link_shared && meter_.needs_packet_pair();
  }
  [[nodiscard]] bool has_sample() const { return meter_.has_sample(); }
  /// Returns whether voice leaves room only for a trickle, on all paths of the link together.
  [[nodiscard]] bool is_trickling(TimePoint now) const;
  /// Returns the rate for an empty queue.
  [[nodiscard]] double get_target_rate() const;
  [[nodiscard]] double get_pacing_rate(TimePoint now) const;
  /// Returns the bytes in flight at which sending pauses, given the size of the next packet.
  [[nodiscard]] double get_window(std::size_t packet_size) const;

 private:
  /// What a decrease changes.
  struct Setting {
    double rate = 0;
    bool is_starting = true;  ///< No decrease yet, so the capacity is unknown.
    /// The round trips without a queue since the last decrease. Negative after a policer.
    double quiet_round_count = 0;
    double queue_rate = 0;        ///< The rate at which a recent queue appeared, or 0.
    bool is_rate_stable = false;  ///< The last queue appeared near `queue_rate` again.
    TimePoint headroom_end_time = kDistantPast;
  };

  /// A part of a QueuePeriod in which the queue does not change.
  struct LevelPeriod {
    TimePoint send_time;
    double delay = 0;
    double rate = 0;
    unsigned sample_count = 0;
  };

  /// A period in which a queue stands.
  struct QueuePeriod {
    TimePoint start_time;
    Setting previous_setting;
    double startup_ramp = 1;  ///< `get_startup_ramp` if the queue ended the startup.
    double max_delay = 0;
    TimePoint round_time;  ///< When the current round of decreases began, and the queue then.
    double round_delay = 0;
    LevelPeriod level;
  };

  /// Returns whether the file competes, after applying `sample`.
  bool update_competition(const Sample& sample, double elapsed_time, TimePoint now);
  void start_queue_period(const Sample& sample, TimePoint now);
  void continue_queue_period(const Sample& sample, QueuePeriod& queue, TimePoint now);
  /// Returns whether the decreases have left the queue unchanged.
  [[nodiscard]] bool detect_longer_route(const Sample& sample, LevelPeriod& level) const;
  /// Returns whether `queue`, which ends with `sample`, was jitter or a stall.
  [[nodiscard]] bool is_false_queue(const Sample& sample, const QueuePeriod& queue) const;
  void increase_rate(double elapsed_time, TimePoint now);
  /// Gives up a part of the rate, and regains it only slowly for up to `duration`.
  void leave_headroom(double duration, TimePoint now);

  /// Return the queue that one round trip of growth may build.
  [[nodiscard]] double get_startup_growth_delay(TimePoint now) const;
  [[nodiscard]] double get_probing_growth_delay() const;
  /// Returns the part of its full growth that the startup has reached.
  [[nodiscard]] double get_startup_ramp() const;
  /// Returns from 0 to 1 how likely the sender is one of many, which must all yield more.
  [[nodiscard]] double get_crowd_weight() const;
  /// Returns the part of recent stalls that justifies a faster growth.
  [[nodiscard]] double get_tolerated_stall_delay() const;
  /// See FileQueueMeter::add_sample.
  [[nodiscard]] double get_stall_count() const;
  /// Returns whether calls can keep their bitrate on the link, if the file leaves them headroom.
  [[nodiscard]] bool needs_headroom(TimePoint now) const;
  /// Returns whether a radio or a busy processor delays packets whatever their rate.
  [[nodiscard]] bool is_path_noisy(TimePoint now) const;
  [[nodiscard]] double get_move_headroom_duration() const;
  /// Return whether a small packet delays a frame noticeably, and by more than its interval.
  [[nodiscard]] bool is_link_slow() const;
  [[nodiscard]] bool is_link_thin() const;
  [[nodiscard]] double get_threshold() const;
  /// Returns the time from sending a packet to its acknowledgement, without queues.
  [[nodiscard]] double get_round_time() const;
  /// Returns the time from a change of the rate until its queue shows.
  [[nodiscard]] double get_feedback_delay() const;
  /// Returns how far the round trip exceeds what any call can use.
  [[nodiscard]] double get_spare_delay() const;
  [[nodiscard]] double get_initial_rate(TimePoint now) const;

  double extra_queue_delay_;
  Conditions conditions_;
  FileQueueMeter meter_;
  PolicerDetector policer_;
  FileCompetition competition_;
  TimePoint move_time_;
  Setting setting_;
  std::optional<QueuePeriod> queue_;
  double packet_size_ = 0;        ///< Of the last sample.
  double max_delivery_rate_ = 0;  ///< Decays with time.
  TimePoint sample_time_ = kDistantPast;
  TimePoint loss_time_ = kDistantPast;  ///< The loss of earlier packets is accounted for.
  unsigned loss_count_ = 0;             ///< Of consecutive packets.
  TimePoint trickle_end_time_ = kDistantPast;
};

}  // namespace roamlink
