#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "fleet/fleet_files.h"

// A revocation has two parts. That of the name covers every earlier certificate, also those that a
// restored fleet directory lacks. Those of the serials are for the requests and relayed packets of
// a device that has registered, which carry no certificate.

namespace roamlink {

/// Returns the Unix time in milliseconds, or 0 if the system clock is before 1970.
[[nodiscard]] std::uint64_t read_unix_time_ms();

/// Returns the revocations of `names` and of all their known serials, in any order. The time of
/// each is `now_ms`, or else the lowest that is above those in `issued` and `current`.
[[nodiscard]] RevocationSet plan_revocations(std::span<const std::string> names,
                                             const IssuedCertificates& issued,
                                             const RevocationSet& current, std::uint64_t now_ms);

/// Returns the revocations that were signed before `certificate` was issued. It proves them, even
/// if their map was never published.
[[nodiscard]] RevocationSet get_preceding_revocations(const Certificate& certificate);

/// Returns the names of those replacements in `certificates` that `revocations` covers only by a
/// time after `now_ms`. Such a time is from a wrong clock, so the replacement may be the later one.
[[nodiscard]] std::set<std::string> list_unordered_replacements(
    std::span<const Certificate> certificates, const RevocationSet& revocations,
    std::uint64_t now_ms);

/// Returns whether `revocations` has the name of `certificate` and lacks its serial.
[[nodiscard]] bool lacks_revoked_serial(const RevocationSet& revocations,
                                        const Certificate& certificate);

/// Returns the names whose newest certificate has the serial of another name's certificate, and is
/// not revoked by its own name. Unless `other_names` is empty, only the certificates of those
/// count.
[[nodiscard]] std::set<std::string> list_serial_collisions(
    const IssuedCertificates& issued, const RevocationSet& revocations,
    std::span<const std::string> other_names);

}  // namespace roamlink
