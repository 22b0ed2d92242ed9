#include "fleet/fleet_directory.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <set>
#include <tuple>

#include "base/random.h"
#include "fleet/revocation_plan.h"
#include "platform/state/state_directory.h"

// A change has three steps. New state directories are written under staging/ and synchronized.
// Replacing the certificates file (for devices) or the pool map (for servers) commits them. They
// are then renamed into devices/ or servers/, which `open` repeats after a crash. The map that
// revokes the predecessors of replacements is staged and renamed with them.

namespace roamlink {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kServersDirectoryName = "servers";
constexpr std::string_view kDevicesDirectoryName = "devices";
constexpr std::string_view kStagingDirectoryName = "staging";
// Within staging/. No device or server has this name.
constexpr std::string_view kStagedRevocationsDirectoryName = ".revocations";
// Within staging/, from before `create` stores the root secret until the servers are installed.
// It holds a copy of that secret.
constexpr std::string_view kInitMarkerDirectoryName = ".init";
constexpr std::string_view kReplacedDirectoryName = "replaced";
constexpr std::string_view kLockFileName = "lock";
constexpr std::array kFleetEntryNames{kAuthorityFileName, kCertificatesFileName, kPoolMapFileName,
                                      kServersDirectoryName, kDevicesDirectoryName};
// Those that exist only once `create` has committed the fleet.
constexpr std::array kCommittedEntryNames{kServersDirectoryName, kDevicesDirectoryName,
                                          kPoolMapFileName};

// Each enrollment numbers its devices from a random serial. A counter would repeat the serials that
// were issued after a backup, and revoking one of two such devices would revoke both. Lower serials
// are those of servers and of release 0.1.0; those from 0x30000000 are left to load generators.
constexpr std::uint32_t kMinFirstSerial = 0x0100'0000;
constexpr std::uint32_t kFirstSerialRange = 0x2000'0000;
constexpr std::uint32_t kSerialLimit = 0x3000'0000;
// A replacement needs a higher serial than its predecessors, so it starts within this fraction of
// the serials above them, which leaves room for hundreds of further replacements.
constexpr std::uint32_t kReplacementRangeDivisor = 16;
constexpr std::uint32_t kMinReplacementSerialRange = 0x10'0000;

bool path_exists(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(path, ignored));
}

// Unlike `path_exists`, also returns true if `path` cannot be examined.
bool may_path_exist(const fs::path& path) {
  std::error_code ignored;
  return fs::symlink_status(path, ignored).type() != fs::file_type::not_found;
}

bool has_server_directory(const fs::path& directory, const ServerInfo& server) {
  const Result<Certificate> certificate =
      load_certificate(get_server_directory(directory, server.name));
  return certificate && certificate->public_key == server.public_key;
}

// Release 0.1.0 kept a replaced certificate only in its state directory.
std::vector<Certificate> list_replaced_certificates(const fs::path& directory) {
  std::vector<Certificate> certificates;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(directory / kReplacedDirectoryName, ignored)) {
    if (Result<Certificate> certificate = load_certificate(entry.path())) {
      certificates.push_back(*std::move(certificate));
    }
  }
  return certificates;
}

// The state directory at `path` may hold files that are not the fleet's, so it is kept.
Result<void> move_replaced_directory(const fs::path& directory, const fs::path& path,
                                     const Certificate& successor) {
  const fs::path replaced_directory = directory / kReplacedDirectoryName;
  if (auto result = create_private_directories(replaced_directory); !result) return result;
  const std::string name = fmt::format("{}-before-{}", successor.name, successor.serial);
  fs::path target = replaced_directory / name;
  // A backup that was extracted over the fleet directory can bring a moved directory back.
  for (int number = 2; path_exists(target); ++number) {
    target = replaced_directory / fmt::format("{}.{}", name, number);
  }
  if (std::rename(path.c_str(), target.c_str()) != 0) return make_file_error("rename", path);
  return {};
}

