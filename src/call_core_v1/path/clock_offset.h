#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "base/time_util.h"
#include "path/delay_plateau.h"
#include "path/direct_offset_limit.h"
#include "path/outbound_delay_tracker.h"
#include "wire/realtime_payload.h"

namespace roamlink {

/// A reading of the peer's clock, relative to an arbitrary origin.
struct PeerTime {
  Duration since_origin{};

  friend auto operator<=>(const PeerTime&, const PeerTime&) = default;
  friend PeerTime operator-(PeerTime time, Duration duration) {
    return {time.since_origin - duration};
  }
};

/// What was known of a path's delay without queues before the round trip that is being recorded.
struct PathBaseline {
  std::optional<Duration> pool_delay;  ///< One way, from what both links measured to the pool.
  std::optional<Duration> lowest_rtt;
  /// The answer used other links or a more distant relay, so it says nothing of symmetry.
  bool is_mixed = false;
  /// The ends measured different relays, so `pool_delay` lacks the distance between those.
  bool may_exceed_pool_delay = false;
  /// The path has no relay, so it may be much shorter than `pool_delay`.
  bool is_direct = false;
  /// If only the peer has measured the relay of the path: the pool delay through the relay of the
  /// answer, and the most by which it can exceed that of the path.
  Duration return_pool_delay{};
  Duration max_return_detour{};
  /// The path is relayed and the answer was not, so it may have taken much less than half the RTT.
  bool has_shorter_return = false;
};

/// Estimates and bounds the offset from the peer's clock to the local one.
///
/// No packet arrives before it is sent, so each inbound packet bounds the offset from above and
/// each outbound one from below. The bounds widen with time to allow for drift, and the estimate is
/// their middle. A queue in the inbound direction raises that middle, which makes frames look
/// younger than they are. Deadlines therefore use a trusted offset: an outbound packet's bound plus
/// only the part of its delay that is known to be base delay. See journal/clock-offset.md.
class ClockOffset {
 public:
  /// `handshake_time` is when this device first sent its handshake message. The peer sent all its
  /// packets after that, which gives the first lower bound.
  explicit ClockOffset(TimePoint handshake_time) : handshake_time_(handshake_time) {}

  /// Returns the timestamp of a packet that is sent at `now`.
  [[nodiscard]] static std::uint32_t make_timestamp(TimePoint now);

  /// Records the `timestamp` of a packet that arrived at `now`, and returns its full value.
  /// Packets with equal `route_key` came over the same links and relay. Its low byte identifies the
  /// two links.
  PeerTime record_inbound(std::uint32_t timestamp, TimePoint now, std::uint64_t route_key = 0);
  /// Records that a packet sent at `send_time` arrived no later than `arrival_time`, and returns
  /// its estimated delay. Follows `record_inbound` for the packet that reported this. Returns
  /// `std::nullopt` if the peer's clock may have stepped between the arrival and the report.
  std::optional<Duration> record_outbound(TimePoint send_time, PeerTime arrival_time,
                                          const PathBaseline& baseline = {});

  /// Records what the two links of the last inbound packet have measured to their relays. It
  /// applies to later round trips while the inbound delay stays the same.
  void set_link_excess(const std::optional<LinkExcess>& local,
                       const std::optional<LinkExcess>& peer);
  /// These discard all bounds, because a clock has gained or lost an unknown time. The next inbound
  /// packet must have a timestamp from after that.
  void handle_peer_discontinuity();
  void handle_local_discontinuity(TimePoint now);

  [[nodiscard]] TimePoint to_local_time(PeerTime time) const {
    return TimePoint(time.since_origin + get_estimate());
  }
  /// Returns what a receiver subtracts from a deadline: the most by which `to_local_time` can be
  /// too late, and the time to hand over a frame. Without queues, that is at most 16 ms.
  [[nodiscard]] Duration get_deadline_margin() const;
  /// Returns false from a discontinuity, or a packet that proves a forward step of the peer's
  /// clock, until the next round trip. The margin then exceeds every deadline.
  [[nodiscard]] bool is_bounded() const { return is_bounded_; }
  /// Returns the margin that a sender expects its peer to subtract. An inbound queue says nothing
  /// about that, and the peer enforces its own margin.
  [[nodiscard]] Duration get_peer_margin() const;
  /// Returns whether the receiver should challenge the active path, after the last inbound packet
  /// carried a frame with `slack` until its expiry. `slack` is negative for a dropped frame.
  [[nodiscard]] bool needs_round_trip(Duration slack) const;

