#include "sim/network/datagram.h"

#include <bit>
#include <cstring>

#include "crypto/random_sources.h"
#include "wire/datagram_type.h"
#include "wire/fan_out_flows.h"
#include "wire/packet_header.h"
#include "wire/relay_messages.h"
#include "wire/tunnel_messages.h"

namespace roamlink::sim {
namespace {

void inspect_header(ByteView packet, std::uint64_t destination_key, DatagramOrigin& origin) {
  const std::optional<PacketHeader> header = decode_packet_header(packet);
  if (!header) return;
  origin.has_media = header->has_media;
  set_connection(header->connection_id, destination_key, origin);
}

void remove_relay_header(PacketLayers& layers) {
  layers.relay_datagram = layers.packet;
  layers.hop_request = decode_hop_request(layers.packet);
  if (const auto* short_packet = layers.find_hop_request<ShortFlowPacket>()) {
    layers.packet = short_packet->body;
  } else if (const auto* long_packet = layers.find_hop_request<LongFlowPacket>()) {
    if (!long_packet->packet.empty()) layers.packet = long_packet->packet;
  } else if (const std::optional<RelayMessage> message = decode_relay_message(layers.packet);
             message && std::holds_alternative<ForwardRequest>(*message)) {
    layers.forward_request = std::get<ForwardRequest>(*message);
    layers.packet = layers.forward_request->packet;
  }
}

HopRole get_hop_role(const PacketLayers& layers) {
  if (!layers.hop_request) return HopRole::kNone;
  if (layers.find_hop_request<LinkReport>() != nullptr) return HopRole::kLinkReport;
  const auto* long_packet = layers.find_hop_request<LongFlowPacket>();
  return long_packet != nullptr && long_packet->packet.empty() ? HopRole::kProbe
                                                               : HopRole::kFlowPacket;
}

void inspect_payload(Datagram& datagram) {
  DatagramOrigin& origin = datagram.origin;
  const PacketLayers layers = remove_headers(datagram.payload);
  origin.is_for_gateway = layers.is_for_gateway;
  origin.is_from_gateway = layers.is_from_gateway;
  const HopRole hop_role = get_hop_role(layers);
  if (hop_role == HopRole::kProbe) origin.traffic_class = TrafficClass::kCheck;
  if (layers.forward_request || hop_role == HopRole::kFlowPacket) {
    origin.path_kind = PathKind::kRelayed;
    origin.has_relay_header = true;
  }
  std::uint64_t destination_key =
      layers.member ? to_underlying(*layers.member)
                    : mix_bits(pack_address(datagram.source)) ^ pack_address(datagram.destination);
  if (const std::optional<ForwardRequest>& request = layers.forward_request) {
    origin.is_addressed_to_device = std::holds_alternative<DeviceId>(request->destination);
    destination_key = std::visit([](auto id) { return to_underlying(id); }, request->destination);
  } else if (const auto* long_packet = layers.find_hop_request<LongFlowPacket>()) {
    destination_key = to_underlying(long_packet->listener);
  }
  if (origin.is_from_gateway) return;  // See GatewayTracker.
  origin.hop_role = hop_role;
  if (layers.find_hop_request<ShortFlowPacket>() != nullptr) return;  // See FlowTracker.
  inspect_header(layers.packet, destination_key, origin);
  // Its bytes count as those of the first listener's connection.
  if (const std::vector<RelayedPacket> copies = list_fan_out_copies(datagram); !copies.empty())
    origin = copies.front().origin;
}

}  // namespace

PacketLayers remove_headers(ByteView payload) {
  PacketLayers layers{payload};
  if (is_tunnel_datagram(payload)) {
    const std::optional<TunnelDatagram> decoded = decode_tunnel_datagram(payload);
    const auto* tunneled = decoded ? std::get_if<TunnelPacket>(&*decoded) : nullptr;
    if (tunneled == nullptr) return layers;
    if (const auto* server = std::get_if<tunnel::ServerDatagram>(&tunneled->message)) {
      layers = {server->datagram, server->is_outbound, !server->is_outbound, {}, server->server};
    } else if (const auto* member = std::get_if<tunnel::MemberDatagram>(&tunneled->message)) {
      layers = {member->datagram, member->is_outbound, !member->is_outbound, member->member};
    }
  } else if (const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(payload)) {
    layers = {.packet = envelope->datagram, .is_from_gateway = true};
  }
  if (classify_datagram(layers.packet.front()) == DatagramProtocol::kRelay)
    remove_relay_header(layers);
  return layers;
}

void set_connection(ConnectionId connection_id, std::uint64_t destination_key,
                    DatagramOrigin& origin) {
  origin.connection_id = connection_id;
  const std::uint64_t connection_key =
      (std::uint64_t{origin.phone} << 32) | to_underlying(connection_id);
  origin.lease_key = mix_bits(mix_bits(connection_key) + destination_key);
}

void inspect_shared_packet(ByteView header, DatagramOrigin& origin) {
  origin.path_kind = PathKind::kRelayed;
  origin.has_relay_header = true;
  inspect_header(header, 0, origin);
}

std::vector<RelayedPacket> list_fan_out_copies(const Datagram& datagram) {
  const TrafficClass traffic_class = datagram.origin.traffic_class;
  if (traffic_class != TrafficClass::kVoice && traffic_class != TrafficClass::kCheck) return {};
  const std::optional<RelayMessage> message = decode_relay_message(datagram.payload);
  const auto* request = message ? std::get_if<FanOutRequest>(&*message) : nullptr;
  if (request == nullptr) return {};
  std::vector<RelayedPacket> copies;
  const auto add_copy = [&](const SharedPacket& packet) {
    copies.push_back({get_packet_key(packet.trailer), datagram.origin});
    inspect_shared_packet(packet.header, copies.back().origin);
  };
  if (request->has_flows) {
    for (const FanOutFlow& entry : decode_fan_out_flows(*request)) add_copy(entry.packet);
    return copies;
  }
  for (const FanOutEntry& entry : decode_fan_out_entries(*request).value_or(FanOutEntries()))
    add_copy(entry.packet);
  return copies;
}

std::uint64_t pack_address(const SocketAddress& address) {
  std::array<std::uint8_t, 4> suffix{};
  std::ranges::copy(address.get_ip().last(4), suffix.begin());
  return (std::uint64_t{std::bit_cast<std::uint32_t>(suffix)} << 32) |
         (std::uint64_t{address.get_port()} << 8) | to_underlying(address.get_family());
}

ByteView find_peer_packet(ByteView payload) { return remove_headers(payload).packet; }

std::uint64_t get_packet_key(ByteView packet) {
  std::uint64_t key = 0;
  const ByteView suffix = packet.last(std::min(packet.size(), sizeof(key)));
  if (!suffix.empty()) std::memcpy(&key, suffix.data(), suffix.size());
  return key;
}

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
