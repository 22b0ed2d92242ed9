#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "wire/byte_io.h"

namespace roamlink {

/// A sequence of packet numbers with its own replay window.
enum class PacketSpace : std::uint8_t {
  kRealtime = 0,         ///< Frames, feedback and checks, on all paths.
  kTransferControl = 1,  ///< Transfer offers and acknowledgements, on all paths.
  kFirstFile = 2,        ///< This and each higher space carries file bytes on one path at a time.
};
inline constexpr std::size_t kPacketSpaceCount = 16;

/// The authenticated cleartext header of a packet under connection keys.
struct PacketHeader {
  /// Set if the packet carries frames or file bytes. Receivers reject media without it.
  bool has_media = false;
  bool key_phase = false;
  PacketSpace space{};
  ConnectionId connection_id{};
  std::uint32_t truncated_packet_number = 0;
  /// A SharedPacket; see wire/fan_out.h. Only with `has_media` in PacketSpace::kRealtime.
  bool is_shared = false;
  /// See call/frame_packet.h. Only with `has_media` in PacketSpace::kRealtime.
  bool is_frame_packet = false;
  std::uint8_t call_bits = 0;  ///< The low bits of a frame packet's call number.
};

/// The first byte of a frame packet is `kFramePacketBits`, its key phase and its call bits.
inline constexpr unsigned kFramePacketBits = 0xd8;
inline constexpr unsigned kKeyPhaseBit = 0x20;
inline constexpr unsigned kCallBitsMask = 0x07;
/// The first byte and the connection id.
inline constexpr std::size_t kConnectionPrefixSize = 1 + sizeof(ConnectionId);
inline constexpr std::size_t kFramePacketTagSize = 10;
/// The header, the submit time, the sequence number and the tag.
inline constexpr std::size_t kFramePacketOverhead = 22;

[[nodiscard]] constexpr std::size_t get_packet_number_size(PacketSpace space) {
  return space == PacketSpace::kRealtime ? 2 : 4;
}

[[nodiscard]] constexpr std::size_t get_packet_header_size(PacketSpace space) {
  return kConnectionPrefixSize + get_packet_number_size(space);
}

void encode_packet_header(const PacketHeader& header, ByteWriter& writer);
[[nodiscard]] std::optional<PacketHeader> decode_packet_header(ByteView packet);

/// Returns whether `packet` is under connection keys and carries frames or file bytes.
[[nodiscard]] bool is_media_packet(ByteView packet);
/// Returns whether `packet` is under connection keys and carries file bytes.
[[nodiscard]] bool is_file_packet(ByteView packet);

}  // namespace roamlink
