#pragma once

#include <cstdint>
#include <vector>

#include "path/arrival.h"
#include "path/challenge_tracker.h"
#include "path/packet_sender.h"
#include "path/path_selector.h"
#include "path/state_announcer.h"

namespace roamlink {

/// Answers the realtime packets of one connection: selects the return path, adds a challenge where
/// that path needs one, and defers a response that can share a packet with the next.
class ReplySender {
 public:
  /// References must outlive this object.
  ReplySender(PathTable& table, const PathSelector& selector, ChallengeTracker& challenges,
              StateAnnouncer& announcer, PacketSender& sender, const PeerClock& clock)
      : table_(table),
        selector_(selector),
        challenges_(challenges),
        announcer_(announcer),
        sender_(sender),
        clock_(clock) {}

  /// Completes `reply` with what `payload` asks for and sends it, unless it has no content.
  void send_reply(const Arrival& arrival, const RealtimePayload& payload, RealtimePayload& reply,
                  const PathDemand& demand, TimePoint now);
  /// Sends `payload` back along `arrival`, or over any other route if that has failed.
  void send_return(const Arrival& arrival, RealtimePayload& payload, TimePoint now);

  /// Sends the deferred responses if they are due, or if no renewal is awaited any more.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct DeferredResponse {
    ChallengeToken token{};
    TimePoint arrival_time;
  };

  /// Returns the best relay path between the links of `arrival` other than `excluded`, or null.
  [[nodiscard]] Path* select_relay_path(const Arrival& arrival, const Path* excluded);
  [[nodiscard]] Path* select_return_path(const Arrival& arrival, bool must_be_reverse);
  [[nodiscard]] bool should_challenge_back(const Path& path, const RealtimePayload& payload,
                                           const PathDemand& demand, TimePoint now) const;
  void attach_deferred_responses(RealtimePayload& payload, TimePoint now);
  /// Sends the answers in `reply` through another relay of the links of `path`, in case its relay
  /// is dead.
  void repeat_reply(const Path& path, const RealtimePayload& reply, TimePoint now);
  void send_on_route(Path* path, LinkId link, RealtimePayload& payload, TimePoint now);

  PathTable& table_;
  const PathSelector& selector_;
  ChallengeTracker& challenges_;
  StateAnnouncer& announcer_;
  PacketSender& sender_;
  const PeerClock& clock_;
  std::uint8_t return_count_ = 0;
  TimePoint return_challenge_time_ = kDistantPast;  ///< Of the last one through a relay.
  TimePoint clock_challenge_time_ = kDistantPast;   ///< Of the last one for the clock offset.
  TimePoint repeat_time_ = kDistantPast;
  std::vector<DeferredResponse> deferred_responses_;
  Arrival deferred_arrival_;
  StateAcknowledgement acknowledgement_;  ///< The last one that was sent.
  TimePoint acknowledgement_time_ = kDistantPast;
};

}  // namespace roamlink
