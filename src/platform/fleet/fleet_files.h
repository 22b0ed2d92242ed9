#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "crypto/certificate.h"

// The files that only a fleet directory has. Change them only through `FleetDirectory`.

namespace roamlink {

inline constexpr std::string_view kAuthorityFileName = "authority";
inline constexpr std::string_view kCertificatesFileName = "certificates";
inline constexpr std::string_view kUnverifiedRevocationsFileName = "unverified-revocations";

struct IssuedCertificates {
  std::map<std::string, Certificate> newest;  ///< By name.
  /// The other certificates of those names, so that their keys are never certified again.
  std::vector<Certificate> earlier;
};

/// The names whose revocation has not been compared with the certificates in the pool. The value is
/// the serial of the replacement, which stays valid, or 0 if there is none.
using UnverifiedRevocations = std::map<std::string, std::uint32_t>;

[[nodiscard]] Result<SymmetricKey> load_root_secret(const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_root_secret(const std::filesystem::path& directory,
                                             const SymmetricKey& root_secret);

[[nodiscard]] Result<IssuedCertificates> load_certificates(const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_certificates(const std::filesystem::path& directory,
                                              const IssuedCertificates& certificates);

/// A missing file has no entries.
[[nodiscard]] Result<UnverifiedRevocations> load_unverified_revocations(
    const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_unverified_revocations(const std::filesystem::path& directory,
                                                        const UnverifiedRevocations& revocations);

}  // namespace roamlink
