#include "crypto/certificate.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamlink {
namespace {

constexpr std::uint8_t kCertificateVersion = 1;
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
  writer.write(kCertificateVersion);
  writer.write(certificate.role);
  writer.write(certificate.serial);
  writer.write_sized_bytes(as_byte_view(certificate.name));
  writer.write_bytes(certificate.public_key);
  writer.write_bytes(certificate.signature);
}

Bytes encode_certificate(const Certificate& certificate) {
  Bytes encoded(kCertificateOverhead + certificate.name.size());
  ByteWriter writer(encoded);
  encode_certificate(certificate, writer);
  return encoded;
}

std::optional<Certificate> decode_certificate(ByteReader& reader) {
  const auto version = reader.read<std::uint8_t>();
  Certificate certificate;
  certificate.role = reader.read<CertificateRole>();
  certificate.serial = reader.read<std::uint32_t>();
  certificate.name = as_string_view(reader.read_bytes(reader.read<std::uint8_t>()));
  certificate.public_key = reader.read_array<sizeof(PublicKey)>();
  certificate.signature = reader.read_array<sizeof(Signature)>();
  const bool has_valid_role =
      certificate.role == CertificateRole::kDevice || certificate.role == CertificateRole::kServer;
  if (version != kCertificateVersion || !has_valid_role || !is_valid_name(certificate.name)) {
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
