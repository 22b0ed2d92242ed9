#include "crypto/pool_key.h"

#include <sodium.h>

#include "wire/extension_fields.h"

namespace roamlink {
namespace {

enum class KeyPurpose : std::uint32_t { kForwarding = 1, kBinding = 2, kRegistry = 3 };

SymmetricKey derive_device_key(const SymmetricKey& pool_secret, KeyPurpose purpose,
                               std::uint32_t serial, DeviceId device) {
  std::array<std::uint8_t, crypto_core_hchacha20_INPUTBYTES> input{};
  ByteWriter writer(input);
  writer.write(purpose);
  writer.write(serial);
  writer.write(device);
  SymmetricKey key{};
  crypto_core_hchacha20(key.data(), input.data(), pool_secret.data(), nullptr);
  return key;
}

}  // namespace

SymmetricKey derive_forwarding_key(const SymmetricKey& pool_secret, std::uint32_t serial) {
  return derive_device_key(pool_secret, KeyPurpose::kForwarding, serial, DeviceId{});
}

SymmetricKey derive_binding_key(const SymmetricKey& pool_secret, std::uint32_t serial,
                                DeviceId device) {
  return derive_device_key(pool_secret, KeyPurpose::kBinding, serial, device);
}

SymmetricKey derive_registry_key(const SymmetricKey& pool_secret, std::uint32_t serial,
                                 DeviceId device) {
  return derive_device_key(pool_secret, KeyPurpose::kRegistry, serial, device);
}

PoolKeys derive_pool_keys(const SymmetricKey& pool_secret, std::uint32_t serial, DeviceId device) {
  return {derive_forwarding_key(pool_secret, serial),
          derive_binding_key(pool_secret, serial, device),
          derive_registry_key(pool_secret, serial, device)};
}

Bytes encode_pool_keys(const PoolKeys& keys) {
  Bytes encoded(sizeof(PoolKeys));
  ByteWriter writer(encoded);
  writer.write_bytes(keys.forwarding_key);
  writer.write_bytes(keys.binding_key);
  writer.write_bytes(keys.registry_key);
  return encoded;
}

std::optional<PoolKeys> decode_pool_keys(ByteView encoded) {
  constexpr std::size_t kKeySize = sizeof(SymmetricKey);
  ByteReader reader(encoded);
  const PoolKeys keys{reader.read_array<kKeySize>(), reader.read_array<kKeySize>(),
                      reader.read_array<kKeySize>()};
  return reader.is_complete() ? std::optional(keys) : std::nullopt;
}

Bytes encode_pool_key_request(const PoolKeyRequest& request) {
  Bytes encoded(kMaxCertificateSize + sizeof(VersionRange));
  ByteWriter writer(encoded);
  encode_certificate(request.certificate, writer);
  write_version_range(request.versions, writer);
  encoded.resize(writer.get_size());
  return encoded;
}

std::optional<PoolKeyRequest> decode_pool_key_request(ByteView encoded) {
  ByteReader reader(encoded);
  // Only version 1 has no range.
  const PoolKeyRequest request{
      decode_certificate(reader).value_or(Certificate{}),
      reader.is_complete() ? VersionRange{1, 1} : read_version_range(reader)};
  skip_extension_fields(reader);
  return reader.is_valid() ? std::optional(request) : std::nullopt;
}

Bytes encode_pool_key_response(const PoolKeyResponse& response) {
  const Bytes keys = response.keys ? encode_pool_keys(*response.keys) : Bytes();
  Bytes encoded(sizeof(VersionRange) + 1 + keys.size());
  ByteWriter writer(encoded);
  write_version_range(response.versions, writer);
  writer.write_sized_bytes(keys);
  return encoded;
}

std::optional<PoolKeyResponse> decode_pool_key_response(ByteView encoded) {
  ByteReader reader(encoded);
  const PoolKeyResponse response{read_version_range(reader),
                                 decode_pool_keys(reader.read_sized_bytes(sizeof(PoolKeys)))};
  skip_extension_fields(reader);
  return reader.is_valid() ? std::optional(response) : std::nullopt;
}

}  // namespace roamlink
