#pragma once

#include <array>
#include <memory>
#include <vector>

#include "call_core/internal/file_path_counter.h"
#include "call_core/internal/first_hop_leases.h"
#include "call_core/internal/group_sender.h"
#include "call_core/internal/hop_table.h"
#include "call_core/internal/link_egress.h"
#include "call_core/internal/relay_failures.h"
#include "call_core/local_links.h"

namespace roamlink::call_core {

/// After late frames, speed counts more than cost for this long. Once the faster path or a copy is
/// in use, nothing shows whether the cheaper one is still too slow.
inline constexpr Duration kLateFrameMemory = 5min;

/// The time that the far end of a link may take to answer.
inline constexpr Duration kAnswerMargin = 4ms;

/// A link of this device, with the state that all connections share.
struct MonitoredLink : LocalLink {
  MonitoredLink(LinkId id, const LinkConfig& link_config, DatagramSink& sink)
      : LocalLink{link_config, {.id = id, .kind = link_config.kind}}, egress(id, sink, monitor) {}

  LinkMonitor monitor{*this};
  LinkEgress egress;
  FilePathCounter file_paths;
  TimePoint request_time = kDistantPast;  ///< Of the last request for a flow report.
  TimePoint return_time =
      kDistantPast;  ///< It was heard after being down, if only from a neighbor.
  TimePoint relay_receive_time = kDistantPast;  ///< Of any datagram from the address of a relay.
};

/// The links of the device. It ranks them, and sends their reports and proofs. A change of a
/// snapshot wakes no channel; each reads it when it next sends.
class LinkTable {
 public:
  /// Only stores its arguments, which must outlive it.
  LinkTable(const CoreContext& context, DatagramSink& sink) : context_(context), sink_(sink) {}

  // For channels.

  /// Returns the snapshots of the last `advance` or change of the links, from the best to the
  /// worst: the preferred link, the standby, and the others.
  [[nodiscard]] std::span<const LinkSnapshot> get_snapshots() const { return snapshots_; }
  /// Returns null if the link does not exist.
  [[nodiscard]] const LinkSnapshot* find_snapshot(LinkId link) const;
  [[nodiscard]] DownlinkStatus get_downlink_status() const;
  /// Returns whether any connection of the device had a call at the last `advance`.
  [[nodiscard]] bool has_calls() const { return has_calls_; }
  /// Returns whether the device has calls and so many peers that it is probably in a crew. A crew's
  /// phones usually share a cell, and learning that from queues interrupts their calls.
  [[nodiscard]] bool is_in_crew() const {
    return has_calls_ && connection_count_ >= kMinCrewPeerCount;
  }
  /// Returns whether the device has calls and a link to the pool, but neither a crew nor a queue
  /// that checks could harm.
  [[nodiscard]] bool has_spare_capacity() const {
    return has_calls_ && !is_in_crew() && !snapshots_.empty() &&
           find_link(snapshots_.front().id)->monitor.has_reached_pool() &&
           !snapshots_.front().uplink.is_congested && !snapshots_.front().downlink.is_congested;
  }
  /// Returns whether the crew's other phones may still be moving to the preferred link.
  [[nodiscard]] bool is_crew_moving() const {
    return is_in_crew() && !snapshots_.empty() && snapshots_.front().uplink.is_settling;
  }
  /// Precondition of these three: the link exists.
  [[nodiscard]] LinkMonitor& get_monitor(LinkId link) { return find_link(link)->monitor; }
  [[nodiscard]] LinkEgress& get_egress(LinkId link) { return find_link(link)->egress; }
  [[nodiscard]] FilePathCounter& get_file_paths(LinkId link) { return find_link(link)->file_paths; }
  /// Returns how much longer than the base RTT an answer on `link` may take.
  [[nodiscard]] Duration get_answer_delay(LinkId link) const;
  /// Returns the least RTT from `link` to `relay`, or to the home in its zone if no flow has
  /// measured it. Precondition: the link exists.
  [[nodiscard]] Duration get_base_rtt(LinkId link, ServerId relay) const;
  /// Returns whether a relay in the zone of `relay` has failed, or is a silent home of `link`.
  [[nodiscard]] bool is_zone_in_doubt(LinkId link, ServerId relay, TimePoint now) const;
  /// Returns how long after its request a flow report is overdue. Precondition: the link exists.
  [[nodiscard]] Duration get_report_timeout(LinkId link, ServerId relay) const {
    return get_base_rtt(link, relay) + get_answer_delay(link);
  }
  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_; }
  [[nodiscard]] GroupSender& get_group_sender() { return groups_; }
  [[nodiscard]] FirstHopLeases& get_leases() { return leases_; }
  /// Requests a flow report from `relay` on behalf of no connection. Precondition: the link exists.
  void send_probe(LinkId link, ServerId relay, RelayFlow& flow, TimePoint now);
  /// Has each link's bindings checked, because a peer that should be heard is not. Rate-limited.
  void verify_mappings(TimePoint now);
  /// Returns whether each link is down, or has returned after `time`.
  [[nodiscard]] bool has_outage_since(TimePoint time) const;
  /// Asks every home on the links that are down, because a hold is about to expire. Rate-limited.
  void search_homes(TimePoint now);
  /// Lets a metered standby take copies, because relayed frames are late without them.
  void record_late_frames(TimePoint now) { late_time_ = now; }
  /// Withdraws `source` from the egress of every link.
  void remove_source(PacketSource& source);

