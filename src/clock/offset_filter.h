#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "clock/offset_range.h"

namespace roamlink {

/// What jitter adds to the delay of one direction.
inline constexpr Duration kDelayJitter = 5ms;
/// The base delay of a cellular link.
inline constexpr Duration kUsualLinkDelay = 35ms;
/// Half of this RTT meets the default deadline, so a frame is audible even if it includes a queue.
inline constexpr Duration kUsualRtt = 180ms;
/// The error of an offset that was measured over a route whose directions differ by 30 ms.
inline constexpr Duration kAsymmetryMargin = 15ms;

/// What other measurements say about the route of a round trip.
struct RouteBaseline {
  std::uint64_t route = 0;  ///< Equal for round trips with the same base delay.
  /// The most that one direction takes without queues.
  Duration max_base_delay = Duration::max();
  /// The route may be longer than `max_base_delay`, which counts only while its RTT is constant.
  bool may_be_longer = false;
  /// The route may be shorter, so `max_base_delay` leaves room for a queue.
  bool may_be_shorter = true;
  /// By how much a queue or a detour may have made each direction slower than the other.
  Duration max_inbound_excess{};
  Duration max_outbound_excess{};
  /// The answer took another route than the request, so the directions may differ by any delay.
  bool is_mixed = false;
  /// The RTT without queues, if it is known from measurements that met none. Otherwise 0.
  Duration idle_rtt{};
  /// The most by which the request's relay is known to make its direction the longer one.
  Duration outbound_detour{};
};

/// Estimates the offset between two clocks from round trips over several routes.
///
/// Each round trip bounds the offset from both sides, and the bounds widen by drift. Taking a
/// route's base delay off each side gives its likely range, which a queue widens but does not move.
/// The route with the lowest RTT decides, and the others only narrow its range. A step is inferred
/// from disjoint ranges, never from a change of delay.
class OffsetFilter {
 public:
  struct Result {
    bool is_step = false;  ///< The earlier bounds were discarded.
    Duration base_delay{};
    /// `base_delay` is not half of the lowest RTT, because that included a queue or the route has
    /// become slower.
    bool is_corrected = false;
    bool is_idle = false;       ///< The round trip took about the lowest RTT of its route.
    bool is_recurring = false;  ///< An earlier one did too, and had the same offset.
  };

  enum class BoundResult : std::uint8_t {
    kConsistent,
    kFaster,  ///< The packet was faster than all before it, as over a new route.
    /// It was faster than the confirmed base delay of its route, so the bounds were moved as for a
    /// step. A standing queue may have drained instead.
    kShifted,
    kDisjoint,  ///< A clock has stepped. The filter is unchanged.
  };

  /// A base delay above `usual_delay`, or above the lowest `max_base_delay`, does not count until
  /// its RTT recurs or a faster route confirms it. Up to `max_doubt` of it must also last. A base
  /// delay rises only while the likely range is at most `max_slowdown_width` wide: within a wider
  /// one, a lasting queue that drains in one direction would move the offset.
  OffsetFilter(Duration usual_delay, Duration max_doubt,
               Duration max_slowdown_width = Duration::max())
      : usual_delay_(usual_delay), max_doubt_(max_doubt), max_slowdown_width_(max_slowdown_width) {}

  /// The width of `bounds` is the RTT, and its upper bound comes from a packet over
  /// `inbound_route`.
  Result add_round_trip(const OffsetRange& bounds, const RouteBaseline& baseline, TimePoint now,
                        std::uint64_t inbound_route = 0);
  /// Adds the bound of one packet. Precondition: there are bounds.
  [[nodiscard]] BoundResult add_upper_bound(Duration bound, std::uint64_t inbound_route,
                                            TimePoint now);
  /// Sets bounds that say nothing about a base delay. Precondition: there are none.
  void set_initial_bounds(const OffsetRange& bounds, TimePoint now);
  /// Keeps the routes' base delays, which a step of either clock does not change.
  void discard_bounds();
  void set_drift(DriftRange drift) { drift_ = drift; }

  /// Returns false if the proven range is narrow only through round trips with opposite queues.
  [[nodiscard]] bool has_supporting_route() const;
  /// Returns `std::nullopt` if there are no bounds.
  [[nodiscard]] std::optional<OffsetEstimate> get_estimate(TimePoint now) const;

 private:
  struct PlateauStart {
    Duration bound{};   ///< The lower bound of its first round trip.
    Duration offset{};  ///< The likely lower bound at that time.
  };

