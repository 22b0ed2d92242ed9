#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "crypto/certificate.h"
#include "crypto/primitives.h"
#include "wire/version_range.h"

// The keys that a device shares with every server of its pool. Any server derives them from the
// pool secret with no state; each derivation is one HChaCha20 block. They are the same after every
// handshake and every restart, so use them only with a MAC or with random nonces.

namespace roamlink {

/// What the pool key handshake gives to a device.
struct PoolKeys {
  /// Proves that the holder has the certificate with one serial.
  SymmetricKey forwarding_key{};
  /// Prove the serial and the DeviceId together: to the relay, and to the registry.
  SymmetricKey binding_key{};
  SymmetricKey registry_key{};
};

[[nodiscard]] SymmetricKey derive_forwarding_key(const SymmetricKey& pool_secret,
                                                 std::uint32_t serial);
[[nodiscard]] SymmetricKey derive_binding_key(const SymmetricKey& pool_secret, std::uint32_t serial,
                                              DeviceId device);
[[nodiscard]] SymmetricKey derive_registry_key(const SymmetricKey& pool_secret,
                                               std::uint32_t serial, DeviceId device);
[[nodiscard]] PoolKeys derive_pool_keys(const SymmetricKey& pool_secret, std::uint32_t serial,
                                        DeviceId device);

[[nodiscard]] Bytes encode_pool_keys(const PoolKeys& keys);
[[nodiscard]] std::optional<PoolKeys> decode_pool_keys(ByteView encoded);

/// The payload of the first Noise message of the pool key handshake.
struct PoolKeyRequest {
  Certificate certificate;
  VersionRange versions;  ///< The device's.
};
[[nodiscard]] Bytes encode_pool_key_request(const PoolKeyRequest& request);
[[nodiscard]] std::optional<PoolKeyRequest> decode_pool_key_request(ByteView encoded);

/// The payload of the second Noise message.
struct PoolKeyResponse {
  VersionRange versions;  ///< The server's.
  /// Absent if the two ranges of versions do not overlap, or else if the device is revoked.
  std::optional<PoolKeys> keys;
};
[[nodiscard]] Bytes encode_pool_key_response(const PoolKeyResponse& response);
[[nodiscard]] std::optional<PoolKeyResponse> decode_pool_key_response(ByteView encoded);

}  // namespace roamlink
