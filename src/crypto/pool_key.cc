#include "crypto/pool_key.h"

#include <sodium.h>

#include "wire/byte_io.h"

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

}  // namespace roamlink
