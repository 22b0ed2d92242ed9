#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "crypto/certificate.h"
#include "crypto/pool_map.h"

// The files that only a fleet directory has. Change them only through `FleetDirectory`.

namespace roamlink {

inline constexpr std::string_view kAuthorityFileName = "authority";
inline constexpr std::string_view kCertificatesFileName = "certificates";
inline constexpr std::string_view kUnverifiedRevocationsFileName = "unverified-revocations";

struct IssuedCertificates {
  std::map<std::string, Certificate> newest;  ///< By name.
  /// The other certificates of those names, so that their keys are never certified again.
  std::vector<Certificate> earlier;

  template <typename Visitor>
  void visit_certificates(const Visitor& visit) const {
    for (const auto& [name, certificate] : newest) visit(certificate);
    for (const Certificate& certificate : earlier) visit(certificate);
  }
};

/// The names whose revocation has not been compared with the certificates in the pool. The value is
/// the serial of the replacement, which stays valid, or 0 if there is none.
using UnverifiedRevocations = std::map<std::string, std::uint32_t>;

/// Returns an entry for each name of `certificates` of which `pool_map` revokes one.
[[nodiscard]] UnverifiedRevocations list_revocations(const IssuedCertificates& certificates,
                                                     const PoolMap& pool_map);

[[nodiscard]] Result<SymmetricKey> load_root_secret(const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_root_secret(const std::filesystem::path& directory,
                                             const SymmetricKey& root_secret);

[[nodiscard]] Result<IssuedCertificates> load_certificates(const std::filesystem::path& directory);
[[nodiscard]] Result<void> store_certificates(const std::filesystem::path& directory,
                                              const IssuedCertificates& certificates);

/// Releases before 0.3.0 wrote no such file and verified nothing, so without it the result has each
/// name of `certificates` that `pool_map` revokes.
[[nodiscard]] Result<UnverifiedRevocations> load_unverified_revocations(
    const std::filesystem::path& directory, const IssuedCertificates& certificates,
    const PoolMap& pool_map);
[[nodiscard]] Result<void> store_unverified_revocations(const std::filesystem::path& directory,
                                                        const UnverifiedRevocations& revocations);
/// Records that the stored `UnverifiedRevocations` cover the revocations of `pool_map` and the
/// earlier `certificates`. With another number of either, every revoked name is loaded as
/// unverified.
[[nodiscard]] Result<void> store_revocation_count(const std::filesystem::path& directory,
                                                  const IssuedCertificates& certificates,
                                                  const PoolMap& pool_map);

}  // namespace roamlink
