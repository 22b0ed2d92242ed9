#pragma once

#include <cstdint>
#include <optional>

#include "call/call_table.h"
#include "voice/arrival_log.h"
#include "voice/frame_sender.h"

namespace roamlink {

/// Passes the peer's frames to their calls, returns feedback, and reports overdue frames.
class FrameReceiver {
 public:
  FrameReceiver(PathManager& paths, const CallTable& calls, ArrivalLog& arrivals,
                EventQueue& events)
      : paths_(paths), calls_(calls), arrivals_(arrivals), events_(events) {}

  /// Processes the frames of `payload`, whose timestamp is `send_time`. Adds feedback to `reply`
  /// if it is due at once.
  void handle_payload(const RealtimePayload& payload, const Arrival& arrival, PeerTime send_time,
                      RealtimePayload& reply, TimePoint now);

  /// Releases held frames and sends the feedback that is due. Returns whether the peer's frames
  /// have just become overdue. Precondition: the path selection is current.
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns when the peer's frames stopped without the end of a talkspurt, unless they have
  /// resumed.
  [[nodiscard]] TimePoint get_interruption_time() const { return interruption_time_; }
  [[nodiscard]] FrameSender::PeerActivity get_peer_activity() const;

 private:
  /// Returns whether `frame` is the newest of its call.
  bool insert_frame(const VoiceFrame& frame, const RealtimePayload& payload, PeerTime send_time,
                    const Arrival& arrival, TimePoint now);
  [[nodiscard]] TimePoint get_report_time() const;
  /// Returns the paths that carry the current overdue report.
  [[nodiscard]] PathSelector::Paths select_report_paths(TimePoint now) const;
  void report_overdue_frame(TimePoint now);
  void add_report(CallState& call, TimePoint now);
  void send_feedback(TimePoint now);
  void end_talkspurts();

  PathManager& paths_;
  const CallTable& calls_;
  ArrivalLog& arrivals_;
  EventQueue& events_;
  Arrival frame_arrival_;       ///< Of the newest frame.
  PeerTime frame_send_time_{};  ///< Of the newest frame's packet.
  TimePoint feedback_time_ = kNever;
  TimePoint retraction_time_ = kDistantPast;  ///< When a frame last followed a report.
  TimePoint interruption_time_ = kDistantPast;
  std::uint32_t report_count_ = 0;  ///< The overdue reports since the newest frame.
};

}  // namespace roamlink
