#pragma once

#include <memory>

#include "crypto/hop_authentication.h"
#include "crypto/pool_key.h"
#include "platform/io/udp_socket.h"

namespace roamlink {

/// One sender and one receiver, each with a socket of its own.
struct Flow {
  UdpSocket sender;
  UdpSocket receiver;
  PoolKeys keys;
  BindRequest binding;
  SymmetricKey route_key{};
  SymmetricKey hop_key{};
  std::optional<FlowId> id;
  bool requests_report = false;
};

/// What differs between the relays under test. Methods throw std::runtime_error on failure.
class RelayProtocol {
 public:
  virtual ~RelayProtocol() = default;
  /// Makes the relay forward from the flow's sender to its receiver, for the connection id `index`.
  virtual void open_flow(Flow& flow, std::uint32_t index) = 0;
  /// Must be called at least every 4 s while packets flow.
  virtual void renew_flow(Flow& flow) = 0;
  /// Returns the datagram that makes the relay deliver `packet`. One thread calls it for a flow.
  [[nodiscard]] virtual ByteView wrap_packet(Flow& flow, ByteView packet,
                                             DatagramBuffer& buffer) const = 0;
  /// Returns the packet in a `datagram` that the flow's receiver got, and answers it if necessary.
  [[nodiscard]] virtual ByteView unwrap_packet(Flow& /*flow*/, ByteView datagram) const {
    return datagram;
  }
};

/// Forward requests. The receiver sends the link reports that the relay requests.
[[nodiscard]] std::unique_ptr<RelayProtocol> create_roamlink_protocol(
    const SocketAddress& relay, const SymmetricKey& pool_secret);
/// Short flow packets at `packet_interval`. Every second one requests a report, as in a call.
[[nodiscard]] std::unique_ptr<RelayProtocol> create_hop_protocol(const SocketAddress& relay,
                                                                 const SymmetricKey& pool_secret,
                                                                 Duration packet_interval);
/// TURN channels (RFC 8656) with no authentication.
[[nodiscard]] std::unique_ptr<RelayProtocol> create_turn_protocol(const SocketAddress& relay);

}  // namespace roamlink