  /// Reports count only if they come on `link`, from `relay` or from a home of this device.
  /// Returns nothing if all ids are in use.
  [[nodiscard]] std::optional<HopId> open_hop(LinkId link, ServerId relay, FlowObserver& observer) {
    return hops_.open_hop(link, relay, observer);
  }
  void close_hop(HopId hop) { hops_.close_hop(hop); }

  /// Shared by all channels: a relay that one found dead is tried last by all, for 5 s or until it
  /// sends a flow report.
  void record_relay_failure(ServerId relay, TimePoint now) { failures_.record_failure(relay, now); }
  [[nodiscard]] bool has_relay_failed(ServerId relay, TimePoint now) const {
    return failures_.has_failed(relay, now);
  }

  // For LocalLinks, whose contracts these have.

  void add_link(LinkId id, const LinkConfig& config, bool has_sessions, TimePoint now);
  void update_link(LinkId id, const LinkConfig& config, TimePoint now);
  void remove_link(LinkId id, TimePoint now);
  [[nodiscard]] MonitoredLink* find_link(LinkId id) const {
    return to_underlying(id) < kMaxLinkCount ? slots_[to_underlying(id)].get() : nullptr;
  }
  [[nodiscard]] std::span<const LocalLink* const> get_links() const { return local_links_; }
  void set_connection_count(std::size_t connection_count, TimePoint now);

  void record_reception(LinkId id, TimePoint now);
  void handle_flow_report(LinkId link, ServerId relay, ByteView datagram, TimePoint now);
  /// Precondition: `trailer` is authentic.
  void handle_trailer(LinkId id, ServerId relay, const HopTrailer& trailer,
                      RelayStream::Content content, TimePoint now);
  /// The link has a new NAT mapping.
  void handle_move(LinkId id, TimePoint now);

  /// Applies timeouts, ranks the links, and sends the due reports and proofs.
  void advance(bool has_calls, TimePoint now);
  void flush_packets(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns the time of the last `advance`.
  [[nodiscard]] TimePoint get_advance_time() const { return advance_time_; }

 private:
  static constexpr std::size_t kMinCrewPeerCount = 3;

  /// The part of link reports whose change the relays must hear soon.
  struct Selection {
    LinkId preferred_link{};
    LinkId standby_link{};  ///< `preferred_link` if there is none.
    bool has_copy_standby = false;

    friend bool operator==(const Selection&, const Selection&) = default;
  };

  void update_ranking(TimePoint now);
  /// Tells `link` of the crowd of a link that has recently failed.
  void announce_crowd(LinkId link, TimePoint now);
  /// Makes the preferred link the incumbent, unless the incumbent may have lost only a few packets.
  void update_incumbent(TimePoint now);
  /// `link` has failed or is being removed.
  void handle_link_failure(const MonitoredLink& link, TimePoint now);
  /// Returns whether `link` is replacing a link that seems to have failed, or has just done so.
  [[nodiscard]] bool is_taking_over(LinkId link) const;
  /// Returns whether the reports of `link` wait for the preferred link to receive or to fail.
  [[nodiscard]] bool holds_reports(const MonitoredLink& link) const;
  /// Returns the best link other than `id` that is not known to have failed.
  [[nodiscard]] std::optional<LinkId> find_other_link(LinkId id) const;
  void send_reports(MonitoredLink& link, TimePoint now);
  void send_proofs(MonitoredLink& link, TimePoint now);

  const CoreContext& context_;
  DatagramSink& sink_;
  std::array<std::unique_ptr<MonitoredLink>, kMaxLinkCount> slots_;
  std::vector<MonitoredLink*> links_;          ///< Newest first.
  std::vector<const LocalLink*> local_links_;  ///< The base objects of `links_`.
  std::vector<LinkSnapshot> snapshots_;
  Selection selection_;
  std::optional<LinkId> incumbent_;  ///< May name a link that was removed.
  HopTable hops_;
  RelayFailures failures_;
  GroupSender groups_{context_, *this};
  FirstHopLeases leases_{context_, *this};
  std::size_t connection_count_ = 0;
  Crowd crowd_;
  TimePoint crowd_time_ = kDistantPast;  ///< When the link of `crowd_` failed.
  bool has_calls_ = false;
  TimePoint advance_time_;
  TimePoint failover_time_ = kDistantPast;
  TimePoint search_time_ = kDistantPast;
  TimePoint late_time_ = kDistantPast;
  TimePoint slow_downlink_time_ = kDistantPast;  ///< Of the preferred link.
  TimePoint discontinuity_time_ = kDistantPast;  ///< Of the local clock, as last applied.
  TimePoint snapshot_expiry_time_ = kNever;
};

[[nodiscard]] LinkTable& get_link_table(LocalLinks& links);

}  // namespace roamlink::call_core
