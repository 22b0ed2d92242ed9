#include "sim/network/relay_tracker.h"

#include <stdexcept>

#include "wire/packet_header.h"

namespace roamlink::sim {
namespace {

/// Longer than a relay keeps a packet, and than a copy of it trails behind on a slower link.
constexpr Duration kStorageTime = 2s;

}  // namespace

std::size_t RelayTracker::begin_input(const Datagram& datagram, RunTime now) {
  if (now >= sweep_time_) {
    absl::erase_if(origins_, [now](const auto& entry) {
      return now - entry.second.store_time > kStorageTime;
    });
    sweep_time_ = now + kStorageTime;
  }
  requests_ = list_fan_out_copies(datagram);
  if (requests_.empty() && datagram.origin.path_kind == PathKind::kRelayed)
    requests_.push_back({get_packet_key(find_peer_packet(datagram.payload)), datagram.origin});
  // A packet for a device may go to some bindings now and to others after their next proof.
  if (!requests_.empty() && datagram.origin.is_addressed_to_device)
    store_origin(requests_.front(), now);
  return requests_.size();
}

std::optional<DatagramOrigin> RelayTracker::match_output(ByteView payload, RunTime send_time,
                                                         RunTime now) {
  const ByteView packet = find_peer_packet(payload);
  for (const std::size_t trailer_size : {std::size_t{0}, kHopTrailerSize}) {
    if (packet.size() <= trailer_size) break;
    const std::uint64_t key = get_packet_key(packet.first(packet.size() - trailer_size));
    const auto request = std::ranges::find(requests_, key, &RelayedPacket::packet_key);
    if (request != requests_.end()) {
      const RelayedPacket requested = *request;
      requests_.erase(request);
      if (trailer_size == 0) return requested.origin;
      store_origin(requested, now);
    }
    const auto entry = origins_.find(key);
    if (entry == origins_.end()) continue;
    StoredOrigin& stored = entry->second;
    DatagramOrigin origin = stored.origin;
    if (trailer_size == 0) return origin;
    origin.relay_delivery = {send_time, now - stored.store_time};
    if (std::exchange(stored.was_sent, true) && origin.traffic_class == TrafficClass::kVoice)
      origin.is_copy = true;
    return origin;
  }
  if (is_media_packet(packet)) throw std::logic_error("a relay sent media that no phone had sent");
  return std::nullopt;
}

RelayTracker::Remainder RelayTracker::end_input(RunTime now) {
  Remainder remainder{std::exchange(requests_, {})};
  const auto was_sent = [this](const RelayedPacket& packet) {
    const auto entry = origins_.find(packet.packet_key);
    return entry != origins_.end() && entry->second.was_sent;
  };
  remainder.is_duplicate = std::erase_if(remainder.dropped, was_sent) > 0;
  for (const RelayedPacket& packet : remainder.dropped) store_origin(packet, now);
  return remainder;
}

void RelayTracker::store_origin(const RelayedPacket& packet, RunTime now) {
  StoredOrigin& stored = origins_[packet.packet_key];
  stored.origin = packet.origin;
  stored.store_time = now;
}

}  // namespace roamlink::sim
