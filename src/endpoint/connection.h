#pragma once

#include <memory>
#include <optional>
#include <string>

#include "call_core/channel.h"
#include "endpoint/handshake_initiator.h"
#include "endpoint/peer_directory.h"
#include "endpoint/revocation_gate.h"
#include "gateway/crew_gateway.h"
#include "roamlink/transfer_manager.h"

namespace roamlink {

class ConnectionTable;

/// What all connections of one Endpoint share.
struct ConnectionContext {
  const CoreContext& paths;
  const HandshakeKeys& keys;
  HandshakePacer& pacer;
  PeerDirectory& peers;
  ConnectionTable& table;
  TransferManager& transfers;
  EventQueue& events;
  DropCounters& drops;
  CrewGateway& gateway;
  std::string& version_error;  ///< See `EndpointStatus::peer_version_error`.
};

/// Everything between this device and one peer: its sessions, and the handshake or the Channel
/// that serves them. Decides when the connection is held and when it closes.
class Connection final : private Channel::Owner {
 public:
  Connection(const ConnectionContext& context, std::uint32_t serial, std::string peer_name);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  [[nodiscard]] DeviceId get_peer() const { return peer_; }
  [[nodiscard]] std::uint32_t get_serial() const { return serial_; }
  /// The index of the connection's entry in the ConnectionTable. Unlike a serial, it is reused.
  [[nodiscard]] std::uint32_t get_table_index() const { return table_index_; }
  void set_table_index(std::uint32_t index) { table_index_ = index; }
  [[nodiscard]] CallTable& get_calls() { return calls_; }
  /// Returns null until a handshake has completed.
  [[nodiscard]] Channel* get_channel() { return channel_ ? &*channel_ : nullptr; }
  [[nodiscard]] const Channel* get_channel() const { return channel_ ? &*channel_ : nullptr; }
  [[nodiscard]] bool has_transfers() const { return is_retained_; }
  [[nodiscard]] bool has_calls() const { return !calls_.is_empty(); }
  [[nodiscard]] bool has_late_calls(TimePoint now) const {
    return has_calls() && channel_ && channel_->lacks_timely_path(now);
  }
  [[nodiscard]] bool has_timely_calls() const { return channel_ && channel_->has_timely_calls(); }
  [[nodiscard]] bool has_sessions() const { return is_retained_ || !calls_.is_empty(); }
  /// Returns whether a session is connecting or held, or needs a path over the mesh.
  [[nodiscard]] bool needs_path(TimePoint now) const {
    return has_sessions() && (!channel_ || now >= hold_time_ || channel_->has_lost_mesh_path(now) ||
                              channel_->lacks_usable_path(now));
  }
  [[nodiscard]] bool is_in_use() const { return channel_ || initiator_ || has_sessions(); }
  /// Returns whether the connection has no state left, so that it can be deleted.
  [[nodiscard]] bool is_finished() const {
    return !is_in_use() && !calls_.has_unacknowledged_closures();
  }
  /// Returns whether this end has keys from its own initiation that the peer has not used yet.
  /// Without a session it sends nothing, so the peer would never use them.
  [[nodiscard]] bool awaits_confirmation() const {
    return channel_ && !is_confirmed_ && has_sessions();
  }
  /// Returns the serial of the peer's certificate, if that is known.
  [[nodiscard]] std::optional<std::uint32_t> get_peer_serial() const;
  /// Returns the instance of the peer with which the last handshake completed.
  [[nodiscard]] InstanceId get_peer_instance() const { return peer_instance_; }
  /// Returns why the sessions end if the peer's `instance` no longer has the channel's keys.
  [[nodiscard]] CloseReason get_reset_reason(InstanceId instance) const {
    return instance == peer_instance_ ? CloseReason::kHoldExpired : CloseReason::kPeerRestarted;
  }
  [[nodiscard]] PeerStatus get_status(TimePoint now) const;

  [[nodiscard]] Result<CallId> open_call(const CallOptions& options, TimePoint now);
  /// `rank_source`, if not null, replaces the random source that ranks a new talkspurt.
  [[nodiscard]] Result<void> send_frame(CallState& call, ByteView payload, FrameOptions options,
                                        TimePoint now, RandomSource* rank_source = nullptr);
  /// Ends the talkspurt of `call` and sends the frames that wait, before the call is closed.
  void flush_call(CallState& call, TimePoint now);
  /// Returns the share of the budgets on the active path, or that of the minimum bitrate.
  [[nodiscard]] float get_share(TimePoint now) const;
  /// Sets whether transfers use the connection. See `PeerConnector::retain_peer` for `is_retry`.
  void set_retained(bool is_retained, bool is_retry = false);
  void close(CloseReason reason, TimePoint now);
  /// Closes the sessions that the peer knew. Other calls first look for a replacement of the peer.
  void handle_revocation(TimePoint now);

