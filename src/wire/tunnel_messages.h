#pragma once

#include <cstdint>
#include <optional>
#include <variant>

#include "roamlink/environment.h"
#include "wire/beacon.h"

// The messages between a crew gateway and its neighbors (docs/formats/local.md). On the wire, each
// datagram is followed by a tag of `kRelayTagSize` bytes. Views point into the datagram.

namespace roamlink {

/// The most that a tunnel adds to a datagram.
inline constexpr std::size_t kMaxTunnelOverhead = 21;

namespace tunnel {

enum class UplinkPurpose : std::uint8_t {
  kGeneral,
  kFiles,  ///< The client has transfers that only this link can carry.
  kSpare,  ///< The second link of an idle client, which any other request may displace.
};
/// Asks for forwarding to the pool, preferably over `preferred`. A repetition updates `purpose`.
struct UplinkRequest {
  UplinkOffer preferred;
  UplinkPurpose purpose{};
};
/// Answers an UplinkRequest, and reports every later change. From a client, releases the gateway.
struct UplinkStatus {
  std::uint8_t generation = 0;  ///< Changes whenever servers see the client at a new address.
  std::optional<UplinkOffer> uplink;
};
/// A datagram to or from the registry port or the relay port of a server.
struct ServerDatagram {
  bool is_outbound = false;
  TrafficClass traffic_class{};
  ServerId server{};
  bool is_registry = false;
  ByteView datagram;
};
/// A datagram to or from another neighbor of the gateway.
struct MemberDatagram {
  bool is_outbound = false;
  TrafficClass traffic_class{};
  DeviceId member{};
  ByteView datagram;
};
/// Answers a member solicitation.
struct MemberFound {
  ByteView certificate;
};

}  // namespace tunnel

using TunnelMessage =
    std::variant<tunnel::UplinkRequest, tunnel::UplinkStatus, tunnel::ServerDatagram,
                 tunnel::MemberDatagram, tunnel::MemberFound>;

struct TunnelHello {
  std::uint64_t initiator_nonce = 0;
  ByteView certificate;
  bool is_for_uplink = false;
  /// A MAC of the other fields under the beacon key, which is cheaper to verify than the tag.
  std::uint64_t fleet_tag = 0;
};
struct TunnelHelloReply {
  std::uint64_t initiator_nonce = 0;
  std::uint64_t responder_nonce = 0;
};
struct TunnelPacket {
  std::uint16_t tunnel_number = 0;  ///< The low bits of the initiator's nonce.
  std::uint32_t packet_number = 0;
  TunnelMessage message;
};

using TunnelDatagram = std::variant<TunnelHello, TunnelHelloReply, TunnelPacket>;

[[nodiscard]] bool is_tunnel_datagram(ByteView datagram);
/// Writes `datagram` without its tag.
void encode_tunnel_datagram(const TunnelDatagram& datagram, ByteWriter& writer);
/// Decodes a whole datagram. Does not verify the tag.
[[nodiscard]] std::optional<TunnelDatagram> decode_tunnel_datagram(ByteView datagram);

/// Returns the address of `member` on the link `kCrewLinkId`. It never appears in an IP header.
[[nodiscard]] SocketAddress make_member_address(DeviceId member);
/// Returns the member if `address` is a result of `make_member_address`.
[[nodiscard]] std::optional<DeviceId> find_addressed_member(const SocketAddress& address);

}  // namespace roamlink