Result<void> check_holds_no_fleet(const fs::path& directory) {
  for (const std::string_view name : kFleetEntryNames) {
    std::error_code error;
    if (fs::symlink_status(directory / name, error).type() == fs::file_type::not_found) continue;
    if (error) {
      errno = error.value();
      return make_file_error("examine", directory / name);
    }
    return make_error(ErrorCode::kAlreadyExists,
                      fmt::format("'{}' already holds a fleet ('{}' exists) and was not changed; "
                                  "choose another directory",
                                  directory.string(), name));
  }
  return {};
}

// Every change deletes staging/.
Result<void> check_staging_is_unused(const fs::path& directory) {
  const fs::path path = directory / kStagingDirectoryName;
  std::error_code ignored;
  if (!may_path_exist(path) || (fs::is_directory(path, ignored) && fs::is_empty(path, ignored))) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists,
                    fmt::format("'{}' exists and was not changed; a fleet needs that name for "
                                "temporary files, so move it or choose another directory",
                                path.string()));
}

// Returns false if the fleet is committed, or has a file that the `create` call of `marker_path`
// did not write, such as one from a backup.
bool is_incomplete_fleet(const fs::path& directory, const fs::path& marker_path) {
  const auto has_entry = [&](std::string_view name) { return may_path_exist(directory / name); };
  if (std::ranges::any_of(kCommittedEntryNames, has_entry)) return false;
  if (has_entry(kAuthorityFileName)) {
    const Result<SymmetricKey> secret = load_root_secret(directory);
    const Result<SymmetricKey> marker_secret = load_root_secret(marker_path);
    if (!secret || !marker_secret || *secret != *marker_secret) return false;
  }
  if (!has_entry(kCertificatesFileName)) return true;
  const Result<IssuedCertificates> certificates = load_certificates(directory);
  return certificates && certificates->newest.empty();
}

// Deletes what `create` has written. The marker is last, so that a crash leaves it or nothing.
void discard_incomplete_fleet(const fs::path& directory) {
  std::error_code ignored;
  for (const std::string_view name : kCommittedEntryNames)
    fs::remove_all(directory / name, ignored);
  for (const std::string_view name : kFleetEntryNames) fs::remove_all(directory / name, ignored);
  const fs::path staging_directory = directory / kStagingDirectoryName;
  for (const auto& entry : fs::directory_iterator(staging_directory, ignored)) {
    if (entry.path().filename() != kInitMarkerDirectoryName) fs::remove_all(entry, ignored);
  }
  fs::remove_all(staging_directory, ignored);
}

// Compares all but the keys, which each authority derives from its own root secret.
bool has_same_servers(const PoolMap& first, const PoolMap& second) {
  return std::ranges::equal(first.get_servers(), second.get_servers(),
                            [](ServerInfo left, const ServerInfo& right) {
                              left.public_key = right.public_key;
                              return left == right;
                            });
}

std::uint32_t select_first_serial(std::span<const Enrollment> enrollments,
                                  const IssuedCertificates& certificates, RandomSource& random) {
  std::set<std::string_view> replaced_names;
  std::uint32_t min_serial = kMinFirstSerial;
  for (const Enrollment& enrollment : enrollments) {
    const auto replaced = certificates.newest.find(enrollment.name);
    if (replaced == certificates.newest.end()) continue;
    replaced_names.insert(enrollment.name);
    min_serial = std::max(min_serial, replaced->second.serial);
  }
  for (const Certificate& certificate : certificates.earlier) {
    if (replaced_names.contains(certificate.name)) {
      min_serial = std::max(min_serial, certificate.serial);
    }
  }
  const std::uint32_t replacement_range =
      std::max((kSerialLimit - std::min(min_serial, kSerialLimit)) / kReplacementRangeDivisor,
               kMinReplacementSerialRange);
  return min_serial + generate_random<std::uint32_t>(random) %
                          (replaced_names.empty() ? kFirstSerialRange : replacement_range);
}

// The values refer to the names in `certificates`.
absl::flat_hash_map<std::string, std::string_view> index_by_lowercase_name(
    const IssuedCertificates& certificates) {
  absl::flat_hash_map<std::string, std::string_view> names;
  for (const auto& [name, certificate] : certificates.newest) {
    names.emplace(absl::AsciiStrToLower(name), name);
  }
  return names;
}

