#include "sim/engine/region_partition.h"

namespace roamlink::sim {

RegionPartition::RegionPartition(const World& world, Index region, const Fleet& fleet,
                                 const PartitionList& partitions, RunRecord& record,
                                 const TraceOptions& trace_options)
    : Partition(world, region, partitions, record, trace_options),
      record_(record.regions[region]),
      network_(world, region, *this) {
  for (Index phone = 0; phone < world.phones.size(); ++phone) {
    if (world.phones[phone].region != region) continue;
    first_phone_ = std::min(first_phone_, phone);
    drivers_.emplace_back(
        world, phone, fleet.devices[phone], record, get_trace(),
        [this](DatagramPointer datagram) { send_from_phone(std::move(datagram)); });
    for (const RunTime time : world.phones[phone].list_change_times()) {
      schedule_event(EventKind::kWorldChange, phone, time);
    }
  }
  timer_times_.assign(drivers_.size(), kEndOfTime);
}

void RegionPartition::finish() {
  record_.shared_traffic = network_.get_link_model().get_shared_traffic();
}

void RegionPartition::release_endpoints() {
  for (PhoneDriver& driver : drivers_) driver.release_endpoint();
}

void RegionPartition::handle_event(SimulationEvent event) {
  if (event.kind == EventKind::kCoreArrival) {
    network_.receive_from_core(std::move(event.datagram), event.index, event.time);
    return;
  }
  PhoneDriver& driver = drivers_[event.index - first_phone_];
  RunTime& timer_time = timer_times_[event.index - first_phone_];
  if (event.kind == EventKind::kDelivery) {
    deliver_datagram(driver, *event.datagram, event.time);
  } else if (event.kind == EventKind::kWorldChange) {
    driver.apply_world(event.time);
  } else if (event.time == timer_time) {
    timer_time = kEndOfTime;
    driver.handle_timeout(event.time);
  }
  if (driver.get_next_timeout() < timer_time) {
    timer_time = driver.get_next_timeout();
    schedule_event(EventKind::kTimer, event.index, timer_time);
  }
}

void RegionPartition::schedule_core_arrival(DatagramPointer datagram, AddressOwner owner,
                                            RunTime time) {
  send_through_core(std::move(datagram), owner, time);
}

void RegionPartition::schedule_delivery(DatagramPointer datagram, RunTime time) {
  const Index phone = datagram->target_phone;
  schedule_event(EventKind::kDelivery, phone, time, std::move(datagram));
}

void RegionPartition::handle_drop(const Datagram& datagram, DropCause cause, DropSide side,
                                  RunTime now) {
  record_drop(datagram, cause, side, now);
}

void RegionPartition::send_from_phone(DatagramPointer datagram) {
  const RunTime now = datagram->origin.send_time;
  get_observer().observe_send(*datagram);
  network_.send_from_phone(std::move(datagram), now);
}

void RegionPartition::deliver_datagram(PhoneDriver& driver, Datagram& datagram, RunTime now) {
  if (!driver.is_running() || !network_.can_deliver(datagram, now)) {
    record_drop(datagram, driver.is_running() ? DropCause::kLinkDown : DropCause::kPhoneOff,
                DropSide::kDestination, now);
    return;
  }
  get_observer().observe_arrival(datagram, now);
  get_trace().add_datagram(datagram, std::nullopt, now);
  driver.deliver_datagram(datagram, now);
}

}  // namespace roamlink::sim
