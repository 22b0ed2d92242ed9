#include "wire/stun.h"

#include <optional>

namespace roamlink {
namespace {

constexpr std::uint16_t kBindingRequest = 0x0001;
constexpr std::uint16_t kBindingSuccess = 0x0101;
constexpr std::uint16_t kBindingError = 0x0111;
constexpr std::uint32_t kMagicCookie = 0x2112'a442;
// The magic cookie and the transaction id, which are also the mask of XOR-MAPPED-ADDRESS.
constexpr std::size_t kIdentifierSize = 16;

constexpr std::uint16_t kErrorCode = 0x0009;
constexpr std::uint16_t kUnknownAttributes = 0x000a;
constexpr std::uint16_t kXorMappedAddress = 0x0020;
constexpr std::uint16_t kFirstOptionalAttribute = 0x8000;
constexpr std::uint32_t kError420 = 4 << 8 | 20;
constexpr std::size_t kAttributeHeaderSize = 4;

/// Writes the type and the length with which a message or an attribute starts.
void write_type_and_size(std::uint16_t type, std::size_t size, ByteWriter& writer) {
  writer.write(type);
  writer.write(size, 2);
}

void write_success(ByteView identifier, const SocketAddress& source, ByteWriter& writer) {
  const ByteView ip = source.get_ip();
  const std::size_t value_size = 4 + ip.size();
  write_type_and_size(kBindingSuccess, kAttributeHeaderSize + value_size, writer);
  writer.write_bytes(identifier);
  write_type_and_size(kXorMappedAddress, value_size, writer);
  writer.write(source.get_family() == AddressFamily::kIpv4 ? 1 : 2, 2);
  writer.write(source.get_port() ^ (kMagicCookie >> 16), 2);
  for (std::size_t index = 0; index < ip.size(); ++index)
    writer.write(ip[index] ^ identifier[index], 1);
}

void write_error(ByteView identifier, std::uint16_t unknown_type, ByteWriter& writer) {
  write_type_and_size(kBindingError, 2 * (kAttributeHeaderSize + 4), writer);
  writer.write_bytes(identifier);
  write_type_and_size(kErrorCode, sizeof(kError420), writer);
  writer.write(kError420);
  write_type_and_size(kUnknownAttributes, sizeof(unknown_type), writer);
  writer.write(unknown_type);
  writer.write(0, 2);
}

}  // namespace

bool write_stun_response(ByteView datagram, const SocketAddress& source, ByteWriter& writer) {
  ByteReader reader(datagram);
  const auto type = reader.read<std::uint16_t>();
  const auto size = reader.read<std::uint16_t>();
  const ByteView identifier = reader.read_bytes(kIdentifierSize);
  if (type != kBindingRequest || size != reader.get_remaining_size() ||
      ByteReader(identifier).read<std::uint32_t>() != kMagicCookie) {
    return false;
  }
  std::optional<std::uint16_t> unknown_type;
  while (reader.get_remaining_size() > 0) {
    const auto attribute_type = reader.read<std::uint16_t>();
    reader.read_bytes((reader.read<std::size_t>(2) + 3) / 4 * 4);
    if (attribute_type < kFirstOptionalAttribute) unknown_type = attribute_type;
  }
  if (!reader.is_valid()) return false;
  if (unknown_type) {
    write_error(identifier, *unknown_type, writer);
  } else {
    write_success(identifier, source, writer);
  }
  return true;
}

}  // namespace roamlink
