#include "wire/stun.h"

#include <algorithm>
#include <span>
#include <vector>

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
constexpr std::size_t kMessageHeaderSize = 4 + kIdentifierSize;

// The comprehension-required attributes of RFC 8489, section 18.3. A server without authentication
// knows and ignores them.
constexpr std::uint16_t kMessageIntegrity = 0x0008;
constexpr std::uint16_t kMessageIntegritySha256 = 0x001c;
constexpr auto kKnownAttributes = std::to_array<std::uint16_t>(
    {/*MAPPED-ADDRESS*/ 0x0001, /*USERNAME*/ 0x0006, kMessageIntegrity, kErrorCode,
     kUnknownAttributes,
     /*REALM*/ 0x0014, /*NONCE*/ 0x0015, kMessageIntegritySha256, /*PASSWORD-ALGORITHM*/ 0x001d,
     /*USERHASH*/ 0x001e, kXorMappedAddress});

constexpr std::size_t add_padding(std::size_t size) { return (size + 3) / 4 * 4; }

/// Returns the identifier if `reader` has one whole message of `expected_type`.
std::optional<ByteView> read_header(ByteReader& reader, std::uint16_t expected_type) {
  const auto type = reader.read<std::uint16_t>();
  const auto size = reader.read<std::uint16_t>();
  const ByteView identifier = reader.read_bytes(kIdentifierSize);
  if (type != expected_type || size != reader.get_remaining_size() ||
      ByteReader(identifier).read<std::uint32_t>() != kMagicCookie) {
    return std::nullopt;
  }
  return identifier;
}

std::vector<std::uint16_t> read_unknown_types(ByteReader& reader) {
  std::vector<std::uint16_t> types;
  bool follows_integrity = false;  // Section 9: such attributes are ignored.
  while (reader.get_remaining_size() > 0) {
    const auto type = reader.read<std::uint16_t>();
    reader.read_bytes(add_padding(reader.read<std::size_t>(2)));
    follows_integrity |= type == kMessageIntegrity || type == kMessageIntegritySha256;
    if (!follows_integrity && type < kFirstOptionalAttribute &&
        types.size() < kMaxStunUnknownAttributeCount &&
        std::ranges::count(kKnownAttributes, type) + std::ranges::count(types, type) == 0) {
      types.push_back(type);
    }
  }
  return types;
}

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

void write_error(ByteView identifier, std::span<const std::uint16_t> unknown_types,
                 ByteWriter& writer) {
  const std::size_t list_size = unknown_types.size_bytes();
  write_type_and_size(
      kBindingError, 2 * kAttributeHeaderSize + sizeof(kError420) + add_padding(list_size), writer);
  writer.write_bytes(identifier);
  write_type_and_size(kErrorCode, sizeof(kError420), writer);
  writer.write(kError420);
  write_type_and_size(kUnknownAttributes, list_size, writer);
  for (const std::uint16_t type : unknown_types) writer.write(type);
  if (add_padding(list_size) > list_size) writer.write(0, 2);
}

}  // namespace

Bytes encode_stun_request(const StunTransactionId& id) {
  Bytes request(kMessageHeaderSize);
  ByteWriter writer(request);
  write_type_and_size(kBindingRequest, 0, writer);
  writer.write(kMagicCookie);
  writer.write_bytes(id);
  return request;
}

std::optional<StunTransactionId> decode_stun_response(ByteView datagram) {
  ByteReader reader(datagram);
  const std::optional<ByteView> identifier = read_header(reader, kBindingSuccess);
  if (!identifier) return std::nullopt;
  StunTransactionId id{};
  std::ranges::copy(identifier->last(id.size()), id.begin());
  return id;
}

bool write_stun_response(ByteView datagram, const SocketAddress& source, ByteWriter& writer) {
  ByteReader reader(datagram);
  const std::optional<ByteView> identifier = read_header(reader, kBindingRequest);
  if (!identifier) return false;
  const std::vector<std::uint16_t> unknown_types = read_unknown_types(reader);
  if (!reader.is_valid()) return false;
  if (unknown_types.empty()) {
    write_success(*identifier, source, writer);
  } else {
    write_error(*identifier, unknown_types, writer);
  }
  return true;
}

}  // namespace roamlink
