#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "clock/offset_filter.h"

namespace roamlink {

/// Limits the offset by which frames expire, so that no packet seems faster than its route.
///
/// An estimate rests on the lower bounds of earlier round trips. A hidden step that is shorter than
/// the path's delay falsifies them without contradicting any, but it makes packets seem too fast.
/// The limits only lower the offset and discard nothing, so a wrong one makes no frame late.
class OffsetLimiter {
 public:
  /// Records that a packet over `route` gave the upper bound `bound`.
  void add_packet(std::uint64_t route, Duration bound, TimePoint now);
  /// Follows `add_packet` for a packet that was faster than all before it. Suspects a step if,
  /// under `expiry_offset`, it beat the base delay of every route.
  void check_fastest_packet(Duration expiry_offset);
  /// Likewise, if the packet has an `age` below `min_delay`, the least that the links of its route
  /// allow.
  void check_packet_age(Duration age, Duration min_delay);
  /// Follows `add_packet` for an answer, and measures the base delay of its route.
  void add_round_trip(const OffsetRange& bounds, const RouteBaseline& baseline);
  /// Weighs a round trip against a suspected step. Its request left at `send_time`, over a route
  /// with `base_delay`.
  void add_lower_bound(const OffsetRange& bounds, Duration base_delay, TimePoint send_time);
  /// Keeps the routes' base delays, which a step of either clock does not change.
  void discard_bounds();

  /// Returns `expiry_offset` or a lower offset, for the frames of the last packet. `follows_step`
  /// states that `expiry_offset` rests on the few round trips since a step.
  [[nodiscard]] Duration limit_offset(Duration expiry_offset, bool follows_step);
  /// Returns whether a step is suspected, and no round trip has followed.
  [[nodiscard]] bool awaits_round_trip() const { return suspicion_ && !suspicion_->max_offset; }

 private:
  static constexpr std::size_t kMaxRouteCount = 8;

  struct Route {
    std::uint64_t key = 0;
    bool has_round_trip = false;
    std::optional<Duration> base_delay;   ///< Unknown while all its round trips were mixed.
    std::optional<Duration> upper_bound;  ///< Of its fastest packet, as of `packet_time`.
    TimePoint packet_time;
  };

  /// Lasts until `max_offset` confirms the estimate.
  struct Suspicion {
    TimePoint start_time;
    /// The highest expiry offset that the round trips since `start_time` support by themselves.
    std::optional<Duration> max_offset;
  };

  [[nodiscard]] std::optional<Duration> find_lowest_base_delay() const;
  [[nodiscard]] Duration apply_route_limit(Duration expiry_offset, bool is_in_doubt) const;

  absl::InlinedVector<Route, 2> routes_;  ///< That of the last packet is first.
  std::optional<Suspicion> suspicion_;
};

}  // namespace roamlink
