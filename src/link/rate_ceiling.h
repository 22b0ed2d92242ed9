#pragma once

#include <optional>

#include "base/time_util.h"

namespace roamlink {

/// Remembers a rate at which a pair of links began to drop everything, as behind a firewall's
/// protection against UDP floods, and keeps files well below it. Rates are IP bytes per second.
class RateCeiling {
 public:
  /// Records an acknowledged file packet that was sent at `send_time`, at `rate`.
  void record_delivery(TimePoint send_time, double rate);
  /// Records that the acknowledgements of packets sent at `rate` have stopped. Any link fails now
  /// and then, so the rate is blamed only for a second outage, or for the first if it `has_voice`.
  void record_silence(double rate, bool has_voice, TimePoint now);

  [[nodiscard]] std::optional<double> get_rate(TimePoint now) const;

 private:
  struct Limit {
    double rate = 0;
    TimePoint start_time = kDistantPast;  ///< Of the silence.
    Duration duration{};                  ///< 0 if the silence seemed unrelated to the rate.
  };

  Limit limit_;
  /// Returns if the silence of `limit_` turns out to be a stall.
  std::optional<Limit> previous_limit_;
  /// Since when packets have been delivered at a rate that a firewall may take for a flood.
  TimePoint fast_time_ = kNever;
};

}  // namespace roamlink