  void add_address(const SocketAddress& address, std::optional<LinkId> link, TimePoint now);
  void handle_certificate(const Certificate& certificate, TimePoint now);
  /// Records that a relay has a binding of the peer.
  void record_peer_binding(std::optional<ServerId> relay, TimePoint now);
  /// Records that the peer is a neighbor, or is reached through one, at the end of `route`.
  void record_local_route(const Route& route, TimePoint now);
  void handle_record(const Result<DirectoryRecord>& record, TimePoint now);
  void handle_candidate_change(CandidateChange change, TimePoint now);
  /// The system reported a change of `link` that left its addresses as they were.
  void handle_link_update(LinkId link, TimePoint now);
  /// See `EndpointCore::handle_clock_discontinuity`.
  void handle_clock_discontinuity(TimePoint now);
  void handle_pool_map_change();
  /// Returns whether transfers wait for the pool to confirm the pool map.
  [[nodiscard]] bool awaits_pool_map() const {
    return gate_ && gate_->get_next_timeout() != kNever;
  }

  /// Returns false if `noise_message` is not the awaited response.
  bool handle_response(ByteView noise_message, std::optional<Route> direct_route, TimePoint now);
  /// Replaces any earlier handshake or channel.
  void establish_channel(CompletedHandshake handshake, TimePoint now);
  /// Drops the keys and closes the sessions that the peer knew. Newer calls get a new handshake.
  void handle_reset(CloseReason reason, TimePoint now);
  /// Precondition: the channel's keys opened `packet`.
  void handle_packet(const IncomingPacket& packet, TimePoint now);

  /// Does all that is due and returns the next timeout.
  [[nodiscard]] TimePoint advance(TimePoint now);

 private:
  void request_advance() override;
  void start_handshake(TimePoint now);
  void drop_keys();
  void release_transfers(CloseReason reason, TimePoint now);
  /// Closes the calls with kUnsupportedVersion. Transfers stay queued for the upgrade.
  void handle_version_mismatch(const std::string& description, TimePoint now);
  [[nodiscard]] HandshakeInitiator::Demand get_handshake_demand() const;
  /// Closes the calls of two that have not connected in time with `reason`.
  void close_expired_calls(CloseReason reason, TimePoint now);
  [[nodiscard]] TimePoint advance_handshake(TimePoint now);
  [[nodiscard]] TimePoint advance_channel(TimePoint now);
  /// Lets the calls that have been connecting since `start_time` wait for the peer's next
  /// keepalive, which reveals a new NAT mapping or a lost gateway, while relays keep confirming its
  /// binding. Returns their timeout.
  TimePoint extend_to_keepalive(TimePoint start_time);
  /// Asks the relays for the peer's binding while calls connect over an unconfirmed channel.
  [[nodiscard]] TimePoint await_keepalive(TimePoint now);
  [[nodiscard]] bool is_held(TimePoint now) const;
  [[nodiscard]] TimePoint get_expiry_time() const;
  [[nodiscard]] TimePoint repeat_lookup(TimePoint start_time, TimePoint now);

  const ConnectionContext& context_;
  std::uint32_t serial_;
  std::uint32_t table_index_ = 0;
  std::string peer_name_;
  DeviceId peer_;
  bool is_retained_ = false;
  bool is_transfer_retry_ = false;
  bool is_confirmed_ = false;
  bool is_peer_unregistered_ = false;
  bool has_version_1_record_ = false;  ///< The peer last registered with wire version 1.
  /// A call has failed to connect, and the peer has not been heard since.
  bool are_keys_suspect_ = false;
  bool is_pool_impaired_ = false;  ///< There are signs that the peer's bindings may be lost.
  std::uint32_t handshake_count_ = 0;
  InstanceId peer_instance_{};
  TimePoint receive_time_;  ///< Of the last packet of the channel, or of its handshake.
  TimePoint return_time_ = kDistantPast;  ///< When the last grace period of a hold started.
  TimePoint connect_time_;                ///< When the current handshake made its first attempt.
  TimePoint hold_time_ = kNever;          ///< From when the connection counts as held.
  /// When the channel that the peer has closed is dropped: once its last frames have expired.
  TimePoint peer_close_time_ = kNever;
  TimePoint lookup_time_ = kDistantPast;
  TimePoint route_use_time_ = kDistantPast;  ///< As last told to the directory client.
  TimePoint binding_query_time_ = kDistantPast;
  TimePoint peer_binding_time_ = kDistantPast;  ///< When a relay last confirmed a binding.
  CallTable calls_;
  FrameQueue frames_;
  std::unique_ptr<HandshakeInitiator> initiator_;
  std::optional<Channel> channel_;
  std::unique_ptr<RevocationGate> gate_;  ///< Between the transfers and `channel_`.
};

}  // namespace roamlink
