#include "sim/engine/partition.h"

namespace roamlink::sim {
namespace {

constexpr int kEventCountBits = 44;

constexpr auto kIsLater = [](const SimulationEvent& first, const SimulationEvent& second) {
  return first.time != second.time ? first.time > second.time : first.order > second.order;
};

}  // namespace

Partition::Partition(const World& world, Index index, const PartitionList& partitions,
                     RunRecord& record, const TraceOptions& trace_options)
    : world_(world),
      partitions_(partitions),
      trace_(world, trace_options),
      observer_(world, index, record),
      next_order_(std::uint64_t{index} << kEventCountBits) {}

std::size_t Partition::run_until(RunTime end) {
  {
    const std::scoped_lock lock(inbox_mutex_);
    inbox_.swap(received_events_);
  }
  for (SimulationEvent& event : received_events_) push_event(std::move(event));
  received_events_.clear();

  std::size_t event_count = 0;
  for (; !heap_.empty() && heap_.front().time < end; ++event_count) {
    std::pop_heap(heap_.begin(), heap_.end(), kIsLater);
    SimulationEvent event = std::move(heap_.back());
    heap_.pop_back();
    handle_event(std::move(event));
  }
  return event_count;
}

void Partition::schedule_event(EventKind kind, Index index, RunTime time,
                               DatagramPointer datagram) {
  if (time >= world_.scenario.duration) return;
  push_event({time, next_order_++, kind, index, std::move(datagram)});
}

void Partition::send_through_core(DatagramPointer datagram, AddressOwner owner, RunTime core_time) {
  const bool is_server = owner.kind == OwnerKind::kServer;
  Partition& target = *partitions_[is_server ? world_.region_count + owner.index
                                             : world_.gateways[owner.index].region];
  const RunTime time = core_time + (is_server ? world_.scenario.pool.core_delay : kMinCoreDelay);
  const std::scoped_lock lock(target.inbox_mutex_);
  target.inbox_.push_back(
      {time, next_order_++, EventKind::kCoreArrival, owner.index, std::move(datagram)});
}

void Partition::record_drop(const Datagram& datagram, DropCause cause, DropSide side, RunTime now) {
  observer_.observe_drop(datagram, cause, side, now);
  trace_.add_datagram(datagram, cause, now);
}

void Partition::push_event(SimulationEvent event) {
  heap_.push_back(std::move(event));
  std::push_heap(heap_.begin(), heap_.end(), kIsLater);
}

}  // namespace roamlink::sim
