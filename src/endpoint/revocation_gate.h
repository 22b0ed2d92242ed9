#pragma once

#include <vector>

#include "call_core/channel.h"
#include "call_core/core_context.h"
#include "transfer/peer_channel.h"

namespace roamlink {

/// Covers the fifth request of a new link, at 2.4 s. A measured RTT to the pool extends it.
inline constexpr Duration kPoolConfirmationTimeout = 3s;

/// Withholds the offers and the bytes of outgoing transfers while the pool may have a revocation of
/// the peer that this device lacks. A neighbor answers sooner than the pool, so a handshake alone
/// does not show that the peer is still a member. Calls and incoming transfers do not wait.
///
/// The gate opens once the home relays have confirmed the pool map, or have been silent for a
/// timeout during which the peer was reachable. It closes when the transfers end or lose the peer.
class RevocationGate final : public PeerChannel {
 public:
  /// References must outlive the gate.
  RevocationGate(const CoreContext& context, PeerChannel& channel, Channel::Owner& owner)
      : context_(context), channel_(channel), owner_(owner) {}

  /// No transfer uses the connection any longer.
  void handle_release();
  void handle_clock_discontinuity() { state_ = State::kClosed; }
  /// Returns whether the gate has opened after it withheld something. Only this method opens it,
  /// so the connection has by then applied the revocations of a new map.
  [[nodiscard]] bool advance(bool has_confirmed_path, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  [[nodiscard]] std::string_view get_peer_name() const override { return channel_.get_peer_name(); }
  [[nodiscard]] std::span<const FilePath> get_file_paths(TimePoint now) override;
  std::optional<std::uint64_t> send_file_packet(PathId path, PacketSpace space, ByteView header,
                                                ByteView data, TimePoint now) override;
  void send_transfer_control(std::optional<PathId> path, ByteView payload, TimePoint now) override;
  void record_file_acknowledgement(PathId path, TimePoint send_time, TimePoint now) override;
  void report_path_timeout(PathId path, TimePoint now) override {
    channel_.report_path_timeout(path, now);
  }

 private:
  enum class State : std::uint8_t { kClosed, kChecking, kConfirmed, kTimedOut };

  /// Closes the gate if it has been out of use for too long. Returns whether it is open.
  bool apply_expiry(TimePoint now);
  /// Opens the gate if the pool has confirmed the map or the check has timed out.
  bool try_open(TimePoint now);

  const CoreContext& context_;
  PeerChannel& channel_;
  Channel::Owner& owner_;
  State state_ = State::kClosed;
  bool has_outgoing_transfers_ = false;
  bool is_in_use_ = false;  ///< There are outgoing transfers, and the peer is reachable.
  bool has_withheld_ = false;
  TimePoint use_time_ = kDistantPast;  ///< When `is_in_use_` last held, or `state_` last changed.
  TimePoint check_time_;               ///< The start of State::kChecking.
  TimePoint request_time_;             ///< Of the next request to the relays.
  /// In the order of their last repetition, so that no offer overtakes its abort.
  std::vector<Bytes> held_messages_;
};

}  // namespace roamlink
