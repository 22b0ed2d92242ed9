#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "call_core/completed_handshake.h"
#include "clock/peer_clock.h"
#include "path/challenge_tracker.h"
#include "path/detour_prober.h"
#include "path/packet_sender.h"
#include "path/path_checker.h"
#include "path/path_selector.h"
#include "path/reply_sender.h"
#include "path/state_announcer.h"

namespace roamlink {

/// The paths of one established connection: composes their discovery, checks and selection.
class PathManager {
 public:
  PathManager(const PathContext& context, DeviceId peer, PacketProtector& protector,
              CandidateExchange handshake, TimePoint now);

  [[nodiscard]] const PathTable& get_table() const { return table_; }
  /// Valid after `update_selection`, until the next change of a link or a candidate.
  [[nodiscard]] const PathSelector& get_selector() const { return selector_; }
  [[nodiscard]] PacketSender& get_sender() { return sender_; }
  [[nodiscard]] StateAnnouncer& get_announcer() { return announcer_; }
  void set_link_excess(const LinkExcess& excess) { table_.set_link_excess(excess); }
  [[nodiscard]] PeerClock& get_clock() { return clock_; }
  [[nodiscard]] const PeerClock& get_clock() const { return clock_; }
  /// Returns whether the last `update_selection` was told of sessions.
  [[nodiscard]] bool has_sessions() const { return demand_.has_sessions; }
  /// Returns when the peer last answered anything, or when the sessions started if that is later.
  [[nodiscard]] TimePoint get_evidence_time() const { return evidence_time_; }

  void handle_candidate_change(CandidateChange change, TimePoint now);
  void remove_local_link(const SupervisedLink& link) { table_.remove_local_link(link); }
  /// Checks the failed paths of `link` again, because the system reported a change of it.
  void handle_link_event(const SupervisedLink& link);
  /// Removes the paths through servers that have left the pool map.
  void remove_departed_relays();
  /// Applies `set` unless a newer one is known.
  void set_peer_candidates(CandidateSet set, TimePoint now);
  /// Adds `address` as a candidate, on `link` or, if that is null, on every link that can reach it.
  void add_hint(const SocketAddress& address, SupervisedLink* link);

  /// Describes the arrival of an authenticated packet. A new direct source becomes a candidate.
  [[nodiscard]] Arrival record_arrival(SupervisedLink& link,
                                       const std::optional<SocketAddress>& source,
                                       std::optional<ServerId> relay, LinkId sender_link);
  /// Records which links still work for a peer that doubts its paths.
  void record_urgent_arrival(const Arrival& arrival, TimePoint now);
  /// Processes the responses and the acknowledgement in `payload`, whose timestamp is `send_time`.
  void handle_answers(const RealtimePayload& payload, PeerTime send_time, TimePoint now);
  /// Completes `reply` with what `payload` asks for and sends it, unless it has no content.
  void send_reply(const Arrival& arrival, const RealtimePayload& payload, RealtimePayload& reply,
                  TimePoint now) {
    replies_.send_reply(arrival, payload, reply, demand_, now);
  }
  /// Sends `payload` back along `arrival`, or over any other route if that has failed.
  void send_return(const Arrival& arrival, RealtimePayload& payload, TimePoint now) {
    replies_.send_return(arrival, payload, now);
  }
  /// See `ChallengeTracker::attach_renewal`.
  void attach_renewal(Path& path, RealtimePayload& payload, TimePoint now, bool is_in_doubt) {
    challenges_.attach_renewal(path, payload, now, is_in_doubt);
  }

  /// These record the fate of a packet that was sent on `path` at `send_time`.
  void record_answer(Path& path, TimePoint send_time, TimePoint now);
  void record_timeout(Path& path, TimePoint send_time, TimePoint now);
  /// See `Path::record_unanswered_media`.
  void record_unanswered_media(Path& path, TimePoint send_time);
  /// Applies the samples that were just added to the estimate of `path` to its budgets.
  void update_budgets(Path& path, TimePoint now) {
    roamlink::update_budgets(path.get_budgets(), path.estimate, sender_.get_peer(),
                             demand_.delay_limit, now);
  }
  /// Records that a frame arrived on the local link `id` after its deadline.
  void record_late_frame(LinkId id, TimePoint now);
  /// Polls a relay on the links that could take over from one that has failed.
  [[nodiscard]] const InputClock& get_input_clock() const {
    return context_.links.get_input_clock();
  }
  void probe_spare_links(TimePoint now) { context_.links.probe_spare_links(now); }
  /// Proves the bindings of the local link `id`.
  void probe_link(LinkId id, TimePoint now);
  void poll_link(LinkId id, TimePoint now);
  /// Challenges `path` soon, unless that was done within the last RTT.
  void request_check(Path& path, TimePoint now);

  void invalidate_selection() { selector_.invalidate_selection(); }
  /// See `PathSelector::request_standby`.
  [[nodiscard]] bool request_standby(TimePoint now) { return selector_.request_standby(now); }
  /// Applies timeouts and selects paths. Returns whether the selection may have changed.
  bool update_selection(const PathDemand& demand, TimePoint now);
  /// Sends the checks and announcements that are due. Precondition: the selection is current.
  void send_checks(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] std::vector<PathStatus> get_path_statuses(TimePoint now) const;

 private:
  /// Lifts the suspension of every relay lease that has a fast path with room. The relays then
  /// hold the frames until the peer has proven an address, which saves the sender's own round trip.
  void resume_routes(TimePoint now);
  /// Restarts the budgets of the active path, to which a failure has moved the traffic.
  void restart_budgets(TimePoint now);

  const PathContext& context_;
  PathTable table_;
  PeerClock clock_;
  PacketSender sender_;
  PathSelector selector_;
  ChallengeTracker challenges_;
  StateAnnouncer announcer_;
  PathChecker checker_;
  ReplySender replies_;
  DetourProber detour_prober_{sender_};
  PathDemand demand_;
  TimePoint evidence_time_;
  /// Of the active path. Nothing else notices if the last media before a silence goes unanswered.
  TimePoint lease_end_time_ = kNever;
  LinkId peer_link_{};  ///< From which the peer was last heard.
};

}  // namespace roamlink