tl::unexpected<Error> make_not_enrolled_error(std::string_view name) {
  return make_error(
      ErrorCode::kNotFound,
      fmt::format("device '{}' is not enrolled, so nothing was changed; 'roamlink "
                  "fleet list' shows the enrolled names. If it was enrolled after this directory's "
                  "backup, revoke it with 'roamlink fleet revoke --unknown'",
                  name));
}

}  // namespace

fs::path get_server_directory(const fs::path& fleet_directory, std::string_view name) {
  return fleet_directory / kServersDirectoryName / name;
}

fs::path get_device_directory(const fs::path& fleet_directory, std::string_view name) {
  return fleet_directory / kDevicesDirectoryName / name;
}

Result<FleetAuthority> load_fleet_authority(const fs::path& directory) {
  const Result<SymmetricKey> root_secret = load_root_secret(directory);
  if (!root_secret) return tl::unexpected(root_secret.error());
  const fs::path path = directory / kPoolMapFileName;
  return read_file(path, kMaxPoolMapSize).and_then([&](const Bytes& encoded) {
    return FleetAuthority::restore(*root_secret, 0, encoded).map_error([&](Error error) {
      error.message = fmt::format("cannot load '{}': {}", path.string(), error.message);
      return error;
    });
  });
}

FleetDirectory::FleetDirectory(fs::path directory, FileDescriptor lock, FleetAuthority authority,
                               IssuedCertificates certificates)
    : directory_(std::move(directory)),
      lock_(std::move(lock)),
      authority_(std::move(authority)),
      certificates_(std::move(certificates)) {}

Result<FleetDirectory> FleetDirectory::create(const fs::path& directory,
                                              std::span<const ServerSpec> servers,
                                              RandomSource& random) {
  const Result<FleetAuthority> authority = FleetAuthority::create(servers, random);
  if (!authority) return tl::unexpected(authority.error());
  Result<FileDescriptor> lock = create_private_directories(directory).and_then(
      [&] { return lock_file(directory / kLockFileName, LockMode::kWait); });
  if (!lock) return tl::unexpected(lock.error());
  const fs::path marker_path = directory / kStagingDirectoryName / kInitMarkerDirectoryName;
  if (path_exists(marker_path)) {
    const Result<FleetAuthority> stored = load_fleet_authority(directory);
    if (stored && has_same_servers(*stored->get_pool_map(), *authority->get_pool_map())) {
      *lock = FileDescriptor();
      return open(directory);
    }
    if (is_incomplete_fleet(directory, marker_path)) discard_incomplete_fleet(directory);
  }
  const Result<void> checked =
      check_holds_no_fleet(directory).and_then([&] { return check_staging_is_unused(directory); });
  if (!checked) return tl::unexpected(checked.error());
  FleetDirectory fleet(directory, *std::move(lock), *authority, {});
  return create_private_directories(marker_path)
      .and_then([&] { return store_root_secret(marker_path, authority->get_root_secret()); })
      .and_then([&] { return store_root_secret(directory, authority->get_root_secret()); })
      .and_then([&] { return store_certificates(directory, {}); })
      .and_then([&] { return fleet.commit_pool_map(nullptr); })
      .map_error([&](Error error) {
        // An incomplete fleet is unusable.
        discard_incomplete_fleet(directory);
        return error;
      })
      .map([&] { return std::move(fleet); });
}

Result<FleetDirectory> FleetDirectory::open(const fs::path& directory) {
  // The first check avoids creating a lock file in a directory that is not a fleet's.
  Result<FileDescriptor> lock = load_root_secret(directory).and_then(
      [&](const SymmetricKey&) { return lock_file(directory / kLockFileName, LockMode::kWait); });
  if (!lock) return tl::unexpected(lock.error());
  auto certificates = load_certificates(directory);
  if (!certificates) return tl::unexpected(certificates.error());
  const Result<FleetAuthority> authority = load_fleet_authority(directory);
  if (!authority) return tl::unexpected(authority.error());
  FleetDirectory fleet(directory, *std::move(lock), *authority, *std::move(certificates));
  // The installation can replace both files.
  return fleet.install_staged_directories()
      .and_then([&] { return load_fleet_authority(directory); })
      .and_then([&](FleetAuthority installed_authority) {
        fleet.authority_ = std::move(installed_authority);
        return fleet.import_legacy_certificates();
      })
      .and_then([&] {
        return load_unverified_revocations(directory, fleet.certificates_,
                                           *fleet.authority_.get_pool_map());
      })
      .map([&](UnverifiedRevocations revocations) {
        fleet.unverified_revocations_ = std::move(revocations);
        return std::move(fleet);
      });
}

