#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time_util.h"
#include "link/file_queue_threshold.h"
#include "link/link_estimator.h"

namespace roamlink {

/// A slow path sends packets of this size: a voice frame waits behind a whole packet, and each
/// packet gives a delay sample.
inline constexpr std::size_t kSmallPacketSize = 400;

/// Separates the delays of one path's file packets into a standing queue, stalls, the transmission
/// time and the route. Delays of type double are seconds.
class FileQueueMeter {
 public:
  /// A shorter stall may be the jitter of two links.
  static constexpr double kMinRadioStallDelay = 0.009;
  /// A shorter transmission time may be jitter too.
  static constexpr double kMinTransmissionDelay = 0.007;

  struct Sample {
    TimePoint send_time;
    Duration transit_time{};  ///< May include a clock offset.
    Duration rtt{};           ///< Without the delay of the acknowledgement.
    double packet_interval = 0;
  };

  /// `rtt` applies until the first sample. A least RTT above `idle_rtt` is a queue.
  FileQueueMeter(Duration rtt, Duration idle_rtt)
      : idle_rtt_(to_seconds(idle_rtt)), min_rtt_(to_seconds(rtt)) {}

  /// After a stall, a queue stands only once it has lasted for a round trip plus `stall_count`
  /// times the stall delay. With a `stall_count` of 0, a few samples always suffice.
  void add_sample(const Sample& sample, double stall_count, TimePoint now);
  /// Records the RTTs of an empty probe and of the packet right behind it.
  /// `size_ratio` is `kSmallPacketSize` over the packet's size.
  void add_packet_pair(Duration probe_rtt, Duration rtt, double size_ratio);
  /// Takes the standing queue for a longer route, until a packet is faster.
  void adopt_longer_route() { route_delay_ = delays_.front().delay; }

  [[nodiscard]] bool has_sample() const { return delays_.back().index > 0; }
  /// Returns whether a delay may be the transmission time, which `add_packet_pair` would show.
  [[nodiscard]] bool needs_packet_pair() const;
  /// Returns the queue that the newest packet met.
  [[nodiscard]] double get_latest_delay() const { return delays_.back().delay - route_delay_; }
  /// Returns the least queue of the last samples; see `add_sample`.
  [[nodiscard]] double get_standing_delay() const { return delays_.front().delay - route_delay_; }
  /// Returns the mean queue of the last few samples.
  [[nodiscard]] double get_mean_delay() const { return mean_delay_; }
  /// Returns the delay that jitter explains.
  [[nodiscard]] double get_threshold() const;
  /// Returns how long the path has recently held packets back.
  [[nodiscard]] double get_stall_delay() const { return stall_delay_; }
  /// Returns the delay beyond the threshold that packets meet although every sender yields: that of
  /// stalls, of single packets, or of all packets for seconds.
  [[nodiscard]] double get_noise_delay() const;
  /// Returns when a stall that no full link explains last ended without leaving a queue.
  [[nodiscard]] TimePoint get_stall_time() const { return stall_time_; }
  /// Returns how long a packet of `kSmallPacketSize` occupies the slowest link, or 0 if unknown.
  [[nodiscard]] double get_transmission_delay() const { return transmission_delay_ * size_ratio_; }
  /// Returns the RTT without queues.
  [[nodiscard]] double get_base_rtt() const { return min_rtt_ + route_delay_; }
  /// Returns the mean delay of acknowledgements in queues and stalls.
  [[nodiscard]] double get_return_delay() const { return return_delay_; }

 private:
  struct Entry {
    std::uint64_t index = 0;
    double delay = 0;
    TimePoint next_time = kNever;  ///< When the next sample arrived.
  };

  /// Returns the queue that `sample` met, plus `route_delay_`.
  [[nodiscard]] double measure_delay(const Sample& sample, TimePoint now);
  void update_stall(double delay, TimePoint send_time, TimePoint now);

  double idle_rtt_;
  double min_rtt_;
  TransitBaseline transit_baseline_;
  TransitBaseline rtt_baseline_;
  FileQueueThreshold threshold_;
  /// The candidates for the standing delay, by ascending index and delay.
  std::deque<Entry> delays_{Entry{}};
  TimePoint send_time_ = kDistantPast;  ///< Of the newest sample.
  double route_delay_ = 0;
  double mean_delay_ = 0.001;
  double usual_delay_ = 0;  ///< The mean queue of the last seconds.
  double return_delay_ = 0;
  /// The share of recent packets that were close enough to wait for each other's jitter.
  double dense_ratio_ = 0;
  double step_ = 0;         ///< The last change of the delay.
  double spike_delay_ = 0;  ///< Of stalls that have ended, and of single sparse packets.
  double stall_delay_ = 0;
  bool is_stalled_ = false;
  TimePoint stall_time_ = kDistantPast;
  /// From the last packet pairs, for the size of the last one.
  double transmission_delay_ = 0;
  double size_ratio_ = 1;
  std::array<double, 2> pair_delays_{};  ///< Newest first.
  unsigned pair_count_ = 0;
  double probe_rtt_ = 0;  ///< The least.
};

}  // namespace roamlink
