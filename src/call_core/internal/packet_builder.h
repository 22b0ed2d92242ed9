#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "call_core/internal/path_set.h"

namespace roamlink::call_core {

/// A part of a full packet that is built from the current state when the packet leaves.
enum class DueField : std::uint8_t {
  kFeedback,
  kAcknowledgement,
  kChallenge,
  kPathCheck,      ///< What `PathSet::get_due_checks` lists for the path, if it still does.
  kLivenessCheck,  ///< A challenge and the unacknowledged state, unless the peer has answered.
  kCallList,
  kCandidates,  ///< The last value.
};

class FieldProvider {
 public:
  /// Sets `field` from the current state, and records that it is sent. A payload's fields are set
  /// in ascending order, after its responses and frames.
  virtual void fill_field(DueField field, const PathSnapshot& path, RealtimePayload& payload,
                          TimePoint now) = 0;
  /// Sets the sender's link and the clock's fields of an otherwise complete `payload`.
  virtual void stamp_payload(LinkId link, RealtimePayload& payload, TimePoint now) = 0;

 protected:
  ~FieldProvider() = default;
};

/// Seals all packets of one connection, and checks that the path allows media for each with media.
///
/// Frames, transfer packets and a close leave at once, because their sources limit them. Other
/// packets wait for the egress of their link, and all that is due on a path shares one packet. A
/// relayed packet with frames is sealed once, so that the relay recognizes its copies.
class PacketBuilder final : public PacketSource {
 public:
  struct Frames {
    std::span<const PendingFrame* const> frames;  ///< Consecutive, of `call`, oldest first.
    const CallState& call;
    Duration next_interval{};  ///< Until the next packet of the talkspurt; 0 if none follows.
    /// The first frames were sent before, and take their fallback payload if they have one.
    std::size_t repeated_count = 0;
  };

  PacketBuilder(const CoreContext& context, const Channel::Sessions& sessions, LinkTable& links,
                DeviceId peer, PathSet& paths, PacketProtector& protector, FieldProvider& provider);
  PacketBuilder(const PacketBuilder&) = delete;
  PacketBuilder& operator=(const PacketBuilder&) = delete;
  ~PacketBuilder();

  // Packets without media.

  void mark_field(DueField field, PathId path, Priority priority, TimePoint now);
  /// Sends a flow packet without content on a relayed `path`, and a challenge on a direct one.
  void mark_probe(PathId path, TimePoint now, Priority priority = Priority::kRecovery);
  /// Responds to the challenge of `payload`, which has just arrived.
  void mark_response(const RealtimePayload& payload, PathId path, Priority priority, TimePoint now);
  /// The peer has acknowledged the call list, which frees its part of the link's signaling window.
  void record_list_acknowledgement(TimePoint now);
  /// Gives the waiting packets with `field` at least `priority`. Returns whether any waits.
  bool raise_priority(DueField field, Priority priority);
  std::optional<Transmit> poll_transmit(LinkId link, Priority priority, DatagramBuffer& buffer,
                                        TimePoint now) override;
  /// Sends the unacknowledged call list at once, so that the next frames do not overtake it.
  void send_call_list(const PathSnapshot& path, TimePoint now);
  void send_close(PathId path, TimePoint now);
  void handle_link_removal(LinkId link);

  // Media.

  /// Sends `frames` on those of `primary` and `copies` that allow media, in as few packets as the
  /// MTU permits, and keeps them for `retransmit_frames`. Returns whether any path took them.
  bool queue_frames(const Frames& frames, PathId primary, std::span<const PathId> copies,
                    TimePoint now);
  /// Sends the kept packets that can arrive within `delay`, unless they were sent on `path`. Their
  /// frames must still be in `Sessions::frames`.
  void retransmit_frames(PathId path, Duration delay, TimePoint now);
  /// Sends the frames that their relay had no lease for, if it has one now and they can arrive
  /// `margin` before their deadline.
  void release_unleased_frames(Duration margin, TimePoint now);
  void drop_expired_packets(TimePoint now);
  void set_allows_frame_packets(bool is_allowed) { allows_frame_packets_ = is_allowed; }

  /// Returns the packet's number, or nothing if `path` is gone or does not allow its media. A
  /// relayed packet goes to the peer's `file_link`.
  std::optional<std::uint64_t> send_transfer_packet(PathId path, PacketSpace space, ByteView header,
                                                    ByteView data, TimePoint now,
                                                    LinkId file_link = {});

 private:
  /// What is due on one path.
  struct DuePacket {
    struct Response {
      ChallengeToken token{};
      TimePoint arrival_time;
    };