Result<std::vector<std::string>> FleetDirectory::enroll_devices(
    std::span<const Enrollment> enrollments, ExistingNamePolicy policy, RandomSource& random) {
  std::vector<std::string> imported_names;
  for (const Enrollment& enrollment : enrollments) {
    if (policy == ExistingNamePolicy::kReplace || !certificates_.newest.contains(enrollment.name)) {
      imported_names.push_back(enrollment.name);
    }
  }
  if (auto result = import_device_directories(imported_names); !result) {
    return tl::unexpected(result.error());
  }
  std::vector<Enrollment> selected;
  std::vector<std::string> names;
  for (const Enrollment& enrollment : enrollments) {
    if (policy == ExistingNamePolicy::kSkip && is_known_name(enrollment.name)) continue;
    selected.push_back(enrollment);
    names.push_back(enrollment.name);
  }
  if (selected.empty()) return names;
  const bool is_replacement = policy == ExistingNamePolicy::kReplace;
  const Result<void> staged =
      validate_enrollments(selected, policy)
          .and_then([&] { return is_replacement ? sign_revocations(names) : Result<void>(); })
          .and_then([&] { return stage_devices(selected, random); })
          .and_then([&] { return is_replacement ? stage_revocations(names) : Result<void>(); });
  if (!staged) return tl::unexpected(staged.error());
  const Result<void> committed = store_certificates(directory_, certificates_);
  if (!committed) {
    // The synchronization of the directory can fail after the file was replaced.
    const Result<IssuedCertificates> stored = load_certificates(directory_);
    if (!stored || stored->newest != certificates_.newest) return tl::unexpected(committed.error());
  }
  return committed.and_then([&] { return install_staged_directories(); })
      .and_then([&] {
        return is_replacement ? commit_pool_map(authority_.get_pool_map().get()) : Result<void>();
      })
      .map_error([&](Error error) {
        error.message +=
            "; the enrollment is committed, and the next 'roamlink fleet' command "
            "completes it";
        return error;
      })
      .map([&] { return std::move(names); });
}

Result<void> FleetDirectory::import_certificates(std::span<const Certificate> certificates) {
  const auto get_rank = [&](const Certificate& certificate) {
    return std::tuple(!authority_.get_pool_map()->is_revoked(certificate),
                      certificate.last_revocation_time_ms, certificate.serial);
  };
  bool has_change = false;
  for (Certificate certificate : certificates) {
    const auto [entry, is_new] = certificates_.newest.try_emplace(certificate.name, certificate);
    has_change |= is_new;
    if (entry->second == certificate ||
        std::ranges::count(certificates_.earlier, certificate) > 0) {
      continue;
    }
    if (get_rank(certificate) > get_rank(entry->second)) {
      std::swap(certificate, entry->second);
      const fs::path path = get_device_directory(directory_, certificate.name);
      const Result<Certificate> deployed = load_certificate(path);
      if (deployed && *deployed != entry->second &&
          authority_.get_pool_map()->is_revoked(*deployed)) {
        if (auto result = move_replaced_directory(directory_, path, entry->second); !result)
          return result;
      }
    }
    certificates_.earlier.push_back(std::move(certificate));
    has_change = true;
  }
  if (!has_change) return {};
  return store_certificates(directory_, certificates_).and_then([&] {
    // Without that file every revocation is unverified, and `open` imports before it lists them.
    return path_exists(directory_ / kUnverifiedRevocationsFileName) ? store_verification_state()
                                                                    : Result<void>();
  });
}

