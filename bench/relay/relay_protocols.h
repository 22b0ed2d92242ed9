#pragma once

#include <memory>

#include "crypto/pool_key.h"
#include "crypto/relay_authentication.h"
#include "platform/io/udp_socket.h"

namespace roamlink {

/// One sender and one receiver, each with a socket of its own.
struct Flow {
  UdpSocket sender;
  UdpSocket receiver;
  PoolKeys keys;
  BindRequest binding;
  SymmetricKey route_key{};
};

/// What differs between the relays under test. Methods throw std::runtime_error on failure.
class RelayProtocol {
 public:
  virtual ~RelayProtocol() = default;
  /// Makes the relay forward from the flow's sender to its receiver, for the connection id `index`.
  virtual void open_flow(Flow& flow, std::uint32_t index) = 0;
  /// Must be called at least every 4 s while packets flow.
  virtual void renew_flow(Flow& flow) = 0;
  /// Returns the datagram that makes the relay deliver `packet`. Thread-safe.
  [[nodiscard]] virtual ByteView wrap_packet(const Flow& flow, ByteView packet,
                                             DatagramBuffer& buffer) const = 0;
};

[[nodiscard]] std::unique_ptr<RelayProtocol> create_roamlink_protocol(
    const SocketAddress& relay, const SymmetricKey& pool_secret);
/// TURN channels (RFC 8656) with no authentication.
[[nodiscard]] std::unique_ptr<RelayProtocol> create_turn_protocol(const SocketAddress& relay);

}  // namespace roamlink
