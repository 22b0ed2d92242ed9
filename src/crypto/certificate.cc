#include "crypto/certificate.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "wire/extension_fields.h"

namespace roamlink {
namespace {

constexpr std::uint8_t kVersionWithoutAttributes = 1;
constexpr std::uint8_t kVersionWithAttributes = 2;
constexpr std::uint64_t kEmergencyAttribute = 1;
constexpr std::uint64_t kReplacedSerialsAttribute = 2;
constexpr std::uint64_t kRevocationTimeAttribute = 3;
constexpr std::string_view kSignatureContext = "roamlink certificate";

bool is_alphanumeric(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9');
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameSize && is_alphanumeric(name.front()) &&
         std::ranges::all_of(name, [](char character) {
           return is_alphanumeric(character) || character == '.' || character == '_' ||
                  character == '-';
         });
}

void encode_attributes(const Certificate& certificate, ByteWriter& writer) {
  std::array<std::uint8_t, kMaxCertificateAttributesSize> buffer{};
  ByteWriter attributes(buffer);
  if (certificate.allows_emergency) write_extension_field(attributes, kEmergencyAttribute, {});
  if (!certificate.replaced_serials.empty()) {
    attributes.write_varint(kReplacedSerialsAttribute);
    attributes.write_varint(certificate.replaced_serials.size() * sizeof(std::uint32_t));
    for (const std::uint32_t serial : certificate.replaced_serials) attributes.write(serial);
  }
  if (certificate.last_revocation_time_ms != 0) {
    attributes.write_varint(kRevocationTimeAttribute);
    attributes.write_varint(kRevocationTimeSize);
    attributes.write(certificate.last_revocation_time_ms, kRevocationTimeSize);
  }
  attributes.write_bytes(certificate.unknown_attributes);
  writer.write_sized_bytes(attributes.get_written());
}

// The types ascend and no value is a default, so that a certificate has exactly one encoding.
bool decode_attributes(ByteView encoded, Certificate& certificate) {
  ByteReader reader(encoded);
  std::uint64_t previous_type = 0;
  ByteView unknown_attributes = encoded;
  read_extension_fields(reader, [&](std::uint64_t type, ByteView value) {
    if (type <= std::exchange(previous_type, type)) reader.invalidate();
    if (type == kEmergencyAttribute) {
      if (!value.empty()) reader.invalidate();
      certificate.allows_emergency = true;
    } else if (type == kReplacedSerialsAttribute) {
      if (value.empty() || value.size() % sizeof(std::uint32_t) != 0) reader.invalidate();
      for (ByteReader serials(value); serials.get_remaining_size() >= sizeof(std::uint32_t);) {
        certificate.replaced_serials.push_back(serials.read<std::uint32_t>());
      }
    } else if (type == kRevocationTimeAttribute) {
      ByteReader time(value);
      certificate.last_revocation_time_ms = time.read<std::uint64_t>(kRevocationTimeSize);
      if (!time.is_complete() || certificate.last_revocation_time_ms == 0) reader.invalidate();
    } else {
      return;
    }
    unknown_attributes = encoded.last(reader.get_remaining_size());
  });
  certificate.unknown_attributes.assign(unknown_attributes.begin(), unknown_attributes.end());
  return reader.is_valid() && !encoded.empty();
}

Digest compute_signed_digest(const Certificate& certificate) {
  const Bytes encoded = encode_certificate(certificate);
  return compute_hash({as_byte_view(kSignatureContext),
                       ByteView(encoded).first(encoded.size() - sizeof(Signature))});
}

}  // namespace

Result<void> validate_name(std::string_view name, std::string_view noun) {
  if (is_valid_name(name)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    fmt::format("invalid {} name {:?}{}: use 1 to {} ASCII letters, digits, '.', "
                                "'_' or '-', starting with a letter or a digit",
                                noun, name.substr(0, kMaxNameSize),
                                name.size() > kMaxNameSize ? "..." : "", kMaxNameSize));
}

Result<void> validate_device_name(std::string_view name) { return validate_name(name, "device"); }

DeviceId compute_device_id(std::string_view name) {
  const Digest digest = compute_hash({as_byte_view("roamlink device id"), as_byte_view(name)});
  return ByteReader(digest).read<DeviceId>();
}

void encode_certificate(const Certificate& certificate, ByteWriter& writer) {
  const bool has_attributes =
      certificate.allows_emergency || !certificate.replaced_serials.empty() ||
      certificate.last_revocation_time_ms != 0 || !certificate.unknown_attributes.empty();
  writer.write(has_attributes ? kVersionWithAttributes : kVersionWithoutAttributes);
  writer.write(certificate.role);
  writer.write(certificate.serial);
  writer.write_sized_bytes(as_byte_view(certificate.name));
  writer.write_bytes(certificate.public_key);
  if (has_attributes) encode_attributes(certificate, writer);
  writer.write_bytes(certificate.signature);
}

Bytes encode_certificate(const Certificate& certificate) {
  std::array<std::uint8_t, kMaxCertificateSize> buffer{};
  ByteWriter writer(buffer);
  encode_certificate(certificate, writer);
  const ByteView encoded = writer.get_written();
  return {encoded.begin(), encoded.end()};
}

std::optional<Certificate> decode_certificate(ByteReader& reader) {
  const auto version = reader.read<std::uint8_t>();
  Certificate certificate;
  certificate.role = reader.read<CertificateRole>();
  certificate.serial = reader.read<std::uint32_t>();
  certificate.name = as_string_view(reader.read_bytes(reader.read<std::uint8_t>()));
  certificate.public_key = reader.read_array<sizeof(PublicKey)>();
  const bool has_valid_format =
      version == kVersionWithoutAttributes ||
      (version == kVersionWithAttributes &&
       decode_attributes(reader.read_sized_bytes(kMaxCertificateAttributesSize), certificate));
  certificate.signature = reader.read_array<sizeof(Signature)>();
  const bool has_valid_role =
      certificate.role == CertificateRole::kDevice || certificate.role == CertificateRole::kServer;
  if (!has_valid_format || !has_valid_role || !is_valid_name(certificate.name)) {
    reader.invalidate();
  }
  if (!reader.is_valid()) return std::nullopt;
  return certificate;
}

std::optional<Certificate> decode_certificate(ByteView encoded) {
  ByteReader reader(encoded);
  std::optional<Certificate> certificate = decode_certificate(reader);
  if (!reader.is_complete()) return std::nullopt;
  return certificate;
}

Signature sign_certificate(const Certificate& certificate, const SigningKey& key) {
  return key.sign_message(compute_signed_digest(certificate));
}

bool verify_certificate(const Certificate& certificate, const AuthorityKey& key) {
  return verify_signature(key, compute_signed_digest(certificate), certificate.signature);
}

}  // namespace roamlink
