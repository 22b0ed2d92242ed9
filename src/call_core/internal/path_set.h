#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "call_core/channel.h"
#include "call_core/internal/challenge_table.h"
#include "call_core/internal/link_table.h"
#include "call_core/internal/packet_log.h"
#include "call_core/internal/path_checks.h"
#include "call_core/internal/relay_trials.h"
#include "wire/hop_messages.h"
#include "wire/realtime_payload.h"

namespace roamlink::call_core {

/// What the next packet on a relayed path needs. `flow` is set if the short form is allowed.
struct FlowHeader {
  HopId hop{};
  std::optional<FlowId> flow;
  std::optional<Handover> handover;
};

/// The paths of one connection, their states and leases, and the checks that they need.
///
/// A relayed path is a local link and a relay of the peer. It has a lease from the handshake on. A
/// direct path is a local link and an address, and has a lease for 5 s from an answered challenge.
/// Keepalives and the search in a hold belong to the Channel, which sends them as challenges.
///
/// Methods accept the id of a path that no longer exists. Performs no I/O and reads no clock.
class PathSet final : public FlowObserver {
 public:
  PathSet(const CoreContext& context, LinkTable& links, DeviceId peer, Channel::Owner& owner,
          TimePoint now);
  PathSet(const PathSet&) = delete;
  PathSet& operator=(const PathSet&) = delete;
  ~PathSet() = default;

  // Changes of either device.

  /// Applies `set` unless its version is already known.
  void set_peer_candidates(CandidateSet set, TimePoint now);
  /// Starts on `relay`, a home of the peer that has just answered.
  void prefer_relay(ServerId relay, TimePoint now) { metrics_.prefer_relay(relay, now); }
  /// See `Channel::add_hint`.
  void add_hint(const SocketAddress& address, std::optional<LinkId> link);
  /// `min_deadline` is the shortest deadline of the connection's calls, or zero without any.
  void set_activity(Activity activity, Duration min_deadline, TimePoint now);
  /// A connection whose frames take fan-outs checks direct Internet paths only as upkeep.
  void set_prefers_fan_out(bool prefers_fan_out) { demand_.prefers_fan_out = prefers_fan_out; }
  /// Names the path that carries the frames, whose lease is then renewed and whose link measured.
  void set_primary(std::optional<PathId> path);
  /// Lowers the level of a direct `path`, because frames have failed over to it.
  void restart_level(PathId id, bool expects_shortage, TimePoint now);
  /// Says whether the next frames have a longer deadline than the default.
  void set_has_long_deadline(bool has_long_deadline) { has_long_deadline_ = has_long_deadline; }
  /// Applies a change of the local links, the candidate set or the pool map.
  void handle_local_change(TimePoint now);
  /// Retries the failed paths of `link`.
  void handle_link_update(LinkId link);
  void handle_link_removal(LinkId link);

  // Answers.

  void handle_flow_report(const FlowReport& report, TimePoint now) override;
  /// Returns the challenge that a response answers. `handle_payload` consumes it.
  [[nodiscard]] std::optional<SentChallenge> find_challenge(ChallengeToken token) const {
    return challenges_.find_challenge(token);
  }
  /// Applies the responses, the feedback and the challenge of a full packet; the caller sends the
  /// response. Returns the path back to its source: the direct one, or one through a relay of the
  /// peer, from the arrival link if possible.
  std::optional<PathId> handle_payload(const IncomingPacket& packet, const RealtimePayload& payload,
                                       TimePoint now);
  /// The peer has acknowledged a file packet that was sent on the path `id` at `send_time`.
  void record_answer(PathId id, TimePoint send_time, TimePoint now);
  /// The peer has stopped acknowledging the file packets of the path `id`.
  void record_timeout(PathId id, TimePoint now);

  // For PacketBuilder.

  /// The speaker's only check of P1.
  [[nodiscard]] bool may_send_media(PathId id, TimePoint now) const;
  /// Returns whether the next media on the path `id` must request a flow report or, if direct,
  /// feedback.
  [[nodiscard]] bool needs_report(PathId id, bool is_primary, TimePoint now) const;
  /// Returns the options of a probe. Its report must apply the limit that the media has.
  [[nodiscard]] FlowOptions get_probe_options() const {
    return {.allows_long_timeout =
                demand_.min_deadline == Duration{} || demand_.min_deadline > kDefaultFrameDeadline};
  }
  /// Opens the flow of a relayed path if needed. Returns nothing if that fails. `fan_out_relay` is
  /// set if the packet goes to that relay in a fan-out request.
  [[nodiscard]] std::optional<FlowHeader> prepare_flow(
      PathId id, FlowOptions options, TimePoint now,
      std::optional<ServerId> fan_out_relay = std::nullopt);
  /// The caller must send the token on the path `id` and nowhere else.
  [[nodiscard]] ChallengeToken create_challenge(PathId id, TimePoint now);
  /// A packet on the relayed path `id` has asked the peer for challenges. It needs no answer.
  void record_challenge_request(PathId id, TimePoint now) {
    checks_.record_check(id, /*is_probe=*/false, now);
  }
  /// Call for every flow packet, probes included, and for every packet on a direct path.
  /// A flow packet's hop time must be that of `now`.
  void record_packet(PathId id, std::optional<std::uint64_t> realtime_number, bool has_media,
                     bool requests_report, TimePoint now);
  /// Returns the send time of a logged realtime packet, for `PeerClock::record_outbound`.
  [[nodiscard]] std::optional<TimePoint> find_send_time(std::uint64_t realtime_number) const;
  /// Valid after `advance`. A check stays due until its packet is recorded or its challenge
  /// created.
  [[nodiscard]] std::span<const DueCheck> get_due_checks() const {
    return checks_.get_due_checks();
  }

