#include "audio/rtp_packet.h"

#include <cassert>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::size_t kFixedHeaderSize = 12;
constexpr std::size_t kWordSize = 4;

// The first byte.
constexpr unsigned kVersionMask = 0xc0;
constexpr unsigned kVersion2 = 0x80;
constexpr unsigned kHasPadding = 0x20;
constexpr unsigned kHasExtension = 0x10;
constexpr unsigned kSourceCountMask = 0x0f;
// The second byte.
constexpr unsigned kHasMarker = 0x80;
constexpr unsigned kFirstRtcpType = 192;
constexpr unsigned kLastRtcpType = 223;

}  // namespace

std::optional<RtpHeader> parse_rtp_header(ByteView datagram) {
  ByteReader reader(datagram);
  const unsigned version = reader.read<std::uint8_t>() & kVersionMask;
  const auto type = reader.read<std::uint8_t>();
  const RtpHeader header{.has_marker = (type & kHasMarker) != 0,
                         .payload_type = static_cast<std::uint8_t>(type & ~kHasMarker),
                         .sequence = reader.read<std::uint16_t>(),
                         .timestamp = reader.read<std::uint32_t>(),
                         .ssrc = reader.read<std::uint32_t>()};
  return reader.is_valid() && version == kVersion2 ? std::optional(header) : std::nullopt;
}

std::optional<RtpPacket> parse_rtp_packet(ByteView datagram) {
  const std::optional<RtpHeader> header = parse_rtp_header(datagram);
  if (!header) {
    return std::nullopt;
  }
  const unsigned flags = datagram.front();
  ByteReader reader(datagram);
  reader.read_bytes(kFixedHeaderSize + kWordSize * (flags & kSourceCountMask));
  std::optional<std::uint16_t> extension_profile;
  if ((flags & kHasExtension) != 0) {
    extension_profile = reader.read<std::uint16_t>();
    reader.read_bytes(kWordSize * reader.read<std::uint16_t>());
  }
  const ByteView rest = reader.read_remaining();
  const bool has_padding = (flags & kHasPadding) != 0;
  const std::size_t padding_size = has_padding ? datagram.back() : 0;
  if (!reader.is_valid() || padding_size > rest.size() || (has_padding && padding_size == 0)) {
    return std::nullopt;
  }
  return RtpPacket{*header, rest.first(rest.size() - padding_size), extension_profile};
}

bool is_rtcp_packet(ByteView datagram) {
  return datagram.size() >= kWordSize && (datagram[0] & kVersionMask) == kVersion2 &&
         datagram[1] >= kFirstRtcpType && datagram[1] <= kLastRtcpType;
}

bool is_stun_message(ByteView datagram) {
  constexpr std::uint32_t kMagicCookie = 0x2112a442;
  ByteReader reader(datagram);
  reader.read_bytes(kWordSize);
  return reader.read<std::uint32_t>() == kMagicCookie && (datagram[0] & kVersionMask) == 0;
}

Bytes encode_rtp_packet(const RtpPacket& packet) {
  const RtpHeader& header = packet.header;
  assert(header.payload_type < kHasMarker);
  Bytes datagram(kFixedHeaderSize + packet.payload.size());
  ByteWriter writer(datagram);
  writer.write(kVersion2, 1);
  writer.write(header.payload_type | (header.has_marker ? kHasMarker : 0), 1);
  writer.write(header.sequence);
  writer.write(header.timestamp);
  writer.write(header.ssrc);
  writer.write_bytes(packet.payload);
  return datagram;
}

}  // namespace roamlink
