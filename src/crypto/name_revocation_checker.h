#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "crypto/pool_map.h"

namespace roamlink {

/// Applies the revocations of names to requests, whose keys prove only a device id and a serial.
/// A pool map may lack the serial of a revoked certificate, so a device whose name was ever revoked
/// must present its certificate, once per instance of this class.
class NameRevocationChecker {
 public:
  enum class Verdict : std::uint8_t { kValid, kRevoked, kCertificateRequired };

  explicit NameRevocationChecker(const AuthorityKey& authority_key)
      : authority_key_(authority_key) {}

  /// Precondition: an authentic request of `device` and `serial` had `encoded_certificate`, which
  /// may be empty.
  [[nodiscard]] Verdict check_sender(const PoolMap& pool_map, DeviceId device, std::uint32_t serial,
                                     ByteView encoded_certificate);

 private:
  AuthorityKey authority_key_;
  /// The `last_revocation_time_ms` of each certificate that was presented, or 0 if it was invalid.
  absl::flat_hash_map<std::pair<DeviceId, std::uint32_t>, std::uint64_t> certificate_times_ms_;
};

}  // namespace roamlink