  // Timers and results.

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns all paths by ascending cost. Valid until the next call of any PathSet on this thread.
  [[nodiscard]] std::span<const PathSnapshot> get_snapshots(TimePoint now);
  [[nodiscard]] std::optional<PathSnapshot> find_snapshot(PathId id, TimePoint now) const;
  /// Returns the path for a packet without media: the primary or the cheapest that may work.
  [[nodiscard]] std::optional<PathId> find_control_path(TimePoint now) const;
  /// Returns whether a link that is up needs direct paths, because its relays are too distant.
  [[nodiscard]] bool has_distant_relays() const;
  /// Returns the relayed path for an answer to a packet that a relay delivered on `link`.
  [[nodiscard]] std::optional<PathId> find_reply_path(LinkId link, TimePoint now) const;
  /// Returns the path that leads back to the source of `packet`, if that is direct and known.
  [[nodiscard]] std::optional<PathId> find_reverse_path(const IncomingPacket& packet) const;
  /// Returns the path that shares most with the route of `packet`, which may be relayed.
  [[nodiscard]] std::optional<PathId> find_return_path(const IncomingPacket& packet,
                                                       TimePoint now) const;
  [[nodiscard]] std::vector<PathStatus> get_statuses(TimePoint now) const;
  /// Returns when the peer, and not only a relay, last answered; or `kDistantPast`.
  [[nodiscard]] TimePoint get_answer_time() const { return answer_time_; }
  /// Returns whether the relay of the primary could not deliver its media, and neither the peer nor
  /// a report of other media has shown otherwise since. A probe names no connection, so a relay
  /// reports it as deliverable also to a restarted peer.
  [[nodiscard]] bool has_undeliverable_media() const { return undeliverable_time_ > answer_time_; }
  /// Returns when a relay last reported that it can deliver to the peer, or `kDistantPast`.
  [[nodiscard]] TimePoint get_relay_answer_time() const { return relay_answer_time_; }
  [[nodiscard]] const CandidateSet& get_peer_candidates() const {
    return table_.get_peer_candidates();
  }

 private:
  /// A talkspurt starts on one relay, and the leases of the others arrive before it can fail over.
  void request_leases(TimePoint now);
  void handle_response(const ChallengeResponse& response, std::uint32_t timestamp, TimePoint now);
  void handle_feedback(const RealtimePayload& payload, std::optional<PathId> arrival_path,
                       TimePoint now);
  void clear_media(const SocketAddress& address, TimePoint send_time);
  /// Records that the packet of `send_time` on the direct `path` has reached the peer.
  void record_delivery(Path& path, TimePoint send_time, TimePoint now);
  void record_direct_arrival(Path& path, const PacketLog::Entry& entry, std::uint32_t timestamp,
                             bool is_round_trip, TimePoint now);
  void trigger_challenges(LinkId remote_link, TimePoint now);
  void record_media(Path& path, bool is_voice, TimePoint now);
  /// Returns whether a challenge is overdue on a path that should answer, which most direct pairs
  /// never do.
  [[nodiscard]] bool is_peer_overdue(TimePoint now) const;
  /// Makes the frames leave the relay of their primary, if a trial is due and may help.
  void try_other_relay(TimePoint now);
  /// Returns whether a path through another relay than that of `path` may work.
  [[nodiscard]] bool has_other_relay(const Path& path, TimePoint now) const;
  void mark_failed(Path& path, TimePoint now);
  /// Applies the timeouts of `path` up to `input_time`, and returns the next.
  [[nodiscard]] TimePoint advance_path(Path& path, TimePoint input_time, TimePoint now);
  /// Returns when an answer on `path` is overdue, or `kNever`.
  [[nodiscard]] TimePoint get_overdue_time(const Path& path, TimePoint now) const;

  const CoreContext& context_;
  LinkTable& links_;
  Channel::Owner& owner_;
  PathDemand demand_;
  PathTable table_;
  MediaLedger ledger_;
  PathMetrics metrics_;
  PathChecks checks_;
  RelayTrials trials_;
  PacketLog packets_;
  ChallengeTable challenges_;
  TimePoint answer_time_ = kDistantPast;
  TimePoint relay_answer_time_ = kDistantPast;
  TimePoint undeliverable_time_ = kDistantPast;  ///< See `has_undeliverable_media`.
  bool has_long_deadline_ = false;
  TimePoint timeout_ = kNever;
};

}  // namespace roamlink::call_core
