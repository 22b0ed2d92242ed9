#include "sim/engine/partition.h"

#include "base/prefetch.h"

namespace roamlink::sim {
namespace {

constexpr int kEventCountBits = 44;

constexpr auto kIsLater = [](const SimulationEvent& first, const SimulationEvent& second) {
  return first.time != second.time ? first.time > second.time : first.order > second.order;
};

}  // namespace

Partition::Partition(const PartitionContext& context, Duration lag)
    : context_(context),
      lag_(lag),
      next_order_(std::uint64_t{context.record.observers.size()} << kEventCountBits),
      observer_record_(context.record.observers.emplace_back()),
      trace_(context.world, context.trace_options) {}

RunTime Partition::run_until(RunTime end) {
  if (has_inbox_events_) receive_events();
  for (; !heap_.empty() && heap_.front().time + lag_ < end; ++event_count_) {
    handle_event(pop_event());
  }
  return std::min(flush_outbox(), heap_.empty() ? kEndOfTime : heap_.front().time + lag_);
}

Duration Partition::run_in_real_time(RunTime now) {
  if (has_inbox_events_) receive_events();
  const Duration lateness = heap_.empty() ? Duration::zero() : now - heap_.front().time;
  std::vector<SimulationEvent> events;
  while (!heap_.empty() && heap_.front().time <= now) events.push_back(pop_event());
  // A late event must not run in a state of the world that has ended.
  std::ranges::stable_partition(
      events, [](const SimulationEvent& event) { return event.kind == EventKind::kWorldChange; });
  for (SimulationEvent& event : events) {
    if (event.datagram) event.datagram->arrival_time = event.time;
    event.time = now;
    handle_event(std::move(event));
  }
  flush_outbox();
  return std::max(lateness, Duration::zero());
}

SimulationEvent Partition::pop_event() {
  std::pop_heap(heap_.begin(), heap_.end(), kIsLater);
  SimulationEvent event = std::move(heap_.back());
  heap_.pop_back();
  // Another core usually wrote the datagram.
  if (!heap_.empty() && heap_.front().datagram) prefetch_object(heap_.front().datagram.get());
  return event;
}

void Partition::schedule_event(EventKind kind, Index index, RunTime time) {
  if (time < get_world().scenario.duration) push_event({time, next_order_++, kind, index, nullptr});
}

void Partition::post_event(Partition& target, EventKind kind, Index index, RunTime time,
                           DatagramPointer datagram) {
  if (time >= get_world().scenario.duration) return;
  outbox_.emplace_back(&target,
                       SimulationEvent{time, next_order_++, kind, index, std::move(datagram)});
}

void Partition::send_through_core(DatagramPointer datagram, AddressOwner owner, RunTime core_time,
                                  Index zone) {
  const World& world = get_world();
  const bool is_server = owner.kind == OwnerKind::kServer;
  core_time += world.get_site_delay(
      zone, world.get_zone(is_server ? owner.index : world.gateways[owner.index].region));
  post_event(is_server ? *context_.by_server[owner.index]
                       : *context_.by_region[world.gateways[owner.index].region],
             EventKind::kCoreArrival, owner.index,
             is_server ? core_time + world.servers[owner.index].core_delay : core_time,
             std::move(datagram));
}

void Partition::record_drop(const Datagram& datagram, DropCause cause, RunTime now) {
  observer_record_.add_drop(datagram, cause);
  trace_.add_datagram(datagram, cause, now);
}

void Partition::push_event(SimulationEvent event) {
  heap_.push_back(std::move(event));
  std::push_heap(heap_.begin(), heap_.end(), kIsLater);
}

void Partition::receive_events() {
  {
    const std::scoped_lock lock(inbox_mutex_);
    inbox_.swap(received_events_);
    has_inbox_events_ = false;
  }
  for (SimulationEvent& event : received_events_) push_event(std::move(event));
  received_events_.clear();
}

RunTime Partition::flush_outbox() {
  RunTime earliest_time = kEndOfTime;
  std::ranges::sort(outbox_, {}, [](const auto& entry) { return entry.first; });
  for (auto entry = outbox_.begin(); entry != outbox_.end();) {
    Partition& target = *entry->first;
    const std::scoped_lock lock(target.inbox_mutex_);
    for (; entry != outbox_.end() && entry->first == &target; ++entry) {
      earliest_time = std::min(earliest_time, entry->second.time + target.lag_);
      target.inbox_.push_back(std::move(entry->second));
    }
    target.has_inbox_events_ = true;
  }
  outbox_.clear();
  return earliest_time;
}

}  // namespace roamlink::sim
