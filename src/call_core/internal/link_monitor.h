#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "call_core/internal/link_health.h"
#include "call_core/internal/relay_stream.h"
#include "call_core/local_links.h"
#include "link/decaying_peak.h"

namespace roamlink::call_core {

/// The values are the ranks of a bind request.
enum class LinkRole : std::uint8_t { kPreferred, kStandby, kOther, kLastResort };

/// The part of a link's cost that is due to `LinkConfig::is_metered`.
inline constexpr Duration kMeteredCost = 30ms;
/// Above this backlog, a link takes no copies, and its optional proofs are rationed.
inline constexpr Duration kMaxHarmlessBacklog = 20ms;

struct LinkSnapshot {
  LinkId id{};
  LinkState state{};
  LinkRole role{};
  LinkLimit uplink;
  LinkLimit downlink;
  Duration backlog{};     ///< See `LinkMonitor::get_backlog`.
  Duration base_delay{};  ///< One way, to the nearest home.
  Duration cost{};        ///< `base_delay` with the queue, the jitter and the penalties.
  bool takes_copies = false;
  bool is_forwarding = false;  ///< It carries the media of neighbors, for which this is a gateway.
  TimePoint move_time = kDistantPast;  ///< Of the last new address or failover onto the link.

  [[nodiscard]] bool is_full() const { return uplink.is_full() || downlink.is_full(); }
};

/// What is known of a contended link that has failed. Its other devices will move too.
struct Crowd {
  float ceiling = 1;
  bool is_saturated = false;
  Duration base_rtt{};
};

/// What the directory client should send on a link that may have failed.
enum class ProofNeed : std::uint8_t {
  kNone,
  kOneRelay,    ///< One request, whose answer shows a new NAT mapping or the link's return.
  kAllRelays,   ///< Repeated requests, whose timeouts show that the link is down.
  kNewMapping,  ///< As `kAllRelays`, but whatever the budget, because the bindings are known to be
                ///< stale.
};

/// The health, the estimators and the link reports of one local link. Bindings and proofs belong to
/// the directory client. Performs no I/O and reads no clock.
class LinkMonitor {
 public:
  /// `link` must outlive the monitor.
  explicit LinkMonitor(const LocalLink& link);

  // For channels.

  /// `sent_count` packets of the flow were sent since its previous report's echo, and
  /// `received_count` arrived. Precondition: `report` is authentic and was not seen before.
  void handle_flow_report(ServerId relay, const FlowReport& report, bool has_voice,
                          std::size_t sent_count, std::size_t received_count, TimePoint now);
  /// A flow's answer to a packet of `send_time` is overdue.
  void record_timeout(TimePoint send_time);
  /// A frame that a peer should have sent directly to this link is overdue at `now`.
  void record_overdue_frame(TimePoint now);
  [[nodiscard]] LinkSnapshot get_snapshot(TimePoint now) const;
  /// Returns the least RTT of the flows to `relay`.
  [[nodiscard]] std::optional<Duration> find_measured_rtt(ServerId relay) const;
  /// Returns the least RTT of the proofs to `home`, or to the nearest home if it has no binding.
  [[nodiscard]] Duration get_home_rtt(ServerId home) const;

  // Input of the device.

  void record_reception(TimePoint now);
  /// Precondition: the reception of the trailer's packet was recorded.
  void handle_trailer(ServerId relay, const HopTrailer& trailer, RelayStream::Content content,
                      TimePoint now);
  void handle_reachability(const LinkReachability& reachability);
  /// The link has a new address, or has replaced a failed one. With `has_calls`, the budgets start
  /// low, because other devices may be moving too.
  void handle_move(bool has_calls, TimePoint now);
  /// Another link of the device has failed, so the devices that preferred it may be moving here.
  void handle_standby_failure(TimePoint now);
  /// `crowd` is moving to the link.
  void expect_crowd(const Crowd& crowd, TimePoint now);
  void record_file_bytes(std::size_t size, TimePoint now);
  /// The device has forwarded a neighbor's media on the link. That yields before the device's own
  /// calls, so the uplink has no shortage meanwhile.
  void record_forwarded_media(TimePoint now) { forwarding_time_ = now; }
  /// A device in a crew expects contention, and so does one that forwards for neighbors.
  void set_in_crew(bool is_in_crew, TimePoint now);
  /// Sets the results of the ranking.
  void set_role(LinkRole role, bool takes_copies);
  /// Voice that was sent at `send_time` has started on another link, so it should arrive here too.
  void expect_packet(TimePoint send_time);
  /// Has one relay asked, because the link may have failed unnoticed.
  void request_verification(TimePoint now);
  /// Has one relay asked, because a peer is not heard, which a new NAT mapping would explain.
  void verify_mapping(TimePoint now);
  /// The route or the local clock has changed.
  void restart_baselines();
  /// Tells the relays with active streams soon, because the content of reports has changed.
  void request_reports(TimePoint now);

  // Timers and output.

  /// `other_send_time` is the newest `get_evidence_time` of the other links. `now` is the time of
  /// the InputClock.
  void advance(TimePoint other_send_time, TimePoint now);
  [[nodiscard]] std::optional<DueReport> poll_report(bool has_standby, TimePoint now);
  /// `is_only_link` says that no other link can carry calls.
  [[nodiscard]] ProofNeed poll_proof_need(bool is_only_link, TimePoint now);
  /// Excludes `get_report_time`.
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] TimePoint get_report_time() const;

