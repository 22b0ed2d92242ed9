#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "crypto/primitives.h"
#include "roamlink/error.h"
#include "wire/byte_io.h"

namespace roamlink {

/// The limit for the name of a device, a server or a zone, in bytes.
inline constexpr std::size_t kMaxNameSize = 63;
/// The size of an encoded certificate without attributes, minus the size of its name.
inline constexpr std::size_t kCertificateOverhead = 7 + sizeof(PublicKey) + sizeof(Signature);
inline constexpr std::size_t kMaxCertificateAttributesSize = 31;
inline constexpr std::size_t kMaxReplacedSerialCount = 4;
/// The size of an encoded Unix time in milliseconds.
inline constexpr std::size_t kRevocationTimeSize = 6;
inline constexpr std::size_t kMaxCertificateSize =
    kCertificateOverhead + kMaxNameSize + 1 + kMaxCertificateAttributesSize;

enum class CertificateRole : std::uint8_t { kDevice = 1, kServer = 2 };

/// What the authority permits a device to do beyond calls and transfers.
struct DevicePermissions {
  bool allows_emergency = false;

  friend bool operator==(const DevicePermissions&, const DevicePermissions&) = default;
};

/// The fleet authority's statement that a name belongs to a key. It has no expiry time.
struct Certificate {
  CertificateRole role = CertificateRole::kDevice;
  std::string name;
  /// Unique within the fleet, and never 0. A later certificate of a name has a higher serial.
  std::uint32_t serial = 0;
  PublicKey public_key{};
  Signature signature{};
  /// The device may give its calls emergency priority.
  bool allows_emergency = false;
  /// The serials of the last certificates of this name, which were revoked when this one was
  /// issued.
  std::vector<std::uint32_t> replaced_serials;
  /// The time of the last `NameRevocation` of this name before this certificate, or 0.
  std::uint64_t last_revocation_time_ms = 0;
  /// The encoded attributes that this release does not know. The signature covers them.
  Bytes unknown_attributes;

  friend bool operator==(const Certificate&, const Certificate&) = default;
};

/// Accepts 1 to `kMaxNameSize` ASCII letters, digits, '.', '_' and '-', starting with a letter or a
/// digit. Such a name is safe in a path, a log line and a command. Names are case-sensitive.
/// `noun` ("device", "server" or "zone") appears in the error message.
[[nodiscard]] Result<void> validate_name(std::string_view name, std::string_view noun);
[[nodiscard]] Result<void> validate_device_name(std::string_view name);

[[nodiscard]] DeviceId compute_device_id(std::string_view name);

/// The encoding is self-delimiting.
void encode_certificate(const Certificate& certificate, ByteWriter& writer);
[[nodiscard]] Bytes encode_certificate(const Certificate& certificate);
/// Checks the syntax and the name, but not the signature. A failure invalidates `reader`.
[[nodiscard]] std::optional<Certificate> decode_certificate(ByteReader& reader);
/// As above, and `encoded` must hold nothing else.
[[nodiscard]] std::optional<Certificate> decode_certificate(ByteView encoded);

[[nodiscard]] Signature sign_certificate(const Certificate& certificate, const SigningKey& key);
/// Checks only the signature (about 60 microseconds). See also `is_trusted_certificate`.
[[nodiscard]] bool verify_certificate(const Certificate& certificate, const AuthorityKey& key);

}  // namespace roamlink
