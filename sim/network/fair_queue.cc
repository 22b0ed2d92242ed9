#include "sim/network/fair_queue.h"

namespace roamlink::sim {

std::size_t FairQueue::get_queued_bytes(Index device) const {
  const auto queue = devices_.find(device);
  return queue == devices_.end() ? 0 : queue->second.queued_bytes;
}

void FairQueue::push_entry(Index device, Entry entry) {
  DeviceQueue& queue = devices_[device];
  if (queue.entries.empty()) start_tags_.emplace(std::max(queue.finish_tag, virtual_time_), device);
  queue.queued_bytes += entry.datagram->get_ip_size();
  queue.entries.push_back(std::move(entry));
}

const FairQueue::Entry& FairQueue::get_next_entry() const {
  return devices_.at(start_tags_.begin()->second).entries.front();
}

FairQueue::Entry FairQueue::pop_entry(bool is_served) {
  const auto [start_tag, device] = start_tags_.extract(start_tags_.begin()).value();
  DeviceQueue& queue = devices_.at(device);
  Entry entry = std::move(queue.entries.front());
  queue.entries.pop_front();
  const std::size_t size = entry.datagram->get_ip_size();
  queue.queued_bytes -= size;
  virtual_time_ = start_tag;
  queue.finish_tag = start_tag + (is_served ? size : 0);
  if (!queue.entries.empty()) start_tags_.emplace(queue.finish_tag, device);
  return entry;
}

}  // namespace roamlink::sim
