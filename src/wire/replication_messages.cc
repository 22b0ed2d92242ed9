#include "wire/replication_messages.h"

#include <concepts>
#include <type_traits>
#include <utility>

#include "wire/extension_fields.h"

namespace roamlink {
namespace {

using namespace replication;  // NOLINT(google-build-using-namespace)

template <typename Value, typename Expected>
concept ConstOrMutable = std::same_as<std::remove_const_t<Value>, Expected>;

// Each `visit_fields` states the layout of one structure, for FieldWriter and FieldReader alike.

void visit_fields(ConstOrMutable<RecordView> auto& record, auto& codec) {
  codec.code_fixed(record.device);
  codec.code_fixed(record.serial);
  codec.code_value(record.version);
  codec.code_value(record.age);
  codec.code_bytes(record.certificate, kMaxRecordCertificateSize);
  codec.code_bytes(record.content, kMaxRecordContentSize);
}
void visit_fields(ConstOrMutable<Forward> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_value(message.record);
}
void visit_fields(ConstOrMutable<Confirmation> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_value(message.version);
  codec.code_fixed(message.has_other_content);
}
void visit_fields(ConstOrMutable<Read> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_fixed(message.device);
  codec.code_value(message.known_version);
}
void visit_fields(ConstOrMutable<ReadReply> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_fixed(message.is_known_version_durable);
  codec.code_value(message.newer_record);
}
void visit_fields(ConstOrMutable<ListRequest> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_fixed(message.start_id);
  codec.code_value(message.cursor);
}
void visit_fields(ConstOrMutable<ListEntry> auto& entry, auto& codec) {
  codec.code_fixed(entry.device);
  codec.code_value(entry.version);
  codec.code_value(entry.age);
}
void visit_fields(ConstOrMutable<ListPage> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_fixed(message.start_id);
  codec.code_value(message.begin_cursor);
  codec.code_value(message.end_cursor);
  codec.code_fixed(message.end);
  codec.code_fixed(message.is_sender_recovered);
  codec.code_list(message.entries, kMaxListEntryCount);
  if (message.end != PageEnd::kLog) codec.code_value(message.last_sequence);
}
void visit_fields(ConstOrMutable<DeviceId> auto& device, auto& codec) { codec.code_fixed(device); }
void visit_fields(ConstOrMutable<FetchRequest> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_list(message.devices, kMaxFetchDeviceCount);
}
void visit_fields(ConstOrMutable<RecordCopy> auto& message, auto& codec) {
  codec.code_value(message.record);
}
void visit_fields(ConstOrMutable<FetchEnd> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_fixed(message.start_id);
}
void visit_fields(ConstOrMutable<EpochNotice> auto& message, auto& codec) {
  codec.code_fixed(message.map_fingerprint);
  codec.code_extension(1, message.other_map_fingerprint);
}
void visit_fields(ConstOrMutable<MapRequest> auto& message, auto& codec) {
  codec.code_value(message.range.offset);
  codec.code_value(message.range.max_size);
  codec.code_value(message.range.base_fingerprint);
}
void visit_fields(ConstOrMutable<MapReply> auto& message, auto& codec) {
  codec.code_value(message.chunk);
  codec.code_extension(1, message.other_map_fingerprint);
}
void visit_fields(ConstOrMutable<StatusRequest> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
}
void visit_fields(ConstOrMutable<StatusReply> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_bytes(message.status, kMaxEncodedStatusSize);
}
void visit_fields(ConstOrMutable<CertificatePageRequest> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_fixed(message.start_id);
  codec.code_value(message.cursor);
  codec.code_extension(1, message.stripe);
}
void visit_fields(ConstOrMutable<ByteView> auto& certificate, auto& codec) {
  codec.code_bytes(certificate, kMaxRecordCertificateSize);
}
void visit_fields(ConstOrMutable<CertificatePage> auto& message, auto& codec) {
  codec.code_fixed(message.request_id);
  codec.code_fixed(message.start_id);
  codec.code_value(message.begin_cursor);
  codec.code_value(message.end_cursor);
  codec.code_fixed(message.end);
  codec.code_list(message.certificates, kMaxPageCertificateCount);
}

struct FieldWriter {
  ByteWriter& writer;

