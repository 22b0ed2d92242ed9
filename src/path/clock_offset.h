#pragma once

#include <cstdint>
#include <optional>

#include "base/time_util.h"

namespace roamlink {

/// A reading of the peer's clock, relative to an arbitrary origin.
struct PeerTime {
  Duration since_origin{};

  friend auto operator<=>(const PeerTime&, const PeerTime&) = default;
  friend PeerTime operator-(PeerTime time, Duration duration) {
    return {time.since_origin - duration};
  }
};

/// What is known of a path's delay without queues.
struct PathBaseline {
  std::optional<Duration> pool_delay;  ///< One way, from what both links measured to the pool.
  std::optional<Duration> lowest_rtt;
  bool is_mixed =
      false;  ///< The answer came back over other links, so it says nothing of symmetry.
};

/// Estimates the offset from the peer's clock to the local one.
///
/// No packet arrives before it is sent, so each inbound packet bounds the offset from above and
/// each outbound one from below. The estimate is the middle of the tightest bounds, which widen
/// with time to allow for drift. A clock step invalidates one bound, and shows as bounds that are
/// closer together than the RTT of any path in use.
class ClockOffset {
 public:
  /// `handshake_time` is when this device first sent its handshake message. The peer sent all its
  /// packets after that, which gives the first lower bound.
  explicit ClockOffset(TimePoint handshake_time)
      : handshake_time_(handshake_time),
        explained_time_(handshake_time),
        stable_time_(handshake_time) {}

  /// Returns the timestamp of a packet that is sent at `now`.
  [[nodiscard]] static std::uint32_t make_timestamp(TimePoint now);

  /// Records the `timestamp` of a packet that arrived at `now`, and returns its full value.
  PeerTime record_inbound(std::uint32_t timestamp, TimePoint now);
  /// Records that a packet sent at `send_time` arrived no later than `arrival_time`, and returns
  /// its estimated delay. Follows `record_inbound` for the packet that reported this. Returns
  /// `std::nullopt` if the peer's clock may have stepped between the arrival and the report.
  std::optional<Duration> record_outbound(TimePoint send_time, PeerTime arrival_time,
                                          const PathBaseline& baseline = {});

  [[nodiscard]] TimePoint to_local_time(PeerTime time) const {
    return TimePoint(time.since_origin + get_offset());
  }
  /// Returns whether the estimate assumes a step of the peer's clock, which makes frames appear
  /// older than they are if there was none. The next `record_outbound` decides.
  [[nodiscard]] bool suspects_step() const { return offset_before_step_.has_value(); }
  /// Returns what a receiver subtracts from a deadline: the estimate's largest possible error, up
  /// to 15 ms unless queues have distorted all samples, and the time to hand over a frame.
  [[nodiscard]] Duration get_deadline_margin() const;
  /// Returns whether the margin exceeds its usual limit.
  [[nodiscard]] bool is_distorted_by_queue() const;
  /// Returns whether a round trip on the path of `baseline` is likely to tighten the bounds a lot.
  [[nodiscard]] bool is_improvable(const PathBaseline& baseline) const;

 private:
  struct RoundTrip;

  [[nodiscard]] Duration get_offset() const {
    return lower_bound_ + (upper_bound_ - lower_bound_) / 2;
  }
  /// Returns the least distance of the bounds that the path of the last round trip explains.
  [[nodiscard]] Duration get_min_width() const;
  /// Applies `inbound_bound_`, which is that of a packet sent at `send_time`.
  void tighten_upper_bound(PeerTime send_time);
  /// Updates `is_settled_` with `inbound_bound_`, before that is applied.
  void track_stability(TimePoint now);
  /// Returns how far the estimate exceeds that of the last round trip, were its path symmetric.
  [[nodiscard]] Duration get_excess_offset() const;
  /// Returns whether the answer of `trip` was delayed, so that it says nothing of symmetry.
  [[nodiscard]] bool has_inbound_queue(const RoundTrip& trip) const;
  void apply_round_trip(const RoundTrip& trip);
  /// Returns whether `trip`, which has not been applied yet, confirms a step of the local clock.
  [[nodiscard]] bool detect_local_step(const RoundTrip& trip);
  /// Returns whether the path that set the bounds seems to be gone, so that a step may be hidden.
  [[nodiscard]] bool are_bounds_outdated(const RoundTrip& trip) const;
  /// Widens the bounds to the RTT of `trip` without queues.
  void replace_bounds(const RoundTrip& trip);

  TimePoint handshake_time_;
  TimePoint explained_time_;  ///< When a round trip last explained the distance of the bounds.
  TimePoint stable_time_;     ///< Since when inbound packets have had the same delay.
  TimePoint fast_packet_time_ = kDistantPast;  ///< When a packet last confirmed `upper_bound_`.
  std::optional<TimePoint> update_time_;
  std::optional<Duration> base_delay_;  ///< Of the sample that set `lower_bound_`.
  Duration lower_bound_{};
  Duration upper_bound_{};
  Duration inbound_bound_{};  ///< Of the last packet.
  Duration path_rtt_{};       ///< Of the last round trip, without queues.
  /// How far the estimate exceeded that of the last round trip with a known base delay.
  Duration excess_offset_{};
  /// Earlier readings of the peer's clock may precede a step.
  PeerTime shift_time_{Duration::min()};
  TimePoint jump_time_ = kNever;  ///< When an outbound sample suggested a step of the local clock.
  /// The estimate after the last round trip that was not mixed, plus the drift since.
  std::optional<Duration> max_mixed_offset_;
  std::optional<Duration> offset_before_step_;  ///< While a step is suspected.
  bool is_settled_ = false;                     ///< The base delay is known not to include a queue.
  std::uint16_t stable_packet_count_ = 0;
};

}  // namespace roamlink
