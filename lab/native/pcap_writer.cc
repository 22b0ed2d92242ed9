#include "lab/native/pcap_writer.h"

#include <arpa/inet.h>
#include <linux/if_arp.h>
#include <linux/if_packet.h>

namespace roamlink::lab {
namespace {

constexpr std::uint32_t kMicrosecondMagic = 0xa1b2c3d4;
constexpr std::uint32_t kSnapshotLength = 65535;
constexpr std::uint32_t kLinkTypeLinuxCooked = 113;
constexpr std::size_t kCookedHeaderSize = 16;

}  // namespace

PcapWriter::PcapWriter(const std::string& path) {
  file_.exceptions(std::ios::failbit | std::ios::badbit);
  file_.open(path, std::ios::binary);
  write_fields(kMicrosecondMagic, /*major version*/ std::uint16_t{2},
               /*minor version*/ std::uint16_t{4}, /*reserved*/ std::uint64_t{0}, kSnapshotLength,
               kLinkTypeLinuxCooked);
}

void PcapWriter::write_packet(const Packet& packet, Direction direction, TimePoint time) {
  const auto microseconds = time.time_since_epoch() / std::chrono::microseconds(1);
  const auto size = static_cast<std::uint32_t>(kCookedHeaderSize + packet.size());
  write_fields(static_cast<std::uint32_t>(microseconds / std::micro::den),
               static_cast<std::uint32_t>(microseconds % std::micro::den), size, size);
  write_fields(htons(direction == Direction::kSent ? PACKET_OUTGOING : PACKET_HOST),
               htons(ARPHRD_NONE), /*address length*/ std::uint16_t{0},
               /*address*/ std::uint64_t{0}, htons(get_ether_type(packet)));
  file_.write(reinterpret_cast<const char*>(packet.data()),
              static_cast<std::streamsize>(packet.size()));
}

}  // namespace roamlink::lab
