#include "lab/native/packet_socket.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>

namespace roamlink::lab {
namespace {

// A ring, unlike a socket buffer, may exceed net.core.rmem_max without privileges.
constexpr unsigned kSlotSize = 2048;  // Ring header and a 1500-byte packet.
constexpr unsigned kBlockSize = 64 * 1024;
constexpr unsigned kRingSize = 16 * 1024 * 1024;  // 100 ms at 1 Gbit/s.

template <typename Value>
void set_packet_option(int descriptor, int option, const Value& value) {
  check_result(setsockopt(descriptor, SOL_PACKET, option, &value, sizeof(value)), "setsockopt");
}

}  // namespace

std::uint16_t get_ether_type(const Packet& packet) {
  return is_ipv6(packet) ? ETH_P_IPV6 : ETH_P_IP;
}

PacketSocket::PacketSocket()
    : descriptor_(check_result(socket(AF_PACKET, SOCK_DGRAM, htons(ETH_P_ALL)), "socket")) {
  set_packet_option(descriptor_, PACKET_VERSION, int{TPACKET_V2});
  set_packet_option(descriptor_, PACKET_IGNORE_OUTGOING, 1);
  set_packet_option(descriptor_, PACKET_RX_RING,
                    tpacket_req{.tp_block_size = kBlockSize,
                                .tp_block_nr = kRingSize / kBlockSize,
                                .tp_frame_size = kSlotSize,
                                .tp_frame_nr = kRingSize / kSlotSize});
  void* ring = mmap(nullptr, kRingSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  check_result(ring == MAP_FAILED ? -1 : 0, "mmap");
  ring_ = {static_cast<std::uint8_t*>(ring), kRingSize};
}

PacketSocket::~PacketSocket() {
  munmap(ring_.data(), ring_.size());
  close(descriptor_);
}

std::optional<ReceivedPacket> PacketSocket::receive_packet() {
  std::optional<ReceivedPacket> received;
  while (!received) {
    const auto slot = ring_.subspan(next_offset_, kSlotSize);
    auto* header = reinterpret_cast<tpacket2_hdr*>(slot.data());
    const std::atomic_ref status(header->tp_status);
    if ((status.load() & TP_STATUS_USER) == 0) {
      break;
    }
    const auto* source =
        reinterpret_cast<const sockaddr_ll*>(&slot[TPACKET_ALIGN(sizeof(tpacket2_hdr))]);
    const auto ether_type = ntohs(source->sll_protocol);
    if (ether_type == ETH_P_IP || ether_type == ETH_P_IPV6) {
      const auto bytes = slot.subspan(header->tp_net, header->tp_snaplen);
      received = {source->sll_ifindex, convert_kernel_timestamp({header->tp_sec, header->tp_nsec}),
                  Packet(bytes.begin(), bytes.end())};
    }
    status.store(TP_STATUS_KERNEL);
    next_offset_ = (next_offset_ + kSlotSize) % ring_.size();
  }
  return received;
}

bool PacketSocket::send_packet(int interface_index, const Packet& packet) const {
  // Every emulated device has this address (MAC_ADDRESS in node.py) and ARP off.
  const sockaddr_ll destination{.sll_family = AF_PACKET,
                                .sll_protocol = htons(get_ether_type(packet)),
                                .sll_ifindex = interface_index,
                                .sll_halen = ETH_ALEN,
                                .sll_addr = {2, 0, 0, 0, 0, 1}};
  return sendto(descriptor_, packet.data(), packet.size(), MSG_DONTWAIT,
                reinterpret_cast<const sockaddr*>(&destination), sizeof(destination)) >= 0;
}

std::uint64_t PacketSocket::take_overflow_count() const {
  tpacket_stats statistics{};
  socklen_t size = sizeof(statistics);
  check_result(getsockopt(descriptor_, SOL_PACKET, PACKET_STATISTICS, &statistics, &size),
               "getsockopt");
  return statistics.tp_drops;
}

}  // namespace roamlink::lab
