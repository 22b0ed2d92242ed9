#include "lab/native/packet_switch.h"

#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace roamlink::lab {
namespace {

std::uint8_t get_protocol(const Packet& packet) {
  return packet[is_ipv6(packet) ? offsetof(ip6_hdr, ip6_nxt) : offsetof(iphdr, protocol)];
}

std::span<const std::uint8_t> get_destination(const Packet& packet) {
  const std::span bytes(packet);
  return is_ipv6(packet) ? bytes.subspan(offsetof(ip6_hdr, ip6_dst), sizeof(in6_addr))
                         : bytes.subspan(offsetof(iphdr, daddr), sizeof(in_addr));
}

bool is_multicast(const Packet& packet) {
  return get_destination(packet).front() >= (is_ipv6(packet) ? 0xff : 0xe0);
}

/// IGMP and MLD reports. The switch floods multicast and does not need them.
bool is_membership_report(const Packet& packet) {
  return get_protocol(packet) == IPPROTO_IGMP || get_protocol(packet) == IPPROTO_HOPOPTS;
}

bool matches_route(const Route& route, std::span<const std::uint8_t> address) {
  const std::size_t byte_count = route.prefix_length / 8;
  return route.address.size() == address.size() &&
         std::ranges::equal(address.first(byte_count), std::span(route.address).first(byte_count));
}

}  // namespace

void PacketSwitch::configure_port(const PortConfig& config) {
  const auto index = static_cast<int>(if_nametoindex(config.device.c_str()));
  if (index == 0) {
    throw std::invalid_argument("device '" + config.device + "' does not exist");
  }
  if (!ports_.contains(index)) {
    const std::uint64_t port_seed = (seed_ << 32) + 2 * ports_.size();
    ports_.emplace(index, Port{index, LinkQueue(port_seed), LinkQueue(port_seed + 1)});
  }
  Port& port = ports_.at(index);
  if (config.capture_path.empty()) {
    port.capture.reset();
  } else if (config.capture_path != port.config.capture_path) {
    port.capture.emplace(config.capture_path);
  }
  std::erase(segments_[port.config.segment], &port);
  if (!config.segment.empty()) {
    segments_[config.segment].push_back(&port);
  }
  port.config = config;
  port.uplink.set_conditions(config.uplink);
  port.downlink.set_conditions(config.downlink);
}

void PacketSwitch::handle_packet(ReceivedPacket received) {
  const auto entry = ports_.find(received.interface_index);
  if (entry == ports_.end() || is_membership_report(received.packet)) {
    return;
  }
  Port& port = entry->second;
  ++port.counters.sent_packets;
  port.counters.sent_bytes += received.packet.size();
  if (port.capture) {
    port.capture->write_packet(received.packet, Direction::kSent, received.time);
  }
  enqueue_packet(port, Direction::kSent, std::move(received.packet), received.time);
}

void PacketSwitch::handle_timeout(TimePoint now) {
  while (!queued_packets_.empty() && queued_packets_.begin()->first <= now) {
    auto node = queued_packets_.extract(queued_packets_.begin());
    auto& [port, direction, packet] = node.mapped();
    if (get_queue(*port, direction).is_failed()) {
      continue;  // A failure also takes the packets in flight.
    }
    if (direction == Direction::kSent) {
      forward_packet(*port, std::move(packet), node.key());
    } else {
      deliver_packet(*port, packet);
    }
  }
}

std::optional<TimePoint> PacketSwitch::get_next_timeout() const {
  return queued_packets_.empty() ? std::nullopt : std::optional(queued_packets_.begin()->first);
}

std::map<std::string, PortCounters> PacketSwitch::get_counters() const {
  std::map<std::string, PortCounters> counters;
  for (const auto& [index, port] : ports_) {
    counters[port.config.device] = port.counters;
  }
  return counters;
}

std::vector<PortLoss> PacketSwitch::take_losses() {
  std::vector<PortLoss> losses;
  for (auto& [index, port] : ports_) {
    for (const Direction direction : {Direction::kSent, Direction::kReceived}) {
      if (const auto period = get_queue(port, direction).take_loss_period()) {
        losses.push_back({*period, port.config.device, direction == Direction::kSent});
      }
    }
  }
  return losses;
}

void PacketSwitch::flush_captures() {
  for (auto& [index, port] : ports_) {
    if (port.capture) {
      port.capture->flush();
    }
  }
}

LinkQueue& PacketSwitch::get_queue(Port& port, Direction direction) {
  return direction == Direction::kSent ? port.uplink : port.downlink;
}

void PacketSwitch::enqueue_packet(Port& port, Direction direction, Packet packet, TimePoint now) {
  const bool is_udp = get_protocol(packet) == IPPROTO_UDP;
  if (const auto time = get_queue(port, direction).schedule_packet(packet.size(), is_udp, now)) {
    queued_packets_.emplace(*time, QueuedPacket{&port, direction, std::move(packet)});
  }
}

void PacketSwitch::forward_packet(const Port& source, Packet packet, TimePoint now) {
  const auto is_reachable = [&](const Port& port) {
    return &port != &source && !(port.config.is_isolated && source.config.is_isolated);
  };
  const std::vector<Port*>& ports = segments_[source.config.segment];
  if (is_multicast(packet)) {
    for (Port* port : ports) {
      if (is_reachable(*port) && port->config.has_multicast) {
        enqueue_packet(*port, Direction::kReceived, packet, now);
      }
    }
    return;
  }
  Port* destination = nullptr;
  std::size_t longest_prefix = 0;
  for (Port* port : ports) {
    for (const Route& route : port->config.routes) {
      if (route.prefix_length >= longest_prefix && matches_route(route, get_destination(packet))) {
        destination = port;
        longest_prefix = route.prefix_length;
      }
    }
  }
  if (destination != nullptr && is_reachable(*destination)) {
    enqueue_packet(*destination, Direction::kReceived, std::move(packet), now);
  }
}

void PacketSwitch::deliver_packet(Port& port, const Packet& packet) {
  const TimePoint time = Clock::now();
  if (!socket_.send_packet(port.interface_index, packet)) {
    return;
  }
  ++port.counters.received_packets;
  port.counters.received_bytes += packet.size();
  if (port.capture) {
    port.capture->write_packet(packet, Direction::kReceived, time);
  }
}

}  // namespace roamlink::lab
