#include "sim/engine/network_partition.h"

namespace roamlink::sim {

NetworkPartition::NetworkPartition(const PartitionContext& context, Index region)
    : Partition(context, context.lookahead),
      zone_(context.world.get_zone(region)),
      network_(context.world, region, *this),
      lease_checker_(context.world, context.record, get_observer_record()) {}

void NetworkPartition::finish() {
  for (const auto& [link, traffic] : network_.get_link_model().get_shared_traffic()) {
    get_context().record.shared_traffic[link] = traffic;
  }
  for (const auto& [link, traffic] : network_.get_link_model().get_shared_copy_traffic()) {
    get_context().record.shared_copy_traffic[link] = traffic;
  }
}

void NetworkPartition::handle_event(SimulationEvent event) {
  if (event.kind == EventKind::kSend) {
    gateways_.inherit_origin(*event.datagram);
    lease_checker_.observe_send(*event.datagram, event.time);
    network_.send_from_phone(std::move(event.datagram), event.time);
  } else if (event.kind == EventKind::kTimer) {
    network_.handle_timer(event.index, event.time);
  } else {
    network_.receive_from_core(std::move(event.datagram), event.index, event.time);
  }
}

void NetworkPartition::schedule_core_arrival(DatagramPointer datagram, AddressOwner owner,
                                             RunTime time) {
  send_through_core(std::move(datagram), owner, time, zone_);
}

void NetworkPartition::schedule_delivery(DatagramPointer datagram, RunTime time) {
  observe_delivery(*datagram, time);
  const Index phone = datagram->target_phone;
  post_event(*get_context().by_phone[phone], EventKind::kDelivery, phone, time,
             std::move(datagram));
}

void NetworkPartition::schedule_timer(Index timer, RunTime time) {
  schedule_event(EventKind::kTimer, timer, time);
}

void NetworkPartition::observe_delivery(Datagram& datagram, RunTime time) {
  const MeasurementSettings& measurement = get_world().scenario.measurement;
  if (datagram.origin.traffic_class != TrafficClass::kFile && time >= measurement.fault_time &&
      time < measurement.fault_time + measurement.window) {
    get_observer_record().received_byte_count += datagram.get_ip_size();
  }
  lease_checker_.observe_hop(datagram, time);
  if (datagram.origin.is_for_gateway) {
    gateways_.record_arrival(datagram, time);
  } else {
    restore_first_hop(datagram.origin);
    lease_checker_.observe_arrival(datagram, time);
  }
  get_trace().add_datagram(datagram, std::nullopt, time);
}

void NetworkPartition::handle_drop(const Datagram& datagram, DropCause cause, DropSide side,
                                   RunTime now) {
  // Through a gateway, only arrivals show whose lease a packet needed.
  const bool is_tunneled = datagram.origin.is_for_gateway || datagram.origin.first_hop;
  if (side == DropSide::kDestination && !is_tunneled) lease_checker_.observe_drop(datagram, now);
  record_drop(datagram, cause, now);
}

}  // namespace roamlink::sim
