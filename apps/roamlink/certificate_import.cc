#include "certificate_import.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/time_util.h"
#include "map_distribution.h"

namespace roamlink {
namespace {

/// Since the last reply of any server.
constexpr Duration kReplyTimeout = 2s;

/// Returns whether a majority of the homes of `name` are up to date, so that one has its record.
bool has_current_quorum(const PoolSnapshot& pool, const std::string& name) {
  const HomeServers homes = pool.map->get_home_servers(compute_device_id(name));
  const std::size_t current_count = std::ranges::count_if(homes, [&](ServerId home) {
    const auto& status =
        pool.statuses[pool.map->find_server(home) - pool.map->get_servers().data()];
    return status && !status->is_recovering();
  });
  return current_count > homes.size() / 2;
}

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
  std::set<std::string> stored_names;  ///< A majority has answered and has their tombstones.
  std::set<std::string> missed_names;  ///< With a valid certificate other than their replacement.
  std::vector<std::string> unanswered_names;
};

Result<Verification> compare_with_pool(const FleetSnapshot& fleet) {
  const Result<PoolSnapshot> pool = distribute_map(fleet.authority, kReplyTimeout);
  if (!pool) return tl::unexpected(pool.error());
  const ServerIdentity identity = get_operator_identity(fleet.authority);
  const auto keys = std::views::keys(fleet.revocations);
  const std::vector<std::string> names(keys.begin(), keys.end());
  const Result<RegisteredCertificates> found =
      find_registered_certificates(identity, pool->statuses, names, kReplyTimeout);
  if (!found) return tl::unexpected(found.error());

  Verification result{.registered_certificates = found->certificates,
                      .unanswered_names = found->unanswered_names};
  std::vector<Certificate> stored_certificates;
  for (Certificate& certificate :
       select_certificates(fleet.revocations, fleet.issued, found->certificates)) {
    const bool is_missed = !pool->map->is_revoked(certificate) &&
                           certificate.serial != fleet.revocations.at(certificate.name);
    if (is_missed) result.missed_names.insert(certificate.name);
    // A restored directory must learn of a valid phone that has not registered yet.
    if (!is_missed || std::ranges::count(found->certificates, certificate) == 0) {
      stored_certificates.push_back(std::move(certificate));
    }
  }
  const Result<std::vector<std::string>> unstored_names =
      store_tombstones(identity, pool->statuses, stored_certificates, kReplyTimeout);
  if (!unstored_names) return tl::unexpected(unstored_names.error());
  for (const std::string& name : names) {
    if (has_current_quorum(*pool, name)) result.stored_names.insert(name);
  }
  for (const std::string& name : *unstored_names) result.stored_names.erase(name);
  for (const std::string& name : found->unanswered_names) result.stored_names.erase(name);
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

}  // namespace

Result<void> import_pool_certificates(const std::string& fleet_directory) {
  // The list can take minutes, during which the lock would block a revocation.
  const Result<RegisteredCertificates> found =
      load_fleet_authority(fleet_directory).and_then([](const FleetAuthority& authority) {
        return list_registered_certificates(get_operator_identity(authority), kReplyTimeout);
      });
  if (!found) return tl::unexpected(found.error());
  Result<void> result = FleetDirectory::open(fleet_directory).and_then([&](FleetDirectory&& fleet) {
    return fleet.import_certificates(found->certificates);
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
  const Result<FleetSnapshot> fleet = load_fleet_snapshot(fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  if (fleet->revocations.empty()) return {};
  Result<Verification> verification = compare_with_pool(*fleet);
  if (!verification) return tl::unexpected(verification.error());
  auto& [certificates, verified_names, missed_names, unanswered_names] = *verification;
  verified_names.insert(missed_names.begin(), missed_names.end());
  for (const std::string& name : unanswered_names) verified_names.erase(name);
  if (auto result = record_verification(fleet_directory, *fleet, certificates, verified_names);
      !result) {
    return result;
  }
  if (!missed_names.empty()) {
    return make_error(
        ErrorCode::kAlreadyExists,
        fmt::format("the revocation did not cover another phone of {}, which the fleet directory "
                    "lacked and which is still valid; run 'roamlink fleet revoke' for each that is "
                    "lost, or 'roamlink fleet enroll --replace'",
                    fmt::join(missed_names, ", ")));
  }
  if (unanswered_names.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    fmt::format("no home server of {} answered, so the revocation may miss a phone "
                                "that the fleet directory lacks; run 'roamlink pool publish' when "
                                "they are reachable",
                                fmt::join(unanswered_names, ", ")));
}

}  // namespace roamlink
