#include "sim/record/run_record.h"

#include "sim/network/gateway_tracker.h"

namespace roamlink::sim {

void ObserverRecord::add_drop(const Datagram& datagram, DropCause cause) {
  DatagramOrigin origin = datagram.origin;
  ++drop_counts[to_underlying(cause)][to_underlying(origin.traffic_class)];
  if (origin.traffic_class != TrafficClass::kVoice || !origin.connection_id) return;
  // The relay of a flow decides what a sender decides otherwise, so its refusal excuses no loss.
  if (cause == DropCause::kNotForwarded && origin.hop_role != HopRole::kNone) return;
  restore_first_hop(origin);
  voice_drops.push_back({origin.send_time, origin.phone, *origin.connection_id, cause});
  for (const RelayedPacket& copy : list_fan_out_copies(datagram)) {
    if (copy.origin.connection_id != origin.connection_id)
      voice_drops.push_back({origin.send_time, origin.phone, *copy.origin.connection_id, cause});
  }
}

}  // namespace roamlink::sim