 private:
  /// An outbound packet and the packet that reported its arrival.
  struct RoundTrip {
    Duration lower_bound{};
    Duration upper_bound{};
    Duration base_delay{};  ///< One way: the least that any measurement of the path gives.
    Duration doubt{};       ///< The part of `base_delay` that may be a queue nevertheless.
    bool may_exceed_base_delay = false;  ///< See `PathBaseline::may_exceed_pool_delay`.
    std::optional<Duration> pool_delay;  ///< Absent if the round trip is mixed.
    Duration return_detour{};            ///< What a more distant relay has added to the answer.
    std::uint8_t links_key = 0;          ///< Of the answer.

    [[nodiscard]] Duration get_rtt() const { return upper_bound - lower_bound; }
    [[nodiscard]] bool has_queue() const;
  };

  /// A fall of `floor_` by a packet that took another route than its predecessor.
  struct RouteChange {
    TimePoint time;
    std::uint64_t previous_route_key = 0;
    Duration previous_bound{};
    /// The earlier values of `tie_step_state`.
    std::tuple<Duration, Duration, Duration, Duration, Duration, RoundTrip, DelayPlateau, TimePoint,
               PeerTime, bool, bool>
        state;
  };

  /// Returns references to everything that a suspected step changes.
  [[nodiscard]] auto tie_step_state() {
    return std::tie(lower_bound_, upper_bound_, trusted_offset_, floor_, floor_duration_,
                    last_trip_, inbound_plateau_, symmetric_trip_time_, step_time_, suspects_step_,
                    is_shifted_);
  }
  /// Takes back a suspected step if the route in use before it still has its delay, since a step
  /// would have changed every route. `bound` and `route_key` are those of a new packet.
  void compare_routes(Duration bound, std::uint64_t route_key);
  /// Identifies the two links of the last packet.
  [[nodiscard]] std::uint8_t get_links_key() const { return static_cast<std::uint8_t>(route_key_); }
  [[nodiscard]] Duration get_estimate() const {
    return lower_bound_ + (upper_bound_ - lower_bound_) / 2;
  }
  /// Returns the base delay up to which a path is not suspected of a queue.
  [[nodiscard]] Duration get_usual_delay() const;
  /// Returns the doubt of `last_trip_` that inbound packets have not dispelled.
  [[nodiscard]] Duration get_remaining_doubt() const;
  /// Returns the part of `link_excess_` that the outbound packet of `last_trip_` is known to have
  /// met.
  [[nodiscard]] Duration get_outbound_excess() const;
  /// Gives `trip` to `direct_limit_`, and applies its limits to `trip` and to the trusted offset.
  void apply_direct_limit(RoundTrip& trip, const PathBaseline& baseline);
  /// Returns whether `last_trip_` and `link_excess_` belong to the same links and to the current
  /// inbound plateau.
  [[nodiscard]] bool has_plateau_excess() const;
  /// Returns the highest offset that `last_trip_` and the plateau of its answer support.
  [[nodiscard]] Duration get_supported_offset() const;
  /// Replaces the bounds by `upper_bound` and a lower bound that is `width` below it.
  void reset_bounds(Duration upper_bound, Duration width);
  void apply_drift(Duration drift);
  /// Applies `inbound_bound_`, which is that of a packet sent at `send_time`.
  void lower_upper_bound(PeerTime send_time);
  /// Returns whether other links than those of `trip` still have their verified delay, which a step
  /// would have changed.
  [[nodiscard]] bool is_step_refuted(const RoundTrip& trip) const;
  /// Returns whether `trip` cannot be explained without a step of either clock.
  [[nodiscard]] bool proves_step(const RoundTrip& trip, const PathBaseline& baseline) const;
  /// Lowers the shifted bounds to what the answer of `trip` allows, unless `trip` confirms them.
  void verify_shift(const RoundTrip& trip, const PathBaseline& baseline);
  /// Returns whether the last packet was as fast as any, apart from jitter.
  [[nodiscard]] bool is_at_floor() const;
  [[nodiscard]] bool is_on_stable_plateau(const RoundTrip& trip) const;
  /// Raises the estimate to that of `trip`, if it met no queue and no packet has lately confirmed
  /// `upper_bound_`. That bound then came from a faster path, or precedes a local clock step.
  void raise_upper_bound(const RoundTrip& trip, const PathBaseline& baseline);
  /// Decides how much of the base delay of `trip` is in doubt, and makes it the `last_trip_`.
  void record_last_trip(RoundTrip trip, const PathBaseline& baseline);
  /// Removes a one-way queue from the bounds if the links' measurements add up to the round trip.
  void remove_link_excess();
  /// Undoes the removal of an inbound queue if `trip` met none, and no packet has reached the
  /// lowered bound. The links' measurements had then matched the width of the bounds by chance.
  void restore_upper_bound(const RoundTrip& trip, const PathBaseline& baseline);
  void update_trusted_offset();

