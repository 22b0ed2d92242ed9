#pragma once

#include <optional>

#include "call_core/internal/link_table.h"
#include "call_core/internal/path_table.h"

namespace roamlink::call_core {

/// Combines the estimates of the local links, the peer's downlink and the direct paths into the
/// state, the delays and the timeouts of each path of one connection.
class PathMetrics {
 public:
  PathMetrics(const CoreContext& context, LinkTable& links, const PathTable& table)
      : context_(context), links_(links), table_(table) {}

  /// `status.base_delay` is the peer's delay from `relay`, and is ignored without one.
  void set_peer_status(const DownlinkStatus& status, std::optional<ServerId> relay, TimePoint now);

  /// Makes the other relays costlier for a moment, because `relay` has just answered.
  void prefer_relay(ServerId relay, TimePoint now);

  [[nodiscard]] PathSnapshot make_snapshot(const Path& path, TimePoint now) const;
  [[nodiscard]] PathStatus make_status(const Path& path, bool is_active, TimePoint now) const;
  /// Returns `path.state`, or `kSuspect` if only its link is known to fail.
  [[nodiscard]] PathState get_state(const Path& path, TimePoint now) const;
  /// Returns whether P1 allows media on `path`. A relay applies it to a relayed path.
  [[nodiscard]] bool may_send_media(const Path& path, TimePoint now) const;
  /// Returns whether `path` allows media now, and for long enough that an answer can arrive.
  [[nodiscard]] bool is_ready(const Path& path, TimePoint now) const;
  /// Returns the one-way delay to the relay of `path` without queues.
  [[nodiscard]] Duration get_relay_delay(const Path& path) const {
    return links_.get_base_rtt(path.link, path.get_relay()) / 2;
  }
  /// Returns how long a packet takes to the relay of `path`.
  [[nodiscard]] Duration get_uplink_delay(const Path& path) const;
  /// Returns the one-way delay to the peer without queues.
  [[nodiscard]] Duration get_base_delay(const Path& path) const;
  /// Returns the RTT that the pool delays of both ends suggest for the direct `path`, or zero.
  [[nodiscard]] Duration estimate_direct_rtt(const Path& path) const;
  /// Returns after how long a flow report, or feedback on a direct path, is overdue.
  [[nodiscard]] Duration get_request_timeout(const Path& path, TimePoint now) const;
  /// Returns how long the listener may take to answer the relay of `path`.
  [[nodiscard]] Duration get_listener_timeout(const Path& path) const;
  /// Returns whether `report` shows that the listener has not answered the start of the media, as
  /// when its binding at the relay of `path` is stale after a NAT rebind.
  [[nodiscard]] bool is_listener_overdue(const Path& path, const FlowReport& report) const;
  /// Returns after how long the response to a challenge is overdue.
  [[nodiscard]] Duration get_challenge_timeout(const Path& path) const;
  /// Returns the relayed path of `link` that is most likely to work, or null.
  [[nodiscard]] const Path* find_relayed_path(LinkId link, TimePoint now) const;
  [[nodiscard]] bool has_spare_capacity() const { return links_.has_spare_capacity(); }
  [[nodiscard]] bool has_device_calls() const { return links_.has_calls(); }
  [[nodiscard]] TimePoint get_link_request_time(LinkId link) const {
    return links_.find_link(link)->request_time;
  }
  [[nodiscard]] bool is_crew_moving() const { return links_.is_crew_moving(); }
  [[nodiscard]] bool is_link_up(LinkId link) const;
  [[nodiscard]] bool has_relay_failed(const Path& path, TimePoint now) const {
    return links_.has_relay_failed(path.get_relay(), now);
  }
  /// Returns whether `link` is congested in either direction.
  [[nodiscard]] bool is_link_congested(LinkId link) const;
  /// Returns whether the preferred link, its standby or the peer's downlink is contended.
  [[nodiscard]] bool is_contended(TimePoint now) const;
  /// Returns whether one of them has a queue now, or may be about to get one after a move.
  [[nodiscard]] bool is_crowded(TimePoint now) const;
  /// Returns whether none has, although `link` has carried enough voice to show it.
  [[nodiscard]] bool is_known_uncrowded(LinkId link, TimePoint now) const;

 private:
  [[nodiscard]] bool is_peer_contended(TimePoint now) const {
    return peer_status_.is_contended && now - peer_status_time_ < kContentionMemory;
  }
  [[nodiscard]] DownlinkStatus get_peer_status(TimePoint now) const;
  /// Returns the link to which `relay` most likely delivers, or null.
  [[nodiscard]] const LinkCandidates* find_listener_link(ServerId relay) const;
  [[nodiscard]] std::optional<SocketAddress> find_address(const Path& path) const;
  /// Returns the one-way delay from `relay` to the peer.
  [[nodiscard]] Duration get_listener_delay(ServerId relay) const;
  [[nodiscard]] bool is_relay_in_doubt(const Path& path, TimePoint now) const;
  [[nodiscard]] Duration get_penalty(const Path& path, TimePoint now) const;

  const CoreContext& context_;
  LinkTable& links_;
  const PathTable& table_;
  DownlinkStatus peer_status_;
  std::uint64_t reported_version_ = 0;  ///< Of the peer's candidates at a relay's last report.
  TimePoint peer_status_time_ = kDistantPast;
  TimePoint preference_end_time_ = kDistantPast;
  ServerId preferred_relay_{};
  ServerId reporting_relay_{};  ///< To which `peer_status_.base_delay` refers.
};

}  // namespace roamlink::call_core
