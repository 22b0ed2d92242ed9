#pragma once

#include <optional>

#include "call_core/channel.h"
#include "call_core/internal/clock_exchange.h"
#include "call_core/internal/file_channel.h"
#include "call_core/internal/frame_receiver.h"
#include "call_core/internal/frame_sender.h"
#include "call_core/internal/liveness.h"
#include "call_core/internal/state_exchange.h"

namespace roamlink {

/// Composes the parts of one connection, and routes packets and timeouts to them. Channel calls
/// the parts directly for everything else.
///
/// A *review* advances the paths, selects among them and checks the peer. Most frames need none, so
/// that their cost does not grow with the number of paths.
class Channel::Implementation final : call_core::FieldProvider, Channel::Owner {
 public:
  Implementation(const CoreContext& context, DeviceId peer, CompletedHandshake handshake,
                 const Sessions& sessions, TimePoint now);

  [[nodiscard]] PacketResult handle_packet(const IncomingPacket& packet, TimePoint now);
  [[nodiscard]] bool advance(bool ignores_packing, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  friend class Channel;

  /// Returns whether `path` allows media, and nothing suggests that it has failed.
  [[nodiscard]] static bool is_working(const call_core::PathSnapshot& path) {
    return path.may_send_media && !path.is_speculative &&
           path.state < call_core::PathState::kSuspect;
  }

  /// A connection has voice for this long after a frame.
  static constexpr Duration kVoiceDuration = 400ms;

  void fill_field(call_core::DueField field, const call_core::PathSnapshot& path,
                  RealtimePayload& payload, TimePoint now) override;
  void stamp_payload(LinkId link, RealtimePayload& payload, TimePoint now) override;

  /// Makes the next advance a review.
  void request_advance() override;

  [[nodiscard]] bool needs_review(TimePoint now) const;
  [[nodiscard]] TimePoint get_review_time() const;
  /// Raises the priority of the checks that carry a changed call list.
  void prioritize_call_list();
  void review_paths(TimePoint now);
  void assess_delays(TimePoint now);
  void attach_challenge(PathId path, RealtimePayload& payload, TimePoint now);
  /// A silent connection applies the changes of the device's links only when it next runs.
  void apply_local_changes(TimePoint now);
  void reply_to_payload(const RealtimePayload& payload, std::optional<ServerId> relay,
                        PathId reverse_path, TimePoint now);
  void mark_due_checks(TimePoint now);
  [[nodiscard]] call_core::Liveness::Demand get_demand(TimePoint now) const;
  [[nodiscard]] std::optional<call_core::Priority> get_check_priority(TimePoint now) const;
  /// Returns whether voice has found room on its link, and so seeks a path that needs no server.
  [[nodiscard]] bool needs_direct_standby(TimePoint now) const;
  [[nodiscard]] bool may_announce_candidates(TimePoint now) const;
  /// Returns whether a link is so far from the pool that a like link of the peer needs its address.
  [[nodiscard]] bool has_distant_link() const;
  [[nodiscard]] bool is_talking(TimePoint now) const { return now - talk_time_ < kVoiceDuration; }
  [[nodiscard]] bool has_frames(TimePoint now) const { return now - submit_time_ < kVoiceDuration; }
  [[nodiscard]] bool has_voice(TimePoint now) const;
  /// Returns whether the clock's margin may reject the peer's first frames, and can be reduced.
  [[nodiscard]] bool needs_precise_clock(TimePoint now) const;
  [[nodiscard]] bool is_connecting() const;
  [[nodiscard]] bool lacks_path(TimePoint now) const;
  [[nodiscard]] bool has_sessions() const { return has_transfers_ || !calls_.is_empty(); }
  /// Returns zero without calls.
  [[nodiscard]] Duration get_min_deadline() const;

  const CoreContext& context_;
  const CallTable& calls_;
  Owner& owner_;
  call_core::LinkTable& links_;
  ConnectionId local_id_;
  ResetToken peer_reset_token_;
  std::uint32_t peer_serial_;
  bool has_transfers_ = false;
  bool is_review_due_ = true;
  std::uint8_t signaling_count_ = 0;  ///< The further checks that rank as signaling.
  bool must_announce_calls_ = false;  ///< No frame has followed the newest call list yet.
  /// Whether the primary meets the deadline of any call, and some path that of all calls.
  bool has_timely_calls_ = false;
  bool has_timely_path_ = false;
  CandidateChange local_change_ = CandidateChange::kNone;
  LinkMask updated_links_ = 0;
  /// The way back to the last challenge since the last advance, unless that came with a response.
  std::optional<PathId> reply_path_;
  std::uint64_t link_signature_ = 0;      ///< At the last review.
  TimePoint submit_time_ = kDistantPast;  ///< Of the last frame, also if it was refused.
  TimePoint talk_time_ = kDistantPast;    ///< Of the last frame that was admitted.
  TimePoint review_time_;
  TimePoint advance_time_;
  PacketProtector protector_;
  call_core::PathSet paths_;
  call_core::ClockExchange clock_;
  call_core::StateExchange state_;
  call_core::PacketBuilder builder_;
  call_core::Liveness liveness_;
  call_core::FrameSender sender_;
  call_core::FrameReceiver receiver_;
  call_core::FileChannel files_;
};

}  // namespace roamlink
