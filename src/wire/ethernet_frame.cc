#include "wire/ethernet_frame.h"

#include <numeric>

namespace roamlink {
namespace {

constexpr std::uint16_t kIpv4EtherType = 0x0800;
constexpr std::uint16_t kIpv6EtherType = 0x86dd;
constexpr std::uint8_t kIpv4VersionAndLength = 0x45;
constexpr std::uint16_t kDontFragmentFlag = 0x4000;
constexpr std::uint32_t kIpv6Version = 6;
constexpr unsigned kIpv6VersionShift = 28;
constexpr std::uint8_t kUdpProtocol = 17;
constexpr std::uint8_t kHopLimit = 64;
constexpr std::size_t kIpv4HeaderSize = 20;
constexpr std::size_t kUdpHeaderSize = 8;

/// Returns the sum of the big-endian 16-bit words of `bytes` (RFC 1071).
std::uint32_t sum_words(ByteView bytes) {
  std::uint32_t sum = bytes.size() % 2 == 1 ? bytes.back() << 8 : 0;
  for (std::size_t index = 0; index < bytes.size() / 2; ++index) {
    sum += bytes[2 * index] << 8 | bytes[2 * index + 1];
  }
  return sum;
}

std::uint16_t finish_checksum(std::uint32_t sum) {
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  return ~sum;
}

void encode_ipv4_fields(std::size_t udp_size, std::uint32_t address_sum, ByteWriter& writer) {
  const std::array<std::uint16_t, 5> words{kIpv4VersionAndLength << 8,
                                           static_cast<std::uint16_t>(kIpv4HeaderSize + udp_size),
                                           0, kDontFragmentFlag, kHopLimit << 8 | kUdpProtocol};
  writer.write(kIpv4EtherType);
  for (const std::uint16_t word : words) writer.write(word);
  writer.write(finish_checksum(std::accumulate(words.begin(), words.end(), address_sum)));
}

void encode_ipv6_fields(std::size_t udp_size, ByteWriter& writer) {
  writer.write(kIpv6EtherType);
  writer.write(kIpv6Version << kIpv6VersionShift);
  writer.write(udp_size, 2);
  writer.write(kUdpProtocol);
  writer.write(kHopLimit);
}

/// Reads up to the IP addresses, and returns their size, or 0 if the frame is of another kind.
std::size_t decode_ip_fields(ByteReader& reader) {
  const auto ether_type = reader.read<std::uint16_t>();
  if (ether_type == kIpv4EtherType) {
    const bool has_no_options = reader.read<std::uint8_t>() == kIpv4VersionAndLength;
    reader.read_bytes(5);  // Type of service, length and id.
    const bool is_whole = (reader.read<std::uint16_t>() & ~kDontFragmentFlag) == 0;
    reader.read_bytes(1);  // Time to live.
    const bool is_udp = reader.read<std::uint8_t>() == kUdpProtocol;
    reader.read_bytes(2);  // Checksum.
    return has_no_options && is_whole && is_udp ? 4 : 0;
  }
  const bool is_ipv6 = ether_type == kIpv6EtherType &&
                       reader.read<std::uint32_t>() >> kIpv6VersionShift == kIpv6Version;
  reader.read_bytes(2);  // Length.
  const bool is_udp = reader.read<std::uint8_t>() == kUdpProtocol;
  reader.read_bytes(1);  // Hop limit.
  return is_ipv6 && is_udp ? 16 : 0;
}

}  // namespace

void encode_ethernet_frame(const EthernetFrame& frame, ByteWriter& writer) {
  const std::size_t udp_size = kUdpHeaderSize + frame.payload.size();
  const std::uint32_t address_sum =
      sum_words(frame.source.get_ip()) + sum_words(frame.destination.get_ip());
  writer.write_bytes(frame.destination_mac);
  writer.write_bytes(frame.source_mac);
  if (frame.destination.get_family() == AddressFamily::kIpv4) {
    encode_ipv4_fields(udp_size, address_sum, writer);
  } else {
    encode_ipv6_fields(udp_size, writer);
  }
  writer.write_bytes(frame.source.get_ip());
  writer.write_bytes(frame.destination.get_ip());

  writer.write(frame.source.get_port());
  writer.write(frame.destination.get_port());
  writer.write(udp_size, 2);
  // The size is in both the pseudo-header and the header. A checksum of 0 would mean none.
  const std::uint16_t checksum =
      finish_checksum(address_sum + kUdpProtocol + 2 * udp_size + frame.source.get_port() +
                      frame.destination.get_port() + sum_words(frame.payload));
  writer.write(checksum == 0 ? UINT16_MAX : checksum, 2);
  writer.write_bytes(frame.payload);
}

std::optional<EthernetFrame> decode_ethernet_frame(ByteView encoded) {
  ByteReader reader(encoded);
  EthernetFrame frame{.destination_mac = reader.read_array<sizeof(MacAddress)>(),
                      .source_mac = reader.read_array<sizeof(MacAddress)>()};
  const std::size_t ip_size = decode_ip_fields(reader);
  const ByteView source_ip = reader.read_bytes(ip_size);
  const ByteView destination_ip = reader.read_bytes(ip_size);
  const auto source_port = reader.read<std::uint16_t>();
  const auto destination_port = reader.read<std::uint16_t>();
  const std::size_t udp_size = reader.read<std::uint16_t>();
  reader.read_bytes(2);  // Checksum.
  if (ip_size == 0 || udp_size < kUdpHeaderSize) return std::nullopt;
  // Padding may follow.
  frame.payload = reader.read_bytes(udp_size - kUdpHeaderSize);
  if (!reader.is_valid()) return std::nullopt;
  frame.source = {source_ip, source_port};
  frame.destination = {destination_ip, destination_port};
  return frame;
}

}  // namespace roamlink
