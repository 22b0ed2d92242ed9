#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "call/call_table.h"
#include "call/frame_queue.h"
#include "call_core/completed_handshake.h"
#include "call_core/local_links.h"
#include "link/link_allocator.h"
#include "roamlink/status.h"
#include "transfer/peer_channel.h"

namespace roamlink {

/// An authenticated packet and where it came from.
struct IncomingPacket {
  LinkId link{};                        ///< An existing local link.
  std::optional<SocketAddress> source;  ///< Absent if the packet came through a relay.
  PacketHeader header;
  OpenedPacket content;
  std::optional<ServerId> relay;
};

/// The connection's half of the call core; LocalLinks is the device's. It lasts as long as the keys
/// of one handshake, and owns the paths to the peer, their leases, and the sending and reception of
/// frames.
///
/// A path is *confirmed* if the peer has answered on it and nothing suggests a failure since. From
/// construction, and from a failure, until one is confirmed, the channel is *recovering*.
///
/// It sends frames and file bytes only under a lease (P1), and puts no frame into a reorder
/// buffer after its deadline (P2). The caller calls `advance` after each non-const method, before
/// it waits for `get_next_timeout`. Performs no I/O and reads no clock. Not thread-safe.
class Channel {
 public:
  class Implementation;

  class Owner {
   public:
    /// Has `advance` called in the current or the next advance of the device. It does not call
    /// back, so a link's egress or a transfer can wake a channel at any time.
    virtual void request_advance() = 0;

   protected:
    ~Owner() = default;
  };

  /// The state of the connection that outlives the channel.
  struct Sessions {
    const std::string& peer_name;
    CallTable& calls;    ///< The channel exchanges its lists, and fills its reorder buffers.
    FrameQueue& frames;  ///< The channel sends these, and drops those that have expired.
    EventQueue& events;
    Owner& owner;
  };

  enum class PacketResult : std::uint8_t { kAccepted, kMalformed, kClosesConnection };

  /// Sends nothing. The previous channel of `sessions` may still exist.
  Channel(const CoreContext& context, DeviceId peer, CompletedHandshake handshake,
          const Sessions& sessions, TimePoint now);
  /// References that the getters have returned stay valid. `other` can only be destroyed.
  Channel(Channel&& other) noexcept;
  Channel& operator=(Channel&& other) = delete;
  /// Sends nothing, and withdraws the channel from the queues of the links.
  ~Channel();

  // The results of the handshake.

  [[nodiscard]] ConnectionId get_local_id() const;
  [[nodiscard]] const ResetToken& get_peer_reset_token() const;
  /// Returns the serial of the peer's certificate.
  [[nodiscard]] std::uint32_t get_peer_serial() const;
  /// For opening packets. Only the channel seals them.
  [[nodiscard]] PacketProtector& get_protector();

  // Packets and timers.

  /// Starts to load the state that a frame or a packet needs. With thousands of connections, it has
  /// usually left the cache. Has no other effect.
  void prefetch_state() const;
  /// Applies `packet`, unless the result is not `kAccepted`. It arrived at the time that
  /// `CoreContext::input_clock` reports. Precondition: it is in `PacketSpace::kRealtime`.
  [[nodiscard]] PacketResult handle_packet(const IncomingPacket& packet, TimePoint now);
  /// Applies timeouts, and sends or queues what is due: frames, the call list, candidates and
  /// checks. Returns whether transfers must call `PeerChannel::get_file_paths` again.
  [[nodiscard]] bool advance(TimePoint now);
  /// Valid after `advance`. A wait for a link's budget may end by `Owner::request_advance` instead.
  /// Either way, the work per packet must not grow with the number of waiting channels.
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Tells the peer that the connection ends, without retransmission. The packets must leave even
  /// if the channel is destroyed next, and the device never advances again.
  void send_close(TimePoint now);

  // Changes of the device, and what it learns about the peer.

