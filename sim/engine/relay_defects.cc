#include "sim/engine/relay_defects.h"

#include "crypto/pool_key.h"
#include "crypto/relay_authentication.h"

namespace roamlink::sim {
namespace {

/// Returns the packet of a flow packet, with a trailer whose tag is wrong.
Bytes make_delivery(const PacketLayers& layers, ConnectionId connection) {
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  if (const auto* short_packet = layers.find_hop_request<ShortFlowPacket>()) {
    restore_frame_packet(*short_packet, connection, writer);
  } else {
    writer.write_bytes(layers.packet);
  }
  Bytes payload(writer.get_written().begin(), writer.get_written().end());
  payload.resize(payload.size() + kHopTrailerSize);
  return payload;
}

}  // namespace

void RelayDefects::modify_input(Datagram& datagram) const {
  if (!pool_.ignores_handovers) return;
  std::optional<HopRequest> request = decode_hop_request(datagram.payload);
  auto* const packet = request ? std::get_if<LongFlowPacket>(&*request) : nullptr;
  if (packet == nullptr) return;
  packet->handover.reset();
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  encode_hop_request(*request, writer);
  const ByteView sealed =
      append_relay_tag(derive_forwarding_key(identity_.pool_secret, packet->sender_serial), writer);
  datagram.payload.assign(sealed.begin(), sealed.end());
}

void RelayDefects::observe_output(const SocketAddress& destination, const DatagramOrigin& origin) {
  if (pool_.ignores_unanswered_media && origin.has_media)
    media_addresses_[origin.connection_id.value()] = destination;
}

std::vector<SocketAddress> RelayDefects::list_flow_destinations(const DatagramOrigin& origin,
                                                                bool is_forwarded) const {
  std::vector<SocketAddress> destinations;
  for (std::uint8_t link = 0; link < kMaxLinkCount; ++link) {
    const auto entry = unproven_addresses_.find(make_binding_id(origin.listener, LinkId{link}));
    if (entry != unproven_addresses_.end()) destinations.push_back(entry->second);
  }
  const auto entry = media_addresses_.find(origin.connection_id.value());
  if (!is_forwarded && entry != media_addresses_.end()) destinations.push_back(entry->second);
  return destinations;
}

std::vector<RelayDefects::Output> RelayDefects::list_extra_outputs(const Datagram& datagram,
                                                                   bool is_forwarded, RunTime now) {
  if (!pool_.forwards_without_proof && !pool_.ignores_unanswered_media) return {};
  const PacketLayers layers = remove_headers(datagram.payload);
  const std::optional<RelayMessage> message = decode_relay_message(datagram.payload);
  if (const auto* request = message ? std::get_if<BindRequest>(&*message) : nullptr;
      request != nullptr && pool_.forwards_without_proof) {
    unproven_addresses_[make_binding_id(request->device, request->link)] = datagram.source;
  }
  DatagramOrigin origin = datagram.origin;
  if (!origin.has_media) return {};
  std::vector<Output> outputs;
  if (origin.hop_role == HopRole::kFlowPacket) {
    origin.relay_delivery = {.send_time = now};
    for (const SocketAddress& destination : list_flow_destinations(origin, is_forwarded))
      outputs.push_back({destination, origin, make_delivery(layers, origin.connection_id.value())});
  } else if (layers.forward_request && !is_forwarded) {
    const auto entry =
        unproven_addresses_.find(std::get<BindingId>(layers.forward_request->destination));
    if (entry != unproven_addresses_.end())
      outputs.push_back({entry->second, origin, {layers.packet.begin(), layers.packet.end()}});
  }
  return outputs;
}

}  // namespace roamlink::sim
