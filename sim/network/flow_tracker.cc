#include "sim/network/flow_tracker.h"

#include "sim/world/address_plan.h"

namespace roamlink::sim {
namespace {

Index find_server(const World& world, const Datagram& datagram, const PacketLayers& layers) {
  if (layers.server) return to_underlying(*layers.server);
  const std::optional<AddressOwner> owner = find_address_owner(world, datagram.destination);
  return owner ? owner->index : kNoIndex;
}

}  // namespace

void FlowTracker::observe_send(Datagram& datagram) {
  DatagramOrigin& origin = datagram.origin;
  if (origin.hop_role == HopRole::kNone && uses_flows_ && origin.has_media &&
      origin.has_relay_header)
    origin.hop_role = HopRole::kSharedPacket;
  if (origin.hop_role != HopRole::kFlowPacket && origin.hop_role != HopRole::kProbe) return;
  uses_flows_ = true;
  const PacketLayers layers = remove_headers(datagram.payload);
  const Index server = find_server(world_, datagram, layers);
  if (const auto* packet = layers.find_hop_request<ShortFlowPacket>()) {
    // A short packet without a flow report is a defect, for which `at` throws.
    const Hop& hop = flows_.at({server, packet->shard, packet->flow});
    origin.listener = hop.listener;
    origin.has_media = true;
    set_connection(hop.connection, to_underlying(hop.listener), origin);
  } else if (const auto* long_packet = layers.find_hop_request<LongFlowPacket>()) {
    const DeviceId listener = long_packet->listener;
    origin.listener = listener;
    if (origin.connection_id) {
      connections_[listener] = *origin.connection_id;
      hops_[long_packet->hop] = {server, listener, get_shard_byte(layers.relay_datagram),
                                 *origin.connection_id};
    } else if (const auto entry = connections_.find(listener); entry != connections_.end()) {
      origin.connection_id = entry->second;
    }
  }
}

void FlowTracker::observe_arrival(const Datagram& datagram) {
  if (hops_.empty() || datagram.origin.connection_id || datagram.origin.is_for_gateway) return;
  const std::optional<FlowReport> report = decode_flow_report(find_peer_packet(datagram.payload));
  if (!report || !report->flow) return;
  if (const auto entry = hops_.find(report->hop); entry != hops_.end()) {
    const Hop& hop = entry->second;
    flows_[{hop.server, hop.shard, *report->flow}] = hop;
  }
}

}  // namespace roamlink::sim
