#include "wire/registry_messages.h"

#include "roamlink/environment.h"
#include "wire/extension_fields.h"

namespace roamlink {
namespace {

/// About 35 years, which a Duration holds with room for arithmetic.
constexpr std::uint64_t kMaxDurationMs = std::uint64_t{1} << 40;

/// A request that does not begin with this byte has no version range, and so is of version 1.
constexpr std::uint8_t kVersionRangeMarker = 0xff;

// The extension fields of a map request, and those of a reply.
constexpr std::uint64_t kMaxSizeFieldType = 1;
constexpr std::uint64_t kUnreplicatedFieldType = 1;
constexpr std::uint64_t kFingerprintFieldType = 2;
constexpr std::uint64_t kPacedDownloadFieldType = 3;

bool has_record(RegistryReplyStatus status) {
  return status == RegistryReplyStatus::kRecord || status == RegistryReplyStatus::kStaleRecord;
}

}  // namespace

void encode_duration(Duration duration, ByteWriter& writer) {
  writer.write_varint(std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

Duration decode_duration(ByteReader& reader) {
  return std::chrono::milliseconds(std::min(reader.read_varint(), kMaxDurationMs));
}

void encode_pool_map_range(const PoolMapRange& range, ByteWriter& writer) {
  writer.write_varint(range.offset);
  if (range.max_size < kMaxPoolMapChunkSize) {
    write_integer_field(writer, kMaxSizeFieldType, static_cast<std::uint16_t>(range.max_size));
  }
  if (range.base_fingerprint != 0) {
    write_integer_field(writer, kFingerprintFieldType, range.base_fingerprint);
  }
}

PoolMapRange decode_pool_map_range(ByteReader& reader) {
  PoolMapRange range{.offset = reader.read_varint()};
  read_extension_fields(reader, [&](std::uint64_t type, ByteView value) {
    if (type == kMaxSizeFieldType) range.max_size = ByteReader(value).read<std::uint16_t>();
    if (type == kFingerprintFieldType) {
      range.base_fingerprint = ByteReader(value).read<std::uint64_t>();
    }
  });
  return range;
}

void encode_pool_map_chunk(const PoolMapChunk& chunk, ByteWriter& writer) {
  writer.write_varint(chunk.total_size);
  writer.write_varint(chunk.offset);
  writer.write_sized_bytes(chunk.bytes);
}

PoolMapChunk decode_pool_map_chunk(ByteReader& reader) {
  return {.total_size = reader.read_varint(),
          .offset = reader.read_varint(),
          .bytes = reader.read_sized_bytes(kMaxPoolMapChunkSize)};
}

Bytes encode_unsealed_datagram(const UnsealedRegistryDatagram& datagram) {
  using enum RegistryDatagramType;
  std::array<std::uint8_t, kMaxDatagramSize> buffer{};
  ByteWriter writer(buffer);
  writer.write(datagram.type);
  writer.write(kWireVersion);
  writer.write(datagram.request_id);
  if (datagram.type == kHandshakeRequest || datagram.type == kCookie) writer.write(datagram.cookie);
  if (datagram.type == kRetryAfter) encode_duration(datagram.retry_delay, writer);
  writer.write_bytes(datagram.noise_message);
  return {writer.get_written().begin(), writer.get_written().end()};
}

std::optional<UnsealedRegistryDatagram> decode_unsealed_datagram(ByteView bytes) {
  using enum RegistryDatagramType;
  ByteReader reader(bytes);
  UnsealedRegistryDatagram datagram{.type = reader.read<RegistryDatagramType>()};
  if (datagram.type < kHandshakeRequest || datagram.type > kRetryAfter) return std::nullopt;
  if (reader.read<std::uint8_t>() == 0) return std::nullopt;  // The sender's wire version.
  datagram.request_id = reader.read<std::uint64_t>();
  if (datagram.type == kHandshakeRequest || datagram.type == kCookie) {
    datagram.cookie = reader.read<std::uint64_t>();
  }
  if (datagram.type == kRetryAfter) datagram.retry_delay = decode_duration(reader);
  if (datagram.type <= kHandshakeReply) datagram.noise_message = reader.read_remaining();
  skip_extension_fields(reader);
  return reader.is_complete() ? std::optional(datagram) : std::nullopt;
}

void encode_request_header(const RegistryRequestHeader& header, ByteWriter& writer) {
  using enum RegistryDatagramType;
  writer.write(header.is_urgent ? kUrgentRequest : kRequest);
  writer.write(header.server);
  writer.write(header.serial);
  writer.write(header.device);
}

std::optional<RegistryRequestHeader> decode_request_header(ByteView datagram) {
  using enum RegistryDatagramType;
  ByteReader reader(datagram);
  const auto type = reader.read<RegistryDatagramType>();
  const RegistryRequestHeader header{.is_urgent = type == kUrgentRequest,
                                     .server = reader.read<ServerId>(),
                                     .serial = reader.read<std::uint32_t>(),
                                     .device = reader.read<DeviceId>()};
  if (!reader.is_valid() || (type != kRequest && type != kUrgentRequest)) return std::nullopt;
  return header;
}

void encode_reply_header(std::uint64_t request_id, ByteWriter& writer) {
  writer.write(RegistryDatagramType::kReply);
  writer.write(request_id);
}

std::optional<std::uint64_t> decode_reply_header(ByteView datagram) {
  ByteReader reader(datagram);
  const auto type = reader.read<RegistryDatagramType>();
  const auto request_id = reader.read<std::uint64_t>();
  if (!reader.is_valid() || type != RegistryDatagramType::kReply) return std::nullopt;
  return request_id;
}

void encode_registry_request(const RegistryRequest& request, ByteWriter& writer) {
  writer.write(kVersionRangeMarker);
  write_version_range(request.versions, writer);
  writer.write(request.kind);
  switch (request.kind) {
    case RegistryRequestKind::kUpdate:
      writer.write_varint(request.version);
      writer.write_sized_bytes(request.certificate);
      writer.write_sized_bytes(request.content);
      break;
    case RegistryRequestKind::kLookup:
      writer.write(request.peer);
      break;
    case RegistryRequestKind::kReadVersion:
      break;
    case RegistryRequestKind::kReadPoolMap:
      encode_pool_map_range(request.range, writer);
      break;
  }
}

std::optional<RegistryRequest> decode_registry_request(ByteView plaintext) {
  ByteReader reader(plaintext);
  const bool has_range = reader.read<std::uint8_t>() == kVersionRangeMarker;
  RegistryRequest request{.versions = has_range ? read_version_range(reader) : VersionRange{1, 1}};
  if (reader.is_valid() && !request.versions.overlaps(kSupportedVersions)) return request;
  request.kind = reader.read<RegistryRequestKind>();
  switch (request.kind) {
    case RegistryRequestKind::kUpdate:
      request.version = reader.read_varint();
      request.certificate = reader.read_sized_bytes(kMaxRecordCertificateSize);
      request.content = reader.read_sized_bytes(kMaxRecordContentSize);
      if (request.version == 0) reader.invalidate();
      break;
    case RegistryRequestKind::kLookup:
      request.peer = reader.read<DeviceId>();
      break;
    case RegistryRequestKind::kReadVersion:
      break;
    case RegistryRequestKind::kReadPoolMap:
      request.range = decode_pool_map_range(reader);
      break;
    default:
      reader.invalidate();
  }
  skip_extension_fields(reader);
  return reader.is_complete() ? std::optional(request) : std::nullopt;
}

void encode_registry_reply(const RegistryReply& reply, ByteWriter& writer) {
  writer.write(reply.status);
  writer.write_varint(reply.epoch);
  writer.write_varint(reply.version);
  if (reply.status == RegistryReplyStatus::kStaleRecord) encode_duration(reply.age, writer);
  if (has_record(reply.status)) {
    writer.write_sized_bytes(reply.certificate);
    writer.write_sized_bytes(reply.content);
  }
  if (reply.status == RegistryReplyStatus::kPoolMapChunk)
    encode_pool_map_chunk(reply.chunk, writer);
  if (reply.status == RegistryReplyStatus::kUnsupportedVersion) {
    write_version_range(reply.versions, writer);
  }
  if (reply.is_unreplicated) write_extension_field(writer, kUnreplicatedFieldType, {});
  if (reply.map_fingerprint != 0) {
    write_integer_field(writer, kFingerprintFieldType, reply.map_fingerprint);
  }
  if (reply.allows_paced_download) write_extension_field(writer, kPacedDownloadFieldType, {});
}

std::optional<RegistryReply> decode_registry_reply(ByteView plaintext) {
  ByteReader reader(plaintext);
  RegistryReply reply{.status = reader.read<RegistryReplyStatus>(),
                      .epoch = reader.read_varint(),
                      .version = reader.read_varint()};
  if (reply.status > RegistryReplyStatus::kUnsupportedVersion) return std::nullopt;
  if (reply.status == RegistryReplyStatus::kStaleRecord) reply.age = decode_duration(reader);
  if (has_record(reply.status)) {
    reply.certificate = reader.read_sized_bytes(kMaxRecordCertificateSize);
    reply.content = reader.read_sized_bytes(kMaxRecordContentSize);
  }
  if (reply.status == RegistryReplyStatus::kPoolMapChunk)
    reply.chunk = decode_pool_map_chunk(reader);
  if (reply.status == RegistryReplyStatus::kUnsupportedVersion) {
    reply.versions = read_version_range(reader);
  }
  read_extension_fields(reader, [&](std::uint64_t type, ByteView value) {
    if (type == kFingerprintFieldType)
      reply.map_fingerprint = ByteReader(value).read<std::uint64_t>();
    reply.is_unreplicated |= type == kUnreplicatedFieldType;
    reply.allows_paced_download |= type == kPacedDownloadFieldType;
  });
  return reader.is_complete() ? std::optional(reply) : std::nullopt;
}

}  // namespace roamlink