  /// Returns whether `advance` may wait for about a second after a change of the device's links,
  /// and while the device has a backlog of input, because no media is being sent or received.
  [[nodiscard]] bool can_defer_advance() const;
  /// `change` is the result of `LocalLinks::advance`, and not `kNone`.
  void handle_candidate_change(CandidateChange change, TimePoint now);
  /// Retries the failed paths of the link `id`, after `LocalLinks::update_link`.
  void handle_link_update(LinkId id);
  /// Drops every reference to the link `id`, before `LocalLinks::remove_link`.
  void handle_link_removal(LinkId id);
  /// Drops the paths through servers that have left the pool map.
  void handle_pool_map_change();
  /// Discards what is known about the peer's clock, because the local one has gained or lost an
  /// unknown time, and tells the peer.
  void handle_clock_discontinuity(TimePoint now);
  /// Adds the unverified `address` as a candidate of the peer: on `link`, or on every link that can
  /// reach it if `link` is absent or has been removed.
  void add_hint(const SocketAddress& address, std::optional<LinkId> link);
  /// Applies `set` unless a newer one is known. Only `InjectedDefects::waits_for_registry` calls
  /// this; otherwise candidates arrive in packets.
  void set_peer_candidates(CandidateSet set, TimePoint now);

  // Calls.

  /// Returns whether the frame that `call` submits now may be sent. If so, the caller adds it to
  /// `Sessions::frames`; if not, it refuses the talkspurt. May raise a bitrate event.
  [[nodiscard]] bool admit_frame(CallState& call, CallRate::Context context, TimePoint now);
  /// Sends the submitted frames without waiting for `advance`, because their call closes next.
  void send_frames(TimePoint now);
  /// Returns the share of its full rate that a talking call may send; see link/link_allocator.h.
  [[nodiscard]] float get_share(TimePoint now) const;
  /// Returns whether the peer has yet to acknowledge the newest call list.
  [[nodiscard]] bool has_unacknowledged_calls() const;

  // Transfers.

  /// Returns the interface of transfers, which lives as long as the channel.
  [[nodiscard]] PeerChannel& get_file_channel();
  /// Transfers count as sessions, so paths are maintained for them.
  void set_has_transfers(bool has_transfers);
  /// Returns the path that leads back to the source of `packet`, if that is direct and known.
  [[nodiscard]] std::optional<PathId> find_reverse_path(const IncomingPacket& packet) const;

  // Liveness, from which the connection decides when it is held and when it closes (P5).

  /// Returns false while the channel is recovering.
  [[nodiscard]] bool has_confirmed_path() const;
  /// Returns false until the first path is confirmed.
  [[nodiscard]] bool has_confirmed_path_before() const;
  /// Returns whether the channel had calls or transfers when it last selected paths.
  [[nodiscard]] bool has_sessions() const;
  /// Returns when the peer last answered anything, or `kDistantPast`.
  [[nodiscard]] TimePoint get_answer_time() const;
  /// Returns the latest proof that the peer is alive, or when the channel or its sessions started
  /// if that is later. The connection expires 39 s after it, or 120 s without sessions.
  [[nodiscard]] TimePoint get_evidence_time() const;
  /// Returns when the current recovery started, or `kNever`.
  [[nodiscard]] TimePoint get_recovery_time() const;
  /// Returns when the current recovery counts as a hold, or `kNever`.
  [[nodiscard]] TimePoint get_hold_time() const;
  /// Returns whether a link has spare budget for a lookup of the held peer, and charges it if so.
  [[nodiscard]] bool admit_lookup(TimePoint now);
  [[nodiscard]] std::vector<PathStatus> get_path_statuses(TimePoint now) const;

  // The quality of the paths, from which the device decides whether to use a crew gateway.

  /// Returns whether the active path meets the deadline of at least one call.
  [[nodiscard]] bool has_timely_calls() const;
  /// Returns whether paths work, but neither the active one nor a standby meets the deadline.
  [[nodiscard]] bool lacks_timely_path(TimePoint now) const;
  /// Returns whether the peer has a mesh link, and every path is too slow for the frames or carries
  /// no file bytes of the transfers.
  [[nodiscard]] bool lacks_usable_path(TimePoint now) const;
  /// Returns whether voice is recovering from the failure of a mesh path, with no timely standby.
  [[nodiscard]] bool has_lost_mesh_path(TimePoint now) const;

 private:
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roamlink
