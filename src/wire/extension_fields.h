#pragma once

#include <array>
#include <cstdint>

#include "wire/byte_io.h"

// An extension field is a varint type, a varint length and that many bytes. A decoder skips the
// types that it does not know, so a later release can add fields without a new format version.

namespace roamlink {

template <typename Type>
void write_extension_field(ByteWriter& writer, Type type, ByteView value) {
  writer.write_varint(static_cast<std::uint64_t>(type));
  writer.write_sized_bytes(value);
}

template <typename Value>
void write_integer_field(ByteWriter& writer, std::uint64_t type, Value value) {
  std::array<std::uint8_t, sizeof(Value)> bytes{};
  ByteWriter(bytes).write(value);
  write_extension_field(writer, type, bytes);
}

/// Calls `handle_field(type, value)` for each field up to the end of `reader`. A truncated field
/// invalidates `reader`.
template <typename FieldHandler>
void read_extension_fields(ByteReader& reader, const FieldHandler& handle_field) {
  while (reader.get_remaining_size() > 0) {
    const std::uint64_t type = reader.read_varint();
    const ByteView value = reader.read_sized_bytes(reader.get_remaining_size());
    if (reader.is_valid()) handle_field(type, value);
  }
}

/// Reads the fields up to the end of `reader`, for a format in which this release knows none.
inline void skip_extension_fields(ByteReader& reader) {
  read_extension_fields(reader, [](std::uint64_t, ByteView) {});
}

}  // namespace roamlink