  TimePoint handshake_time_;
  TimePoint discontinuity_time_ = kDistantPast;  ///< Of the local clock.
  std::optional<TimePoint> update_time_;
  TimePoint round_trip_time_ = kDistantPast;
  /// Of the last round trip since a suspected step that was not mixed and met no queue.
  TimePoint symmetric_trip_time_ = kDistantPast;
  TimePoint floor_time_;  ///< When a packet last confirmed `floor_`.
  Duration lower_bound_{};
  Duration upper_bound_{};
  /// The lowest bound of any packet, while `upper_bound_` excludes a queue that the links measured.
  std::optional<Duration> measured_upper_bound_;
  Duration queue_pool_delay_{};  ///< The path's pool delay when that queue was subtracted.
  Duration inbound_bound_{};     ///< Of the last packet.
  /// Exceeds the true offset by at most half of the asymmetry. Never above the estimate.
  Duration trusted_offset_{};
  /// The estimate before a discontinuity, until a round trip refutes or replaces it.
  std::optional<Duration> previous_offset_;
  Duration floor_{};  ///< `upper_bound_` without its small falls, as far as they exceed drift.
  Duration floor_duration_{};  ///< For how long packets have confirmed `floor_`.
  Duration lowest_pool_delay_ = Duration::max();
  Duration max_verified_delay_{};  ///< The longest base delay that agreed with the estimate.
  RoundTrip last_trip_;
  LinkExcess link_excess_;  ///< The sum over both links of a packet on the plateau.
  TimePoint link_excess_time_ = kDistantPast;  ///< When that packet arrived.
  DelayPlateau inbound_plateau_;               ///< Of the bounds of all inbound packets.
  DirectOffsetLimit direct_limit_;
  OutboundDelayTracker outbound_delay_;
  std::uint64_t route_key_ = 0;  ///< Of the last packet.
  /// The links of the last packet at the floor, and of `link_excess_`.
  std::uint8_t floor_links_key_ = 0;
  std::uint8_t plateau_links_key_ = 0;
  std::uint8_t queue_links_key_ = 0;  ///< The links whose queue `upper_bound_` excludes.
  /// The links and the upper bound of the last round trip without a queue that confirmed
  /// `lower_bound_`, and when a packet over those links last repeated that bound.
  std::optional<std::uint8_t> verified_links_key_;
  Duration verified_bound_{};
  TimePoint verified_time_ = kDistantPast;
  std::optional<RouteChange> route_change_;
  /// Earlier readings of the peer's clock may precede a step.
  PeerTime step_time_{Duration::min()};
  bool suspects_step_ = false;  ///< `floor_` has fallen, and no round trip has shown why.
  /// `lower_bound_` fell with `floor_`, and no outbound packet has confirmed it since.
  bool is_shifted_ = false;
  bool is_bounded_ = true;
  /// One round trip that took the pool delay, or at most that on a direct path, has confirmed both
  /// bounds, or a measured inbound queue was subtracted from them. Neither has jumped since.
  bool has_symmetric_bounds_ = false;
  bool has_discontinuity_ = false;  ///< No packet has arrived since a discontinuity.
  bool is_estimate_low_ = false;    ///< `outbound_delay_` supports more than the estimate.
  bool needs_restart_ = true;       ///< The next round trip replaces all that is known.
  bool has_plateau_trip_ = false;   ///< An answer came while `inbound_plateau_` was stable.
};

}  // namespace roamlink
