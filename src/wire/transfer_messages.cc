#include "wire/transfer_messages.h"

#include <limits>

namespace roamlink {
namespace {

std::uint64_t read_bounded_varint(ByteReader& reader, std::uint64_t max_value) {
  const std::uint64_t value = reader.read_varint();
  if (value > max_value) reader.invalidate();
  return reader.is_valid() ? value : 0;
}

std::uint64_t read_offset(ByteReader& reader) {
  return read_bounded_varint(reader, kMaxTransferOffset - 1);
}

std::uint32_t read_varint32(ByteReader& reader) {
  return read_bounded_varint(reader, std::numeric_limits<std::uint32_t>::max());
}

TransferHandle read_handle(ByteReader& reader) { return TransferHandle{read_varint32(reader)}; }
bool read_flag(ByteReader& reader) { return read_enumerator(reader, true); }

PrefixDigest read_digest(ByteReader& reader) {
  return {read_offset(reader), reader.read_array<sizeof(ContentHash)>()};
}

void write_digest(const PrefixDigest& digest, ByteWriter& writer) {
  writer.write_varint(digest.size);
  writer.write_bytes(digest.hash);
}

void write_body(const PacketAcknowledgement& message, ByteWriter& writer) {
  writer.write(message.space);
  writer.write(message.arrival_time_us);
  writer.write_varint(message.delay_us);
  std::optional<std::uint64_t> previous_begin;
  for (const IntegerRange& range : message.ranges) {
    writer.write_varint(previous_begin ? *previous_begin - range.end : range.end);
    writer.write_varint(range.end - range.begin);
    previous_begin = range.begin;
  }
}

void read_body(ByteReader& reader, PacketAcknowledgement& message) {
  message.space = read_enumerator(reader, PacketSpace{kPacketSpaceCount - 1});
  message.arrival_time_us = reader.read<std::uint32_t>();
  message.delay_us = read_varint32(reader);
  if (message.space < PacketSpace::kFirstFile) reader.invalidate();
  std::uint64_t end = read_offset(reader);
  while (message.ranges.size() < kMaxAcknowledgedRangeCount) {
    const std::uint64_t begin = end - read_bounded_varint(reader, end);
    if (begin == end) break;
    message.ranges.push_back({begin, end});
    if (reader.get_remaining_size() == 0) return;
    end = begin - read_bounded_varint(reader, begin);
    if (begin == end) break;
  }
  reader.invalidate();
}

void write_body(const TransferOffer& message, ByteWriter& writer) {
  writer.write_varint(to_underlying(message.handle));
  writer.write(message.id);
  writer.write(message.kind);
  writer.write_varint(message.size);
  writer.write_varint(message.acknowledged_offset);
  writer.write_sized_bytes(as_byte_view(message.name));
}

void read_body(ByteReader& reader, TransferOffer& message) {
  message = {read_handle(reader),
             reader.read<TransferId>(),
             read_enumerator(reader, TransferKind::kStream),
             read_offset(reader),
             read_offset(reader),
             std::string(as_string_view(reader.read_sized_bytes(kMaxTransferNameSize)))};
  const bool has_invalid_size = message.kind == TransferKind::kDirectory && message.size != 0;
  if (message.handle == kProbeHandle || has_invalid_size) reader.invalidate();
}

void write_body(const TransferAcceptance& message, ByteWriter& writer) {
  writer.write_varint(to_underlying(message.handle));
  write_digest(message.prefix, writer);
  writer.write_varint(message.recorded_offset);
  writer.write_varint(message.limit);
}

void read_body(ByteReader& reader, TransferAcceptance& message) {
  message = {read_handle(reader), read_digest(reader), read_offset(reader), read_offset(reader)};
}

void write_body(const TransferQuery& message, ByteWriter& writer) {
  writer.write_varint(to_underlying(message.handle));
  writer.write(message.final_digest.has_value());
  if (message.final_digest) write_digest(*message.final_digest, writer);
}

void read_body(ByteReader& reader, TransferQuery& message) {
  message.handle = read_handle(reader);
  if (read_flag(reader)) message.final_digest = read_digest(reader);
}

void write_body(const TransferProgress& message, ByteWriter& writer) {
  writer.write_varint(to_underlying(message.handle));
  writer.write_varint(message.durable_offset);
  writer.write_varint(message.limit);
  writer.write(message.has_final_digest);
  writer.write(message.is_complete);
  if (message.is_complete) writer.write_bytes(message.delivered_hash);
  writer.write_varint(message.hashed_part_count);
}

void read_body(ByteReader& reader, TransferProgress& message) {
  message = {read_handle(reader), read_offset(reader), read_offset(reader), read_flag(reader),
             read_flag(reader)};
  if (message.is_complete) message.delivered_hash = reader.read_array<sizeof(ContentHash)>();
  message.hashed_part_count = read_offset(reader);
}

void write_body(const TransferRejection& message, ByteWriter& writer) {
  writer.write_varint(to_underlying(message.handle));
  writer.write(message.failure.has_value());
  if (message.failure) writer.write(*message.failure);
  writer.write_varint(message.max_size);
  if (message.failure == TransferFailure::kPeerUnreachable) writer.write(message.is_mount_missing);
}

void read_body(ByteReader& reader, TransferRejection& message) {
  message.handle = read_handle(reader);
  if (read_flag(reader)) message.failure = read_enumerator(reader, kLastTransferFailure);
  message.max_size = reader.read_varint();
  message.is_mount_missing =
      message.failure == TransferFailure::kPeerUnreachable && read_flag(reader);
}

void write_body(const TransferAbort& message, ByteWriter& writer) {
  writer.write(message.id);
  writer.write(message.failure);
}

void read_body(ByteReader& reader, TransferAbort& message) {
  message = {reader.read<TransferId>(), read_enumerator(reader, kLastTransferFailure)};
}

void write_body(const AbortConfirmation& message, ByteWriter& writer) {
  writer.write(message.id);
  writer.write(message.delivered.has_value());
  if (message.delivered) write_digest(*message.delivered, writer);
}

void read_body(ByteReader& reader, AbortConfirmation& message) {
  message.id = reader.read<TransferId>();
  if (read_flag(reader)) message.delivered = read_digest(reader);
}

void write_body(const RecordQuery& message, ByteWriter& writer) {
  writer.write_varint(message.ids.size());
  for (const TransferId id : message.ids) writer.write(id);
}

void read_body(ByteReader& reader, RecordQuery& message) {
  message.ids.resize(read_bounded_varint(reader, kMaxQueriedIdCount));
  for (TransferId& id : message.ids) id = reader.read<TransferId>();
  if (message.ids.empty()) reader.invalidate();
}

void write_body(const RecordReply& message, ByteWriter& writer) {
  writer.write(message.stored_mask);
  write_body(message.query, writer);
}

void read_body(ByteReader& reader, RecordReply& message) {
  message.stored_mask = reader.read<std::uint64_t>();
  read_body(reader, message.query);
}

void write_body(const OfferPart& message, ByteWriter& writer) {
  writer.write(message.index);
  writer.write(message.count);
  write_body(message.offer, writer);
}

void read_body(ByteReader& reader, OfferPart& message) {
  message.index = reader.read<std::uint8_t>();
  message.count = reader.read<std::uint8_t>();
  read_body(reader, message.offer);
  const std::size_t size = message.offer.name.size();
  if (message.index >= message.count || message.count > kMaxNamePartCount || size == 0 ||
      size > kNamePartSize || message.index * kNamePartSize + size > kMaxTransferNameSize) {
    reader.invalidate();
  }
}

void write_body(const SenderPause& message, ByteWriter& writer) {
  writer.write(message.duration_ms);
}

void read_body(ByteReader& reader, SenderPause& message) {
  message.duration_ms = reader.read<std::uint16_t>();
}

/// Reads the alternative whose index is `type`.
template <std::size_t Index = 0>
std::optional<TransferMessage> read_message(std::size_t type, ByteReader& reader) {
  if constexpr (Index == std::variant_size_v<TransferMessage>) {
    return std::nullopt;
  } else {
    if (type != Index) return read_message<Index + 1>(type, reader);
    std::variant_alternative_t<Index, TransferMessage> message;
    read_body(reader, message);
    if (!reader.is_complete()) return std::nullopt;
    return message;
  }
}

}  // namespace

std::vector<TransferMessage> split_message(TransferMessage message) {
  const auto* offer = std::get_if<TransferOffer>(&message);
  if (offer == nullptr || offer->name.size() <= kNamePartSize) return {std::move(message)};
  const auto count = static_cast<std::uint8_t>((offer->name.size() - 1) / kNamePartSize + 1);
  std::vector<TransferMessage> parts;
  for (std::uint8_t index = 0; index < count; ++index) {
    OfferPart part{index, count, *offer};
    part.offer.name = offer->name.substr(index * kNamePartSize, kNamePartSize);
    parts.emplace_back(std::move(part));
  }
  return parts;
}

void encode_segment_header(const FileSegment& segment, ByteWriter& writer) {
  writer.write(segment.sender_link);
  writer.write_varint(to_underlying(segment.handle));
  writer.write_varint(segment.offset);
}

std::optional<FileSegment> decode_file_segment(ByteView payload) {
  ByteReader reader(payload);
  const FileSegment segment{read_enumerator(reader, LinkId{kMaxLinkCount - 1}), read_handle(reader),
                            read_offset(reader), reader.read_remaining()};
  if (!reader.is_valid()) return std::nullopt;
  return segment;
}

void encode_transfer_message(const TransferMessage& message, ByteWriter& writer) {
  writer.write(message.index(), 1);
  std::visit([&](const auto& body) { write_body(body, writer); }, message);
}

std::optional<TransferMessage> decode_transfer_message(ByteView payload) {
  ByteReader reader(payload);
  const auto type = reader.read<std::uint8_t>();
  return read_message(type, reader);
}

}  // namespace roamlink
