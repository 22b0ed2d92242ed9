#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "crypto/fleet_authority.h"
#include "fleet/enrollment.h"
#include "fleet/fleet_files.h"
#include "platform/state/file_io.h"

namespace roamlink {

/// What `enroll_devices` does with a name that was enrolled earlier, even if it is now revoked.
enum class ExistingNamePolicy {
  kFail,
  kSkip,
  kReplace,  ///< Revoke its certificate and issue a new one. Every name must have been enrolled.
};

/// Returns FLEET_DIRECTORY/servers/NAME.
[[nodiscard]] std::filesystem::path get_server_directory(
    const std::filesystem::path& fleet_directory, std::string_view name);
/// Returns FLEET_DIRECTORY/devices/NAME.
[[nodiscard]] std::filesystem::path get_device_directory(
    const std::filesystem::path& fleet_directory, std::string_view name);

/// Reads the root secret and the current pool map, without a lock. The result must not issue device
/// certificates that outlive the process, because their serials are not recorded.
[[nodiscard]] Result<FleetAuthority> load_fleet_authority(const std::filesystem::path& directory);

/// The operator's directory of a fleet, locked against other writers while this object exists.
/// Each change is durable when its method returns. After an I/O error, open the directory again.
class FleetDirectory {
 public:
  /// Creates a fleet. Refuses a directory that holds any part of one, unless a crash interrupted
  /// its creation: that fleet is discarded if uncommitted, and completed if it has `servers`.
  [[nodiscard]] static Result<FleetDirectory> create(const std::filesystem::path& directory,
                                                     std::span<const ServerSpec> servers,
                                                     RandomSource& random);
  /// Waits for the lock, and completes or discards a change that a crash interrupted.
  [[nodiscard]] static Result<FleetDirectory> open(const std::filesystem::path& directory);

  [[nodiscard]] const FleetAuthority& get_authority() const { return authority_; }
  /// Returns the newest certificate of each device, by name.
  [[nodiscard]] const std::map<std::string, Certificate>& get_certificates() const {
    return certificates_.newest;
  }

  /// Enrolls all of the devices or none, and returns the names that were not skipped.
  [[nodiscard]] Result<std::vector<std::string>> enroll_devices(
      std::span<const Enrollment> enrollments, ExistingNamePolicy policy, RandomSource& random);
  /// Records authentic certificates, revoked or not, that another copy of this directory may have
  /// issued.
  [[nodiscard]] Result<void> import_certificates(std::span<const Certificate> certificates);
  /// Revokes every certificate of all of the devices, known or not, or none. Fails for a name that
  /// the directory does not know, unless `allows_unknown_names` and it knows no other letter case.
  [[nodiscard]] Result<void> revoke_devices(std::span<const std::string> names,
                                            bool allows_unknown_names = false);
  /// Signs the revocations that precede a known certificate, and the serial of each certificate
  /// that only its name revokes. Marks their names unverified. The map is unchanged if it has all.
  [[nodiscard]] Result<void> complete_revocations();
  /// Fails if a device has the serial of another, so that revoking that one revokes both. Unless
  /// `revoked_names` is empty, only the serials of those count.
  [[nodiscard]] Result<void> check_serials_are_distinct(
      std::span<const std::string> revoked_names = {}) const;
  /// Removes `names` from the `UnverifiedRevocations`, to which each revocation adds its name.
  /// A name stays if it has a revoked serial that `verified_map` does not revoke.
  [[nodiscard]] Result<void> mark_revocations_verified(std::set<std::string> names,
                                                       const PoolMap& verified_map);
  /// Signs `contents` under the next epoch, creates the state directories of new servers, and
  /// writes the map to the fleet directory and to each server's state directory within it.
  [[nodiscard]] Result<void> publish_pool_map(PoolMapContents contents);
  /// Creates the state directory of each server of the map that has none.
  [[nodiscard]] Result<void> restore_server_directories();

 private:
  FleetDirectory(std::filesystem::path directory, FileDescriptor lock, FleetAuthority authority,
                 IssuedCertificates certificates);

  [[nodiscard]] Result<void> import_authentic_certificates(std::vector<Certificate> certificates);
  /// Imports those of `replaced/`, unless this release has revoked or published here.
  [[nodiscard]] Result<void> import_legacy_certificates();
  /// A backup that was extracted over the directory lacks the certificates of later devices.
  [[nodiscard]] Result<void> import_device_directories(std::span<const std::string> names);

  /// Returns whether the directory has a certificate of `name`, or its map a revocation of it.
  [[nodiscard]] bool is_known_name(const std::string& name) const;
  [[nodiscard]] Result<void> validate_enrollments(std::span<const Enrollment> enrollments,
                                                  ExistingNamePolicy policy) const;
  /// Returns the name of each key that was ever certified.
  [[nodiscard]] std::map<PublicKey, std::string> list_key_owners() const;
  [[nodiscard]] Result<void> stage_devices(std::span<const Enrollment> enrollments,
                                           RandomSource& random);
  /// Signs, in memory, a map that revokes every certificate of `names`, and marks them unverified.
  [[nodiscard]] Result<void> sign_revocations(std::span<const std::string> names);
  /// Stages the files that must change together with the certificates of the replaced `names`.
  [[nodiscard]] Result<void> stage_revocations(std::span<const std::string> names);
  /// Stores the unverified names, and then the number of revocations that they cover.
  [[nodiscard]] Result<void> store_verification_state() const;
  [[nodiscard]] Result<void> stage_server(const ServerInfo& server) const;
  /// Stages the servers that are not in `previous_map`, and commits the authority's current map.
  [[nodiscard]] Result<void> commit_pool_map(const PoolMap* previous_map);
  /// As `commit_pool_map`, with an error that says whether the map was committed before it.
  [[nodiscard]] Result<void> commit_map_change(const PoolMap& previous_map);
  /// Moves each staged state directory whose certificate is committed, and deletes the others.
  /// The staged revocations follow the directories of their replacements.
  [[nodiscard]] Result<void> install_staged_directories() const;
  [[nodiscard]] bool is_committed(const Certificate& certificate) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
  FleetAuthority authority_;
  IssuedCertificates certificates_;
  UnverifiedRevocations unverified_revocations_;
};

}  // namespace roamlink