Result<void> FleetDirectory::import_authentic_certificates(std::vector<Certificate> certificates) {
  std::erase_if(certificates, [&](const Certificate& certificate) {
    return certificate.role != CertificateRole::kDevice ||
           !verify_certificate(certificate, authority_.get_authority_key());
  });
  return import_certificates(certificates);
}

Result<void> FleetDirectory::import_legacy_certificates() {
  if (path_exists(directory_ / kUnverifiedRevocationsFileName)) return {};
  return import_authentic_certificates(list_replaced_certificates(directory_));
}

Result<void> FleetDirectory::import_device_directories(std::span<const std::string> names) {
  std::vector<Certificate> certificates;
  for (const std::string& name : names) {
    if (!validate_device_name(name)) continue;
    Result<Certificate> certificate = load_certificate(get_device_directory(directory_, name));
    if (certificate && certificate->name == name && !is_committed(*certificate)) {
      certificates.push_back(*std::move(certificate));
    }
  }
  const std::set<std::string_view> imported_names(names.begin(), names.end());
  // This saves the verification of their signatures.
  std::set<std::pair<std::uint32_t, PublicKey>> known_certificates;
  for (const Certificate& certificate : certificates_.earlier) {
    known_certificates.emplace(certificate.serial, certificate.public_key);
  }
  for (Certificate& certificate : list_replaced_certificates(directory_)) {
    if (imported_names.contains(certificate.name) &&
        !known_certificates.contains({certificate.serial, certificate.public_key})) {
      certificates.push_back(std::move(certificate));
    }
  }
  return import_authentic_certificates(std::move(certificates));
}

Result<void> FleetDirectory::revoke_devices(std::span<const std::string> names,
                                            bool allows_unknown_names) {
  if (auto result = import_device_directories(names); !result) return result;
  const auto enrolled_names = index_by_lowercase_name(certificates_);
  for (const std::string& name : names) {
    if (is_known_name(name)) continue;
    if (const auto similar = enrolled_names.find(absl::AsciiStrToLower(name));
        similar != enrolled_names.end()) {
      return make_error(ErrorCode::kNotFound,
                        fmt::format("device '{}' is not enrolled, but '{}' is, so nothing was "
                                    "changed; give the name in that letter case",
                                    name, similar->second));
    }
    if (!allows_unknown_names) return make_not_enrolled_error(name);
    if (auto result = validate_device_name(name); !result) return result;
  }
  return sign_revocations(names).and_then(
      [&] { return commit_map_change(*authority_.get_pool_map()); });
}

Result<void> FleetDirectory::complete_revocations() {
  const std::shared_ptr<const PoolMap> map = authority_.get_pool_map();
  RevocationSet added;
  std::set<std::string> names;
  certificates_.visit_certificates([&](const Certificate& certificate) {
    const RevocationSet preceding = get_preceding_revocations(certificate);
    const auto is_signed = [&](std::uint32_t serial) { return map->is_revoked(serial); };
    if (std::ranges::all_of(preceding.serials, is_signed) &&
        map->get_revocations().includes({.names = preceding.names})) {
      return;
    }
    std::ranges::copy(preceding.serials, std::back_inserter(added.serials));
    std::ranges::copy(preceding.names, std::back_inserter(added.names));
    names.insert(certificate.name);
  });
  std::ranges::sort(added.serials);
  std::ranges::sort(added.names);
  RevocationSet revocations = map->get_revocations();
  revocations.merge(added);
  certificates_.visit_certificates([&](const Certificate& certificate) {
    if (!lacks_revoked_serial(revocations, certificate)) return;
    added.serials.push_back(certificate.serial);
    names.insert(certificate.name);
  });
  if (names.empty()) return {};
  return authority_.add_revocations(std::move(added)).and_then([&] {
    for (const std::string& name : names) {
      const Certificate& newest = certificates_.newest.at(name);
      unverified_revocations_.emplace(
          name, authority_.get_pool_map()->is_revoked(newest) ? 0 : newest.serial);
    }
    return commit_map_change(*map);
  });
}

