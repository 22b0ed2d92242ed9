#pragma once

#include <cstdint>

#include "crypto/revocation_set.h"

// A digest serial records a fact about a revocation among the revoked serials, in a range that no
// certificate uses. It is thus signed, merged and passed on with that revocation, by any release.

namespace roamlink {

inline constexpr std::uint32_t kFirstDigestSerial = 0x9000'0000;

/// Tells a restored fleet directory of a revoked `key` whose certificate never reached the pool.
[[nodiscard]] std::uint32_t compute_key_serial(const PublicKey& key);
/// Tells peers that a new certificate was issued together with `revocation`.
[[nodiscard]] std::uint32_t compute_replacement_serial(const NameRevocation& revocation);
/// Returns whether the last revocation of `device` came with a replacement.
[[nodiscard]] bool has_replacement(const RevocationSet& revocations, DeviceId device);

}  // namespace roamlink
