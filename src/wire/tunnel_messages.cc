#include "wire/tunnel_messages.h"

#include "base/overloaded.h"
#include "wire/datagram_type.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

enum DatagramType : std::uint8_t { kHello = 0x4b, kHelloReply = 0x4c, kPacket = 0x4d };

// The first byte of a message has its type in the high five bits, and below them the traffic class
// or the purpose of an uplink request.
enum MessageType : std::uint8_t {
  kUplinkRequest,
  kUplinkStatus,
  kMemberFound,
  kFromMember,
  kToMember,
  kFromRelay,
  kToRelay,
  kFromRegistry,
  kToRegistry,
};
constexpr unsigned kTrafficClassBitCount = 3;

// fe80:524c::/64. Interfaces use only fe80::/64 of the link-local prefix (RFC 4291, section 2.5.6).
constexpr std::uint64_t kMemberPrefix = 0xfe80'524c'0000'0000;
constexpr std::uint16_t kMemberPort = 1;

template <typename Detail = TrafficClass>
void write_type(unsigned type, Detail detail, ByteWriter& writer) {
  writer.write(type << kTrafficClassBitCount | to_underlying(detail), 1);
}

void encode_message(const TunnelMessage& message, ByteWriter& writer) {
  std::visit(
      Overloaded{[&](const tunnel::UplinkRequest& request) {
                   write_type(kUplinkRequest, request.purpose, writer);
                   encode_uplink_offers({request.preferred}, writer);
                 },
                 [&](const tunnel::UplinkStatus& status) {
                   write_type(kUplinkStatus, {}, writer);
                   writer.write(status.generation);
                   encode_uplink_offers(
                       status.uplink ? UplinkOffers{*status.uplink} : UplinkOffers{}, writer);
                 },
                 [&](const tunnel::MemberFound& found) {
                   write_type(kMemberFound, {}, writer);
                   writer.write_bytes(found.certificate);
                 },
                 [&](const tunnel::MemberDatagram& carried) {
                   write_type(carried.is_outbound ? kToMember : kFromMember, carried.traffic_class,
                              writer);
                   writer.write(carried.member);
                   writer.write_bytes(carried.datagram);
                 },
                 [&](const tunnel::ServerDatagram& carried) {
                   const unsigned inbound_type = carried.is_registry ? kFromRegistry : kFromRelay;
                   write_type(inbound_type + (carried.is_outbound ? 1 : 0), carried.traffic_class,
                              writer);
                   writer.write(carried.server);
                   writer.write_bytes(carried.datagram);
                 }},
      message);
}

std::optional<UplinkOffer> decode_optional_offer(ByteReader& reader) {
  const UplinkOffers offers = decode_uplink_offers(reader);
  return offers.empty() ? std::nullopt : std::optional(offers.front());
}

ByteView read_payload(ByteReader& reader) {
  if (reader.get_remaining_size() == 0) reader.invalidate();
  return reader.read_remaining();
}

TunnelMessage decode_message(ByteReader& reader) {
  const auto first_byte = reader.read<std::uint8_t>();
  const unsigned type = first_byte >> kTrafficClassBitCount;
  const auto traffic_class = static_cast<TrafficClass>(first_byte % (1U << kTrafficClassBitCount));
  if (type > kToRegistry || traffic_class > TrafficClass::kFile) reader.invalidate();
  switch (type) {
    case kUplinkRequest:
      return tunnel::UplinkRequest{decode_optional_offer(reader).value_or(UplinkOffer{}),
                                   static_cast<tunnel::UplinkPurpose>(traffic_class)};
    case kUplinkStatus:
      return tunnel::UplinkStatus{reader.read<std::uint8_t>(), decode_optional_offer(reader)};
    case kMemberFound:
      return tunnel::MemberFound{read_payload(reader)};
    case kFromMember:
    case kToMember:
      return tunnel::MemberDatagram{type == kToMember, traffic_class, reader.read<DeviceId>(),
                                    read_payload(reader)};
    default:
      return tunnel::ServerDatagram{type == kToRelay || type == kToRegistry, traffic_class,
                                    reader.read<ServerId>(), type >= kFromRegistry,
                                    read_payload(reader)};
  }
}

}  // namespace

bool is_tunnel_datagram(ByteView datagram) {
  return !datagram.empty() && datagram.front() >= kHello && datagram.front() <= kPacket;
}

void encode_tunnel_datagram(const TunnelDatagram& datagram, ByteWriter& writer) {
  std::visit(Overloaded{[&](const TunnelHello& hello) {
                          writer.write(kHello);
                          writer.write(kWireVersion);
                          writer.write(hello.initiator_nonce);
                          writer.write(hello.is_for_uplink ? 1 : 0, 1);
                          writer.write(hello.fleet_tag);
                          writer.write_bytes(hello.certificate);
                        },
                        [&](const TunnelHelloReply& reply) {
                          writer.write(kHelloReply);
                          writer.write(reply.initiator_nonce);
                          writer.write(reply.responder_nonce);
                        },
                        [&](const TunnelPacket& packet) {
                          writer.write(kPacket);
                          writer.write(packet.tunnel_number);
                          writer.write(packet.packet_number);
                          encode_message(packet.message, writer);
                        }},
             datagram);
}

std::optional<TunnelDatagram> decode_tunnel_datagram(ByteView datagram) {
  if (datagram.size() <= kRelayTagSize || datagram.size() > kMaxDatagramSize) return std::nullopt;
  ByteReader reader(datagram.first(datagram.size() - kRelayTagSize));
  const auto type = reader.read<std::uint8_t>();
  std::optional<TunnelDatagram> decoded;
  if (type == kPacket) {
    decoded = TunnelPacket{reader.read<std::uint16_t>(), reader.read<std::uint32_t>(),
                           decode_message(reader)};
  } else if (type == kHelloReply) {
    decoded = TunnelHelloReply{reader.read<std::uint64_t>(), reader.read<std::uint64_t>()};
  } else if (type == kHello && reader.read<std::uint8_t>() == kWireVersion) {
    TunnelHello hello{.initiator_nonce = reader.read<std::uint64_t>()};
    hello.is_for_uplink = reader.read<std::uint8_t>() != 0;
    hello.fleet_tag = reader.read<std::uint64_t>();
    hello.certificate = read_payload(reader);
    decoded = hello;
  }
  if (!reader.is_complete()) decoded.reset();
  return decoded;
}

SocketAddress make_member_address(DeviceId member) {
  std::array<std::uint8_t, 16> ip{};
  ByteWriter writer(ip);
  writer.write(kMemberPrefix);
  writer.write(member);
  return {ip, kMemberPort};
}

std::optional<DeviceId> find_addressed_member(const SocketAddress& address) {
  ByteReader reader(address.get_ip());
  if (reader.read<std::uint64_t>() != kMemberPrefix) return std::nullopt;
  return reader.read<DeviceId>();
}

}  // namespace roamlink
