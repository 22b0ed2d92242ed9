#include "sim/network/gateway_tracker.h"

namespace roamlink::sim {
namespace {

/// Longer than a packet spends in the network and in a gateway's queue.
constexpr Duration kMaxTransitTime = 5s;

}  // namespace

void GatewayTracker::record_arrival(const Datagram& datagram, RunTime now) {
  if (!datagram.origin.connection_id) return;
  if (now >= sweep_time_) {
    absl::erase_if(origins_, [&](const auto& entry) {
      return now - entry.second.send_time > kMaxTransitTime;
    });
    sweep_time_ = now + kMaxTransitTime;
  }
  DatagramOrigin origin = datagram.origin;
  if (!origin.first_hop) {
    const bool is_relayed = origin.has_relay_header;
    origin.first_hop = {origin.send_time, origin.phone, origin.path_end,
                        is_relayed ? PathKind::kRelayed : PathKind::kLocal};
  }
  origins_[get_packet_key(find_peer_packet(datagram.payload))] = origin;
}

void GatewayTracker::inherit_origin(Datagram& datagram) const {
  DatagramOrigin& origin = datagram.origin;
  if (!origin.is_from_gateway) return;
  const auto entry = origins_.find(get_packet_key(find_peer_packet(datagram.payload)));
  if (entry == origins_.end()) return;
  origin.first_hop = entry->second.first_hop;
  origin.has_media = entry->second.has_media;
  origin.is_copy = entry->second.is_copy;
  origin.is_addressed_to_device = entry->second.is_addressed_to_device;
  origin.connection_id = entry->second.connection_id;
  origin.lease_key = entry->second.lease_key;
  origin.hop_role = entry->second.hop_role;
  origin.listener = entry->second.listener;
  origin.relay_delivery = entry->second.relay_delivery;
}

void restore_first_hop(DatagramOrigin& origin) {
  if (!origin.first_hop) return;
  origin.send_time = origin.first_hop->send_time;
  origin.phone = origin.first_hop->phone;
  origin.path_end = origin.first_hop->path_end;
  origin.path_kind = origin.first_hop->path_kind;
}

}  // namespace roamlink::sim
