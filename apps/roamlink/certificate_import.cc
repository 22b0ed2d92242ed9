#include "certificate_import.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <thread>

#include "base/time_util.h"
#include "fleet/revocation_plan.h"
#include "map_distribution.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

/// Since the last reply of any server.
constexpr Duration kReplyTimeout = 2s;
/// For servers that have just started or adopted a map.
constexpr Duration kRecoveryTimeout = 3s;
constexpr Duration kRecoveryPollInterval = 100ms;

/// Returns those of `issued` and `certificates` that have a name of `revocations`.
std::vector<Certificate> select_certificates(const UnverifiedRevocations& revocations,
                                             IssuedCertificates issued,
                                             std::vector<Certificate> certificates) {
  std::ranges::move(std::views::values(issued.newest), std::back_inserter(certificates));
  std::ranges::move(issued.earlier, std::back_inserter(certificates));
  std::erase_if(certificates, [&](const Certificate& certificate) {
    return !revocations.contains(certificate.name);
  });
  return certificates;
}

/// A read-only copy can publish, and repeats the verification each time.
bool is_writable(const std::string& fleet_directory) {
  return access(fleet_directory.c_str(), W_OK) == 0;
}

/// The files of a fleet directory at one instant.
struct FleetSnapshot {
  FleetAuthority authority;
  IssuedCertificates issued;
  UnverifiedRevocations revocations;
};

Result<FleetSnapshot> read_fleet_files(const std::string& fleet_directory) {
  Result<IssuedCertificates> issued = load_certificates(fleet_directory);
  if (!issued) return tl::unexpected(issued.error());
  return load_fleet_authority(fleet_directory).and_then([&](const FleetAuthority& authority) {
    return load_unverified_revocations(fleet_directory, *issued, *authority.get_pool_map())
        .map([&](UnverifiedRevocations revocations) {
          return FleetSnapshot{authority, *std::move(issued), std::move(revocations)};
        });
  });
}

Result<FleetSnapshot> load_fleet_snapshot(const std::string& fleet_directory) {
  Result<FleetSnapshot> unlocked = read_fleet_files(fleet_directory);
  if (!unlocked || unlocked->revocations.empty() || !is_writable(fleet_directory)) return unlocked;
  // A revocation replaces the files one after the other.
  return FleetDirectory::open(fleet_directory).and_then([&](const FleetDirectory& /*lock*/) {
    return read_fleet_files(fleet_directory);
  });
}

struct Verification {
  std::vector<Certificate> registered_certificates;
  /// A current quorum has answered and has their tombstones, and the map has all revoked serials.
  std::set<std::string> stored_names;
  std::set<std::string> missed_names;  ///< With a valid certificate other than their replacement.
  std::set<std::string> unconfirmed_names;  ///< No current quorum has answered or stored them.
  bool lacks_serials = false;               ///< The map revokes a certificate only by its name.
};

Result<PoolSnapshot> wait_for_recovered_homes(const FleetAuthority& authority,
                                              std::span<const std::string> names) {
  const TimePoint deadline = read_clock() + kRecoveryTimeout;
  while (true) {
    Result<PoolSnapshot> pool = distribute_map(authority, kReplyTimeout);
    const auto is_recovering = [&](const std::string& name) {
      return is_quorum_recovering(*pool->map, pool->statuses, name);
    };
    if (!pool || !pool->check_directory_is_current() || read_clock() >= deadline ||
        std::ranges::none_of(names, is_recovering)) {
      return pool;
    }
    std::this_thread::sleep_for(kRecoveryPollInterval);
  }
}

Result<Verification> compare_with_pool(const FleetSnapshot& fleet) {
  const auto keys = std::views::keys(fleet.revocations);
  const std::vector<std::string> names(keys.begin(), keys.end());
  const Result<PoolSnapshot> pool = wait_for_recovered_homes(fleet.authority, names);
  if (!pool) return tl::unexpected(pool.error());
  const ServerIdentity identity = get_operator_identity(fleet.authority);
  const Result<RegisteredCertificates> found =
      find_registered_certificates(identity, pool->statuses, names, kReplyTimeout);
  if (!found) return tl::unexpected(found.error());

  Verification result{.registered_certificates = found->certificates,
                      .stored_names = {names.begin(), names.end()}};
  std::vector<Certificate> stored_certificates;
  for (Certificate& certificate :
       select_certificates(fleet.revocations, fleet.issued, found->certificates)) {
    const bool is_missed = !pool->map->is_revoked(certificate) &&
                           certificate.serial != fleet.revocations.at(certificate.name);
    if (is_missed) result.missed_names.insert(certificate.name);
    if (lacks_revoked_serial(pool->map->get_revocations(), certificate)) {
      result.lacks_serials = true;
      result.stored_names.erase(certificate.name);
    }
    // A restored directory must learn of a valid phone that has not registered yet.
    if (!is_missed || std::ranges::count(found->certificates, certificate) == 0) {
      stored_certificates.push_back(std::move(certificate));
    }
  }
  const Result<std::vector<std::string>> unstored_names =
      store_tombstones(identity, pool->statuses, stored_certificates, kReplyTimeout);
  if (!unstored_names) return tl::unexpected(unstored_names.error());
  result.unconfirmed_names.insert(unstored_names->begin(), unstored_names->end());
  result.unconfirmed_names.insert(found->unanswered_names.begin(), found->unanswered_names.end());
  for (const std::string& name : result.unconfirmed_names) result.stored_names.erase(name);
  return result;
}

