#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "clock/device_clock.h"
#include "clock/offset_filter.h"
#include "clock/offset_limiter.h"

namespace roamlink {

/// A reading of the peer's clock, relative to an arbitrary origin.
struct PeerTime {
  Duration since_origin{};

  friend auto operator<=>(const PeerTime&, const PeerTime&) = default;
  friend PeerTime operator-(PeerTime time, Duration duration) {
    return {time.since_origin - duration};
  }
};

/// Converts the timestamps of one peer to the local clock, and bounds the error.
///
/// The offset is known from time references at both ends, from clocks that both devices have
/// measured, and from the connection's own packets, in that order of precedence. Whatever
/// contradicts those packets is ignored. Performs no I/O and reads no clock.
class PeerClock {
 public:
  /// `device` must outlive the clock. `handshake_time` is when this device first sent its handshake
  /// message. The peer sent all its packets after that, which gives the first lower bound.
  PeerClock(DeviceClock& device, TimePoint handshake_time)
      : device_(device), handshake_time_(handshake_time) {}

  /// Returns the timestamp of a packet that is sent at `now`.
  [[nodiscard]] static std::uint32_t make_timestamp(TimePoint now);

  /// Records the `timestamp` of a packet that arrived at `now`, and returns its full value.
  /// `route` is equal for packets that came over the same links and relay. `min_delay` is the least
  /// delay of that route by other measurements, or 0.
  PeerTime record_inbound(std::uint32_t timestamp, TimePoint now, std::uint64_t route = 0,
                          Duration min_delay = {});
  /// Follows `record_inbound` for the packet that carried `report`.
  void record_report(const ClockReport& report);
  /// Records that a packet sent at `send_time` arrived no later than `arrival_time`, and returns
  /// its estimated delay. Follows `record_inbound` for the packet that reported this. Returns
  /// `std::nullopt` if either clock may have stepped during the round trip.
  std::optional<Duration> record_outbound(TimePoint send_time, PeerTime arrival_time,
                                          const RouteBaseline& baseline = {});
  /// These discard all bounds, because a clock has gained or lost an unknown time. The next inbound
  /// packet must have a timestamp from after that.
  void handle_peer_discontinuity();
  void handle_local_discontinuity(TimePoint now);

  [[nodiscard]] TimePoint to_local_time(PeerTime time) const {
    return TimePoint(time.since_origin + offset_);
  }
  /// Returns what a receiver subtracts from a deadline: the most by which `to_local_time` can be
  /// too late, and the time to hand over a frame. Without queues, that is about 16 ms at most.
  [[nodiscard]] Duration get_deadline_margin() const;
  /// Returns the margin that a sender expects its peer to subtract. The peer enforces its own.
  [[nodiscard]] Duration get_peer_margin() const;
  /// Returns false from a discontinuity, or a packet that suggests a step, until the next round
  /// trip. The margin then exceeds every deadline.
  [[nodiscard]] bool is_bounded() const { return is_bounded_ && !limiter_.awaits_round_trip(); }
  /// Returns whether the receiver should start a round trip, after the last inbound packet carried
  /// a frame with `slack` until its expiry. `slack` is negative for a dropped frame.
  [[nodiscard]] bool needs_round_trip(Duration slack) const;
  /// Returns whether the margin exceeds the usual one, and the first round trips are still to come.
  [[nodiscard]] bool is_imprecise() const;
  /// Returns whether drift may have widened the margin by more than `slack` since the last round
  /// trip. The answer to a new one then arrives before the margin makes such frames late.
  [[nodiscard]] bool is_drift_critical(Duration slack) const;
  /// Returns whether a request that is sent at `now` should ask for the peer's report.
  [[nodiscard]] bool needs_report(TimePoint now) const;

 private:
  /// With a longer queue in every round trip, frames look late in spite of the error.
  static constexpr Duration kMaxDoubt = 60ms;

