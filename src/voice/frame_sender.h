#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "voice/arrival_log.h"
#include "voice/frame_queue.h"
#include "voice/overload_policy.h"
#include "voice/redundancy_policy.h"
#include "voice/sent_packet_log.h"

namespace roamlink {

/// Sends the frames of one connection, and rescues those whose copies are lost or in doubt.
class FrameSender {
 public:
  FrameSender(PathManager& paths, const CallTable& calls, FrameQueue& queue, ArrivalLog& arrivals,
              EventQueue& events, const Tuning& tuning)
      : paths_(paths),
        calls_(calls),
        queue_(queue),
        arrivals_(arrivals),
        events_(events),
        policy_(paths.get_selector(), paths.get_sender().get_context()),
        overload_(paths, tuning),
        sent_packets_(paths) {}

  /// What the peer's own frames say about the paths.
  struct PeerActivity {
    /// The peer is talking, so its feedback waits for its next frame.
    bool is_talking = false;
    /// The route of the peer's frames, while they are overdue.
    std::optional<Arrival> overdue_arrival;
  };

  void handle_feedback(const RealtimePayload& payload, PeerTime send_time, TimePoint now);
  void handle_timeouts(TimePoint now) { sent_packets_.handle_timeouts(now); }
  /// Makes the next `send_frames` reconsider frames that it has already seen.
  void request_review() { needs_review_ = true; }

  /// Precondition: the path selection is current.
  void send_frames(const PeerActivity& peer, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct Transmission {
    FrameCopy copy;
    absl::InlinedVector<PendingFrame*, 4> frames;
  };
  using Transmissions = absl::InlinedVector<Transmission, 4>;

  static void add_copy(PendingFrame& frame, const FrameCopy& copy, Transmissions& transmissions);
  void schedule_first_copy(std::size_t index, const PeerActivity& peer,
                           Transmissions& transmissions, TimePoint now);
  void schedule_rescue(PendingFrame& frame, const PeerActivity& peer, Transmissions& transmissions,
                       TimePoint now);
  /// Returns whether the newest frame, which is new, waits for the next one.
  [[nodiscard]] bool defer_newest_frame(TimePoint now);
  void report_infeasible_frame(const PendingFrame& frame, TimePoint now);
  [[nodiscard]] Duration get_time_left(const PendingFrame& frame, TimePoint now) const;
  void send_transmission(const Transmission& transmission, const PeerActivity& peer, TimePoint now);
  void end_stopped_talkspurts(TimePoint now);
  void send_talkspurt_end(Path& path, TimePoint now);

  PathManager& paths_;
  const CallTable& calls_;
  FrameQueue& queue_;
  ArrivalLog& arrivals_;
  EventQueue& events_;
  RedundancyPolicy policy_;
  OverloadPolicy overload_;
  SentPacketLog sent_packets_;
  bool needs_review_ = false;
  TimePoint pairing_timeout_ = kNever;
};

/// How long feedback may wait for a frame to ride on, while its sender talks.
inline constexpr Duration kFeedbackRideDelay = 24ms;

}  // namespace roamlink
