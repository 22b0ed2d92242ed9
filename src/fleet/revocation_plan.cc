#include "fleet/revocation_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <map>
#include <ranges>

namespace roamlink {

std::uint64_t read_unix_time_ms() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::max<std::int64_t>(time / std::chrono::milliseconds(1), 0);
}

RevocationSet plan_revocations(std::span<const std::string> names, const IssuedCertificates& issued,
                               const RevocationSet& current, std::uint64_t now_ms) {
  std::map<std::string_view, std::uint64_t> last_times_ms;
  for (const std::string& name : names) {
    last_times_ms[name] = current.get_revocation_time_ms(compute_device_id(name));
  }
  RevocationSet plan;
  issued.visit_certificates([&](const Certificate& certificate) {
    const auto entry = last_times_ms.find(certificate.name);
    if (entry == last_times_ms.end()) return;
    entry->second = std::max(entry->second, certificate.last_revocation_time_ms);
    plan.serials.push_back(certificate.serial);
    // A restored directory may know a predecessor only from the certificate of its replacement.
    std::ranges::copy(certificate.replaced_serials, std::back_inserter(plan.serials));
  });
  for (const auto& [name, last_time_ms] : last_times_ms) {
    plan.names.push_back({compute_device_id(name), std::max(now_ms, last_time_ms + 1)});
  }
  return plan;
}

RevocationSet get_preceding_revocations(const Certificate& certificate) {
  RevocationSet revocations{.serials = certificate.replaced_serials};
  std::ranges::sort(revocations.serials);
  if (const std::uint64_t time_ms = certificate.last_revocation_time_ms; time_ms != 0) {
    revocations.names.push_back({compute_device_id(certificate.name), time_ms});
  }
  return revocations;
}

std::set<std::string> list_unordered_replacements(std::span<const Certificate> certificates,
                                                  const RevocationSet& revocations,
                                                  std::uint64_t now_ms) {
  std::set<std::string> names;
  for (const Certificate& certificate : certificates) {
    if (certificate.last_revocation_time_ms != 0 &&
        lacks_revoked_serial(revocations, certificate) &&
        revocations.get_revocation_time_ms(compute_device_id(certificate.name)) > now_ms) {
      names.insert(certificate.name);
    }
  }
  return names;
}

bool lacks_revoked_serial(const RevocationSet& revocations, const Certificate& certificate) {
  return !revocations.has_serial(certificate.serial) && revocations.has_name_of(certificate);
}

std::set<std::string> list_serial_collisions(const IssuedCertificates& issued,
                                             const RevocationSet& revocations,
                                             std::span<const std::string> other_names) {
  const std::set<std::string_view> counted_names(other_names.begin(), other_names.end());
  absl::flat_hash_map<std::uint32_t, std::vector<std::string_view>> owners;
  issued.visit_certificates([&](const Certificate& certificate) {
    if (counted_names.empty() || counted_names.contains(certificate.name)) {
      owners[certificate.serial].push_back(certificate.name);
    }
  });
  std::set<std::string> names;
  for (const Certificate& certificate : std::views::values(issued.newest)) {
    const auto entry = owners.find(certificate.serial);
    const auto is_other_name = [&](std::string_view name) { return name != certificate.name; };
    if (entry != owners.end() && std::ranges::any_of(entry->second, is_other_name) &&
        !revocations.has_name_of(certificate)) {
      names.insert(certificate.name);
    }
  }
  return names;
}

}  // namespace roamlink