Result<void> record_verification(const std::string& fleet_directory, const FleetSnapshot& snapshot,
                                 std::span<const Certificate> certificates,
                                 std::set<std::string> verified_names) {
  if (!is_writable(fleet_directory)) return {};
  return FleetDirectory::open(fleet_directory).and_then([&](FleetDirectory&& fleet) {
    return fleet.import_certificates(certificates).and_then([&] {
      return fleet.mark_revocations_verified(std::move(verified_names),
                                             *snapshot.authority.get_pool_map());
    });
  });
}

Result<void> report_verification(const Verification& verification) {
  if (!verification.missed_names.empty()) {
    return make_error(
        ErrorCode::kAlreadyExists,
        fmt::format("the revocation did not cover another phone of {}, which the fleet directory "
                    "lacked and which is still valid; run 'roamlink fleet revoke' for each that is "
                    "lost, or 'roamlink fleet enroll --replace'",
                    fmt::join(verification.missed_names, ", ")));
  }
  if (verification.unconfirmed_names.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      fmt::format("the revocation of {} is in effect on the servers that have the map, but no "
                  "majority of its home servers is up to date and has confirmed it, so it may be "
                  "incomplete; "
                  "repair what 'roamlink pool status' shows, and run 'roamlink pool publish'",
                  fmt::join(verification.unconfirmed_names, ", ")));
}

Result<void> check_replacements_are_ordered(std::span<const Certificate> certificates,
                                            const PoolMap& map) {
  const std::set<std::string> names =
      list_unordered_replacements(certificates, map.get_revocations(), read_unix_time_ms());
  if (names.empty()) return {};
  return make_error(
      ErrorCode::kAlreadyExists,
      fmt::format(
          "the revocation of {} has a time in the future, so it also revokes a replacement "
          "from another copy of the fleet directory that may be later; set the operator's "
          "clock, and run 'roamlink fleet enroll --replace' for each phone that is not lost",
          fmt::join(names, ", ")));
}

}  // namespace

Result<void> import_pool_certificates(const std::string& fleet_directory) {
  // The list can take minutes, during which the lock would block a revocation.
  const Result<RegisteredCertificates> found =
      load_fleet_authority(fleet_directory).and_then([](const FleetAuthority& authority) {
        return list_registered_certificates(get_operator_identity(authority), kReplyTimeout);
      });
  if (!found) return tl::unexpected(found.error());
  Result<void> result = FleetDirectory::open(fleet_directory).and_then([&](FleetDirectory&& fleet) {
    const Result<void> order =
        check_replacements_are_ordered(found->certificates, *fleet.get_authority().get_pool_map());
    return fleet.import_certificates(found->certificates)
        .and_then([&] { return fleet.complete_revocations(); })
        .and_then([&] { return order; });
  });
  if (!result || found->unanswered_names.empty()) return result;
  return make_error(ErrorCode::kUnavailable,
                    fmt::format("the fleet directory may still lack devices, because {} did not "
                                "answer; 'roamlink pool status' shows why",
                                fmt::join(found->unanswered_names, ", ")));
}

void store_pending_tombstones(const std::string& fleet_directory, const PoolSnapshot& pool) {
  if (!pool.has_accepting_server()) return;
  const Result<FleetSnapshot> fleet = load_fleet_snapshot(fleet_directory);
  if (!fleet || fleet->revocations.empty() || !is_writable(fleet_directory)) return;
  std::ignore = compare_with_pool(*fleet).and_then([&](Verification verification) {
    for (const std::string& name : verification.missed_names) verification.stored_names.erase(name);
    if (!pool.check_directory_is_current()) verification.stored_names.clear();
    return record_verification(fleet_directory, *fleet, verification.registered_certificates,
                               std::move(verification.stored_names));
  });
}

Result<void> restore_tombstones(const std::string& fleet_directory) {
  const Result<FleetSnapshot> fleet = read_fleet_files(fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  UnverifiedRevocations verified =
      list_revocations(fleet->issued, *fleet->authority.get_pool_map());
  for (const std::string& name : std::views::keys(fleet->revocations)) verified.erase(name);
  if (verified.empty()) return {};
  const Result<std::vector<std::string>> unstored_names =
      distribute_map(fleet->authority, kReplyTimeout).and_then([&](const PoolSnapshot& pool) {
        return store_tombstones(get_operator_identity(fleet->authority), pool.statuses,
                                select_certificates(verified, fleet->issued, {}), kReplyTimeout);
      });
  if (!unstored_names) return tl::unexpected(unstored_names.error());
  if (unstored_names->empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    fmt::format("the pool map is in effect, but the servers did not confirm {} "
                                "revoked or replacement certificates, which a restored fleet "
                                "directory needs; run 'roamlink pool publish' when they answer",
                                unstored_names->size()));
}

Result<void> verify_revocations(const std::string& fleet_directory) {
  while (true) {
    const Result<FleetSnapshot> fleet = load_fleet_snapshot(fleet_directory);
    if (!fleet) return tl::unexpected(fleet.error());
    if (fleet->revocations.empty()) return {};
    const Result<Verification> verification = compare_with_pool(*fleet);
    if (!verification) return tl::unexpected(verification.error());
    const std::vector<Certificate>& certificates = verification->registered_certificates;
    if (!verification->lacks_serials) {
      return record_verification(fleet_directory, *fleet, certificates, verification->stored_names)
          .and_then([&] { return report_verification(*verification); });
    }
    if (!is_writable(fleet_directory)) {
      return make_error(
          ErrorCode::kPermissionDenied,
          "a revoked name has a registered phone that the fleet directory lacks, and its "
          "revocation needs another pool map; run 'roamlink pool publish' on a writable copy");
    }
    Result<void> result =
        FleetDirectory::open(fleet_directory).and_then([&](FleetDirectory&& directory) {
          return directory.import_certificates(certificates).and_then([&] {
            return directory.complete_revocations();
          });
        });
    if (!result) return result;
  }
}

}  // namespace roamlink
