#include "sim/network/datagram.h"

#include <bit>

#include "crypto/random_sources.h"
#include "wire/datagram_type.h"
#include "wire/packet_header.h"
#include "wire/relay_messages.h"

namespace roamlink::sim {
namespace {

/// The last four bytes identify an IP address of the address plan within its family.
std::uint64_t pack_address(const SocketAddress& address) {
  std::array<std::uint8_t, 4> suffix{};
  std::ranges::copy(address.get_ip().last(4), suffix.begin());
  return (std::uint64_t{std::bit_cast<std::uint32_t>(suffix)} << 32) |
         (std::uint64_t{address.get_port()} << 8) | to_underlying(address.get_family());
}

void inspect_payload(Datagram& datagram) {
  DatagramOrigin& origin = datagram.origin;
  ByteView packet = datagram.payload;
  std::uint64_t destination_key =
      mix_bits(pack_address(datagram.source)) ^ pack_address(datagram.destination);
  if (classify_datagram(packet.front()) == DatagramProtocol::kRelay) {
    const std::optional<RelayMessage> message = decode_relay_message(packet);
    const auto* request = message ? std::get_if<ForwardRequest>(&*message) : nullptr;
    if (request == nullptr) return;
    packet = request->packet;
    origin.path_kind = PathKind::kRelayed;
    origin.is_addressed_to_device = std::holds_alternative<DeviceId>(request->destination);
    destination_key = std::visit([](auto id) { return to_underlying(id); }, request->destination);
  }
  if (classify_datagram(packet.front()) != DatagramProtocol::kConnection) return;
  const std::optional<PacketHeader> header = decode_packet_header(packet);
  if (!header) return;
  origin.has_media = header->has_media;
  origin.connection_id = header->connection_id;
  const std::uint64_t connection_key =
      (std::uint64_t{origin.phone} << 32) | to_underlying(header->connection_id);
  origin.lease_key = mix_bits(mix_bits(connection_key) + destination_key);
}

}  // namespace

DatagramPointer make_phone_datagram(const World& world, Index phone, const Route& route,
                                    TrafficClass traffic_class, ByteView payload, RunTime now) {
  const AddressFamily family = route.remote.get_family();
  auto datagram = std::make_unique<Datagram>();
  datagram->destination = route.remote;
  datagram->origin = {.send_time = now,
                      .phone = phone,
                      .path_end = {route.link},
                      .family = family,
                      .traffic_class = traffic_class};
  datagram->payload.assign(payload.begin(), payload.end());
  const Link& link = world.phones[phone].links.at(to_underlying(route.link));
  if (const std::optional<LinkAddress>& address = link.get_epoch(now).get_address(family)) {
    datagram->source = address->local;
    datagram->origin.path_end.network = address->gateway;
  }
  if (!payload.empty()) inspect_payload(*datagram);
  return datagram;
}

}  // namespace roamlink::sim
