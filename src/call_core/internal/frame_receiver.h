#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "call_core/internal/packet_builder.h"
#include "clock/peer_clock.h"

namespace roamlink::call_core {

/// Passes the peer's frames to their calls, and returns feedback.
///
/// A relay reports on the frames that it forwards, so those get feedback only once a second, or
/// half as often on a crowded link. Frames on a direct path get it on request, and within 200 ms.
/// Both get it at the end of a talkspurt, and once when the next frame is overdue.
class FrameReceiver {
 public:
  FrameReceiver(const CoreContext& context, const Channel::Sessions& sessions, LinkTable& links,
                PathSet& paths, PacketBuilder& builder, const PeerClock& clock);

  /// Call for every realtime packet. `send_time` is its timestamp, and `reverse_path` leads back.
  void handle_payload(const IncomingPacket& packet, const RealtimePayload& payload,
                      PeerTime send_time, std::optional<PathId> reverse_path, TimePoint now);
  /// Sets the feedback of `payload`, and marks it as urgent if a frame is overdue.
  void attach_feedback(RealtimePayload& payload, TimePoint now);

  /// Releases held frames, and marks the feedback that is due.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns when the newest frame arrived, or `kDistantPast`.
  [[nodiscard]] TimePoint get_frame_time() const { return frame_time_; }
  /// Returns whether frames have needed a round trip since the peer's last answer: the clock is in
  /// doubt, or they stopped in a talkspurt and have not resumed.
  [[nodiscard]] bool needs_check() const { return check_time_ >= paths_.get_answer_time(); }

 private:
  enum class State : std::uint8_t {
    kSilent,
    kListening,  ///< The next frame is expected by `state_timeout_`.
    kOverdue,    ///< That was reported. At `state_timeout_`, the peer is checked.
  };
  struct Arrival {
    std::uint64_t number = 0;
    TimePoint time;
  };

  /// A frame that seemed late while the clock awaited a round trip.
  struct RejectedFrame {
    VoiceFrame frame;  ///< Its payload is valid only in `payload`.
    Bytes payload;
    PeerTime submit_time;
    TimePoint arrival_time;
    bool has_full_sequence = false;
  };

  [[nodiscard]] ReorderBuffer::Timing compute_timing(const CallState& call,
                                                     PeerTime submit_time) const;
  /// Delivers those of `rejected_frames_` that are on time after a round trip.
  void retry_rejected_frames(TimePoint now);
  void record_number(std::uint64_t number, LinkId link);
  /// Returns the call of `frame` if that is its newest.
  const CallState* insert_frame(const VoiceFrame& frame, const RealtimePayload& payload,
                                PeerTime send_time, Duration link_lead, TimePoint now);
  void expect_next_packet(const CallState& call, const RealtimePayload& payload, TimePoint now);
  /// Returns the call with the oldest reception report among those that have had frames since.
  [[nodiscard]] CallState* find_unreported_call() const;
  [[nodiscard]] TimePoint get_report_time(const CallState& call) const;
  /// Returns nothing for the control path.
  [[nodiscard]] std::optional<PathId> find_feedback_path(TimePoint now) const;
  void mark_feedback(std::optional<PathId> path, TimePoint now);
  /// Applies a decrease of the clock's offset to the frames that are stored.
  void shorten_deadlines();
  void count_late_packets(TimePoint now);
  void report_overdue_frame(TimePoint now);

  const InputClock& input_clock_;
  const CallTable& calls_;
  EventQueue& events_;
  LinkTable& links_;
  PathSet& paths_;
  PacketBuilder& builder_;
  const PeerClock& clock_;

  std::uint64_t number_limit_ = 0;     ///< One more than the largest packet number.
  std::uint32_t received_bits_ = ~0U;  ///< Bit i: packet `number_limit_` - 1 - i has arrived.
  LinkId largest_number_link_{};
  LinkId frame_link_{};  ///< Of the newest frame.
  bool is_frame_relayed_ = false;
  TimePoint mapping_time_ = kNever;  ///< When the links' NAT mappings are verified.
  /// From then on, a frame that only its wait for packing has made late is reported at once.
  TimePoint packing_report_time_ = kDistantPast;
  bool is_late_ = false;       ///< The newest frame, apart from its wait for packing.
  int late_packet_count_ = 0;  ///< Consecutive. Saturates.
  State state_ = State::kSilent;
  std::optional<PathId> direct_path_;          ///< Back to the source of unreported direct frames.
  absl::InlinedVector<Arrival, 1> arrivals_;   ///< The newest packets with frames, oldest first.
  Duration min_slack_ = Duration::max();       ///< Since the last feedback.
  TimePoint expiry_origin_ = kDistantPast;     ///< The origin of the peer's clock, less the margin.
  TimePoint packet_time_ = kNever;             ///< Of the last packet with frames, also of a copy.
  TimePoint backlog_end_time_ = kDistantPast;  ///< Until then, frames wait.
  std::vector<RejectedFrame> rejected_frames_;  ///< Oldest first.
  TimePoint frame_time_ = kDistantPast;
  TimePoint state_timeout_ = kNever;
  TimePoint feedback_time_ = kNever;
  TimePoint clock_check_time_ = kDistantPast;  ///< The earliest for the next challenge.
  TimePoint check_time_ = TimePoint::min();
};

}  // namespace roamlink::call_core
