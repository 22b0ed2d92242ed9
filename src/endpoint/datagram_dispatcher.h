#pragma once

#include <optional>

#include "endpoint/connection_table.h"
#include "endpoint/handshake_responder.h"
#include "endpoint/mtu_prober.h"

namespace roamlink {

/// Authenticates each incoming datagram and passes it to the directory client, a handshake or a
/// connection. Anything else is counted and changes nothing.
class DatagramDispatcher {
 public:
  explicit DatagramDispatcher(const ConnectionContext& context)
      : context_(context),
        responder_(context.paths, context.keys, context.drops, context.version_error,
                   context.peers.get_cache()) {}

  void handle_datagram(const Route& route, MutableByteView datagram, TimePoint now);
  void advance(TimePoint now) { responder_.advance(now); }
  [[nodiscard]] TimePoint get_next_timeout() const { return responder_.get_next_timeout(); }
  [[nodiscard]] MtuProber& get_mtu_prober() { return mtu_prober_; }
  [[nodiscard]] const MtuProber& get_mtu_prober() const { return mtu_prober_; }

 private:
  struct Source {
    Route route;
    std::optional<ServerId> relay;
    /// The device that an AddressedPacket names as its sender.
    std::optional<DeviceId> claimed_sender;
  };

  void handle_peer_datagram(Source source, MutableByteView datagram, TimePoint now);
  void handle_initiation(const Source& source, const HandshakeInitiation& initiation,
                         TimePoint now);
  void handle_response(const Source& source, const HandshakeResponse& response, TimePoint now);
  void handle_reset(const StatelessReset& reset, TimePoint now);
  void handle_packet(const Source& source, MutableByteView packet, TimePoint now);
  [[nodiscard]] Connection* confirm_handshake(ConnectionId id, TimePoint now);
  void send_reset(const Source& source, ConnectionId id, TimePoint now);

  const ConnectionContext& context_;
  HandshakeResponder responder_;
  MtuProber mtu_prober_{context_.paths};
  /// After a restart, each of a dispatcher's peers needs one reset.
  TokenBucket reset_budget_{2000, 200};
};

}  // namespace roamlink
