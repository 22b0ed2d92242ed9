#pragma once

#include <optional>
#include <string>

#include "endpoint/file_channel.h"
#include "endpoint/handshake_keys.h"
#include "voice/frame_receiver.h"
#include "voice/frame_sender.h"

namespace roamlink {

/// An authenticated packet and where it came from.
struct IncomingPacket {
  LocalLink& link;
  std::optional<SocketAddress> source;  ///< Absent if the packet came through a relay.
  PacketHeader header;
  OpenedPacket content;
  std::optional<ServerId> relay;
};

/// The part of a connection that lasts as long as the keys of one handshake: composes paths, voice
/// and the channel for files.
class Channel {
 public:
  /// The state of the connection that outlives the channel.
  struct Sessions {
    const std::string& peer_name;
    CallTable& calls;
    FrameQueue& frames;
    EventQueue& events;
    FileChannel::Owner& owner;
  };

  enum class PacketResult : std::uint8_t { kAccepted, kMalformed, kClosesConnection };

  Channel(const PathContext& context, DeviceId peer, CompletedHandshake handshake,
          const Sessions& sessions, TimePoint now);

  [[nodiscard]] ConnectionId get_local_id() const { return local_id_; }
  [[nodiscard]] const ResetToken& get_peer_reset_token() const { return peer_reset_token_; }
  [[nodiscard]] std::uint32_t get_peer_serial() const { return peer_serial_; }
  [[nodiscard]] PacketProtector& get_protector() { return protector_; }
  [[nodiscard]] PathManager& get_paths() { return paths_; }
  [[nodiscard]] FileChannel& get_file_channel() { return file_channel_; }
  /// Returns false until a path is confirmed, and while one is being recovered.
  [[nodiscard]] bool has_confirmed_path() const { return !paths_.get_selector().is_recovering(); }
  /// Returns whether voice is recovering from the failure of a mesh path, with no timely standby.
  [[nodiscard]] bool has_lost_mesh_path(TimePoint now) const;
  /// Returns whether the peer has a mesh link, and every path is too slow for the frames or carries
  /// no file bytes of the transfers.
  [[nodiscard]] bool lacks_usable_path(TimePoint now) const;
  /// Returns whether paths work, but neither the active one nor a standby meets the deadline.
  [[nodiscard]] bool lacks_timely_path(TimePoint now) const {
    return paths_.get_selector().exceeds_delay_limit() && !has_timely_standby(now);
  }
  /// Returns whether the active path meets the deadline of at least one call.
  [[nodiscard]] bool has_timely_calls() const;
  /// Returns when the current recovery counts as a hold, or `kNever`.
  [[nodiscard]] TimePoint get_hold_time() const;

  /// Starts to load the state that a frame or a packet needs. With thousands of connections, it has
  /// usually left the cache.
  void prefetch_state() const;
  /// Precondition: `packet` is in PacketSpace::kRealtime.
  [[nodiscard]] PacketResult handle_packet(const IncomingPacket& packet, TimePoint now);
  /// Discards the clock offset, and tells the peer to do so.
  void handle_clock_discontinuity(TimePoint now);
  /// Notes that a frame was submitted or received, which speeds up checks for a while.
  void record_voice_activity(TimePoint now);
  void set_has_transfers(bool has_transfers) { has_transfers_ = has_transfers; }
  /// Tells the peer that the connection ends.
  void send_close(TimePoint now);

  void update_selection(TimePoint now);
  /// Sends the submitted frames ahead of `advance`.
  void send_frames(TimePoint now);
  /// Returns whether the paths that are usable for files changed.
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  [[nodiscard]] bool has_timely_standby(TimePoint now) const;
  [[nodiscard]] PathDemand get_demand(TimePoint now) const;
  [[nodiscard]] bool is_talking() const;
  void announce_calls(TimePoint now);
  void restart_clock_review(TimePoint time);
  /// Challenges the active path if only the clock offset's margin makes a selected path too slow.
  void review_clock_margin(TimePoint now);

  const PathContext& context_;
  CallTable& calls_;
  ConnectionId local_id_;
  ResetToken peer_reset_token_;
  std::uint32_t peer_serial_;
  CallPriority max_peer_priority_;  ///< Of the calls that the peer opens.
  bool has_transfers_ = false;
  bool has_new_selection_ = false;
  TimePoint voice_end_time_ = kDistantPast;
  std::uint8_t clock_review_count_ = 0;
  TimePoint clock_review_time_;
  std::uint64_t peer_clock_epoch_ = 0;  ///< The highest `RealtimePayload::clock_epoch` received.
  PacketProtector protector_;
  PathManager paths_;
  ArrivalLog arrivals_;
  FrameSender frame_sender_;
  FrameReceiver frame_receiver_;
  FileChannel file_channel_;
};

}  // namespace roamlink