  struct Route {
    std::uint64_t key = 0;
    std::uint64_t inbound_route = 0;  ///< Of the last answer.
    bool is_mixed = false;
    bool is_verified = false;  ///< A faster route has shown that `min_rtt` includes no queue.
    bool has_room_for_queue = false;      ///< `max_base_delay` is far above its delay.
    std::uint8_t confirmation_count = 0;  ///< Of `idle_offset`.
    std::optional<OffsetRange> bounds;
    TimePoint sample_time;
    /// The two lowest RTTs, of different answers.
    Duration min_rtt = Duration::max();
    Duration second_rtt = Duration::max();
    TimePoint min_rtt_time;
    /// Half of `min_rtt`, or less if a faster route shows that one direction had a queue.
    Duration idle_delay{};
    Duration max_base_delay{};
    /// For how long round trips have taken about `min_rtt`.
    Duration idle_duration{};
    /// The part of `idle_duration` in which no inbound queue was reported.
    Duration unqueued_duration{};
    /// The last `max_inbound_excess`, and the base delay that it left of the first round trip after
    /// it.
    std::optional<Duration> inbound_excess;
    Duration unexplained_delay{};
    Duration sustained_delay{};
    /// The midpoint of the last round trip that took about `min_rtt`, widened by drift.
    OffsetRange idle_offset;
    bool has_idle_offset = false;
    Duration offset_jitter{};  ///< By how much consecutive values of `idle_offset` have differed.
    /// Since when both directions have exceeded the base delay, and their lowest delay since.
    TimePoint slowdown_time = kNever;
    Duration slowdown_delay{};
    /// While round trips meet a constant delay on the side of the lower bound, `held_lower` keeps
    /// the likely lower bound from before it.
    Duration last_lower{};
    std::optional<PlateauStart> plateau_start;
    Duration held_lower = kDistantPast.time_since_epoch();

    [[nodiscard]] Duration get_base_delay() const;
    [[nodiscard]] OffsetRange get_likely_range(Duration usual_delay, Duration max_doubt) const;
    /// Returns the distance from `idle_offset` to `midpoint`.
    [[nodiscard]] Duration get_shift(Duration midpoint) const;
    /// Returns whether `trip_bounds` has this route's idle RTT, but not its offset.
    [[nodiscard]] bool shows_step(const OffsetRange& trip_bounds) const;
    [[nodiscard]] bool is_confirmed() const;
    /// `likely` is the range of the faster routes.
    void compare_with_faster_routes(const OffsetRange& likely);
    void update_held_lower(const OffsetRange& trip_bounds, std::optional<Duration> likely_lower);
    void update_min_rtt(const OffsetRange& trip_bounds, bool has_inbound_queue, TimePoint now);
    /// Returns whether `min_rtt` far exceeds what `baseline` has measured, as between two sites.
    [[nodiscard]] bool is_distant(const RouteBaseline& baseline) const;
    void update_max_base_delay(const RouteBaseline& baseline);
    /// `likely` is the filter's range before the round trip.
    void update_sustained_delay(const OffsetRange& trip_bounds, const OffsetRange& likely,
                                Duration max_slowdown_width, TimePoint now);
  };

  /// Returns whether the deciding route has had the same RTT and offset twice.
  [[nodiscard]] bool is_confirmed() const;
  /// Returns the range that no packet contradicts unless a clock has stepped.
  [[nodiscard]] OffsetRange get_credible_range() const;
  [[nodiscard]] bool is_step(const Route& route, const OffsetRange& bounds,
                             Duration idle_rtt) const;
  /// If the two ends send over different paths, nearly all round trips are mixed. Counts the
  /// constant RTT of `mixed_route` for the symmetric route of its path, unless that is slower.
  void share_idle_duration(const Route& mixed_route, const RouteBaseline& baseline);
  void apply_drift(TimePoint now);
  Route& ensure_route(const RouteBaseline& baseline);
  /// Precondition: `estimate_` has a value.
  [[nodiscard]] OffsetRange compute_likely_range(std::span<const Route> routes) const;

  std::vector<Route> routes_;  ///< By precedence.
  std::optional<OffsetEstimate> estimate_;
  TimePoint update_time_{};  ///< The time for which all stored ranges hold.
  DriftRange drift_;
  Duration usual_delay_;
  Duration max_doubt_;
  Duration max_slowdown_width_;
};

}  // namespace roamlink
