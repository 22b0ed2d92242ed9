#pragma once

#include "call_core_v2/path_set.h"

namespace roamlink::v2 {

/// A part of a full packet that is built from the current state when the packet leaves.
enum class DueField : std::uint8_t {
  kFeedback,
  kResponses,
  kAcknowledgement,
  kCallList,
  kCandidates,
  kChallenge,
  kChallengeRequest,
};

class FieldProvider {
 public:
  /// Sets `field` from the current state, and records that it is sent. Views last until the next
  /// call.
  virtual void fill_field(DueField field, PathId path, RealtimePayload& payload, TimePoint now) = 0;

 protected:
  ~FieldProvider() = default;
};

/// Seals all packets of one connection, and checks `PathSet::may_send_media` for each with media.
///
/// Frames, file bytes and a close leave at once, because their sources limit them. Other packets
/// wait for the egress of their link, and the fields that are due on a path share one packet.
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

  /// With `is_addressed`, the packet goes to all links of the peer, and names its sender.
  void mark_field(DueField field, PathId path, Priority priority, bool is_addressed = false);
  /// Sends a flow packet without content on a relayed `path`, and a challenge on a direct one.
  void mark_probe(PathId path);

  /// Sends `frames` on those of `primary` and `copies` that allow media, in as few packets as the
  /// MTU permits, and keeps them for `retransmit_frames`. Returns whether any path took them.
  bool queue_frames(const Frames& frames, PathId primary, std::span<const PathId> copies,
                    TimePoint now);
  /// Sends the kept packets that can arrive within `delay`, unless they were sent on `path`. Their
  /// frames must still be in `Sessions::frames`.
  void retransmit_frames(PathId path, Duration delay, TimePoint now);

  std::optional<Transmit> poll_transmit(LinkId link, Priority priority, DatagramBuffer& buffer,
                                        TimePoint now) override;

  /// Returns the packet's number, or nothing if `path` is gone or does not allow its media. A
  /// relayed file packet goes to the peer's `file_link`.
  std::optional<std::uint64_t> send_transfer_packet(PathId path, PacketSpace space, ByteView header,
                                                    ByteView data, TimePoint now,
                                                    LinkId file_link = {});
  void send_close(PathId path, TimePoint now);
  void set_allows_frame_packets(bool allows_frame_packets);
};

}  // namespace roamlink::v2