Result<void> FleetDirectory::check_serials_are_distinct(
    std::span<const std::string> revoked_names) const {
  const std::set<std::string> names = list_serial_collisions(
      certificates_, authority_.get_pool_map()->get_revocations(), revoked_names);
  if (names.empty()) return {};
  return make_error(
      ErrorCode::kAlreadyExists,
      fmt::format("another copy of the fleet directory gave the serial of {} to another "
                  "device, and the revocation of a serial applies to both; run "
                  "'roamlink fleet enroll --replace' for each of these names",
                  fmt::join(names, ", ")));
}

bool FleetDirectory::is_known_name(const std::string& name) const {
  const RevocationSet& revocations = authority_.get_pool_map()->get_revocations();
  return certificates_.newest.contains(name) ||
         revocations.get_revocation_time_ms(compute_device_id(name)) != 0;
}

Result<void> FleetDirectory::sign_revocations(std::span<const std::string> names) {
  const RevocationSet& current = authority_.get_pool_map()->get_revocations();
  return authority_
      .add_revocations(plan_revocations(names, certificates_, current, read_unix_time_ms()))
      .map([&] {
        for (const std::string& name : names) unverified_revocations_[name] = 0;
      });
}

Result<void> FleetDirectory::stage_revocations(std::span<const std::string> names) {
  for (const std::string& name : names) {
    unverified_revocations_[name] = certificates_.newest.at(name).serial;
  }
  const fs::path path = directory_ / kStagingDirectoryName / kStagedRevocationsDirectoryName;
  return create_private_directories(path)
      .and_then([&] { return store_unverified_revocations(path, unverified_revocations_); })
      .and_then([&] { return store_pool_map(path, *authority_.get_pool_map()); });
}

Result<void> FleetDirectory::mark_revocations_verified(std::set<std::string> names,
                                                       const PoolMap& verified_map) {
  certificates_.visit_certificates([&](const Certificate& certificate) {
    if (authority_.get_pool_map()->is_revoked(certificate) &&
        !verified_map.is_revoked(certificate.serial)) {
      names.erase(certificate.name);
    }
  });
  for (const std::string& name : names) unverified_revocations_.erase(name);
  return store_verification_state();
}

Result<void> FleetDirectory::store_verification_state() const {
  return store_unverified_revocations(directory_, unverified_revocations_).and_then([&] {
    return store_revocation_count(directory_, certificates_, *authority_.get_pool_map());
  });
}

Result<void> FleetDirectory::publish_pool_map(PoolMapContents contents) {
  const std::shared_ptr<const PoolMap> previous_map = authority_.get_pool_map();
  for (const ServerInfo& server : contents.servers) {
    const fs::path path = get_server_directory(directory_, server.name);
    if (previous_map->find_server(server.id) != nullptr || !path_exists(path)) continue;
    // The server would prefer its stored map to a new one of the same epoch.
    const Result<ServerIdentity> identity = load_server_identity(path);
    if (identity && identity->pool_map->get_epoch() <= contents.epoch &&
        has_server_directory(directory_, server)) {
      continue;
    }
    return make_error(ErrorCode::kAlreadyExists,
                      fmt::format("'{}' belongs to an earlier server; move it, or give the new "
                                  "server another name",
                                  path.string()));
  }
  return authority_.publish_pool_map(std::move(contents)).and_then([&] {
    return commit_map_change(*previous_map);
  });
}

Result<void> FleetDirectory::restore_server_directories() {
  for (const ServerInfo& server : authority_.get_pool_map()->get_servers()) {
    const fs::path path = get_server_directory(directory_, server.name);
    // An earlier server may have had the name.
    const Result<Certificate> certificate = load_certificate(path);
    if (certificate ? is_committed(*certificate) : path_exists(path)) continue;
    if (auto result = stage_server(server); !result) return result;
  }
  return commit_pool_map(authority_.get_pool_map().get());
}