  /// Distrusts the offsets of both devices, which may not have noticed the step.
  void record_step();
  void discard_bounds();
  /// Compares the offsets of both devices.
  void update_common_offsets();
  /// These narrow the ranges of the connection's own packets.
  [[nodiscard]] OffsetRange apply_reference(const OffsetRange& proven);
  [[nodiscard]] OffsetEstimate apply_servers(const OffsetEstimate& measured);
  /// Returns whether a round trip with `bounds` met no long queue and agrees with `server_offset_`.
  [[nodiscard]] bool confirms_server_offset(const OffsetRange& bounds) const;
  /// A queue may begin after the links' last measurement. Returns `baseline` with the queue that
  /// the first relayed round trips show, which a direct path has room for.
  [[nodiscard]] RouteBaseline add_unmeasured_queue(Duration rtt, RouteBaseline baseline);
  /// Without a common clock, inbound packets give the offset if only the outbound direction has a
  /// queue. Records whether the links' measurements and the round trip with `bounds` show that.
  void record_queue_direction(const OffsetRange& bounds, const RouteBaseline& baseline);
  /// Records the offset of a round trip with `bounds` that took the lowest RTT of its route.
  void record_idle_trip(const OffsetRange& bounds, bool is_recurring);
  void update_offset();

  DeviceClock& device_;
  TimePoint handshake_time_;
  /// Of the local time minus the peer's, as are all offsets here.
  OffsetFilter filter_{2 * kUsualLinkDelay, kMaxDoubt, 2 * kAsymmetryMargin};
  OffsetLimiter limiter_;

  /// Of the last inbound packet.
  TimePoint arrival_time_ = kDistantPast;
  PeerTime send_time_;
  std::uint64_t inbound_route_ = 0;

  /// The peer's offsets, modulo the period of `ClockReading::timestamp`.
  std::vector<DeviceClock::Offset> peer_offsets_;
  TimePoint report_time_ = kDistantPast;
  PeerTime report_send_time_{Duration::min()};
  /// The differences between the offsets of both devices, as of `comparison_time_`.
  std::optional<OffsetEstimate> reference_offset_;
  std::optional<OffsetEstimate> server_offset_;
  TimePoint comparison_time_;
  std::uint32_t compared_sample_count_ = 0;

  Duration offset_{};
  Duration max_error_ = kAsymmetryMargin;  ///< By which `offset_` can be too high.
  TimePoint round_trip_time_ = kDistantPast;
  TimePoint discontinuity_time_ = kDistantPast;  ///< Of the local clock.
  /// The base delay of inbound packets, and until when they are known to meet no queue.
  Duration inbound_delay_{};
  TimePoint idle_inbound_end_time_ = kDistantPast;
  TimePoint explained_time_ = kNever;  ///< Since when round trips have suggested that.
  Duration unmeasured_queue_{};
  /// Of the fastest round trips, whose midpoint is too low by up to half of it.
  Duration outbound_detour_{};
  /// The offset of the current route, while it is below that of the earlier ones. A step at the
  /// change of routes explains that as well as an outbound queue does.
  std::optional<Duration> route_offset_;
  /// Earlier readings of the peer's clock may precede a step.
  PeerTime min_peer_time_{Duration::min()};
  std::uint8_t round_trip_count_ = 0;  ///< Since the last step. Saturates.
  bool is_bounded_ = true;
  /// A step or a conflict followed the peer's last report, so `reference_offset_` only lowers the
  /// offset by which frames expire.
  bool distrusts_reference_ = false;
  /// `server_offset_` has not agreed with a round trip since a step.
  bool distrusts_servers_ = false;
  /// `server_offset_` shows a step, so the next round trip replaces the bounds of earlier packets.
  bool needs_restart_ = false;
  /// The two directions of the last round trip may have crossed servers at different distances.
  bool may_be_asymmetric_ = false;
  /// The fastest round trip has not recurred, and the links reported an inbound queue with it.
  bool may_have_inbound_queue_ = false;
  bool has_discontinuity_ = false;  ///< No packet has arrived since a discontinuity.
  /// A packet was faster than all before it, which a step explains as well as a faster route.
  bool is_unverified_ = true;
};

}  // namespace roamlink
