#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "base/ids.h"
#include "roamlink/environment.h"
#include "sim/world/reachability.h"
#include "wire/hop_messages.h"

namespace roamlink::sim {

inline constexpr std::array<std::string_view, 6> kTrafficClassNames = {
    "voice", "feedback", "check", "handshake", "registration", "file"};

enum class DropCause : std::uint8_t {
  kLinkDown,
  kLoss,
  kQueueFull,
  kPoliced,
  kMtuExceeded,
  kNoRoute,
  kNatFilter,
  kPhoneOff,
  kServerDown,
  kServerOverloaded,
  kPartition,
  kNotForwarded,  ///< The relay dropped it, or holds it for a proof.
};
inline constexpr std::array<std::string_view, 12> kDropCauseNames = {
    "link_down",  "loss",      "queue_full",  "policed",           "mtu_exceeded", "no_route",
    "nat_filter", "phone_off", "server_down", "server_overloaded", "partition",    "not_forwarded"};

/// Where a packet started that a crew gateway has forwarded.
struct FirstHop {
  RunTime send_time{};
  Index phone = kNoIndex;
  PathEnd path_end;
  PathKind path_kind{};  ///< Of the whole path.
};

/// What a phone's datagram is in the protocol of flows (wire/hop_messages.h).
enum class HopRole : std::uint8_t {
  kNone,
  kFlowPacket,
  kProbe,
  kLinkReport,
  kSharedPacket,  ///< In a fan-out request of a phone that uses flows.
};

/// One transmission of a packet by a relay that added a trailer. Such a relay selects the links,
/// repeats packets and limits unanswered media.
struct RelayDelivery {
  RunTime send_time{};
  Duration wait_time{};  ///< For which the relay had kept the packet.
};

/// What an outside observer knows about the sender of a datagram. It survives a relay.
struct DatagramOrigin {
  RunTime send_time{};
  Index phone = kNoIndex;   ///< kNoIndex for a server's own datagram.
  Index server = kNoIndex;  ///< The server that sent or relayed it.
  PathEnd path_end;
  PathKind path_kind = PathKind::kDirect;
  AddressFamily family{};
  TrafficClass traffic_class{};
  bool has_media = false;
  bool is_copy = false;                 ///< Voice without a frame that is sent for the first time.
  bool is_addressed_to_device = false;  ///< To all bindings of a device, not to one.
  /// From the cleartext header, if the datagram carries a packet under connection keys.
  std::optional<ConnectionId> connection_id;
  /// Equal for the packets of one connection that need the same lease.
  std::uint64_t lease_key = 0;

  bool has_relay_header = false;
  bool is_for_gateway = false;   ///< This hop ends at a crew gateway, which is to forward it.
  bool is_from_gateway = false;  ///< `phone` forwards it for another.
  HopRole hop_role = HopRole::kNone;
  DeviceId listener{};  ///< Of a flow packet.
  std::optional<FirstHop> first_hop;
  std::optional<RelayDelivery> relay_delivery;
};

struct Datagram {
  SocketAddress source;  ///< Rewritten by a NAT.
  SocketAddress destination;
  DatagramOrigin origin;
  /// Set once the destination is resolved to a phone.
  Index target_phone = kNoIndex;
  PathEnd target_end;
  RunTime arrival_time = kEndOfTime;  ///< Set if the phone's process reads it late.
  absl::InlinedVector<std::uint8_t, 128> payload;

  [[nodiscard]] std::size_t get_ip_size() const {
    return payload.size() + get_ip_overhead(destination.get_family());
  }
};

using DatagramPointer = std::unique_ptr<Datagram>;

/// The last four bytes identify an IP address of the address plan within its family.
[[nodiscard]] std::uint64_t pack_address(const SocketAddress& address);

/// The headers around a packet between phones.
struct PacketLayers {
  /// Without a packet, the innermost message. Of a short flow packet, the part that is not elided.
  ByteView packet;
  bool is_for_gateway = false;
  bool is_from_gateway = false;
  std::optional<DeviceId> member;  ///< The far end, if a tunnel names a phone.
  std::optional<ServerId> server;  ///< The far end, if a tunnel names a server.
  ByteView relay_datagram;         ///< The whole of either request.
  std::optional<ForwardRequest> forward_request;
  std::optional<HopRequest> hop_request;

  template <typename Message>
  [[nodiscard]] const Message* find_hop_request() const {
    return hop_request ? std::get_if<Message>(&*hop_request) : nullptr;
  }
};
/// Precondition: `payload` is not empty.
[[nodiscard]] PacketLayers remove_headers(ByteView payload);
/// Returns what remains of `payload` without the headers of tunnels and relays. A trailer stays.
[[nodiscard]] ByteView find_peer_packet(ByteView payload);
/// Every packet between phones ends with an authentication tag, which identifies it.
[[nodiscard]] std::uint64_t get_packet_key(ByteView packet);

/// Sets `connection_id` and `lease_key`. `destination_key` identifies what the lease is for.
void set_connection(ConnectionId connection_id, std::uint64_t destination_key,
                    DatagramOrigin& origin);
/// Sets the fields of `origin` that follow from the header of a shared packet.
void inspect_shared_packet(ByteView header, DatagramOrigin& origin);

/// A packet that a relay is asked to forward.
struct RelayedPacket {
  std::uint64_t packet_key = 0;
  DatagramOrigin origin;
};
/// Returns nothing unless `datagram` is a fan-out request.
[[nodiscard]] std::vector<RelayedPacket> list_fan_out_copies(const Datagram& datagram);

/// Wraps what a phone's Endpoint sent, and fills the origin from the cleartext headers.
[[nodiscard]] DatagramPointer make_phone_datagram(const World& world, Index phone,
                                                  const Route& route, TrafficClass traffic_class,
                                                  ByteView payload, RunTime now);

}  // namespace roamlink::sim
