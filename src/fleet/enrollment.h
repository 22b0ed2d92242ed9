#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "crypto/certificate.h"
#include "roamlink/error.h"

namespace roamlink {

/// The limit for the device names of one fleet, including revoked ones.
inline constexpr std::size_t kMaxDeviceCount = 1'000'000;

struct Enrollment {
  std::string name;
  /// A key that the device generated. If absent, a key pair is generated for the device.
  std::optional<PublicKey> public_key;
  DevicePermissions permissions;

  friend bool operator==(const Enrollment&, const Enrollment&) = default;
};

/// Returns "rl1-", then the key and a 4-byte checksum in hexadecimal. The prefix keeps a
/// spreadsheet from converting it to a number, and the checksum detects a mistake in copying it.
[[nodiscard]] std::string format_public_key(const PublicKey& key);
/// Accepts either letter case. The error does not repeat `text`, which could be a secret.
[[nodiscard]] Result<PublicKey> parse_public_key(std::string_view text);

}  // namespace roamlink
