#include "relay/hold_queue.h"

namespace roamlink {

bool HoldQueue::hold_packet(const ForwardRequest& request, const Delivery& delivery,
                            TimePoint arrival_time, TimePoint now) {
  remove_expired(now);
  const auto sender = sender_packet_counts_.find(request.sender_serial);
  const auto destination = by_destination_.find(request.destination);
  if (packets_.size() >= kMaxPacketCount ||
      (sender != sender_packet_counts_.end() && sender->second >= kMaxPacketCountPerSender) ||
      (destination != by_destination_.end() &&
       destination->second.size() >= kMaxPacketCountPerDestination)) {
    return false;
  }
  packets_.push_back({request.destination, request.sender_serial, request.traffic_class,
                      arrival_time, now, Bytes(request.packet.begin(), request.packet.end()),
                      delivery});
  by_destination_[request.destination].push_back(&packets_.back());
  ++sender_packet_counts_[request.sender_serial];
  return true;
}

void HoldQueue::release_packets(BindingId binding,
                                absl::FunctionRef<bool(const HeldPacket&)> try_forward,
                                TimePoint now) {
  remove_expired(now);
  const auto entry = by_destination_.find(binding);
  if (entry == by_destination_.end()) return;
  std::erase_if(entry->second, [&](HeldPacket* held) {
    if (!try_forward(*held)) return false;
    held->packet = Bytes();
    return true;
  });
  if (entry->second.empty()) by_destination_.erase(entry);
}

std::vector<HeldPacket> HoldQueue::copy_packets(DeviceId device, TimePoint now) {
  remove_expired(now);
  std::vector<HeldPacket> copies;
  if (const auto entry = by_destination_.find(device); entry != by_destination_.end()) {
    for (const HeldPacket* held : entry->second) copies.push_back(*held);
  }
  return copies;
}

void HoldQueue::remove_expired(TimePoint now) {
  for (; !packets_.empty() && now - packets_.front().hold_time > kHoldTime; packets_.pop_front()) {
    const HeldPacket& held = packets_.front();
    if (--sender_packet_counts_[held.sender_serial] == 0) {
      sender_packet_counts_.erase(held.sender_serial);
    }
    if (held.packet.empty()) continue;
    if (std::holds_alternative<BindingId>(held.destination)) ++expired_count_;
    const auto entry = by_destination_.find(held.destination);
    entry->second.erase(entry->second.begin());
    if (entry->second.empty()) by_destination_.erase(entry);
  }
}

}  // namespace roamlink