    PathId path{};
    LinkId link{};
    Priority priority{};
    bool is_probe = false;
    /// Through a relay, the packet goes to all links of the peer, and names its sender.
    bool is_addressed = false;
    std::uint8_t field_mask = 0;
    absl::InlinedVector<Response, 1> responses;
  };

  struct SignalingPacket {
    LinkId link{};
    std::size_t size = 0;
  };

  /// The frames of one packet that have not expired.
  struct VoicePacket {
    CallId call{};
    std::uint64_t first_sequence = 0;
    std::uint16_t frame_count = 0;
    std::uint16_t repeated_count = 0;
    bool has_local_repeats =
        false;  ///< They cover the loss of a LAN or mesh, and take no other path.
    Duration next_interval{};
    TimePoint deadline;  ///< Of the last frame.
    absl::InlinedVector<PathId, 4> paths;
    std::uint64_t relayed_number = 0;
    absl::InlinedVector<std::uint8_t, 128> relayed_bytes;  ///< Empty until a relay takes them.
  };

  /// A sealed packet with media, or a probe, and what its hop header says.
  struct Media {
    ByteView packet;
    TrafficClass traffic_class{};
    Priority priority{};
    std::optional<std::uint64_t> realtime_number;
    FlowOptions options;
    HopFields fields;
    LinkId file_link{};
  };

  /// Returns null if `path` is gone.
  DuePacket* mark_packet(PathId path, bool is_probe, Priority priority, TimePoint now);
  void raise_priority(DuePacket& packet, Priority priority);
  [[nodiscard]] std::optional<Transmit> build_packet(const DuePacket& packet,
                                                     DatagramBuffer& buffer, TimePoint now);
  [[nodiscard]] std::optional<Transmit> build_control_packet(RealtimePayload& payload,
                                                             const PathSnapshot& path,
                                                             bool is_addressed,
                                                             DatagramBuffer& buffer, TimePoint now);
  void send_control_packet(RealtimePayload payload, const PathSnapshot& path, TimePoint now);
  /// Sets the serial of `request`.
  [[nodiscard]] std::optional<Transmit> build_forward_request(const PathSnapshot& path,
                                                              ForwardRequest request,
                                                              DatagramBuffer& buffer) const;
  [[nodiscard]] LongFlowPacket make_long_packet(const PathSnapshot& path, const Media& media,
                                                const FlowHeader& header) const;
  /// Records the packet, and adds the hop header if `path` is relayed.
  [[nodiscard]] std::optional<Transmit> build_media_packet(const PathSnapshot& path,
                                                           const Media& media,
                                                           DatagramBuffer& buffer, TimePoint now);
  [[nodiscard]] std::optional<Route> find_route(const PathSnapshot& path) const;
  [[nodiscard]] ByteView seal_payload(const RealtimePayload& payload, DatagramBuffer& buffer,
                                      TimePoint now);
  /// Adds the call list to the frames of `payload`, or sends it before them if it does not fit.
  void announce_call(RealtimePayload& payload, const PathSnapshot& path, TimePoint now);
  /// The first `fallback_count` frames take their fallback payload, if they have one.
  [[nodiscard]] ByteView seal_frames(const VoicePacket& packet, std::size_t fallback_count,
                                     const CallState& call, const PathSnapshot& path,
                                     bool requests_feedback, DatagramBuffer& buffer, TimePoint now);
  /// `primary` is null for a retransmission.
  bool send_voice_packet(VoicePacket& packet, const PathSnapshot& path, const PathSnapshot* primary,
                         TimePoint now);
  /// Returns whether a packet of `call` for the relayed `path` can go in a fan-out request.
  [[nodiscard]] bool takes_fan_out(const CallState& call, const PathSnapshot& path) const;
  /// As `send_media`, but the flow packet joins a fan-out request.
  bool send_shared_packet(const PathSnapshot& path, const Media& media, const CallState& call,
                          bool is_primary, TimePoint now);
  bool send_media(const PathSnapshot& path, const Media& media, TimePoint now);

  const CoreContext& context_;
  const CallTable& calls_;
  FrameQueue& frames_;
  Channel::Owner& owner_;
  LinkTable& links_;
  PathSet& paths_;
  PacketProtector& protector_;
  FieldProvider& provider_;
  DeviceId peer_;
  std::vector<DuePacket> due_packets_;
  std::vector<VoicePacket> voice_packets_;  ///< Oldest first.
  std::optional<PathId> unleased_path_;     ///< Of the last of them that waited for a lease.
  std::optional<SignalingPacket> signaling_packet_;  ///< The last one, until it is acknowledged.
  bool allows_frame_packets_ = false;
};

}  // namespace roamlink::call_core
