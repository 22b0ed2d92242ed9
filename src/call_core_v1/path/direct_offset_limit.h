#pragma once

#include <cstdint>
#include <optional>
#include <vector>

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
  /// Selects the two links to which later calls refer. A queue on other links says nothing of them.
  void select_links(std::uint8_t links_key);
  void set_excess(const LinkExcess& local, const LinkExcess& peer, TimePoint now);
  /// `is_mixed` is `PathBaseline::is_mixed`.
  void add_direct_trip(Duration lower_bound, Duration upper_bound, bool is_mixed, TimePoint now);
  /// `offset` is the lower bound plus the base delay, and `excess` the RTT less twice the pool
  /// delay.
  void add_relayed_trip(Duration offset, std::optional<Duration> excess, TimePoint now);
  /// Discards the round trips of all links, because a clock has stepped.
  void discard_trips();

  /// Returns the sum over both links.
  [[nodiscard]] const LinkExcess& get_excess() const { return pair_.excess; }
  /// Returns the forward delay of the excess of the links with `links_key`, or 0 if it is unknown.
  [[nodiscard]] Duration get_inbound_queue(std::uint8_t links_key) const;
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
    WindowedMinimum lower_bounds;
    WindowedMinimum upper_bounds;
    WindowedMinimum relayed_excess;
    std::optional<Duration> highest_upper_bound;
    std::optional<Bounds> idle_bounds;  ///< Of a direct round trip without the excess, at least.
  };

  /// The measurements of a local and a remote link, and the round trips that returned over them.
  struct LinkPair {
    std::uint8_t key = 0;
    bool is_symmetric = true;  ///< Each link has the same excess in both directions.
    LinkExcess excess;
    TimePoint report_time = kDistantPast;     ///< When `excess` first arrived.
    TimePoint asymmetry_time = kDistantPast;  ///< Until when `is_symmetric` was false.
    Trips trips;
  };

  /// Returns the excess of all the first relayed round trips that the links have not measured yet.
  [[nodiscard]] Duration get_unreported_excess(TimePoint now) const;

  LinkPair pair_;  ///< The selected one.
  std::vector<LinkPair> other_pairs_;
  TimePoint start_time_ = kNever;              ///< Of the first round trip over any links.
  Duration relayed_offset_ = Duration::min();  ///< The highest. No link's queue raises it.
};

}  // namespace roamlink
