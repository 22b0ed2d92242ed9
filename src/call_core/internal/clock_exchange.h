#pragma once

#include <optional>

#include "call_core/internal/path_set.h"
#include "clock/peer_clock.h"

namespace roamlink::call_core {

/// Feeds the PeerClock of one connection from its packets, and writes what the peer's clock needs.
///
/// The handshake's response serves as the first challenge, which the initiator's first frames
/// answer. The responder can thus judge their age on arrival, a round trip earlier.
class ClockExchange {
 public:
  ClockExchange(const CoreContext& context, DeviceId peer, const PathSet& paths,
                const CompletedHandshake& handshake, TimePoint now);

  [[nodiscard]] const PeerClock& get_clock() const { return clock_; }

  /// Returns the timestamp of `payload`, or nothing if it precedes a discontinuity of the peer's
  /// clock. Call before `PathSet::handle_payload`, which consumes the answered challenges.
  [[nodiscard]] std::optional<PeerTime> handle_payload(const IncomingPacket& packet,
                                                       const RealtimePayload& payload,
                                                       TimePoint now);
  /// `next_number` is that of the next realtime packet.
  void handle_discontinuity(std::uint64_t next_number, TimePoint now);
  /// Sets the fields of `payload` that describe `link` and the clock.
  void stamp_payload(LinkId link, RealtimePayload& payload, TimePoint now);

 private:
  void record_response(const IncomingPacket& packet, const RealtimePayload& payload,
                       const ChallengeResponse& response, PeerTime send_time, TimePoint now);
  void record_handshake_answer(const IncomingPacket& packet, const RealtimePayload& payload,
                               Duration delay, PeerTime answer_time, TimePoint now);
  void attach_handshake_answer(RealtimePayload& payload, TimePoint now) const;
  /// Describes a round trip that left on `path` and returned as `packet`.
  [[nodiscard]] RouteBaseline make_baseline(const PathSnapshot& path, const IncomingPacket& packet,
                                            const RealtimePayload& payload) const;
  void attach_report(RealtimePayload& payload, TimePoint now);

  const CoreContext& context_;
  const PathSet& paths_;
  DeviceId peer_;
  PeerClock clock_;
  std::uint64_t peer_epoch_ = 0;
  std::uint64_t epoch_ = 0;  ///< 0 once the peer has answered a packet that announced it.
  TimePoint epoch_time_;
  std::uint32_t reported_revision_ = 0;
  std::uint8_t due_report_count_ = 0;
  bool is_responder_;
  bool has_direct_response_;
  /// When the handshake's response was first sent, or arrived. `kNever` once that is of no use.
  TimePoint response_time_;
};

}  // namespace roamlink::call_core
