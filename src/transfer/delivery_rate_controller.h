#pragma once

#include <array>

#include "transfer/congestion_controller.h"

namespace roamlink {

/// Paces at the highest delivery rate of the last round trips, and probes above and drains below
/// it in a fixed cycle, as BBR does. The window limits its own queue to about 20 ms.
class DeliveryRateController final : public CongestionController {
 public:
  DeliveryRateController(double initial_rate, double rtt, TimePoint now);

  void handle_acknowledgement(const AcknowledgementSample& sample,
                              QueueDelayEstimator& queue) override;
  void handle_loss_interval(const LossInterval& interval, TimePoint now) override;
  void handle_restart(TimePoint now) override;
  [[nodiscard]] double get_pacing_rate() const override;
  [[nodiscard]] double get_window() const override;

 private:
  static constexpr std::size_t kCycleLength = 8;

  void start_round(TimePoint now);
  [[nodiscard]] double get_bottleneck_rate() const;

  /// The highest delivery rate of each round, indexed by the round modulo the cycle length.
  std::array<double, kCycleLength> round_rates_{};
  std::size_t round_index_ = 0;
  TimePoint round_time_;
  double min_rtt_;
  double loss_ratio_ = 0;
  bool is_starting_ = true;
  double startup_rate_ = 0;  ///< The bottleneck rate when it last grew.
  unsigned flat_round_count_ = 0;
};

}  // namespace roamlink
