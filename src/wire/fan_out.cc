#include "wire/fan_out.h"

#include <algorithm>

#include "wire/packet_header.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

constexpr std::size_t kHeaderSize = get_packet_header_size(PacketSpace::kRealtime);
constexpr std::size_t kSequenceSize = kFanOutSequenceBits / 8;
// Shares a byte with the size of the trailer.
constexpr unsigned kRecentProofFlag = 0x80;

bool is_valid_packet(const SharedPacket& packet, bool is_probe = false) {
  const std::optional<PacketHeader> header = decode_packet_header(packet.header);
  return header && (is_probe ? !header->has_media : header->is_shared) &&
         packet.trailer.size() > kSharedTagSize && packet.trailer.size() <= kMaxTrailerSize;
}

}  // namespace

void encode_fan_out_request(const FanOutRequest& request, ByteWriter& writer) {
  writer.write(request.shard_byte);
  writer.write_varint(2 * std::uint64_t{to_underlying(request.relay)} +
                      (request.has_flows ? 1 : 0));
  writer.write(request.sender_serial);
  writer.write(request.stream);
  writer.write(request.sequence, kSequenceSize);
  writer.write_sized_bytes(request.body);
  writer.write_bytes(request.entries);
}

FanOutRequest decode_fan_out_request(ByteReader& reader) {
  const auto shard_byte = reader.read<std::uint8_t>();
  const std::uint64_t relay_and_flag = reader.read_varint();
  return {.shard_byte = shard_byte,
          .relay = static_cast<ServerId>(relay_and_flag / 2),
          .sender_serial = reader.read<std::uint32_t>(),
          .stream = reader.read<std::uint16_t>(),
          .sequence = reader.read<std::uint32_t>(kSequenceSize),
          .body = reader.read_sized_bytes(kMaxDatagramSize),
          .entries = reader.read_remaining(),
          .has_flows = relay_and_flag % 2 != 0};
}

void encode_fan_out_entry(const FanOutEntry& entry, ByteWriter& writer) {
  writer.write_varint(to_underlying(entry.server));
  writer.write(entry.binding, kBindingIdSize);
  writer.write(entry.packet.trailer.size() | (entry.needs_recent_proof ? kRecentProofFlag : 0), 1);
  writer.write_bytes(entry.packet.header);
  writer.write_bytes(entry.packet.trailer);
}

std::optional<FanOutEntries> decode_fan_out_entries(const FanOutRequest& request) {
  ByteReader reader(request.entries);
  FanOutEntries entries;
  do {
    const auto server = static_cast<ServerId>(reader.read_varint());
    const auto binding = reader.read<BindingId>(kBindingIdSize);
    const unsigned size_and_flag = reader.read<std::uint8_t>();
    const SharedPacket packet{reader.read_bytes(kHeaderSize), request.body,
                              reader.read_bytes(size_and_flag % kRecentProofFlag)};
    const bool is_repeated = std::ranges::any_of(
        entries, [&](const FanOutEntry& other) { return other.binding == binding; });
    const bool is_probe = is_valid_packet(packet, /*is_probe=*/true);
    if (!(is_probe || is_valid_packet(packet)) || is_repeated ||
        entries.size() == kMaxFanOutEntryCount)
      return std::nullopt;
    entries.push_back({server, binding, size_and_flag >= kRecentProofFlag, packet, is_probe});
  } while (reader.get_remaining_size() > 0);
  return entries;
}

bool is_valid_shared_packet(const SharedPacket& packet) { return is_valid_packet(packet); }

void encode_shared_packet(const SharedPacket& packet, ByteWriter& writer) {
  writer.write_bytes(packet.header);
  writer.write_sized_bytes(packet.body);
  writer.write_bytes(packet.trailer);
}

std::optional<SharedPacket> decode_shared_packet(ByteView encoded) {
  ByteReader reader(encoded);
  const SharedPacket packet{reader.read_bytes(kHeaderSize),
                            reader.read_sized_bytes(kMaxDatagramSize), reader.read_remaining()};
  return is_valid_packet(packet) ? std::optional(packet) : std::nullopt;
}

}  // namespace roamlink
