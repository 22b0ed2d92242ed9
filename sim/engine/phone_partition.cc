#include "sim/engine/phone_partition.h"

namespace roamlink::sim {

PhonePartition::PhonePartition(const PartitionContext& context, const Fleet& fleet,
                               Index first_phone, Index end_phone)
    : Partition(context, Duration::zero()),
      first_phone_(first_phone),
      network_(*context.by_region[context.world.phones[first_phone].region]),
      traffic_recorder_(context.world, context.record, get_observer_record()),
      copy_detector_(context.world, context.record),
      timer_times_(end_phone - first_phone, kEndOfTime) {
  for (Index phone = first_phone; phone < end_phone; ++phone) {
    drivers_.emplace_back(
        PhoneObservers{context.record, get_observer_record().violations, get_trace()},
        context.world, phone, fleet.devices[phone],
        [this](DatagramPointer datagram) { send_datagram(std::move(datagram)); });
    for (const RunTime time : context.world.phones[phone].list_change_times()) {
      schedule_event(EventKind::kWorldChange, phone, time);
    }
  }
}

void PhonePartition::release_endpoints() {
  for (PhoneDriver& driver : drivers_) driver.release_endpoint();
}

void PhonePartition::handle_event(SimulationEvent event) {
  RunTime& timer_time = timer_times_[event.index - first_phone_];
  if (event.kind == EventKind::kTimer && event.time < timer_time) return;
  PhoneDriver& driver = drivers_[event.index - first_phone_];
  if (event.kind == EventKind::kDelivery) {
    driver.deliver_datagram(*event.datagram, event.time);
  } else if (event.kind == EventKind::kWorldChange) {
    driver.apply_world(event.time);
  } else {
    timer_time = kEndOfTime;
    driver.handle_timeout(event.time);
  }
  if (driver.get_next_timeout() < timer_time) {
    timer_time = driver.get_next_timeout();
    schedule_event(EventKind::kTimer, event.index, timer_time);
  }
}

void PhonePartition::send_datagram(DatagramPointer datagram) {
  traffic_recorder_.observe_send(*datagram);
  datagram->origin.is_copy = copy_detector_.detect_copy(datagram->origin);
  const RunTime send_time = datagram->origin.send_time;
  post_event(network_, EventKind::kSend, 0, send_time, std::move(datagram));
}

}  // namespace roamlink::sim
