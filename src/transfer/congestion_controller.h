#pragma once

#include <cstddef>
#include <memory>

#include "roamlink/tuning.h"
#include "transfer/queue_delay_estimator.h"

// Rates are IP bytes per second. Delays of type double are seconds.

namespace roamlink {

/// 8 kbit/s: a few small packets per second, enough to notice that the queue has drained.
inline constexpr double kMinFileRate = 1000;

/// No radio loses packets at random in more bursts per packet.
inline constexpr double kMaxRandomBurstRatio = 0.1;

/// What else uses the links of a path.
struct LinkUsage {
  /// The number of paths that are sending on the same local link; at least 1.
  unsigned path_count = 1;
  /// The sum of the pacing rates of the connection's paths.
  double connection_rate = 0;
};

/// What one acknowledgement tells about its largest packet.
struct AcknowledgementSample {
  TimePoint now;
  TimePoint send_time;
  std::size_t packet_size = 0;
  double send_rate = 0;  ///< The pacing rate when the packet was sent.
  double delivery_rate = 0;
  double rtt = 0;
  double min_rtt = 0;
  /// Whether the path ran out of data while the packet was in flight.
  bool is_application_limited = false;
  LinkUsage link_usage;
};

/// The packets of a few round trips.
struct LossInterval {
  double packet_count = 0;
  double lost_count = 0;
  double burst_count = 0;  ///< Runs of consecutive lost packets.
};

/// Sets the rate and the window of one path.
class CongestionController {
 public:
  virtual ~CongestionController() = default;

  /// `queue` already includes the sample.
  virtual void handle_acknowledgement(const AcknowledgementSample& sample,
                                      QueueDelayEstimator& queue) = 0;
  virtual void handle_loss_interval(const LossInterval& interval, TimePoint now) = 0;
  /// Reports that the path answers again after an outage or an idle period.
  virtual void handle_restart(TimePoint now) = 0;

  [[nodiscard]] virtual double get_pacing_rate() const = 0;
  /// Returns the most bytes in flight. The path allows a few packets even if this is 0.
  [[nodiscard]] virtual double get_window() const = 0;
};

[[nodiscard]] std::unique_ptr<CongestionController> create_congestion_controller(
    FileCongestionControl algorithm, Duration rtt, TimePoint now);

}  // namespace roamlink
