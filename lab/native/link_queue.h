#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <utility>

#include "lab/native/system.h"
#include "sim/trace/link_trace.h"

namespace roamlink::lab {

/// Conditions of one direction of a link.
struct LinkConditions {
  double delay_ms = 0;
  double jitter_ms = 0;      ///< Upper bound of a uniform extra delay. It never reorders packets.
  double loss_ratio = 0;     ///< In [0, 1).
  double loss_burst_ms = 0;  ///< Upper bound of a loss period; 0 for independent loss.
  double rate_mbit_s = 0;    ///< 0 for no limit.
  double queue_ms = 0;       ///< Drop-tail limit of the wait behind the rate limit.
  std::size_t mtu = 0;       ///< Larger IP packets are dropped without ICMP.
  bool is_failed = false;
  bool is_udp_blocked = false;
  std::string delivery_trace;  ///< A path, or empty. It replaces `rate_mbit_s`.
  std::string delay_trace;     ///< A path, or empty. It adds to `delay_ms`.
  double trace_start_time = 0;
};

/// When the first and the last of some packets entered a link, in seconds of the true clock.
struct LossPeriod {
  double start_time = 0;
  double end_time = 0;
};

/// Decides the fate of the packets of one direction of a link.
class LinkQueue {
 public:
  explicit LinkQueue(std::uint64_t seed) : random_(seed) {}

  /// Reads the traces that have changed. Throws `std::invalid_argument` if one is invalid.
  void set_conditions(const LinkConditions& conditions);
  [[nodiscard]] bool is_failed() const { return conditions_.is_failed; }
  /// Returns when a packet that enters at `now` leaves, or `std::nullopt` if it is dropped.
  [[nodiscard]] std::optional<TimePoint> schedule_packet(std::size_t size, bool is_udp,
                                                         TimePoint now);
  /// Covers the packets that `loss_ratio` has dropped since the previous call.
  [[nodiscard]] std::optional<LossPeriod> take_loss_period() { return std::exchange(losses_, {}); }

 private:
  /// Returns when the packet has been sent, or `std::nullopt` if the queue is full.
  std::optional<TimePoint> transmit_packet(std::size_t size, TimePoint now);
  [[nodiscard]] Duration get_trace_time(TimePoint time) const;
  bool draw_loss(TimePoint now);
  double draw_uniform(double upper_bound);

  LinkConditions conditions_;
  std::mt19937_64 random_;
  std::optional<sim::DeliveryTrace> delivery_trace_;
  std::optional<sim::DelayTrace> delay_trace_;
  sim::TraceQueue trace_queue_;
  TimePoint transmission_end_;
  TimePoint last_departure_;
  TimePoint loss_start_;
  std::optional<TimePoint> loss_end_;  // Of the current or next loss period.
  std::optional<LossPeriod> losses_;
};

}  // namespace roamlink::lab
