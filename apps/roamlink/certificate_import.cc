#include "certificate_import.h"

#include <fmt/format.h>

#include <set>

#include "base/time_util.h"
#include "map_distribution.h"

namespace roamlink {
namespace {

/// Since the last reply of any server.
constexpr Duration kReplyTimeout = 2s;

}  // namespace

Result<void> import_pool_certificates(const std::string& fleet_directory) {
  Result<FleetDirectory> fleet = FleetDirectory::open(fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  const Result<RegisteredCertificates> found =
      list_registered_certificates(get_operator_identity(fleet->get_authority()), kReplyTimeout);
  if (!found) return tl::unexpected(found.error());
  Result<void> result = fleet->import_certificates(found->certificates);
  if (!result || found->unanswered_names.empty()) return result;
  return make_error(ErrorCode::kUnavailable,
                    fmt::format("the fleet directory may still lack devices, because {} did not "
                                "answer; 'roamlink pool status' shows why",
                                fmt::join(found->unanswered_names, ", ")));
}

Result<void> verify_revocations(const std::string& fleet_directory) {
  Result<FleetDirectory> fleet = FleetDirectory::open(fleet_directory);
  if (!fleet) return tl::unexpected(fleet.error());
  const std::vector<std::string> names = fleet->list_unverified_revocations();
  if (names.empty()) return {};
  const FleetAuthority& authority = fleet->get_authority();
  const Result<RegisteredCertificates> found =
      distribute_map(authority, kReplyTimeout).and_then([&](const PoolSnapshot& pool) {
        return find_registered_certificates(get_operator_identity(authority), pool.statuses, names,
                                            kReplyTimeout);
      });
  if (!found) return tl::unexpected(found.error());
  std::set<std::string> answered_names(names.begin(), names.end());
  for (const std::string& name : found->unanswered_names) answered_names.erase(name);
  const auto missed_names = fleet->import_certificates(found->certificates).and_then([&] {
    return fleet->verify_revocations(answered_names);
  });
  if (!missed_names) return tl::unexpected(missed_names.error());
  if (!missed_names->empty()) {
    return make_error(
        ErrorCode::kAlreadyExists,
        fmt::format("the revocation did not cover another phone of {}, which the fleet directory "
                    "lacked and which is still valid; run 'roamlink fleet revoke' for each that is "
                    "lost, or 'roamlink fleet enroll --replace'",
                    fmt::join(*missed_names, ", ")));
  }
  if (found->unanswered_names.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    fmt::format("no home server of {} answered, so the revocation may miss a phone "
                                "that the fleet directory lacks; run 'roamlink pool publish' when "
                                "they are reachable",
                                fmt::join(found->unanswered_names, ", ")));
}

}  // namespace roamlink
