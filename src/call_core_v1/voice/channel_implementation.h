#pragma once

#include <cstdint>

#include "call_core/channel.h"
#include "voice/file_channel.h"
#include "voice/frame_receiver.h"
#include "voice/frame_sender.h"

namespace roamlink {

/// Composes paths, voice and the channel for files. Channel documents the methods.
class Channel::Implementation final : private FileChannel::Owner {
 public:
  Implementation(const PathContext& context, DeviceId peer, CompletedHandshake handshake,
                 const Sessions& sessions, TimePoint now);

  [[nodiscard]] SupervisedLink* find_link(LinkId id) const { return context_.links.find_link(id); }
  [[nodiscard]] ConnectionId get_local_id() const { return local_id_; }
  [[nodiscard]] const ResetToken& get_peer_reset_token() const { return peer_reset_token_; }
  [[nodiscard]] std::uint32_t get_peer_serial() const { return peer_serial_; }
  [[nodiscard]] PacketProtector& get_protector() { return protector_; }
  [[nodiscard]] PathManager& get_paths() { return paths_; }
  [[nodiscard]] FileChannel& get_file_channel() { return file_channel_; }
  [[nodiscard]] bool has_confirmed_path() const { return !paths_.get_selector().is_recovering(); }
  [[nodiscard]] bool has_lost_mesh_path(TimePoint now) const;
  [[nodiscard]] bool lacks_usable_path(TimePoint now) const;
  [[nodiscard]] bool lacks_timely_path(TimePoint now) const {
    return paths_.get_selector().exceeds_delay_limit() && !has_timely_standby(now);
  }
  [[nodiscard]] bool has_timely_calls() const;
  [[nodiscard]] TimePoint get_hold_time() const;

  void prefetch_state() const;
  [[nodiscard]] PacketResult handle_packet(const IncomingPacket& packet, TimePoint now);
  void handle_clock_discontinuity(TimePoint now);
  [[nodiscard]] bool admit_frame(CallState& call, CallRate::Context context, TimePoint now);
  [[nodiscard]] float get_share(TimePoint now) const;
  [[nodiscard]] bool admit_lookup(TimePoint now);
  void set_has_transfers(bool has_transfers) { has_transfers_ = has_transfers; }
  void send_close(TimePoint now);

  void send_frames(TimePoint now);
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  void prepare_paths(TimePoint now) override;
  void update_selection(TimePoint now);
  /// Notes that a frame was submitted or received, which speeds up checks for a while.
  void record_voice_activity(TimePoint now);
  [[nodiscard]] bool has_timely_standby(TimePoint now) const;
  [[nodiscard]] PathDemand get_demand(TimePoint now) const;
  [[nodiscard]] bool is_talking() const;
  void announce_calls(TimePoint now);
  /// Gives the clock what `payload` says about time, and returns when the peer sent it.
  PeerTime record_timing(const RealtimePayload& payload, const IncomingPacket& packet,
                         TimePoint arrival_time);
  void restart_clock_review(TimePoint time);
  /// Challenges the active path if only the clock offset's margin makes a selected path too slow.
  void review_clock_margin(TimePoint now);

  const PathContext& context_;
  CallTable& calls_;
  Channel::Owner& owner_;
  ConnectionId local_id_;
  ResetToken peer_reset_token_;
  std::uint32_t peer_serial_;
  CallPriority max_peer_priority_;  ///< Of the calls that the peer opens.
  bool has_transfers_ = false;
  bool has_new_selection_ = false;
  TimePoint voice_end_time_ = kDistantPast;
  std::uint8_t clock_review_count_ = 0;
  TimePoint clock_review_time_;
  /// The last `RealtimePayload::link_asymmetry` of each link of the peer.
  std::array<LinkAsymmetry, kMaxLinkCount> peer_asymmetries_{};
  std::uint64_t peer_clock_epoch_ = 0;  ///< The highest `RealtimePayload::clock_epoch` received.
  PacketProtector protector_;
  PathManager paths_;
  ArrivalLog arrivals_;
  FrameSender frame_sender_;
  FrameReceiver frame_receiver_;
  FileChannel file_channel_;
};

}  // namespace roamlink
