#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "crypto/certificate.h"

// The two files that only a fleet directory has. Use `FleetDirectory` instead of these functions.

namespace roamlink {

inline constexpr std::string_view kAuthorityFileName = "authority";
inline constexpr std::string_view kCertificatesFileName = "certificates";

struct IssuedCertificates {
  std::map<std::string, Certificate> newest;  ///< By name.
  /// The other certificates of those names, so that their keys are never certified again.
  std::vector<Certificate> earlier;
};

[[nodiscard]] Result<SymmetricKey> load_root_secret(const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_root_secret(const std::filesystem::path& directory,
                                             const SymmetricKey& root_secret);

[[nodiscard]] Result<IssuedCertificates> load_certificates(const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_certificates(const std::filesystem::path& directory,
                                              const IssuedCertificates& certificates);

}  // namespace roamlink