  // State.

  [[nodiscard]] const LinkHealth& get_health() const { return health_; }
  /// Returns about when the last packet that arrived was sent.
  [[nodiscard]] TimePoint get_evidence_time() const { return evidence_time_; }
  [[nodiscard]] TimePoint get_move_time() const { return move_time_; }
  [[nodiscard]] bool has_reached_pool() const { return home_rtt_.has_value(); }
  [[nodiscard]] bool has_active_stream(ServerId relay, TimePoint now) const;
  [[nodiscard]] bool is_uplink_congested(TimePoint now) const;
  /// Returns the decaying peak of the queue that round trips have met. Unlike the estimators, it is
  /// also known in silence. An answer that is this late is no sign of a failure.
  [[nodiscard]] Duration get_backlog(TimePoint now) const { return backlog_.get_value(now); }
  /// Returns nothing unless the link is contended and reaches the pool.
  [[nodiscard]] std::optional<Crowd> describe_crowd(TimePoint now) const;
  /// Returns the part of `min_server_rtt` that is presumed to be a queue. On a link that attaches
  /// behind one, no round trip shows it.
  [[nodiscard]] Duration get_hidden_queue() const { return hidden_queue_; }
  [[nodiscard]] LinkFeedback get_feedback(TimePoint now) const;

 private:
  /// What flows to one relay have measured.
  struct Uplink {
    ServerId relay{};
    HopBaseline baseline;
    StepDetector steps;  ///< Per relay, since a baseline that starts after a step does not show it.
    Duration min_rtt = Duration::max();
    TimePoint report_time;
    std::optional<AddressDigest> source;
  };

  /// Consecutive proofs that have all been slow.
  struct ProofStep {
    TimePoint start_time;
    Duration min_rtt{};  ///< Above the least RTT.
  };

  [[nodiscard]] Uplink& ensure_uplink(ServerId relay, TimePoint now);
  [[nodiscard]] RelayStream& ensure_stream(ServerId relay, TimePoint now);
  [[nodiscard]] Duration get_base_delay() const;
  [[nodiscard]] Duration compute_cost(const LinkSnapshot& snapshot, TimePoint now) const;
  /// A packet is overdue that the far end should have sent at `send_time`.
  void record_missing_packet(TimePoint send_time);
  /// Has all bindings proven if `source`, which the relay of `uplink` sees, is a new NAT mapping.
  void check_source(Uplink& uplink, AddressDigest source, TimePoint now);
  /// `extra_rtt` is the part of the last proof's RTT above the least.
  void adopt_route_of_proofs(Duration extra_rtt);
  /// Precondition: `reachability` counts the hidden queue as `queueing_delay`.
  void apply_reachability(const LinkReachability& reachability);
  void handle_proof(const LinkReachability& reachability);
  /// Adds the queues of the estimators, or `round_trip_queue` if that is more.
  void update_backlog(Duration round_trip_queue, TimePoint now);
  void schedule_poll(TimePoint time);
  /// Returns the part of `rtt` that only a queue on the uplink explains. A baseline that starts
  /// within a standing queue would not show it.
  [[nodiscard]] Duration estimate_uplink_queue(const Uplink& uplink, Duration rtt,
                                               TimePoint now) const;
  /// Takes `delay`, which has been constant since `step_time`, for a longer route if no queue is
  /// likely. Returns whether it did. The caller then restarts that direction's measurements.
  bool adopt_longer_route(Duration delay, TimePoint step_time, TimePoint now);
  void add_uplink_sample(TimePoint send_time, Duration extra_delay, bool has_voice, TimePoint now);

  const LocalLink& link_;
  LinkHealth health_;
  LinkEstimator uplink_;
  LinkEstimator downlink_;
  DecayingPeak backlog_;
  std::vector<Uplink> uplinks_;
  absl::InlinedVector<RelayStream, 3> streams_;
  std::optional<Duration> home_rtt_;  ///< The least, to the nearest home.
  /// The part of `home_rtt_` that comes from a longer route which the proofs do not show yet.
  Duration route_rtt_{};
  std::optional<Duration> max_home_rtt_;  ///< Presumed while a crowd attaches to the link.
  Duration hidden_queue_{};
  std::optional<ProofStep> proof_step_;
  Duration proof_queue_delay_{};   ///< Of both directions of the last proof.
  Duration min_downlink_queue_{};  ///< That the last proof met.
  LinkRole role_ = LinkRole::kOther;
  bool takes_copies_ = false;
  bool is_responsive_ = true;
  ProofNeed proof_need_ = ProofNeed::kNone;
  LinkFeedback feedback_;
  TimePoint evidence_time_ = kDistantPast;
  TimePoint move_time_ = kDistantPast;
  TimePoint forwarding_time_ = kDistantPast;
  TimePoint proof_time_ = kDistantPast;  ///< The send time of the last answered proof.
  TimePoint mapping_check_time_ = kDistantPast;
  /// From a timeout until a relay reaches the link at its bound address: when one is asked next,
  /// and until when. Other packets also arrive after a NAT rebind, which leaves the bindings stale.
  TimePoint poll_time_ = kNever;
  TimePoint poll_end_time_ = kDistantPast;
  TimePoint next_poll_time_ = kDistantPast;  ///< The earliest that the rate limit allows.
};

}  // namespace roamlink::call_core
