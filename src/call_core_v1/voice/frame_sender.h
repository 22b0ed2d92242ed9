#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "call/frame_queue.h"
#include "voice/arrival_log.h"
#include "voice/frame_planner.h"
#include "voice/sent_packet_log.h"

namespace roamlink {

/// Sends the frames of one connection, and retransmits those whose copies are lost or unconfirmed.
class FrameSender {
 public:
  FrameSender(PathManager& paths, const CallTable& calls, FrameQueue& queue, ArrivalLog& arrivals,
              EventQueue& events, const PathContext& context)
      : paths_(paths),
        calls_(calls),
        queue_(queue),
        arrivals_(arrivals),
        events_(events),
        tuning_(context.tuning),
        planner_(paths.get_selector(), paths.get_sender(), context.tuning),
        sent_packets_(paths) {}

  /// What the peer's own frames say about the paths.
  struct PeerActivity {
    /// How long the peer's feedback may wait for its next packet of frames.
    Duration feedback_delay{};
    /// The route of the peer's frames, while they are overdue.
    std::optional<Arrival> overdue_arrival;
  };

  void handle_feedback(const RealtimePayload& payload, PeerTime send_time, TimePoint now);
  void handle_timeouts(TimePoint now) { sent_packets_.handle_timeouts(now); }
  /// Makes the next `send_frames` reconsider frames that it has already seen.
  void request_reevaluation() { needs_reevaluation_ = true; }

  /// Precondition: the path selection is current.
  void send_frames(const PeerActivity& peer, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct Transmission {
    Path* path = nullptr;
    FrameCopy copy;
    absl::InlinedVector<PendingFrame*, 4> frames;
  };
  using Transmissions = absl::InlinedVector<Transmission, 4>;

  /// Returns whether the frames of `call` may share a packet with other listeners' on `path`.
  [[nodiscard]] bool can_share(CallId call, const Path& path) const;
  /// Leaves a group's frames one path on each link that has no room for more copies.
  void limit_group_copies(Transmissions& transmissions, TimePoint now);
  void add_copy(PendingFrame& frame, Path* path, const FrameCopy& copy,
                Transmissions& transmissions) const;
  /// Adds the precautionary `copy` of `frame`, together with that of `previous` if it has waited.
  void add_precaution(PendingFrame& frame, PendingFrame* previous, Path* path,
                      const FrameCopy& copy, Transmissions& transmissions, TimePoint now);
  void schedule_first_copy(std::size_t index, const PeerActivity& peer,
                           Transmissions& transmissions, TimePoint now);
  void schedule_retransmission(PendingFrame& frame, const PeerActivity& peer,
                               Transmissions& transmissions, TimePoint now);
  /// Returns whether all new frames wait for their successors.
  [[nodiscard]] bool are_new_frames_deferred(TimePoint now) const;
  /// Returns when `frame` must leave without its successor to meet its deadline.
  [[nodiscard]] TimePoint get_deferral_end_time(const PendingFrame& frame) const;
  /// Returns whether the frame after `frame`, which takes `path`, should wait for its successor.
  [[nodiscard]] bool should_pair_next(const PendingFrame& frame, const CallState& call,
                                      const Path& path, TimePoint now) const;
  void report_infeasible_frame(const PendingFrame& frame, TimePoint now);
  /// Tells the application if the peer keeps dropping frames like `frame`, which takes `path`.
  void report_rejected_frame(const PendingFrame& frame, CallState& call, const Path& path,
                             TimePoint now);
  void suggest_deadline(const PendingFrame& frame, const Path& path);
  /// Returns whether `path` has measured a queue, or its links are overloaded.
  [[nodiscard]] bool is_queued(const Path& path, TimePoint now) const;
  /// Assumes the peer's usual margin, because only frames that arrive can reduce a larger one.
  [[nodiscard]] Duration get_time_left(const PendingFrame& frame, TimePoint now) const;
  /// Returns the margin that the peer subtracts from deadlines.
  [[nodiscard]] Duration get_receiver_margin() const;
  /// Returns the packet's number, or `std::nullopt` if `path` has no lease.
  std::optional<std::uint64_t> send_payload(Path& path, RealtimePayload& payload, TimePoint now);
  void send_transmission(const Transmission& transmission, const PeerActivity& peer, TimePoint now);
  void end_stopped_talkspurts(TimePoint now);
  void send_talkspurt_end(Path& path, TimePoint now);

  PathManager& paths_;
  const CallTable& calls_;
  FrameQueue& queue_;
  ArrivalLog& arrivals_;
  EventQueue& events_;
  const Tuning& tuning_;
  FramePlanner planner_;
  SentPacketLog sent_packets_;
  Duration reported_margin_{};  ///< The latest `Feedback::deadline_margin`.
  /// Of the last `Feedback::lacks_pair_slack`, and of the last one that no queue explained.
  /// The second is in the future while pairs are refused for their own transmission time.
  TimePoint slack_report_time_ = kDistantPast;
  TimePoint pair_refusal_time_ = kDistantPast;
  std::uint32_t limited_copy_count_ = 0;
  TimePoint limit_time_ = kDistantPast;  ///< When `limit_group_copies` last limited a link.
  bool needs_reevaluation_ = false;
};

/// Returns how long feedback may wait to share a packet with the next frames of its sender.
[[nodiscard]] constexpr Duration get_piggyback_delay(bool is_talking, bool sends_pairs) {
  if (!is_talking) return {};
  return sends_pairs ? 44ms : 24ms;
}

}  // namespace roamlink
