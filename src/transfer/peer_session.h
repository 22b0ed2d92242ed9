#pragma once

#include <optional>
#include <string>

#include "transfer/peer_receiver.h"
#include "transfer/peer_sender.h"

namespace roamlink {

/// The transfers in both directions with one peer. Keeps a connection while they need one, and
/// reconnects with backoff.
class PeerSession {
 public:
  /// The references must outlive this object.
  PeerSession(TransferContext& context, TransferTable& table, PeerConnector& connector,
              std::string_view peer);

  [[nodiscard]] PeerSender& get_sender() { return sender_; }

  /// Makes the next `advance` connect without waiting for the backoff.
  void reset_backoff();
  void handle_connected(PeerChannel& channel, TimePoint now);
  void handle_closed(CloseReason reason, TimePoint now);
  /// Returns false if `packet` is malformed. Precondition: the peer is connected.
  bool handle_packet(const TransferPacket& packet, TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns whether this object holds no state that is worth keeping.
  [[nodiscard]] bool is_idle() const { return !receiver_ && !is_retained_ && !sender_.has_work(); }
  [[nodiscard]] LinkSet get_used_links(TransferDirection direction, TimePoint now) const;

 private:
  [[nodiscard]] bool has_work() const;

  TransferContext& context_;
  TransferTable& table_;
  PeerConnector& connector_;
  std::string peer_;
  DeviceId peer_id_;
  PeerSender sender_;
  std::optional<PeerReceiver> receiver_;  ///< Has a value while the peer is connected.
  bool is_retained_ = false;
  bool is_retry_ = false;  ///< See `PeerConnector::retain_peer`.
  TimePoint connect_time_ = kDistantPast;
  Duration backoff_{};
};

}  // namespace roamlink