Result<void> FleetDirectory::validate_enrollments(std::span<const Enrollment> enrollments,
                                                  ExistingNamePolicy policy) const {
  const bool is_replacement = policy == ExistingNamePolicy::kReplace;
  if (!is_replacement && certificates_.newest.size() + enrollments.size() > kMaxDeviceCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("a fleet has at most {} devices", kMaxDeviceCount));
  }
  // A key identifies one certificate, so the key of a revoked device cannot return.
  std::map<PublicKey, std::string> key_owners = list_key_owners();
  auto lowercase_names = index_by_lowercase_name(certificates_);
  std::set<std::string_view> names;
  for (const auto& [name, public_key, permissions] : enrollments) {
    if (auto result = validate_device_name(name); !result) return result;
    if (!names.insert(name).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        fmt::format("device name '{}' is given twice", name));
    }
    if (is_replacement && !is_known_name(name)) return make_not_enrolled_error(name);
    if (!is_replacement &&
        (is_known_name(name) || path_exists(get_device_directory(directory_, name)))) {
      return make_error(ErrorCode::kAlreadyExists,
                        fmt::format("device '{}' is already enrolled, so nothing was changed; use "
                                    "--skip-enrolled to keep it, or --replace for a new phone",
                                    name));
    }
    const auto [similar, is_distinct] = lowercase_names.emplace(absl::AsciiStrToLower(name), name);
    if (!is_replacement && !is_distinct) {
      return make_error(ErrorCode::kAlreadyExists,
                        fmt::format("device name '{}' differs from '{}' only in letter case, so "
                                    "nothing was changed; choose another name",
                                    name, similar->second));
    }
    if (public_key && !key_owners.emplace(*public_key, name).second) {
      return make_error(
          ErrorCode::kAlreadyExists,
          fmt::format("the public key for '{}' already belongs to device '{}', or did; run "
                      "'roamlink fleet keygen' with a new state directory",
                      name, key_owners[*public_key]));
    }
  }
  return {};
}

std::map<PublicKey, std::string> FleetDirectory::list_key_owners() const {
  std::map<PublicKey, std::string> owners;
  for (const auto& [name, certificate] : certificates_.newest)
    owners[certificate.public_key] = name;
  for (const Certificate& certificate : certificates_.earlier) {
    owners[certificate.public_key] = certificate.name;
  }
  for (const Certificate& certificate : list_replaced_certificates(directory_)) {
    owners[certificate.public_key] = certificate.name;
  }
  return owners;
}

Result<void> FleetDirectory::stage_devices(std::span<const Enrollment> enrollments,
                                           RandomSource& random) {
  const fs::path staging_directory = directory_ / kStagingDirectoryName;
  if (auto result = create_private_directories(staging_directory); !result) return result;
  const std::vector<std::uint32_t>& revoked = authority_.get_pool_map()->get_revocations().serials;
  absl::flat_hash_set<std::uint32_t> used_serials(revoked.begin(), revoked.end());
  for (const auto& [name, certificate] : certificates_.newest)
    used_serials.insert(certificate.serial);
  absl::flat_hash_map<std::string, std::vector<std::uint32_t>> earlier_serials;
  for (const Certificate& certificate : certificates_.earlier) {
    used_serials.insert(certificate.serial);
    earlier_serials[certificate.name].push_back(certificate.serial);
  }
  std::uint32_t serial = select_first_serial(enrollments, certificates_, random);
  for (const auto& [name, public_key, permissions] : enrollments) {
    std::vector<std::uint32_t> replaced_serials;
    if (const auto replaced = certificates_.newest.find(name);
        replaced != certificates_.newest.end()) {
      certificates_.earlier.push_back(replaced->second);
      replaced_serials = std::move(earlier_serials[name]);
      replaced_serials.push_back(replaced->second.serial);
      std::ranges::sort(replaced_serials);
    }
    while (!used_serials.insert(serial).second) ++serial;
    authority_.set_next_serial(serial);
    const DeviceIdentity identity =
        public_key ? authority_.issue_device(name, *public_key, permissions, replaced_serials)
                   : authority_.issue_device(name, random, permissions, replaced_serials);
    if (auto result = create_state_directory(staging_directory / name, identity); !result) {
      return result;
    }
    certificates_.newest[name] = identity.certificate;
  }
  return sync_file_system(directory_);
}

