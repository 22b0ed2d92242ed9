#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "crypto/identity.h"
#include "roamlink/error.h"

// The identity files in the state directory of a device or a server. See docs/formats/fleet.md.

namespace roamlink {

inline constexpr std::string_view kIdentityFileName = "identity";
/// Exists only on a device that generated its own key.
inline constexpr std::string_view kPrivateKeyFileName = "private-key";
/// Holds the last pool map that a device or a server adopted.
inline constexpr std::string_view kNewestPoolMapFileName = "newest-pool-map";
/// Holds `PoolMap::get_encoded()`, in the fleet directory and in a server's state directory. In
/// a device's state directory it is optional.
inline constexpr std::string_view kPoolMapFileName = "pool-map";

/// Loads the files and checks that they belong together. Errors name the remedy.
[[nodiscard]] Result<DeviceIdentity> load_device_identity(const std::filesystem::path& directory);
[[nodiscard]] Result<ServerIdentity> load_server_identity(const std::filesystem::path& directory);

[[nodiscard]] Result<std::shared_ptr<const PoolMap>> load_pool_map(
    const std::filesystem::path& directory, const AuthorityKey& authority_key);
/// Replaces the pool map of `directory` atomically and durably.
[[nodiscard]] Result<void> store_pool_map(const std::filesystem::path& directory,
                                          const PoolMap& pool_map);

/// Returns the key pair in the private key file. If there is none, creates the directory and a key
/// durably.
[[nodiscard]] Result<KeyPair> load_or_create_key_pair(const std::filesystem::path& directory,
                                                      RandomSource& random);
/// Returns the certificate of a device or a server. Needs no private key.
[[nodiscard]] Result<Certificate> load_certificate(const std::filesystem::path& directory);

/// Creates `directory`, which must not exist, and its identity files, without synchronizing them.
[[nodiscard]] Result<void> create_state_directory(const std::filesystem::path& directory,
                                                  const DeviceIdentity& identity);
[[nodiscard]] Result<void> create_state_directory(const std::filesystem::path& directory,
                                                  const ServerIdentity& identity);

}  // namespace roamlink
