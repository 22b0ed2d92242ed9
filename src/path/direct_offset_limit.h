#pragma once

#include <optional>

#include "base/time_util.h"
#include "path/windowed_minimum.h"
#include "wire/realtime_payload.h"

namespace roamlink {

/// Keeps an inbound queue on a direct path from raising the trusted clock offset.
///
/// The pool delay excludes the links' queues, but on a shorter path it has room for them. The links
/// measure those queues only every few seconds, so a measurement is combined only with the round
/// trips of its own time. Bounds and offsets are those of `ClockOffset`.
class DirectOffsetLimit {
 public:
  /// `excess` is the sum over both links.
  void set_excess(const LinkExcess& excess, TimePoint now);
  /// `is_mixed` is `PathBaseline::is_mixed`.
  void add_direct_trip(Duration lower_bound, Duration upper_bound, bool is_mixed, TimePoint now);
  /// `excess` is the RTT less twice the pool delay.
  void add_relayed_trip(Duration excess, TimePoint now);
  /// Discards all round trips, because a clock has stepped.
  void discard_trips() { trips_ = {}; }

  [[nodiscard]] const LinkExcess& get_excess() const { return excess_; }
  /// Returns the offset if the excess was measured during the least favourable recent round trips,
  /// or `std::nullopt` if no queue is known.
  [[nodiscard]] std::optional<Duration> get_proven_offset(TimePoint now) const;
  /// A queue may begin between the links' measurement and the first round trip. Until the next
  /// measurement is replaced, returns the offset if the slowest answer met the inbound queue.
  /// `lower_bound` is the highest of all round trips.
  [[nodiscard]] std::optional<Duration> get_max_initial_offset(Duration lower_bound,
                                                               TimePoint now) const;

 private:
  struct Bounds {
    Duration lower{};
    Duration upper{};
  };

  struct Trips {
    TimePoint start_time = kNever;
    WindowedMinimum lower_bounds;
    WindowedMinimum upper_bounds;
    WindowedMinimum relayed_excess;
    std::optional<Duration> highest_upper_bound;
    std::optional<Bounds> idle_bounds;  ///< Of a direct round trip without `excess_`, at least.
  };

  /// Returns the excess of all the first relayed round trips that the links have not measured yet.
  [[nodiscard]] Duration get_unreported_excess(TimePoint now) const;

  LinkExcess excess_;
  TimePoint report_time_ = kDistantPast;     ///< When `excess_` first arrived.
  TimePoint asymmetry_time_ = kDistantPast;  ///< Until when the directions of `excess_` differed.
  Trips trips_;
};

}  // namespace roamlink
