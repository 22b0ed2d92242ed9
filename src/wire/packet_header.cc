#include "wire/packet_header.h"

namespace roamlink {
namespace {

constexpr unsigned kConnectionBit = 0x80;
constexpr unsigned kMediaBit = 0x40;
constexpr unsigned kSharedBit = 0x10;
constexpr unsigned kSpaceMask = 0x0f;

}  // namespace

void encode_packet_header(const PacketHeader& header, ByteWriter& writer) {
  const unsigned type_bits = header.is_frame_packet
                                 ? kFramePacketBits | header.call_bits
                                 : kConnectionBit | select_bit(header.has_media, kMediaBit) |
                                       select_bit(header.is_shared, kSharedBit) |
                                       to_underlying(header.space);
  writer.write(type_bits | select_bit(header.key_phase, kKeyPhaseBit), 1);
  writer.write(header.connection_id);
  writer.write(header.truncated_packet_number, get_packet_number_size(header.space));
}

std::optional<PacketHeader> decode_packet_header(ByteView packet) {
  ByteReader reader(packet);
  const auto flags = reader.read<std::uint8_t>();
  PacketHeader header{.has_media = (flags & kMediaBit) != 0,
                      .key_phase = (flags & kKeyPhaseBit) != 0,
                      .space = static_cast<PacketSpace>(flags & kSpaceMask),
                      .connection_id = reader.read<ConnectionId>()};
  if ((flags & kFramePacketBits) == kFramePacketBits) {
    header.is_frame_packet = true;
    header.space = PacketSpace::kRealtime;
    header.call_bits = flags & kCallBitsMask;
  }
  header.truncated_packet_number = reader.read<std::uint32_t>(get_packet_number_size(header.space));
  header.is_shared = (flags & kSharedBit) != 0 && !header.is_frame_packet;
  const bool has_frames = header.has_media && header.space == PacketSpace::kRealtime;
  if (!reader.is_valid() || (flags & kConnectionBit) == 0 || (header.is_shared && !has_frames))
    return std::nullopt;
  return header;
}

bool is_media_packet(ByteView packet) {
  const std::optional<PacketHeader> header = decode_packet_header(packet);
  return header && header->has_media;
}

bool is_file_packet(ByteView packet) {
  const std::optional<PacketHeader> header = decode_packet_header(packet);
  return header && header->space >= PacketSpace::kFirstFile;
}

}  // namespace roamlink