Result<void> FleetDirectory::stage_server(const ServerInfo& server) const {
  const fs::path staging_directory = directory_ / kStagingDirectoryName;
  return create_private_directories(staging_directory).and_then([&] {
    return create_state_directory(staging_directory / server.name,
                                  authority_.get_server_identity(server.id));
  });
}

Result<void> FleetDirectory::commit_pool_map(const PoolMap* previous_map) {
  const PoolMap& pool_map = *authority_.get_pool_map();
  for (const ServerInfo& server : pool_map.get_servers()) {
    if (previous_map != nullptr && previous_map->find_server(server.id) != nullptr) continue;
    if (has_server_directory(directory_, server)) continue;
    if (auto result = stage_server(server); !result) return result;
  }
  if (auto result = store_verification_state(); !result) return result;
  Result<void> result =
      sync_file_system(directory_).and_then([&] { return store_pool_map(directory_, pool_map); });
  for (const ServerInfo& server : pool_map.get_servers()) {
    const fs::path path = get_server_directory(directory_, server.name);
    if (result && may_path_exist(path)) result = store_pool_map(path, pool_map);
  }
  return result.and_then([&] { return install_staged_directories(); });
}

Result<void> FleetDirectory::commit_map_change(const PoolMap& previous_map) {
  return commit_pool_map(&previous_map).map_error([&](Error error) {
    const auto stored = load_pool_map(directory_, authority_.get_authority_key());
    if (stored && (*stored)->get_fingerprint() == authority_.get_pool_map()->get_fingerprint()) {
      error.message += fmt::format(
          "; the change is committed in pool map epoch {}, and takes effect with the next command "
          "that contacts the servers, such as 'roamlink pool finish'",
          (*stored)->get_epoch());
    }
    return error;
  });
}

Result<void> FleetDirectory::install_staged_directories() const try {
  const fs::path staging_directory = directory_ / kStagingDirectoryName;
  if (!may_path_exist(staging_directory)) return {};
  const fs::path revocations_directory = staging_directory / kStagedRevocationsDirectoryName;
  const std::vector<fs::path> staged_paths(fs::directory_iterator(staging_directory), {});
  for (const fs::path& path : staged_paths) {
    if (path == revocations_directory) continue;
    const Result<Certificate> certificate = load_certificate(path);
    if (!certificate) {
      // Only a directory that was never committed can be incomplete.
      const ErrorCode code = certificate.error().code;
      if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruptData) continue;
      return tl::unexpected(certificate.error());
    }
    if (!is_committed(*certificate)) continue;
    if (may_path_exist(revocations_directory)) {
      for (const std::string_view name : {kUnverifiedRevocationsFileName, kPoolMapFileName}) {
        if (may_path_exist(revocations_directory / name)) {
          fs::rename(revocations_directory / name, directory_ / name);
        }
      }
      // A power loss must not keep the renamed replacements and lose these files.
      if (auto result = sync_file_system(directory_); !result) return result;
      fs::remove(revocations_directory);
    }
    const bool is_device = certificate->role == CertificateRole::kDevice;
    const fs::path target = is_device ? get_device_directory(directory_, certificate->name)
                                      : get_server_directory(directory_, certificate->name);
    if (auto result = create_private_directories(target.parent_path()); !result) return result;
    if (path_exists(target)) {
      if (auto result = move_replaced_directory(directory_, target, *certificate); !result)
        return result;
    }
    fs::rename(path, target);
  }
  if (auto result = sync_file_system(directory_); !result) return result;
  fs::remove_all(staging_directory);
  return {};
} catch (const fs::filesystem_error& error) {
  return make_error(ErrorCode::kIo, error.what());
}

bool FleetDirectory::is_committed(const Certificate& certificate) const {
  if (certificate.role == CertificateRole::kServer) {
    const ServerInfo* server = authority_.get_pool_map()->find_server(certificate.name);
    return server != nullptr && server->public_key == certificate.public_key;
  }
  const auto entry = certificates_.newest.find(certificate.name);
  return entry != certificates_.newest.end() && entry->second == certificate;
}

}  // namespace roamlink
