#pragma once

#include "transfer/congestion_controller.h"
#include "transfer/tcp_competition.h"

namespace roamlink {

/// Raises the rate until a queue appears, then sends below the delivery rate until it is empty.
/// All senders on a bottleneck see the same queue, so it empties regularly and a sender that
/// starts late also learns the true base delay. Random loss is ignored.
class DelayTargetController final : public CongestionController {
 public:
  DelayTargetController(double initial_rate, double rtt, TimePoint now);

  void handle_acknowledgement(const AcknowledgementSample& sample,
                              QueueDelayEstimator& queue) override;
  void handle_loss_interval(const LossInterval& interval, TimePoint now) override;
  void handle_restart(TimePoint now) override;

  [[nodiscard]] double get_pacing_rate() const override;
  [[nodiscard]] double get_window() const override;

 private:
  enum class Mode : std::uint8_t {
    kStartup,
    kSteady,
    kCompeting,  ///< TcpCompetition sets the rate.
  };

  /// A period in which the queue stayed above the threshold.
  struct StandingQueue {
    TimePoint start_time;
    double min_delay = 0;
    double max_delay = 0;
  };

  /// The state before a decrease, which is restored if the decrease proves unnecessary.
  struct Checkpoint {
    double rate = 0;
    Mode mode{};
    TimePoint previous_decrease_time;
    TimePoint time;
  };

  /// A decrease that tests whether loss depends on the rate.
  struct LossTest {
    Checkpoint checkpoint;
    double burst_ratio = 0;
  };

  void handle_empty_queue(const AcknowledgementSample& sample, const QueueDelayEstimator& queue,
                          double elapsed_time);
  void handle_queue(const AcknowledgementSample& sample, QueueDelayEstimator& queue);
  void increase_rate(const AcknowledgementSample& sample, double elapsed_time);
  void decrease_rate(const AcknowledgementSample& sample, QueueDelayEstimator& queue);
  void track_standing_queue(const AcknowledgementSample& sample, QueueDelayEstimator& queue);
  void compete(const AcknowledgementSample& sample, double queue_delay, double elapsed_time);
  [[nodiscard]] Checkpoint create_checkpoint(TimePoint now) const;
  void restore_checkpoint(const Checkpoint& checkpoint);
  void enter_mode(Mode mode, TimePoint now);
  [[nodiscard]] double get_feedback_delay() const;
  [[nodiscard]] double get_max_growth() const;
  [[nodiscard]] double get_steady_growth(const AcknowledgementSample& sample) const;

  Mode mode_ = Mode::kStartup;
  TimePoint mode_time_;
  double initial_rate_;
  double rate_;
  double recovery_rate_ = 0;  ///< The estimated share when the last queue began.
  bool is_connection_fast_ = false;
  double max_delivery_rate_ = 0;  ///< Since the mode began.
  TcpCompetition competition_;
  double drain_factor_ = 1;  ///< Scales `rate_` while a queue exists.
  double min_rtt_;
  double rtt_;
  double threshold_ = 0;
  TimePoint sample_time_;
  TimePoint decrease_time_ = kDistantPast;
  double decrease_delay_ = 0;  ///< The queueing delay that caused the last decrease.
  std::optional<StandingQueue> standing_queue_;
  std::optional<Checkpoint> queue_checkpoint_;
  /// Bursts of loss per packet that occur even below the capacity.
  double random_burst_ratio_ = 0;
  std::optional<LossTest> loss_test_;
};

}  // namespace roamlink