  void code_fixed(auto value) { writer.write(value); }
  void code_bytes(ByteView bytes, std::size_t /*max_size*/) { writer.write_sized_bytes(bytes); }
  void code_list(const auto& values, std::size_t /*max_count*/) {
    writer.write_varint(values.size());
    for (const auto& value : values) code_value(value);
  }
  template <typename Value>
  void code_extension(std::uint64_t type, std::optional<Value> value) {
    if (value) write_integer_field(writer, type, *value);
  }
  void code_value(const std::uint64_t& value) { writer.write_varint(value); }
  void code_value(const Duration& value) { encode_duration(value, writer); }
  void code_value(const PoolMapChunk& chunk) { encode_pool_map_chunk(chunk, writer); }
  template <typename Value>
  void code_value(const std::optional<Value>& value) {
    writer.write(value.has_value());
    if (value) code_value(*value);
  }
  void code_value(const auto& structure) { visit_fields(structure, *this); }
};

struct FieldReader {
  ByteReader& reader;

  template <typename Value>
  void code_fixed(Value& value) {
    value = reader.read<Value>();
  }
  void code_bytes(ByteView& bytes, std::size_t max_size) {
    bytes = reader.read_sized_bytes(max_size);
  }
  void code_list(auto& values, std::size_t max_count) {
    const std::uint64_t count = reader.read_varint();
    if (count > max_count) return reader.invalidate();
    values.resize(count);
    for (auto& value : values) code_value(value);
  }
  /// Reads all extension fields.
  template <typename Value>
  void code_extension(std::uint64_t type, std::optional<Value>& value) {
    read_extension_fields(reader, [&](std::uint64_t field_type, ByteView bytes) {
      if (field_type == type && bytes.size() >= sizeof(Value)) {
        value = ByteReader(bytes).read<Value>();
      }
    });
  }
  void code_value(std::uint64_t& value) { value = reader.read_varint(); }
  void code_value(Duration& value) { value = decode_duration(reader); }
  void code_value(PoolMapChunk& chunk) { chunk = decode_pool_map_chunk(reader); }
  template <typename Value>
  void code_value(std::optional<Value>& value) {
    if (reader.read<bool>()) code_value(value.emplace());
  }
  void code_value(auto& structure) { visit_fields(structure, *this); }
};

/// Appends a message of `type` with default fields. Returns false if there is no such type.
template <std::size_t... Index>
bool append_message(std::vector<ReplicationMessage>& messages, std::size_t type,
                    std::index_sequence<Index...> /*indices*/) {
  return ((type == Index && (messages.emplace_back(std::in_place_index<Index>), true)) || ...);
}

}  // namespace

void encode_replication_header(const ReplicationHeader& header, ByteWriter& writer) {
  writer.write(RegistryDatagramType::kReplication);
  writer.write(header.wire_version);
  writer.write(header.sender);
  writer.write(header.recipient);
  writer.write(header.epoch);
}

std::optional<ReplicationHeader> decode_replication_header(ByteView datagram) {
  ByteReader reader(datagram);
  if (reader.read<RegistryDatagramType>() != RegistryDatagramType::kReplication)
    return std::nullopt;
  const auto wire_version = reader.read<std::uint8_t>();
  const ReplicationHeader header{.sender = reader.read<ServerId>(),
                                 .recipient = reader.read<ServerId>(),
                                 .epoch = reader.read<std::uint64_t>(),
                                 .wire_version = wire_version};
  return reader.is_valid() ? std::optional(header) : std::nullopt;
}

void encode_record(const RecordView& record, ByteWriter& writer) {
  FieldWriter{writer}.code_value(record);
}

RecordView decode_record(ByteReader& reader) {
  RecordView record;
  FieldReader{reader}.code_value(record);
  return record;
}

void encode_replication_message(const ReplicationMessage& message, ByteWriter& writer) {
  writer.write(message.index(), 1);
  ByteWriter size_field(writer.reserve_bytes(sizeof(std::uint16_t)));
  const std::size_t start = writer.get_size();
  std::visit([&](const auto& fields) { FieldWriter{writer}.code_value(fields); }, message);
  size_field.write(writer.get_size() - start, sizeof(std::uint16_t));
}

bool decode_replication_messages(ByteView plaintext, std::vector<ReplicationMessage>& messages) {
  messages.clear();
  ByteReader reader(plaintext);
  while (reader.get_remaining_size() > 0) {
    const auto type = reader.read<std::uint8_t>();
    if (type == kReplicationPadding) break;
    ByteReader body(reader.read_bytes(reader.read<std::uint16_t>()));
    if (!append_message(messages, type,
                        std::make_index_sequence<std::variant_size_v<ReplicationMessage>>())) {
      continue;
    }
    std::visit([&](auto& fields) { FieldReader{body}.code_value(fields); }, messages.back());
    skip_extension_fields(body);
    if (!body.is_valid()) return false;
  }
  return reader.is_valid();
}

}  // namespace roamlink
