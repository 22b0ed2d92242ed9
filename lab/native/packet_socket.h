#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "lab/native/system.h"

namespace roamlink::lab {

/// An IPv4 or IPv6 packet without a link-layer header.
using Packet = std::vector<std::uint8_t>;

[[nodiscard]] inline bool is_ipv6(const Packet& packet) { return packet.front() >> 4 == 6; }
[[nodiscard]] std::uint16_t get_ether_type(const Packet& packet);

struct ReceivedPacket {
  int interface_index = 0;
  TimePoint time;  ///< When the sender's kernel transmitted it.
  Packet packet;
};

/// Receives and sends IP packets on all veth devices of this network namespace.
class PacketSocket {
 public:
  PacketSocket();
  PacketSocket(const PacketSocket&) = delete;
  PacketSocket& operator=(const PacketSocket&) = delete;
  ~PacketSocket();

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  /// Returns the next packet, if any. Never blocks.
  [[nodiscard]] std::optional<ReceivedPacket> receive_packet();
  /// Returns false if the device is down.
  [[nodiscard]] bool send_packet(int interface_index, const Packet& packet) const;
  /// Returns the count of packets lost since the last call because the receive ring was full.
  [[nodiscard]] std::uint64_t take_overflow_count() const;

 private:
  int descriptor_;
  std::span<std::uint8_t> ring_;
  std::size_t next_offset_ = 0;
};

}  // namespace roamlink::lab
