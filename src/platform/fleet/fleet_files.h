#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "crypto/certificate.h"

// The two files that only a fleet directory has. Use `FleetDirectory` instead of these functions.

namespace roamlink {

inline constexpr std::string_view kAuthorityFileName = "authority";
inline constexpr std::string_view kCertificatesFileName = "certificates";

[[nodiscard]] Result<SymmetricKey> load_root_secret(const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_root_secret(const std::filesystem::path& directory,
                                             const SymmetricKey& root_secret);

[[nodiscard]] Result<std::map<std::string, Certificate>> load_certificates(
    const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_certificates(
    const std::filesystem::path& directory, const std::map<std::string, Certificate>& certificates);

}  // namespace roamlink
